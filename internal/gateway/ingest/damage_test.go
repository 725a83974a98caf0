package ingest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"fernhill.example/quarry/internal/gateway/files"
)

// sender is a way to make a body of records, each of which has a mark in its text.
type sender struct {
	protocol    *Protocol
	contentType string
	// record damages it if it is given a source of chance.
	record func(mark string, damage *rand.Rand) string
	join   func(records []string) string
}

// inText makes records of a form, and damages them anywhere but in their marks.
func inText(form string) func(string, *rand.Rand) string {
	return func(mark string, damage *rand.Rand) string {
		halves := strings.Split(form, "MARK")
		if damage != nil {
			const strays = "\"\\{}[],: \nX1"
			half := &halves[damage.IntN(len(halves))]
			at, stray := damage.IntN(len(*half)), string(strays[damage.IntN(len(strays))])
			before, after := (*half)[:at], (*half)[at:]
			*half = []string{before + after[1:], before + stray + after, before + stray + after[1:], before, after}[damage.IntN(5)]
		}
		return strings.Join(halves, mark)
	}
}

// inProtobuf wraps a mark in fields, the innermost first. Damage gives one of the outer two an unknown number, or cuts the mark's field short.
func inProtobuf(numbers ...uint64) func(string, *rand.Rand) string {
	return func(record string, damage *rand.Rand) string {
		damaged := -1
		if damage != nil {
			damaged = []int{0, len(numbers) - 2, max(1, len(numbers)-3)}[damage.IntN(3)]
		}
		for level, number := range numbers {
			if level == damaged && level > 0 {
				number = 15 + damage.Uint64N(2000)
			}
			if record = string(embedded(number, record)); level == damaged && level == 0 {
				record = record[:1+damage.IntN(len(record)-1)]
			}
		}
		return record
	}
}

func joinedBy(start, separator, end string) func([]string) string {
	return func(records []string) string { return start + strings.Join(records, separator) + end }
}

var senders = map[string]sender{
	"plain":    {Lines, "", inText(`{"m":"MARK"}`), joinedBy("", "\n", "")},
	"NDJSON":   {Lines, ndjsonType, inText(`{"a":{"b":[500]},"m":"MARK","n":1}`), joinedBy("", "\n", "\n")},
	"array":    {Lines, jsonType, inText(`{"a":[500],"m":"MARK","n":1}`), joinedBy("[", ",", "]")},
	"nested":   {Lines, jsonType, inText(`{"a":{"b":1},"m":"MARK","o":{"n":1}}`), joinedBy("[", ",", "]")},
	"strings":  {Lines, jsonType, inText(`"a MARK b"`), joinedBy("[", ",", "]")},
	"indented": {Lines, jsonType, inText("{\n  \"a\": [\n    500\n  ],\n  \"m\": \"MARK\",\n  \"o\": {\n    \"n\": 1\n  }\n}"), joinedBy("", "\n", "\n")},
	"bulk":     {Bulk("", ""), ndjsonType, inText(indexIt + "\n" + `{"m":"MARK","n":1}`), joinedBy("", "\n", "\n")},
	"Loki":     {Loki, jsonType, inText(`{"stream":{"a":"b"},"values":[["1","MARK",{"c":"d"}]]}`), joinedBy(`{"streams":[`, ",", "]}")},
	"old Loki": {Loki, jsonType, inText(`{"ts":"2030-01-01T10:00:00Z","line":"MARK"}`), joinedBy(`{"streams":[{"entries":[`, ",", "]}]}")},
	"OTLP": {
		OTLP, jsonType, inText(`{"scopeLogs":[{"logRecords":[{"timeUnixNano":"1","body":{"stringValue":"MARK"}}]}]}`), joinedBy(`{"resourceLogs":[`, ",", "]}"),
	},
	"OTLP's records": {
		OTLP, jsonType, inText(`{"body":{"stringValue":"MARK"}}`), joinedBy(`{"resourceLogs":[{"scopeLogs":[{"logRecords":[`, ",", "]}]}]}"),
	},
	"OTLP in protobuf": {OTLP, protobufType, inProtobuf(1, 5, 2, 2, 1), joinedBy("", "", "")},
	"Loki in protobuf": {Loki, protobufType, inProtobuf(2, 2, 1), func(records []string) string { return string(compressed([]byte(strings.Join(records, "")))) }},
}

var recordWithoutText = regexp.MustCompile(`(?m)^\{"time":"[^"]+"(,"body":null)?\}$`)

func (s sender) check(random *rand.Rand) (refused bool, _ error) {
	var marks, records []string
	for i := range 2 + random.IntN(4) {
		marks = append(marks, fmt.Sprint("mark", i))
		records = append(records, s.record(marks[i], []*rand.Rand{nil, nil, random}[random.IntN(3)]))
	}
	body := s.join(records)
	got, err := decode(s.protocol, "log", s.contentType, []byte(body))
	if errors.Is(err, files.ErrInvalid) {
		return true, nil
	}
	// Damage to two neighbours can leave nothing between them. They then are one record, which needs one rejection.
	missing, misspelt, mayBeJoined := 0, 0, false
	for i, mark := range marks {
		isMissing, isDamaged := !strings.Contains(got.files["log"], mark), records[i] != s.record(mark, nil)
		if isMissing && (!isDamaged || !mayBeJoined) {
			missing++
		}
		if isMissing && !strings.Contains(records[i], `"body":{"stringValue":`) {
			misspelt++
		}
		mayBeJoined = isMissing && isDamaged
	}
	if s.protocol == OTLP && s.contentType == jsonType { // A damaged name is an unknown one, so its record is stored without that field.
		missing -= min(misspelt, len(recordWithoutText.FindAllString(got.files["log"], -1)))
	}
	if missing > len(got.Rejected) {
		return false, fmt.Errorf("%d records of %q are missing in %q, with the rejections %v", missing, body, got.files["log"], got.Rejected)
	}
	return false, err
}

func TestEachRecordOfADamagedBodyIsStoredOrRejectedOrRefused(t *testing.T) {
	const bodies = 5000
	for name, s := range senders {
		t.Run(name, func(t *testing.T) {
			refusals := 0
			for seed := range uint64(bodies) {
				if refused, err := s.check(rand.New(rand.NewPCG(seed, 0))); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				} else if refused {
					refusals++
				}
			}
			if refusals > bodies*3/4 { // Over a quarter of the bodies are sound.
				t.Errorf("%d bodies of %d were refused", refusals, bodies)
			}
		})
	}
}
