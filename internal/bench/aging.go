package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"fernhill.example/quarry/internal/bench/ledger"
	"fernhill.example/quarry/internal/bench/wire"
)

// Aging grows logs through many repacks without rotating them, and then tells what
// merging has cost in rewriting and gained in pieces and in reading.
type Aging struct {
	Rate     float64 // appends a second, to all files together
	Duration time.Duration
	Files    int
	Skew     float64 // the exponent of Zipf's law
}

func (a Aging) run(ctx context.Context, s *session) error {
	s.report.Title = fmt.Sprintf("%d logs after %v of %.0f appends a second, by Zipf %g", a.Files, a.Duration, a.Rate, a.Skew)
	s.prepareFor(a.Rate)
	files := newArchive(s, Appends{Files: a.Files, Skew: a.Skew, Size: ledger.Mixed})
	stopMonitor := s.monitor(ctx)
	defer stopMonitor()
	appends := newMeter(s.observe)
	stopNarrating := s.narrate(ctx, appends)
	appends.offer(ctx, a.Rate, a.Duration, func() (time.Time, error) { return files.append(ctx) })
	stopNarrating()
	emptied, err := s.awaitBacklog(ctx, SettleTime)
	if err != nil {
		return err
	}
	used, total := stopMonitor(), appends.publish(s.report, "append")
	used.publish(s.report, "append", total.Requests-total.Failed)
	s.report.require("the repack backlog empties", emptied, "given %v", SettleTime)
	s.report.figure("bytes_repacked_per_byte_written", used.amplification())
	logs, _ := files.rotate(time.Now())
	logs = slices.DeleteFunc(logs, func(log *archivedLog) bool {
		records, _ := log.Length()
		return records == 0
	})
	return inspectLogs(ctx, s, logs)
}

// inspectLogs counts each log's pieces, and times a whole read of it, one at a time.
func inspectLogs(ctx context.Context, s *session, logs []*archivedLog) error {
	var times []time.Duration
	var all, mostOver int64
	for _, log := range logs {
		pieces, err := s.pieces(ctx, log.path)
		start := time.Now()
		_, readErr := s.retry(ctx, &wire.Request{Method: http.MethodGet, Path: log.path}, func(body io.Reader) error {
			_, err := io.Copy(io.Discard, body)
			return err
		})
		times = append(times, time.Since(start))
		if err := cmp.Or(err, readErr, log.verify(ctx)); err != nil {
			return err
		}
		_, size := log.Length()
		all, mostOver = all+pieces, max(mostOver, pieces-size>>20)
	}
	if len(logs) > 0 {
		s.report.figure("pieces_per_file", float64(all)/float64(len(logs)))
		s.report.figure("whole_read_p50_ms", milliseconds(median(times)))
	}
	s.report.require(piecesCondition, mostOver <= pieceBound(0), "the worst has %d and one a MiB", mostOver)
	return nil
}
