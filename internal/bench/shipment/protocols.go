package shipment

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"
)

// Protocol is a way to ship records.
type Protocol struct {
	// Path follows the bucket in the URL.
	Path, ContentType string
	// Body appends that of a request.
	Body func(out []byte, runs []Run) []byte
	// Answer is the body of a complete success.
	Answer func(records int) string
	line   func(out []byte, r Run, e *event) []byte
}

const jsonType, ndjsonType, protobufType = "application/json", "application/x-ndjson", "application/x-protobuf"

func always(answer string) func(int) string { return func(int) string { return answer } }

// Protocols has each by its name.
var Protocols = map[string]*Protocol{
	"ndjson": {"", ndjsonType, linesBody(""), func(records int) string { return fmt.Sprintf(`{"stored":%d,"rejected":[]}`+"\n", records) }, plainLine},
	"bulk": {"/_bulk", ndjsonType, linesBody(`{"create":{}}` + "\n"), func(records int) string {
		return `{"took":0,"errors":false,"items":[` + strings.Repeat(`,{"create":{"_index":"quarry","status":201}}`, records)[1:] + "]}\n"
	}, plainLine},
	"otlp":      {"/v1/logs", protobufType, otlpBody, always(""), otlpLine},
	"otlp-json": {"/v1/logs", jsonType, otlpJSONBody, always("{}"), otlpLine},
	"loki":      {"/loki/api/v1/push", protobufType, lokiBody, always(""), lokiLine},
	"loki-json": {"/loki/api/v1/push", jsonType, lokiJSONBody, always(""), lokiLine},
}

// Stored appends the lines that a run must become.
func (p *Protocol) Stored(out []byte, r Run) []byte {
	for e := range r.events() {
		out = append(p.line(out, r, e), '\n')
	}
	return out
}

func appendAll(out []byte, parts ...string) []byte {
	for _, part := range parts {
		out = append(out, part...)
	}
	return out
}

// appendMessage and appendFields write a quote as they are told, which depends on how deep in JSON strings it lies.
func appendMessage(out []byte, e *event, quote string) []byte {
	out = append(append(out, quote...), e.message[1:quotedBytes-1]...)
	return append(append(out, quote...), e.message[quotedBytes:]...)
}

func appendFields(out []byte, e *event, quote string) []byte {
	for _, f := range &e.fields {
		if out = appendAll(out, quote, f.name, quote, ":"); f.number != 0 {
			out = append(append(out, f.value...), ',')
		} else {
			out = appendAll(append(append(out, quote...), f.value...), quote, ",")
		}
	}
	return out
}

func appendRecord(out []byte, r Run, e *event, q, innerQuote string) []byte {
	out = append(appendAll(out, "{", q, "time", q, ":", q), e.time...)
	out = appendFields(appendAll(out, q, ",", q, "service", q, ":", q, r.Service, q, ",", q, "level", q, ":", q, e.level, q, ","), e, q)
	return appendAll(appendMessage(appendAll(out, q, "msg", q, ":", q), e, innerQuote), q, "}")
}

// closeList puts text in the place of a list's last comma.
func closeList(out []byte, text string) []byte { return append(out[:len(out)-1], text...) }

func plainLine(out []byte, r Run, e *event) []byte { return appendRecord(out, r, e, `"`, `\"`) }

func linesBody(before string) func([]byte, []Run) []byte {
	return func(out []byte, runs []Run) []byte {
		for _, r := range runs {
			for e := range r.events() {
				out = append(plainLine(append(out, before...), r, e), '\n')
			}
		}
		return out
	}
}

func lokiLine(out []byte, r Run, e *event) []byte {
	out = append(append(append(out, `{"time":"`...), e.time...), `","line":"`...)
	return appendAll(appendRecord(out, r, e, `\"`, `\\\"`), `","labels":{"service_name":"`, r.Service, `"}}`)
}

func lokiJSONBody(out []byte, runs []Run) []byte {
	out = append(out, `{"streams":[`...)
	for _, r := range runs {
		out = appendAll(out, `{"stream":{"service_name":"`, r.Service, `"},"values":[`)
		for e := range r.events() {
			out = append(strconv.AppendUint(append(out, `["`...), e.nanoseconds, 10), `","`...)
			out = append(appendRecord(out, r, e, `\"`, `\\\"`), `"],`...)
		}
		out = closeList(out, "]},")
	}
	return closeList(out, "]}")
}

// embed appends a protobuf field that holds a text or a message.
func embed[T string | []byte](out []byte, number protowire.Number, value T) []byte {
	return append(protowire.AppendVarint(protowire.AppendTag(out, number, protowire.BytesType), uint64(len(value))), value...)
}

func appendNumber(out []byte, field protowire.Number, number uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(out, field, protowire.VarintType), number)
}

func lokiBody(out []byte, runs []Run) []byte {
	var stream, entry, part []byte
	start := len(out)
	for _, r := range runs {
		stream = embed(stream[:0], 1, `{service_name="`+r.Service+`"}`)
		for e := range r.events() {
			part = appendNumber(appendNumber(part[:0], 1, e.nanoseconds/1e9), 2, e.nanoseconds%1e9)
			entry = embed(entry[:0], 1, part)
			part = plainLine(part[:0], r, e)
			entry = embed(entry, 2, part)
			stream = embed(stream, 2, entry)
		}
		out = embed(out, 1, stream)
	}
	return append(out[:start], s2.EncodeSnappy(nil, out[start:])...)
}

func otlpLine(out []byte, r Run, e *event) []byte {
	out = appendAll(append(append(out, `{"time":"`...), e.time...), `","severity":"`, e.level, `","body":"`)
	out = appendFields(append(appendMessage(out, e, `\"`), `","attributes":{`...), e, `"`)
	return appendAll(closeList(out, `},"resource":{"service.name":"`), r.Service, `"}}`)
}

func otlpBody(out []byte, runs []Run) []byte {
	var resource, scope, record, pair, value []byte
	for _, r := range runs {
		scope = scope[:0]
		for e := range r.events() {
			record = embed(protowire.AppendFixed64(protowire.AppendTag(record[:0], 1, protowire.Fixed64Type), e.nanoseconds), 3, e.level)
			value = embed(value[:0], 1, e.message)
			record = embed(record, 5, value)
			for _, f := range &e.fields {
				if value = embed(value[:0], 1, f.value); f.number != 0 {
					value = appendNumber(value[:0], 3, f.number)
				}
				pair = embed(embed(pair[:0], 1, f.name), 2, value)
				record = embed(record, 6, pair)
			}
			scope = embed(scope, 2, record)
		}
		pair = embed(embed(pair[:0], 1, "service.name"), 2, embed(nil, 1, r.Service))
		resource = embed(embed(resource[:0], 1, embed(nil, 1, pair)), 2, scope)
		out = embed(out, 1, resource)
	}
	return out
}

func otlpJSONBody(out []byte, runs []Run) []byte {
	out = append(out, `{"resourceLogs":[`...)
	for _, r := range runs {
		out = appendAll(out, `{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"`, r.Service, `"}}]},"scopeLogs":[{"logRecords":[`)
		for e := range r.events() {
			out = strconv.AppendUint(append(out, `{"timeUnixNano":"`...), e.nanoseconds, 10)
			out = appendMessage(appendAll(out, `","severityText":"`, e.level, `","body":{"stringValue":"`), e, `\"`)
			out = append(out, `"},"attributes":[`...)
			for _, f := range &e.fields {
				kind := "stringValue"
				if f.number != 0 {
					kind = "intValue"
				}
				out = append(append(appendAll(out, `{"key":"`, f.name, `","value":{"`, kind, `":"`), f.value...), `"}},`...)
			}
			out = closeList(out, "]},")
		}
		out = closeList(out, "]}]},")
	}
	return closeList(out, "]}")
}
