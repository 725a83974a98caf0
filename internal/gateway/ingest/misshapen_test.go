package ingest

import (
	"runtime"
	"strings"
	"testing"

	"fernhill.example/quarry/internal/base/jsonscan"
)

func TestAnArrayIsRefusedIfAMalformedElementMayHideOthers(t *testing.T) {
	checkExamples(t, Lines, []example{
		{"stray quotes", jsonType, `[{"m":"5" disk"},{"m":"sound"},{"m":"3" disk"}]`, nil, nil},
		{"stray quotes in strings", jsonType, `["5" disk","sound","3" disk"]`, nil, nil},
		{"misplaced brace", jsonType, `[{"n":1,{"m":"sound"},{"n":3}}]`, nil, nil},
		{"missing comma", jsonType, "[" + web1 + web2 + "]", nil, nil},
	})
}

func TestAMalformedElementWithNestedObjectsCostsOnlyItself(t *testing.T) {
	for name, element := range map[string]string{
		"NaN":          `{"stats": {"ratio": NaN}, "m": "for {name}"}`,
		"in a list":    `{"all": [{"a": 1}, {"a": Infinity}]}`,
		"stray quotes": `{"o": {"m": "say "no" twice"}}`,
	} {
		checkExamples(t, Lines, []example{{name, jsonType, "[" + web1 + "," + element + "," + web2 + "]", bothOfWeb, []int{1}}})
	}
}

func TestALokiStreamOfAnotherShapeIsRejected(t *testing.T) {
	checkExamples(t, Loki, []example{
		{"other name", jsonType, `{"streams":[{"stream":{},"value":[["1","x"]]},` + lokiStream + `]}`, lokiLines, []int{0}},
		{"other name beside none", jsonType, `{"streams":[{"values":[],"Values":[["1","x"]]},` + lokiStream + `]}`, lokiLines, []int{0}},
		{"two lists", jsonType, `{"streams":[{"values":[["1","x"]],"values":[["2","y"]]}]}`, nil, nil},
		{"only labels", jsonType, `{"streams":[{"stream":{}},` + lokiStream + `]}`, lokiLines, nil},
	})
}

func TestIndentedValuesStayRecordsBesideAMalformedOne(t *testing.T) {
	const sound, malformed = "{\n  \"n\": [\n    500\n  ]\n}\n", "{\n  \"m\": \"5\" disk\",\n  \"n\": [\n    500\n  ]\n}\n"
	two := map[string]string{"unknown/04": ndjson(`{"n": [500]}`, `{"n": [500]}`)}
	checkExamples(t, Lines, []example{
		{"in the middle", jsonType, sound + malformed + sound, two, []int{1}},
		{"first, from Windows", ndjsonType, strings.ReplaceAll(malformed+"\n"+sound+sound, "\n", "\r\n"), two, []int{0}},
		{"behind one line", jsonType, ndjson(`{"n": [500]}`) + sound, two, nil},
		{"not indented", jsonType, ndjson(`{"n": [500]}`, "{", `"n": [`, "500", "]", "}"), two, nil},
		{"behind a line that is cut", ndjsonType, ndjson(`{"n": [`, `{"n": [500]}`) + sound, two, []int{0}},
		{"without its end", jsonType, sound + strings.TrimSuffix(sound, "}\n") + sound, nil, nil},
		{"without its start", jsonType, sound + sound[1:] + sound, nil, nil},
	})
}

func TestLokisOlderEntriesKeepTheirMetadata(t *testing.T) {
	const start = `{"streams":[{"labels":"{app=\"web\",\"a.b\"=\"x\\\"y\"}","entries":[{"ts":"2030-01-01T10:00:00.000000005Z","line":"a\nb","structuredMetadata":`
	checkExamples(t, Loki, []example{
		{"object", jsonType, start + `{"trace":"1"}}]}]}`, lokiLines, nil},
		{"list", jsonType, start + `[{"name":"trace","value":"1"}]}]}]}`, lokiLines, nil},
	})
}

func TestOTLPUnderOtherNamesIsRejected(t *testing.T) {
	for name, resource := range map[string]string{
		"resource": `{"scopeLogs":[],"instrumentationLibraryLogs":[{"logs":[{}]}]}`,
		"scope":    `{"scopeLogs":[{"logs":[{}]}]}`,
	} {
		checkExamples(t, OTLP, []example{{name, jsonType, `{"resourceLogs":[` + resource + "," + otlpResource + "," + resource + `]}`, otlpLines, []int{0, 2}}})
	}
	checkExamples(t, OTLP, []example{
		{"no records", jsonType, `{"resourceLogs":[{"resource":{"new":1},"schemaUrl":"u","scopeLogs":[{"schemaUrl":"u"}]},{"schemaUrl":"u"}]}`, map[string]string{}, nil},
	})
}

func TestNestingDoesNotGrowTheStack(t *testing.T) {
	text := []byte(strings.Repeat(`[{"a":`, jsonscan.MaxDepth/2) + "1" + strings.Repeat("}]", jsonscan.MaxDepth/2))
	var before, after runtime.MemStats
	runtime.GC() // Its workers have stacks too.
	runtime.ReadMemStats(&before)
	const readers = 100
	read := make(chan error)
	for range readers {
		go func() {
			read <- checkJSON(text)
			<-t.Context().Done()
		}()
		if err := <-read; err != nil {
			t.Fatal(err)
		}
	}
	if runtime.ReadMemStats(&after); after.StackInuse > before.StackInuse+readers*128<<10 {
		t.Errorf("stacks grew from %d to %d bytes", before.StackInuse, after.StackInuse)
	}
}

func TestAMalformedRecordTakesNoOtherOfItsLineAlong(t *testing.T) {
	const malformed = `{"n":NaN}`
	checkExamples(t, Lines, []example{
		{"array as NDJSON", ndjsonType, "[" + web1 + "," + malformed + "," + web2 + "]\n", bothOfWeb, []int{1}},
		{"array of lines", "application/cloudevents-batch+json", "[" + web1 + ",\n" + malformed + ",\n" + web2 + "]", bothOfWeb, []int{1}},
		{"between bracketed lines", ndjsonType, ndjson("[{cut", web1, web2, "[warn]"), bothOfWeb, []int{0, 3}},
		{"joined", jsonType, web1 + malformed + web2, nil, nil},
		{"parted by commas", ndjsonType, web1 + "," + web2, nil, nil},
		{"alone", jsonType, `{"all":[{"a":1},{"a":NaN}]}`, map[string]string{}, []int{0}},
	})
}

func TestRecordsAtTheWrongDepthDoNotVanish(t *testing.T) {
	const values, records = `"values":[["1","x"]]`, `"logRecords":[{"body":{"stringValue":"x"}}]`
	checkExamples(t, Loki, []example{
		{"in the labels", jsonType, `{"streams":[{"stream":{"app":"a",` + values + `}},` + lokiStream + `]}`, lokiLines, []int{0}},
		{"beside the streams", jsonType, `{"streams":[{"stream":{"app":"a"}}],` + values + `}`, nil, nil},
		{"beside the values", jsonType, `{"streams":[{"value":[["1","x"]],` + lokiStream[1:] + `]}`, lokiLines, []int{0}},
	})
	checkExamples(t, OTLP, []example{
		{"in the scope", jsonType, `{"resourceLogs":[{"scopeLogs":[{"scope":{"name":"s",` + records + `}}]}]}`, nil, nil},
		{"in the resource", jsonType, `{"resourceLogs":[{"resource":{"scopeLogs":[{` + records + `}]}}]}`, nil, nil},
		{"beside the scopes", jsonType, `{"resourceLogs":[{"scopeLogs":[{"scope":{}}],` + records + `}]}`, nil, nil},
		{"beside the resources", jsonType, `{"resourceLogs":[{"resource":{}}],"scopeLogs":[{` + records + `}]}`, nil, nil},
	})
}
