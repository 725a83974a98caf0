package ingest

import (
	"bytes"
	"errors"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
)

// fillWithin decodes a body with the memory that a limit gives it.
func fillWithin(t *testing.T, limit *flow.Limit, protocol *Protocol, contentType string, body []byte) (Report, error) {
	template, err := parseTemplate("log")
	if err != nil {
		t.Fatal(err)
	}
	b := newBatch(template, protocol, arrival, &allowance{ctx: t.Context(), claim: new(limit.Claim("shipper"))})
	defer b.release()
	err = protocol.fill(b, body, contentType, "")
	return b.report, err
}

func TestEscapesTakeNoMemoryThatWasNotClaimed(t *testing.T) {
	const limitBytes = 2 << 20
	zeros := strings.Repeat("\x00", 1_000_000)
	pair := string(embedded(1, "note")) + string(embedded(2, embedded(1, zeros)))
	for name, c := range map[string]struct {
		protocol *Protocol
		body     []byte
	}{
		"label":    {Loki, compressed(embedded(1, embedded(1, `{note="`+zeros+`"}`), embedded(2, lokiTime)))},
		"line":     {Loki, compressed(embedded(1, embedded(2, embedded(2, zeros))))},
		"metadata": {Loki, compressed(embedded(1, embedded(2, embedded(3, embedded(1, zeros), embedded(2, "x")))))},
		"body":     {OTLP, embedded(1, embedded(2, embedded(2, embedded(5, embedded(1, zeros)))))},
		"resource": {OTLP, embedded(1, embedded(1, embedded(1, pair)), embedded(2, embedded(2, "")))},
		"scope":    {OTLP, embedded(1, embedded(2, embedded(1, embedded(1, zeros)), embedded(2, "")))},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		report, err := fillWithin(t, flow.NewLimit(task.System(), flow.Config{Capacity: limitBytes}), c.protocol, protobufType, c.body)
		runtime.ReadMemStats(&after)
		if taken := after.TotalAlloc - before.TotalAlloc; taken > limitBytes || len(report.Rejected) != 1 && !errors.Is(err, flow.ErrOverloaded) {
			t.Errorf("%s took %d bytes, and got %v and %v", name, taken, report.Rejected, err)
		}
	}
}

func TestALineOfEscapesMayHaveTheFullLength(t *testing.T) {
	room := maxLineBytes - len(ndjson(`{"time":"2031-02-03T04:05:06Z","line":"","labels":{}}`))
	text := strings.Repeat("\x00\n", room/8) + strings.Repeat("x", room%8)
	got, err := decode(Loki, "log", protobufType, compressed(embedded(1, embedded(2, embedded(2, text+"x")), embedded(2, embedded(2, text)))))
	if err != nil || len(got.files["log"]) != maxLineBytes || len(got.Rejected) != 1 {
		t.Errorf("%d bytes are stored, with %v and %v", len(got.files["log"]), got.Rejected, err)
	}
}

func TestALoneRequestFitsTheSmallestGateway(t *testing.T) {
	body := append([]byte(`{"resourceLogs": [`+otlpResource+`]}`), bytes.Repeat([]byte(" "), 33<<20)...)
	if report, err := fillWithin(t, flow.NewSemaphore(task.System(), 64<<20), OTLP, jsonType, body); err != nil || report.Stored() != 1 {
		t.Error(report, err)
	}
}

func TestOTLPValuesDoNotGrowTheStack(t *testing.T) {
	const opening, closing = `{"kvlistValue":{"values":[{"key":"a","value":`, `}]}}`
	body := `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"body":` + strings.Repeat(opening, maxValueDepth) + "{}" + strings.Repeat(closing, maxValueDepth) + `}]}]}]}`
	want := strings.Repeat(`{"a":`, maxValueDepth) + "null" + strings.Repeat("}", maxValueDepth)
	var before, after runtime.MemStats
	runtime.GC()                                     // Its workers have stacks too.
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // It would shrink the others.
	runtime.ReadMemStats(&before)
	const requests = 100
	lines := make(chan string)
	for range requests {
		go func() {
			got, _ := decode(OTLP, "log", jsonType, []byte(body)) // After an error there is no line.
			lines <- got.files["log"]
			<-t.Context().Done()
		}()
		if line := <-lines; !strings.Contains(line, want) {
			t.Fatal(line)
		}
	}
	if runtime.ReadMemStats(&after); after.StackInuse > before.StackInuse+requests*32<<10 {
		t.Errorf("stacks grew from %d to %d bytes", before.StackInuse, after.StackInuse)
	}
}
