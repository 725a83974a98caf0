package ingest

import (
	"bytes"
	"slices"

	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// schema has the fields of a message.
type schema struct {
	fields   []schemaField
	isRecord bool
	// holdsRecords is set for a resource's or a scope's logs.
	holdsRecords bool
	// keepsUnknown is as in waysToAValue.
	keepsUnknown []uint64
}

type schemaField struct {
	jsonName, name    string
	number            protowire.Number
	kind              protoreflect.Kind
	isList, isContent bool
	message           *schema
	enum              protoreflect.EnumDescriptor
}

// contentFields lead to what was logged, as all fields of an AnyValue do. Unknown fields are ignored, as OTLP asks.
// But where one stands in place of a list of records, a success would stand for records that were dropped.
var contentFields = []protoreflect.Name{"resource_logs", "scope_logs", "log_records", "body", "value", "values"}

// waysToAValue has, for each message that says something by a value, the tags that lead from that value up to the message.
var waysToAValue = map[protoreflect.Name][]uint64{
	"AnyValue": {}, "KeyValue": {pairValue}, "LogRecord": {recordBody}, "ArrayValue": {listValues}, "KeyValueList": {pairValue, listValues},
}

// recordLists hold records. Where one is unknown, a brace is misplaced.
var recordLists = []string{"resourceLogs", "resource_logs", "scopeLogs", "scope_logs", "logRecords", "log_records"}

// requestSchema is that of LogsData, which is the same as the request's. The request's own package needs gRPC.
var requestSchema = schemaOf((*logs.LogsData)(nil).ProtoReflect().Descriptor(), map[protoreflect.FullName]*schema{})

func schemaOf(message protoreflect.MessageDescriptor, known map[protoreflect.FullName]*schema) *schema {
	if message == nil {
		return nil
	} else if s := known[message.FullName()]; s != nil {
		return s
	}
	s := &schema{isRecord: message.Name() == "LogRecord", holdsRecords: message.Name() == "ResourceLogs" || message.Name() == "ScopeLogs"}
	s.keepsUnknown, known[message.FullName()] = waysToAValue[message.Name()], s
	for i := range message.Fields().Len() {
		f := message.Fields().Get(i)
		isContent := message.Name() == "AnyValue" || slices.Contains(contentFields, f.Name())
		s.fields = append(s.fields, schemaField{f.JSONName(), string(f.Name()), f.Number(), f.Kind(), f.IsList(), isContent, schemaOf(f.Message(), known), f.Enum()})
	}
	return s
}

// field can also know a name in another case, since to ignore StringValue would cost a record its text.
func (s *schema) field(name []byte, inAnyCase bool) *schemaField {
	for i := range s.fields {
		if f := &s.fields[i]; f.jsonName == string(name) || f.name == string(name) {
			return f
		}
	}
	for i := range s.fields {
		if f := &s.fields[i]; inAnyCase && bytes.EqualFold([]byte(f.jsonName), name) {
			return f
		}
	}
	return nil
}
