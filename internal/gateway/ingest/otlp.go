package ingest

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"fernhill.example/quarry/internal/base/logline"
)

// OTLP is OpenTelemetry's protocol over HTTP, in protobuf or JSON.
var OTLP = &Protocol{
	Name: "otlp", serviceNames: []string{"service.name", "service", "service_name"},
	decode: decodeOTLP, answer: answerOTLP,
}

// The fields of opentelemetry/proto/logs/v1/logs.proto and of its service.
const (
	requestResources                      = 1<<3 | asBytes
	resourceItself, resourceScopes        = 1<<3 | asBytes, 2<<3 | asBytes
	schemaURL                             = 3<<3 | asBytes
	resourceAttributes                    = 1<<3 | asBytes
	scopeItself, scopeRecords             = 1<<3 | asBytes, 2<<3 | asBytes
	scopeName, scopeVersion               = 1<<3 | asBytes, 2<<3 | asBytes
	scopeAttributes                       = 3<<3 | asBytes
	recordTime, recordObservedTime        = 1<<3 | asFixed64, 11<<3 | asFixed64
	recordSeverityNumber, recordSeverity  = 2<<3 | asVarint, 3<<3 | asBytes
	recordBody, recordAttributes          = 5<<3 | asBytes, 6<<3 | asBytes
	recordFlags, recordTrace, recordSpan  = 8<<3 | asFixed32, 9<<3 | asBytes, 10<<3 | asBytes
	recordEventName                       = 12<<3 | asBytes
	responsePartialSuccess, statusMessage = 1<<3 | asBytes, 2<<3 | asBytes
	partialRejected, partialMessage       = 1<<3 | asVarint, 2<<3 | asBytes
)

// otlpDecoder writes the protobuf of each record as a line of JSON.
type otlpDecoder struct {
	*batch
	line []byte
	// lists are the arrays and maps of a value that appendValue is within.
	lists []openList
	// flaw is what is wrong with the record, or with its scope or resource.
	flaw error
}

// origin is what the records of a resource or a scope have in common.
type origin struct {
	// members end each of their lines.
	members []byte
	values  []logline.Value
	flaw    error
}

func decodeOTLP(b *batch, body []byte, mediaType string) (err error) {
	var flaws map[int]error
	if b.report.inProtobuf = !isJSON(body, mediaType); !b.report.inProtobuf {
		text := b.text(body)
		if !b.claim(2 * len(text)) {
			return nil
		}
		message := buffers.Get(len(text))
		defer buffers.Put(message)
		if body, flaws, err = transcodeOTLP(b, (*message)[:0], text); err != nil {
			return fmt.Errorf("the body is not OTLP in JSON: %w", err)
		}
	}
	if isMisshapen(body, requestResources) {
		err = errMisshapen
	}
	d, request := otlpDecoder{batch: b}, protoReader{rest: body}
	var ofResource, ofScope origin
	for b.err == nil && request.seek(requestResources) {
		if isMisshapen(request.bytes, resourceScopes, resourceItself, schemaURL) {
			b.reject(cmp.Or(flaws[b.report.Records], errMisshapen))
		}
		d.describe(&ofResource, &origin{}, lastBytes(request.bytes, resourceItself), d.appendResource)
		resource := protoReader{rest: request.bytes}
		for b.err == nil && resource.seek(resourceScopes) {
			if isMisshapen(resource.bytes, scopeRecords, scopeItself, schemaURL) {
				b.reject(cmp.Or(flaws[b.report.Records], errMisshapen))
			}
			d.describe(&ofScope, &ofResource, lastBytes(resource.bytes, scopeItself), d.appendScope)
			scope := protoReader{rest: resource.bytes}
			for b.err == nil && scope.seek(scopeRecords) {
				d.flaw = cmp.Or(ofScope.flaw, flaws[b.report.Records])
				d.addRecord(scope.bytes, &ofResource, &ofScope)
			}
			err = cmp.Or(err, scope.err())
		}
		err = cmp.Or(err, resource.err())
	}
	if err = cmp.Or(err, request.err()); err != nil {
		return fmt.Errorf("the body is not OTLP: %w; for JSON, send Content-Type: %s", err, jsonType)
	}
	return nil
}

// describe works out an origin, which lies within another, from its message.
func (d *otlpDecoder) describe(o, within *origin, message []byte, appendMembers func(line, message []byte) []byte) {
	d.Begin(within.values)
	d.flaw = within.flaw
	o.members = appendMembers(o.members[:0], message)
	o.values, o.flaw = append(o.values[:0], d.Values...), d.flaw
}

func (d *otlpDecoder) appendResource(line, resource []byte) []byte {
	return d.appendAttributes(line, "resource", resource, resourceAttributes)
}

func (d *otlpDecoder) appendScope(line, scope []byte) []byte {
	start := len(line)
	line = append(line, `,"scope":{`...)
	line = d.appendText(line, "name", "scope.name", lastBytes(scope, scopeName))
	line = d.appendText(line, "version", "scope.version", lastBytes(scope, scopeVersion))
	if line = d.appendAttributes(line, "attributes", scope, scopeAttributes); line[len(line)-1] == '{' {
		return line[:start]
	}
	return append(line, '}')
}

func (d *otlpDecoder) addRecord(record []byte, resource, scope *origin) {
	var at, observedAt, severityNumber, flags uint64
	var severity, eventName, body, trace, span []byte
	in := protoReader{rest: record}
	for in.next() {
		switch in.tag {
		case recordTime:
			at = in.number
		case recordObservedTime:
			observedAt = in.number
		case recordSeverityNumber:
			severityNumber = in.number
		case recordFlags:
			flags = in.number
		case recordSeverity:
			severity = in.bytes
		case recordEventName:
			eventName = in.bytes
		case recordBody:
			body = in.bytes
		case recordTrace:
			trace = in.bytes
		case recordSpan:
			span = in.bytes
		}
	}
	d.check(&in)
	d.Begin(scope.values)
	if at = cmp.Or(at, observedAt); at != 0 {
		d.Time = fromNanoseconds(at)
		d.fineTimes.note(d.Time, fromNanoseconds(observedAt))
	}
	line := appendTime(append(d.line[:0], `{"time":`...), d.recordTime())
	line = d.appendText(line, "severity", "severity", severity)
	line = appendCount(line, `,"severity_number":`, severityNumber)
	line = d.appendText(line, "event_name", "event_name", eventName)
	if body != nil {
		line = append(line, `,"body":`...)
		start := len(line)
		line = d.appendValue(line, body)
		d.offerSound([]byte("body"), line[start:])
	}
	line = d.appendAttributes(line, "attributes", record, recordAttributes)
	line = d.appendID(d.appendID(line, `,"trace_id":"`, trace), `,"span_id":"`, span)
	line = appendCount(line, `,"flags":`, flags)
	if observedAt != 0 && observedAt != at {
		line = appendTime(append(line, `,"observed_time":`...), fromNanoseconds(observedAt))
	}
	if d.line = line; !d.fits(len(line) + len(resource.members) + len(scope.members)) {
		d.reject(d.flaw)
		return
	}
	d.line = append(append(append(line, resource.members...), scope.members...), '}')
	d.add(d.line)
}

func fromNanoseconds(count uint64) time.Time { return time.Unix(int64(count/1e9), int64(count%1e9)) }

func appendCount(line []byte, start string, count uint64) []byte {
	if count == 0 {
		return line
	}
	return strconv.AppendInt(append(line, start...), int64(count), 10)
}

func (d *otlpDecoder) appendID(line []byte, start string, id []byte) []byte {
	if len(id) == 0 || !d.fits(len(line)+hex.EncodedLen(len(id))) {
		return line
	}
	return append(hex.AppendEncode(append(line, start...), id), '"')
}

func answerOTLP(w http.ResponseWriter, report *Report) error {
	mediaType, answer := jsonType, []byte("{}")
	if report.inProtobuf {
		mediaType, answer = protobufType, nil
	}
	if rejected := len(report.Rejected); rejected > 0 && report.inProtobuf {
		partial := protowire.AppendVarint(protowire.AppendVarint(nil, partialRejected), uint64(rejected))
		answer = appendBytesField(nil, responsePartialSuccess, appendBytesField(partial, partialMessage, []byte(report.firstRejection())))
	} else if rejected > 0 {
		message := appendString(nil, []byte(report.firstRejection()))
		answer = fmt.Appendf(nil, `{"partialSuccess":{"rejectedLogRecords":"%d","errorMessage":%s}}`, rejected, message)
	}
	w.Header().Set("Content-Type", mediaType)
	_, err := w.Write(answer)
	return err
}

// OTLPStatus returns the google.rpc.Status with which OTLP refuses a request in protobuf.
func OTLPStatus(message string) []byte { return appendBytesField(nil, statusMessage, []byte(message)) }
