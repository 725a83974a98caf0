package ingest

import (
	"bytes"
	"strings"
	"testing"
)

func ndjson(lines ...string) string { return strings.Join(lines, "\n") + "\n" }

const indexIt, dated = `{"index":{}}`, `{"@timestamp":"2030-01-01T10:00:00Z","service":{"name":"web"}}`

func datedTimes(count int) map[string]string {
	return map[string]string{"web/10": strings.Repeat(dated[:len(dated)-1]+`,"_index":"usual"}`+"\n", count)}
}

var bulkExamples = []example{
	{"clean", ndjsonType, ndjson(indexIt, dated, `{"create":{"_index":null}}`, dated), datedTimes(2), nil},
	{"as Windows saves it", jsonType, "\ufeff" + indexIt + "\r\n\r\n" + dated + " ", datedTimes(1), nil},
	{"index, id and time", ndjsonType, ndjson(`{"index":{"_type":"t","_index":"sys","_id":7}}`, `{ }`), map[string]string{
		"sys/04": `{"_index":"sys","_id":7,"@timestamp":"2031-02-03T04:05:06Z"}` + "\n",
	}, nil},
	{"its own fields stay", ndjsonType, ndjson(indexIt, `{"@timestamp":"never","_index":"own"}`), map[string]string{"own/04": ndjson(`{"@timestamp":"never","_index":"own"}`)}, nil},
	{"other actions", ndjsonType, ndjson(`{"delete":{"_id":"1"}}`, indexIt, dated, `{"update":{}}`, `{"doc":{}}`, indexIt, dated), datedTimes(2), []int{0, 2}},
	{"bad documents", ndjsonType, ndjson(indexIt, `{"a":`, indexIt, `[]`, indexIt, dated, indexIt), datedTimes(1), []int{0, 1, 3}},
	{"bad action", ndjsonType, ndjson(`{"index":`, dated, indexIt, dated), datedTimes(1), []int{0}},
	{"stray line", ndjsonType, ndjson(`stray`, indexIt, dated), datedTimes(1), []int{0}},
	{"lost actions", ndjsonType, ndjson(dated, dated, indexIt, dated), datedTimes(1), []int{0, 1}},
	{"lost document", ndjsonType, ndjson(indexIt, "", indexIt, dated), datedTimes(1), []int{0}},
	{"document like an action", ndjsonType, ndjson(indexIt, `{"delete":{}}`, indexIt, `{"index":{}}`), map[string]string{"usual/04": ndjson(
		`{"delete":{},"_index":"usual","@timestamp":"2031-02-03T04:05:06Z"}`, `{"index":{},"_index":"usual","@timestamp":"2031-02-03T04:05:06Z"}`,
	)}, nil},
}

func TestBulk(t *testing.T) { checkExamples(t, Bulk("usual", ""), bulkExamples) }
func FuzzBulk(f *testing.F) { fuzzDecoder(f, Bulk("usual", ""), ndjsonType, bulkExamples, bytes.Clone) }
