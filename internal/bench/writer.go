package bench

import (
	"context"
	"fmt"
	"strings"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/bench/ledger"
)

// Writer is one program that appends to one file through the public Go client, as fast
// as it can. Each record must land right behind the one before it.
type Writer struct {
	// InFlight is how many records may be unanswered at once.
	InFlight int
	Size     ledger.Size
	Duration time.Duration
}

func (w Writer) run(ctx context.Context, s *session) error {
	s.report.Title = fmt.Sprintf("one writer of one file for %v, with %d in flight of %s", w.Duration, w.InFlight, describe(w.Size))
	cluster, err := client.New(s.Cluster, client.Options{})
	if err != nil {
		return err
	}
	defer cluster.Close()
	log := s.newLog(0, w.Size)
	file := cluster.File(client.DefaultBucket, strings.TrimPrefix(log.path, bucketPath))
	stopMonitor := s.monitor(ctx)
	defer stopMonitor()
	appends := newMeter(s.observe)
	appends.weight = int64(w.InFlight)
	loading, stopLoad := context.WithTimeout(ctx, w.Duration)
	defer stopLoad()
	for records := range w.prepare(loading, file, log) {
		sent := time.Now()
		// An interrupt does not cut a write off, which could then land after the cleaning up.
		if err := appendInOrder(context.WithoutCancel(ctx), cluster, records, log); err != nil {
			return err
		}
		appends.record(sent, time.Now(), 0, nil)
	}
	elapsed, used := time.Since(appends.start), stopMonitor()
	total := appends.publish(s.report, "append")
	used.publish(s.report, "append", total.Requests)
	s.report.figure("appends_per_second", float64(total.Requests)/elapsed.Seconds())
	s.report.require("append p99 is at most 50 ms", total.normal(), "%.1f ms", total.P99)
	return log.verify(ctx)
}

// prepare makes the log's records ahead of the writer, so that their making is not timed.
func (w Writer) prepare(ctx context.Context, file client.File, log *logFile) <-chan []client.Append {
	ready := make(chan []client.Append, 1)
	go func() {
		defer close(ready)
		for sequence := uint32(0); ; {
			records := make([]client.Append, w.InFlight)
			for i := range records {
				records[i] = client.Append{File: file, Data: log.Record(nil, sequence)}
				sequence++
			}
			select {
			case ready <- records:
			case <-ctx.Done():
				return
			}
		}
	}()
	return ready
}

// appendInOrder waits for the answers, and enters them in the ledger.
func appendInOrder(ctx context.Context, cluster *client.Client, records []client.Append, log *logFile) error {
	results := make([]client.AppendResult, 1)
	if len(records) == 1 {
		results[0].Appended, results[0].Err = records[0].File.Append(ctx, records[0].Data)
	} else {
		results = cluster.AppendAll(ctx, records)
	}
	for i, result := range results {
		if result.Err != nil {
			return result.Err
		}
		if _, end := log.Length(); result.Offset != end {
			return fmt.Errorf("%s: %w: %d, not %d", log.path, ledger.ErrMisplaced, result.Offset, end)
		}
		log.Acknowledge(log.Issue(), result.Offset, len(records[i].Data))
	}
	return nil
}
