package ingest

import (
	"bytes"
	"encoding/json"
	"math"
	"strings"
	"testing"

	common "go.opentelemetry.io/proto/otlp/common/v1"
	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	resource "go.opentelemetry.io/proto/otlp/resource/v1"
	"google.golang.org/protobuf/proto"
)

func marshal(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return encoded
}

func textValue(text string) *common.AnyValue {
	return &common.AnyValue{Value: &common.AnyValue_StringValue{StringValue: text}}
}

// otlpRequest is made by the protocol's own definitions, and has every field that is stored.
var otlpRequest = string(marshal(&logs.LogsData{ResourceLogs: []*logs.ResourceLogs{{
	Resource: &resource.Resource{Attributes: []*common.KeyValue{{Key: "service.name", Value: textValue("web")}}},
	ScopeLogs: []*logs.ScopeLogs{{
		Scope: &common.InstrumentationScope{Name: "lib", Version: "1", Attributes: []*common.KeyValue{{Key: "s", Value: textValue("")}}},
		LogRecords: []*logs.LogRecord{{
			TimeUnixNano: 1893492000000000005, ObservedTimeUnixNano: 1893495600000000000, SeverityNumber: logs.SeverityNumber_SEVERITY_NUMBER_WARN, SeverityText: "WARN",
			Body: textValue("a\n<b>"), Flags: 1, TraceId: bytes.Repeat([]byte{0xab}, 16), SpanId: bytes.Repeat([]byte{1}, 8), EventName: "e",
			Attributes: []*common.KeyValue{
				{Key: "list", Value: &common.AnyValue{Value: &common.AnyValue_ArrayValue{ArrayValue: &common.ArrayValue{Values: []*common.AnyValue{
					{Value: &common.AnyValue_IntValue{IntValue: math.MinInt64}}, {Value: &common.AnyValue_DoubleValue{DoubleValue: 0.5}},
					{Value: &common.AnyValue_DoubleValue{DoubleValue: math.Inf(-1)}}, {Value: &common.AnyValue_BoolValue{}},
					{Value: &common.AnyValue_BytesValue{BytesValue: []byte{0xff}}}, {},
				}}}}},
				{Key: "a", Value: &common.AnyValue{Value: &common.AnyValue_KvlistValue{KvlistValue: &common.KeyValueList{Values: []*common.KeyValue{{Key: "b", Value: textValue("c")}}}}}},
			},
		}},
	}},
}}}))

const otlpResource = `{"scopeLogs": [{"logRecords": [{
	"timeUnixNano": "1893492000000000005", "observed_time_unix_nano": 1.8934956e18, "severityNumber": "SEVERITY_NUMBER_WARN", "severityText": "WARN",
	"body": {"stringValue": "a\n\u003cb>"}, "flags": 1, "traceId": "ABababababababababababababababab", "spanId": "AQEBAQEBAQE=", "eventName": "e", "new": {"a": []},
	"attributes": [
		{"key": "list", "value": {"arrayValue": {"values": [
			{"intValue": "-9223372036854775808"}, {"doubleValue": 0.5}, {"doubleValue": "-Infinity"}, {"boolValue": false}, {"bytesValue": "/w=="}, {"stringValue": null}]}}},
		{"value": {"kvlistValue": {"values": [{"key": "b", "value": {"stringValue": "c"}}]}}, "key": "a"}]}],
	"scope": {"name": "lib", "version": "1", "attributes": [{"key": "s", "value": {"stringValue": ""}}]}}],
	"resource": {"attributes": [{"key": "service.name", "value": {"stringValue": "web"}}], "droppedAttributesCount": 0}}`

var otlpLines = map[string]string{"web/10": ndjson(`{"time":"2030-01-01T10:00:00.000000005Z","severity":"WARN","severity_number":13,"event_name":"e","body":"a\n<b>",` +
	`"attributes":{"list":[-9223372036854775808,0.5,"-Infinity",false,"/w==",null],"a":{"b":"c"}},"trace_id":"abababababababababababababababab","span_id":"0101010101010101",` +
	`"flags":1,"observed_time":"2030-01-01T11:00:00Z","resource":{"service.name":"web"},"scope":{"name":"lib","version":"1","attributes":{"s":""}}}`)}

func deepValue(depth int) (value []byte) {
	for range depth {
		value = embedded(5, embedded(1, value))
	}
	return value
}

var otlpExamples = []example{
	{"protobuf", protobufType, otlpRequest, otlpLines, nil},
	{"JSON", jsonType, "\ufeff" + `{"resourceLogs": [` + otlpResource + `]}`, otlpLines, nil},
	{"JSON from curl", "application/x-www-form-urlencoded", `{"resourceLogs": [` + otlpResource + `]}`, otlpLines, nil},
	{"nothing", protobufType, "", map[string]string{}, nil},
	{"nothing in JSON", jsonType, "{}", map[string]string{}, nil},
	{"times", jsonType, `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{},{"observedTimeUnixNano":1893492000000000000}]}]}]}`, map[string]string{
		"unknown/04": ndjson(`{"time":"2031-02-03T04:05:06Z"}`), "unknown/10": ndjson(`{"time":"2030-01-01T10:00:00Z"}`),
	}, nil},
	{"bad protobuf records", protobufType, string(embedded(1, embedded(2, embedded(2, "\xff"), embedded(2, embedded(5, deepValue(500))), embedded(2, embedded(6, "\x0a\x05"))))) +
		otlpRequest, otlpLines, []int{0, 1, 2}},
	{"bad JSON records", jsonType, `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"timeUnixNano":"soon"},7,{"traceId":"xyz"},{"body":"bare"},{"attributes":{}},{"body":` +
		strings.Repeat(`{"arrayValue":{"values":[`, 500) + strings.Repeat(`]}}`, 500) + `}]}]},` + otlpResource + `]}`, otlpLines, []int{0, 1, 2, 3, 4, 5}},
	{"protobuf that breaks off", protobufType, otlpRequest[:40], nil, nil},
	{"JSON that breaks off", jsonType, `{"resourceLogs": [` + otlpResource, nil, nil},
	{"other JSON", jsonType, web1, nil, nil},
}

func TestOTLP(t *testing.T)         { checkExamples(t, OTLP, otlpExamples) }
func FuzzOTLPJSON(f *testing.F)     { fuzzDecoder(f, OTLP, jsonType, otlpExamples, bytes.Clone) }
func FuzzOTLPProtobuf(f *testing.F) { fuzzDecoder(f, OTLP, protobufType, otlpExamples, bytes.Clone) }

func TestAnOTLPRecordHasTheFieldsOfItsScopeAndResource(t *testing.T) {
	got, err := decode(OTLP, "{service.name}/{scope.name}/{severity}/{a.b}/{s}", protobufType, []byte(otlpRequest))
	if err != nil || got.files["web/lib/WARN/c/unknown"] == "" || got.undated {
		t.Fatal(got, err)
	}
}

// storedOTLP returns the line of one record in JSON, beside which a scope and a resource have only fields of a later version.
func storedOTLP(t *testing.T, record string) string {
	t.Helper()
	got, err := decode(OTLP, "log", jsonType, []byte(`{"resourceLogs":[{"new":"x"},{"scopeLogs":[{"new":{"a":1}},{"logRecords":[`+record+`]}]}]}`))
	if err != nil || got.Rejected != nil {
		t.Errorf("%s gave %v and %v", record, err, got.Rejected)
	}
	return got.files["log"]
}

func TestUnknownFieldsInPlaceOfAValueAreKept(t *testing.T) {
	for _, record := range []string{
		`{NEW"eventName":"e"}`, `{"body":{NEW"stringValue":null}}`, `{"attributes":[{NEW"key":"a"}]}`, `{"attributes":[{"key":"a","value":{NEW"intValue":null}}]}`,
		`{"body":{"arrayValue":{NEW"values":[]}}}`, `{"body":{"kvlistValue":{NEW"values":[]}}}`,
	} {
		stored := storedOTLP(t, strings.Replace(record, "NEW", "\"new\": [{\"a\":\n2}], \"text\":\"x\",", 1))
		if !json.Valid([]byte(stored)) || !strings.Contains(stored, `{"new":[{"a":2}],"text":"x"}`) {
			t.Errorf("%s is stored as %s", record, stored)
		}
	}
}

func TestUnknownFieldsBesideAValueAreIgnored(t *testing.T) {
	for _, record := range []string{
		`{NEW"body":{"intValue":1}}`, `{"body":{NEW"stringValue":"x"}}`, `{"attributes":[{NEW"key":"a","value":{}}]}`, `{"body":{"arrayValue":{NEW"values":[{}]}}}`,
	} {
		for _, unknown := range []string{`"new":2,`, `"new":"text",`, `"new":[{"a":[]}],`} {
			if got, want := storedOTLP(t, strings.Replace(record, "NEW", unknown, 1)), storedOTLP(t, strings.Replace(record, "NEW", "", 1)); got != want {
				t.Errorf("%s with %s is %s, want %s", record, unknown, got, want)
			}
		}
	}
}

func TestSpellingsOfOneOTLPRecord(t *testing.T) {
	for record, clean := range map[string]string{
		`{"severityNumber":9.0,"flags":"1.00"}`:         `{"severityNumber":9,"flags":1}`,
		`{"timeUnixNano":1893492000000000005.0}`:        `{"timeUnixNano":1893492000000000005}`,
		`{"timeUnixNano":1.893492000000000005e18}`:      `{"timeUnixNano":1893492000000000005}`,
		`{"body":{"intValue":-9223372036854775807.0}}`:  `{"body":{"intValue":-9223372036854775807}}`,
		`{"droppedAttributesCount":0.0,"flags":-0.0}`:   `{}`,
		`{"severityNumber":"SEVERITY_NUMBER_SHOUTING"}`: `{}`,
		`{"Body":{"StringValue":"x"}}`:                  `{"body":{"stringValue":"x"}}`,
	} {
		if got, want := storedOTLP(t, record), storedOTLP(t, clean); got != want {
			t.Errorf("%s is %s, want %s", record, got, want)
		}
	}
	checkExamples(t, OTLP, []example{
		{"not whole", jsonType, `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"flags":1.5},{"flags":1e999999},{"flags":0.5}]}]}]}`, map[string]string{}, []int{0, 1, 2}},
	})
}
