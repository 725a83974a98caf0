package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"fernhill.example/quarry/client/balance"
	"fernhill.example/quarry/internal/bench/ledger"
	"fernhill.example/quarry/internal/bench/wire"
)

// batchedRecord is a record in a batch, and what is known of its fate.
type batchedRecord struct {
	log          *archivedLog
	sequence     uint32
	length       int
	acknowledged bool
	fate         ledger.Failure
}

// These say for which of its records a batch is sent again.
func inDoubt(r batchedRecord) bool    { return !r.acknowledged && r.fate == ledger.Unknown }
func anyFailure(r batchedRecord) bool { return !r.acknowledged }

// appendBatch is the operation that adds count records in one request for each cell, each to the
// log that begin gives. Like a single append, a batch that had to be repeated counts
// as failed: all of it, even if only one record was in doubt.
func (s *session) appendBatch(ctx context.Context, count int, repeatAfter func(batchedRecord) bool, begin func() *archivedLog) (time.Time, error) {
	logs := make([]*archivedLog, count)
	for i := range logs {
		logs[i] = begin()
	}
	var mu sync.Mutex
	var failures error
	answered := true
	balance.InEachCell(s.gateway.Balancer(), logs, nameOf, func(part []*archivedLog, name string) {
		finished, err := s.appendInOneRequest(ctx, part, name, repeatAfter)
		mu.Lock()
		defer mu.Unlock()
		answered, failures = answered && finished, errors.Join(failures, err)
	})
	if !answered {
		return time.Time{}, failures
	}
	return time.Now(), failures
}

func nameOf(log *archivedLog) string { return strings.TrimPrefix(log.path, "/v1/files/") }

func (s *session) appendInOneRequest(ctx context.Context, logs []*archivedLog, goesWith string, repeatAfter func(batchedRecord) bool) (finished bool, _ error) {
	body, _ := s.buffers.Get().(*[]byte)
	defer s.buffers.Put(body)
	*body = (*body)[:0]
	records := make([]batchedRecord, len(logs))
	var text []byte
	for i, log := range logs {
		sequence := log.Issue()
		text = log.Record(text[:0], sequence)
		records[i] = batchedRecord{log: log, sequence: sequence, length: len(text), fate: ledger.Refused}
		*body = strconv.AppendInt(append(append(*body, nameOf(log)...), ' '), int64(len(text)), 10)
		*body = append(strconv.AppendUint(append(*body, "\nIdempotency-Key: "...), rand.Uint64(), 16), '\n')
		for _, header := range log.headers {
			*body = append(append(*body, header...), '\n')
		}
		*body = append(append(*body, '\n'), text...)
	}
	defer func() {
		for _, r := range records {
			if !r.acknowledged {
				r.log.Fail(r.sequence, r.fate)
			}
			r.log.endWrite()
		}
	}()
	failure := s.attemptBatch(*body, goesWith, records)
	for err, giveUp := failure, time.Now().Add(retryTimeout); err != nil; err = s.attemptBatch(*body, goesWith, records) {
		if !slices.ContainsFunc(records, repeatAfter) || errors.Is(err, ledger.ErrWrong) || time.Now().After(giveUp) || sleep(ctx, retryPause) != nil {
			return false, err
		}
	}
	return true, failure
}

// attemptBatch sends a batch once, and fails unless all its records are acknowledged.
func (s *session) attemptBatch(body []byte, goesWith string, records []batchedRecord) error {
	var answer batchAnswer
	_, err := s.do(&wire.Request{Method: http.MethodPost, Path: "/v1/appends", Body: body, GoesWith: goesWith}, answer.read)
	if err == nil && len(answer.Results) != len(records) {
		err = fmt.Errorf("%w: %d results for a batch of %d", ledger.ErrWrong, len(answer.Results), len(records))
	}
	if err != nil {
		for i := 0; i < len(records) && !refused(err); i++ {
			records[i].fate = ledger.Unknown
		}
		return err
	}
	for i, result := range answer.Results {
		r := &records[i]
		switch {
		case r.acknowledged:
		case result.Status == http.StatusOK:
			r.acknowledged = true
			r.log.Acknowledge(r.sequence, result.Offset, r.length)
		case result.Status >= http.StatusInternalServerError:
			r.fate = ledger.Unknown
			fallthrough
		case result.Status == http.StatusTooManyRequests:
			err = cmp.Or(err, error(&wire.StatusError{Request: "batched append to " + r.log.path, Status: int(result.Status), Message: result.Message}))
		default:
			err = fmt.Errorf("%w: batched append to %s: status %d %s", ledger.ErrWrong, r.log.path, result.Status, result.Message)
		}
	}
	return err
}

// fillBatch appends share a request, of fillWorkers at once, while files are being made.
const fillBatch, fillWorkers = 512, 8

// fill makes files in batches, each with one record. Begin returns a file's empty log.
func (s *session) fill(ctx context.Context, files int, begin func(number int) *archivedLog) error {
	batches, start := (files+fillBatch-1)/fillBatch, time.Now()
	err := each(ctx, batches, fillWorkers, func(ctx context.Context, i int) error {
		if i%(batches/10+1) == 0 {
			s.Progress("making files: %d of %d", i*fillBatch, files)
		}
		number := i*fillBatch - 1
		answered, err := s.appendBatch(ctx, min(fillBatch, files-i*fillBatch), anyFailure, func() *archivedLog {
			number++
			return begin(number)
		})
		if answered.IsZero() {
			return err
		}
		return nil
	})
	if err == nil {
		s.report.figure("files_made_per_second", float64(files)/time.Since(start).Seconds())
	}
	return err
}

// mustBatch repeats a batch until all its appends are acknowledged.
func (s *session) mustBatch(ctx context.Context, body []byte) error {
	_, err := s.retry(ctx, &wire.Request{Method: http.MethodPost, Path: "/v1/appends", Body: body}, func(from io.Reader) error {
		var answer batchAnswer
		err := answer.read(from)
		for _, result := range answer.Results {
			if result.Status != http.StatusOK {
				return fmt.Errorf("a batched append got status %d: %s", result.Status, result.Message)
			}
		}
		return err
	})
	return err
}
