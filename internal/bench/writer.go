package bench

import (
	"cmp"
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
	// InFlight is how many records may be unanswered at once. A client.Producer joins them into few appends.
	InFlight int
	// Separate makes each record an append of its own, in batches of InFlight.
	Separate bool
	Size     ledger.Size
	Duration time.Duration
}

// orderedLog is one run of Writer.
type orderedLog struct {
	*logFile
	client  *client.Client
	file    client.File
	appends *meter
}

func (w Writer) run(ctx context.Context, s *session) error {
	s.report.Title = fmt.Sprintf("one writer of one file for %v, with records of %s and %d in flight", w.Duration, describe(w.Size), w.InFlight)
	cluster, err := client.New(s.Cluster, client.Options{})
	if err != nil {
		return err
	}
	defer cluster.Close()
	stopMonitor := s.monitor(ctx)
	defer stopMonitor()
	log := orderedLog{logFile: s.newLog(0, w.Size), client: cluster, appends: newMeter(s.observe)}
	log.file = cluster.File(client.DefaultBucket, strings.TrimPrefix(log.path, bucketPath))
	write := log.appendEach
	if w.InFlight > 1 && !w.Separate {
		s.report.Title += ", joined into few appends"
		write = log.produce
	}
	loading, stopLoad := context.WithTimeout(ctx, w.Duration)
	defer stopLoad()
	// An interrupt does not cut a write off, which could then land after the cleaning up.
	if err := write(context.WithoutCancel(ctx), log.prepare(loading, w.InFlight), w.InFlight); err != nil {
		return err
	}
	elapsed, used := time.Since(log.appends.start), stopMonitor()
	total := log.appends.publish(s.report, "record")
	used.publish(s.report, "record", total.Requests)
	s.report.figure("records_per_second", float64(total.Requests)/elapsed.Seconds())
	s.report.require("p99 is at most 50 ms", total.normal(), "%.1f ms", total.P99)
	return log.verify(ctx)
}

// prepare makes the log's records ahead of the writer, so that their making is not timed.
func (l orderedLog) prepare(ctx context.Context, atOnce int) <-chan [][]byte {
	ready := make(chan [][]byte, 1)
	go func() {
		defer close(ready)
		for sequence := uint32(0); ; {
			records := make([][]byte, atOnce)
			for i := range records {
				records[i] = l.Record(nil, sequence)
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

func (l orderedLog) appendEach(ctx context.Context, ready <-chan [][]byte, inFlight int) error {
	appends, results := make([]client.Append, inFlight), make([]client.AppendResult, 1)
	for records := range ready {
		for i, record := range records {
			appends[i] = client.Append{File: l.file, Data: record}
		}
		sent := time.Now()
		if inFlight == 1 {
			results[0].Appended, results[0].Err = l.file.Append(ctx, records[0])
		} else {
			results = l.client.AppendAll(ctx, appends)
		}
		for i, result := range results {
			if err := cmp.Or(result.Err, l.landed(sent, result.Offset, len(records[i]))); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l orderedLog) produce(ctx context.Context, ready <-chan [][]byte, inFlight int) (failure error) {
	type unanswered struct {
		client.Sent
		at     time.Time
		length int
	}
	producer, waiting := l.file.Producer(ctx, inFlight), make(chan unanswered, 2*inFlight)
	go func() {
		defer close(waiting)
		for records := range ready {
			for _, record := range records {
				sent, err := producer.Send(record)
				if err != nil {
					return // An earlier record has the cause.
				}
				waiting <- unanswered{sent, time.Now(), len(record)}
			}
		}
	}()
	for record := range waiting {
		offset, err := record.Wait()
		failure = cmp.Or(failure, err, l.landed(record.at, offset, record.length))
	}
	return failure
}

// landed enters the answer to the next record.
func (l orderedLog) landed(sent time.Time, offset int64, length int) error {
	if _, end := l.Length(); offset != end {
		return fmt.Errorf("%s: %w: %d, not %d", l.path, ledger.ErrMisplaced, offset, end)
	}
	l.Acknowledge(l.Issue(), offset, length)
	l.appends.record(sent, time.Now(), 0, nil)
	return nil
}
