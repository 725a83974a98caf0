package ingest

import (
	"fmt"
	"testing"

	"fernhill.example/quarry/internal/bench/shipment"
)

var shipped = []struct {
	name     string
	protocol *Protocol
}{{"ndjson", Lines}, {"bulk", Bulk("", "")}, {"otlp", OTLP}, {"otlp-json", OTLP}, {"loki", Loki}, {"loki-json", Loki}}

const runRecords, recordLength = 100, 300

func someRuns() (runs []shipment.Run) {
	for i := range uint32(5) {
		stream := &shipment.Stream{Service: fmt.Sprint("log-", i), Seed: uint64(i), Records: runRecords, Bytes: recordLength}
		runs = append(runs, shipment.Run{Stream: stream, Number: i})
	}
	return runs
}

func TestTheBenchmarksRequestsGiveTheLinesThatItExpects(t *testing.T) {
	for _, s := range shipped {
		sender := shipment.Protocols[s.name]
		got, err := decode(s.protocol, "{service}", sender.ContentType, sender.Body(nil, someRuns()))
		for _, run := range someRuns() {
			want := string(sender.Stored(nil, run))
			if err != nil || got.files[run.Service] != want || len(want) != len(got.files["log-0"]) || s.protocol == Lines && len(want) != runRecords*recordLength {
				t.Fatalf("%s: %v, %d bytes\n got %.500s\nwant %.500s", s.name, err, len(want), got.files[run.Service], want)
			}
		}
	}
}

// BenchmarkDecode counts the bytes of the records as NDJSON.
func BenchmarkDecode(b *testing.B) {
	for _, s := range shipped {
		b.Run(s.name, func(b *testing.B) {
			sender := shipment.Protocols[s.name]
			body := sender.Body(nil, someRuns())
			b.SetBytes(int64(len(someRuns()) * runRecords * recordLength))
			b.ReportAllocs()
			for b.Loop() {
				batch, err := fillBatch(s.protocol, DefaultTemplate, sender.ContentType, "", body)
				if batch.release(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
