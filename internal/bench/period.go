package bench

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/timeindex"
	"fernhill.example/quarry/internal/bench/ledger"
	"fernhill.example/quarry/internal/bench/wire"
)

const (
	datedRecordBytes = 4 << 10
	// The aims for a read by time.
	mostFirstByte, mostExcessBytes = 20 * time.Millisecond, 2 << 20
	// reportPause outlasts the age of what the status says about a node.
	reportPause = 3 * time.Second
)

// Period reads minutes out of one repacked, cold log. That is imported with its write times, as it would take too long to append.
type Period struct {
	Bytes int64
	// Age is the time over which the log has grown.
	Age   time.Duration
	Reads int
}

// datedLog has records of one length, which were written at an even pace.
type datedLog struct {
	*ledger.Ledger
	path             string
	began            time.Time
	records, seconds int64
}

func (l *datedLog) recordsBefore(second int64) int64 { return l.records * second / l.seconds }

func (b Period) run(ctx context.Context, s *session) error {
	s.report.Title = fmt.Sprintf("minutes out of a cold log of %.0f MB that grew for %v", megabytes(b.Bytes), b.Age)
	log := &datedLog{
		Ledger: ledger.New(rand.Uint64(), datedRecordBytes), path: s.path("dated", 0),
		began: time.Now().Add(-b.Age - time.Hour).Truncate(time.Second).UTC(), records: b.Bytes / datedRecordBytes, seconds: int64(b.Age.Seconds()),
	}
	if log.records == 0 || b.Age < time.Minute {
		return errors.New("the log needs at least 4 KiB and a minute")
	}
	s.Progress("importing and repacking")
	if err := log.store(s); err != nil {
		return err
	}
	if err := s.repackNow(ctx, log.path); err != nil {
		return err
	}
	before, err := s.awaitQuiet(ctx)
	if err != nil {
		return err
	}
	s.report.note("cold bytes lie in %s", before.Cold.Redundancy)
	s.Progress("reading")
	var waits []time.Duration
	var answered int64
	for len(waits) < b.Reads && ctx.Err() == nil {
		wait, length, err := log.readMinute(s, rand.Int64N(log.seconds-59))
		if err != nil {
			return err
		}
		waits, answered = append(waits, wait), answered+length
	}
	if err := sleep(ctx, reportPause); err != nil {
		return err
	}
	after, err := s.status()
	if err != nil {
		return err
	}
	storedPerByte := 1 - float64(after.CompressionSavedBytes)/float64(after.LogicalBytes)
	fetched := float64(servedBytes(after)-servedBytes(before)) / float64(b.Reads)
	excess := fetched - storedPerByte*float64(answered)/float64(b.Reads)
	s.report.figure("answer_bytes", float64(answered/int64(b.Reads)))
	s.report.figure("fetched_bytes", fetched)
	s.report.figure("fetched_beyond_the_compressed_answer_bytes", excess)
	s.report.figure("first_byte_p50_ms", milliseconds(median(waits)))
	s.report.figure("first_byte_p99_ms", milliseconds(waits[len(waits)*99/100]))
	s.report.figure("first_byte_max_ms", milliseconds(slices.Max(waits)))
	s.report.require("the first byte comes within 20 ms at p99", waits[len(waits)*99/100] <= mostFirstByte, "%v", waits[len(waits)*99/100])
	s.report.require("a read fetches at most 2 MiB beyond its answer", excess <= mostExcessBytes, "%.0f bytes on average", excess)
	return nil
}

func servedBytes(status client.Status) (sum int64) {
	for _, node := range status.Nodes {
		sum += node.ServedBytes
	}
	return sum
}

func (l *datedLog) store(s *session) error {
	var times timeindex.Builder
	for second := range l.seconds {
		at := l.began.Unix() + second
		times.Add(timeindex.Run{Length: l.recordsBefore(second+1)*datedRecordBytes - times.Length(), First: at, Last: at})
	}
	file := client.Import{Size: times.Length(), Times: times.Index()}
	file.Created, file.Modified, file.Cold = l.began, l.began.Add(time.Duration(l.seconds)*time.Second), true
	head, err := json.Marshal(file)
	if err != nil {
		return err
	}
	body, out := io.Pipe()
	defer body.Close()
	go func() {
		buffered := bufio.NewWriterSize(out, 1<<20)
		_, err := buffered.Write(append(head, '\n'))
		for sequence := int64(0); sequence < l.records && err == nil; sequence++ {
			_, err = buffered.Write(l.Record(buffered.AvailableBuffer(), uint32(sequence)))
		}
		out.CloseWithError(buffered.Flush())
	}()
	stream := &io.LimitedReader{R: body, N: int64(len(head)+1) + file.Size}
	_, err = s.gateway.Do(&wire.Request{Method: http.MethodPut, Path: l.path, Query: "?import", Token: s.Cluster.AdminToken, Stream: stream}, nil)
	return err
}

// readMinute checks every byte, and returns how long the first took.
func (l *datedLog) readMinute(s *session, second int64) (wait time.Duration, length int64, _ error) {
	since, first, end := l.began.Add(time.Duration(second)*time.Second), l.recordsBefore(second), l.recordsBefore(second+60)
	query := "?since=" + since.Format(time.RFC3339) + "&until=" + since.Add(time.Minute).Format(time.RFC3339)
	sound, start := true, time.Now()
	response, err := s.do(&wire.Request{Method: http.MethodGet, Path: l.path, Query: query}, func(body io.Reader) error {
		in := bufio.NewReaderSize(body, 64<<10)
		_, _ = in.Peek(1) // The next read gets an error again.
		wait = time.Since(start)
		var want []byte
		for sequence := first; sequence < end; sequence++ {
			got, _ := in.Peek(datedRecordBytes) // Likewise.
			want = l.Record(want[:0], uint32(sequence))
			sound = sound && bytes.Equal(got, want)
			_, _ = in.Discard(len(got)) // They are there.
		}
		more, err := io.Copy(io.Discard, in)
		sound = sound && more == 0
		return err
	})
	if err == nil && (!sound || response.Offset != first*datedRecordBytes) {
		err = fmt.Errorf("%w: %s has other bytes than were written then", ledger.ErrWrong, query)
	}
	return wait, (end - first) * datedRecordBytes, err
}
