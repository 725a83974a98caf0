package ingest

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"
	"google.golang.org/protobuf/types/known/timestamppb"
)

func compressed(message []byte) []byte { return snappy.Encode(nil, message) }

// embedded is a protobuf field that holds a text or a message.
func embedded[T string | []byte](number uint64, parts ...T) []byte {
	var value []byte
	for _, part := range parts {
		value = append(value, part...)
	}
	return appendBytesField(nil, number<<3|asBytes, value)
}

var (
	lokiTime  = embedded(1, marshal(&timestamppb.Timestamp{Seconds: 1893492000, Nanos: 5}))
	lokiPush  = embedded(1, embedded(2, lokiTime, embedded(2, "a\nb"), embedded(3, embedded(1, "trace"), embedded(2, "1"))), embedded(1, `{app="web", "a.b"="x\"y"}`))
	lokiLines = map[string]string{"web/10": ndjson(`{"time":"2030-01-01T10:00:00.000000005Z","line":"a\nb","labels":{"app":"web","a.b":"x\"y"},"metadata":{"trace":"1"}}`)}
)

const lokiStream = `{"values": [["1893492000000000005", "a\nb", {"trace": "1"}]],` + "\r\n" + `"stream": {"app": "web", "a.b": "x\"y"}}`

var lokiExamples = []example{
	{"JSON", jsonType, "\ufeff" + `{"streams": [` + lokiStream + `]}`, lokiLines, nil},
	{"JSON from curl", "application/x-www-form-urlencoded", `{"streams": [` + lokiStream + `]}`, lokiLines, nil},
	{"protobuf", protobufType, string(compressed(lokiPush)), lokiLines, nil},
	{"protobuf without a type", "", string(compressed(lokiPush)), lokiLines, nil},
	{"older JSON", jsonType, `{"streams":[{"labels":"{job=\"j\",service_name=\"s\"}","entries":[{"ts":"2030-01-01T11:00:00+01:00","line":"x"}]}]}`, map[string]string{
		"s/10": ndjson(`{"time":"2030-01-01T10:00:00Z","line":"x","labels":{"job":"j","service_name":"s"}}`),
	}, nil},
	{"a time with a point", jsonType, `{"streams": [` + strings.Replace(lokiStream, `"1893492000000000005"`, "1893492000000000005.0", 1) + `]}`, lokiLines, nil},
	{"needless escapes", jsonType, `{"streams":[{"stream":{"\u00e4":"\u00f6"},"values":[["0","K\u00f6ln \ud83d\ude00 \u003c\/\u0022\u000a\\u00f6",{"m":"\/"}],["0","x",[{"name":"n","value":"\u00fc"}]]]}]}`,
		map[string]string{"unknown/04": ndjson(
			`{"time":"2031-02-03T04:05:06Z","line":"Köln 😀 </\"\n\\u00f6","labels":{"ä":"ö"},"metadata":{"m":"/"}}`,
			`{"time":"2031-02-03T04:05:06Z","line":"x","labels":{"ä":"ö"},"metadata":{"n":"ü"}}`,
		)}, nil},
	{"no time", jsonType, `{"streams":[{"values":[["0","x"]]}]}`, map[string]string{"unknown/04": ndjson(`{"time":"2031-02-03T04:05:06Z","line":"x","labels":{}}`)}, nil},
	{"bad JSON entries", jsonType, `{"streams":[{"values":[["soon","x"],["1"],["1",2],3,["1","x",4]]},5,{"stream":6,"values":[["1","x"]]},` + lokiStream + `]}`,
		lokiLines, []int{0, 1, 2, 3, 4, 5, 6}},
	{"bad protobuf entries", protobufType, string(compressed(slices.Concat(
		embedded(1, embedded(1, `{app=web}`), embedded(2, lokiTime)), embedded(1, embedded(2, "\xff")), lokiPush,
	))), lokiLines, []int{0, 1}},
	{"not compressed", protobufType, string(lokiPush), nil, nil},
	{"protobuf that breaks off", protobufType, string(compressed(lokiPush[:20])), nil, nil},
	{"JSON that breaks off", jsonType, `{"streams": [` + lokiStream, nil, nil},
	{"other JSON", jsonType, web1, nil, nil},
}

func TestLoki(t *testing.T)     { checkExamples(t, Loki, lokiExamples) }
func FuzzLokiJSON(f *testing.F) { fuzzDecoder(f, Loki, jsonType, lokiExamples, bytes.Clone) }
func FuzzLokiProtobuf(f *testing.F) {
	fuzzDecoder(f, Loki, protobufType, []example{{body: string(lokiPush)}}, compressed)
}
