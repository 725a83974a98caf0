package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"fernhill.example/quarry/internal/bench/ledger"
	"fernhill.example/quarry/internal/bench/shipment"
	"fernhill.example/quarry/internal/bench/wire"
)

// logFile is a file of appended records, with the account of them.
type logFile struct {
	*ledger.Ledger
	session *session
	path    string
	headers []string // of each append
	expires bool
	stream  *shipment.Stream // if it is written by ingest
}

func (s *session) newLog(number int, size ledger.Size) *logFile {
	return &logFile{Ledger: ledger.New(rand.Uint64(), size), session: s, path: s.path("log", number)}
}

func (s *session) newLogs(count int, size ledger.Size) []*logFile {
	logs := make([]*logFile, count)
	for i := range logs {
		logs[i] = s.newLog(i, size)
	}
	return logs
}

// append is the operation that adds a new record.
func (f *logFile) append(ctx context.Context) (time.Time, error) { return f.send(ctx, f.Issue()) }

// send delivers an issued record and enters the outcome in the ledger.
func (f *logFile) send(ctx context.Context, sequence uint32) (time.Time, error) {
	buffer, _ := f.session.buffers.Get().(*[]byte)
	defer f.session.buffers.Put(buffer)
	*buffer = f.Record((*buffer)[:0], sequence)
	response, answered, err := f.session.deliver(ctx, &wire.Request{
		Method: http.MethodPost, Path: f.path, Query: "?append", Headers: f.headers, Body: *buffer,
	})
	switch {
	case !answered.IsZero():
		f.Acknowledge(sequence, response.Offset, len(*buffer))
	case errors.Is(err, errInDoubt):
		f.Fail(sequence, ledger.Unknown)
	default:
		f.Fail(sequence, ledger.Refused)
	}
	return answered, err
}

var errInDoubt = errors.New("it may have been carried out")

// deliver makes a write, and returns when it was acknowledged if it was. An attempt
// of unknown fate is repeated under its key, as a producer would; the write then
// counts as failed even if it gets its answer.
func (s *session) deliver(ctx context.Context, request *wire.Request) (wire.Response, time.Time, error) {
	request.IdempotencyKey = idempotencyKey()
	response, failure := s.do(request, nil)
	if refused(failure) {
		return response, time.Time{}, failure
	}
	if failure != nil {
		var err error
		if response, err = s.retry(ctx, request, nil); err != nil {
			return response, time.Time{}, fmt.Errorf("%w; %w", err, errInDoubt)
		}
	}
	return response, time.Now(), failure
}

func idempotencyKey() string { return strconv.FormatUint(rand.Uint64(), 16) }

// mustAppend prepares a scenario: it goes on until one more record is in the file.
func (f *logFile) mustAppend(ctx context.Context) error {
	for giveUp := time.Now().Add(retryTimeout); ; {
		answered, err := f.append(ctx)
		if !answered.IsZero() {
			return nil
		}
		if errors.Is(err, ledger.ErrWrong) || time.Now().After(giveUp) || sleep(ctx, retryPause) != nil {
			return err
		}
	}
}

// read is the operation that reads a growing file to its end. It is answered by
// the first byte of content.
func (f *logFile) read(expected ledger.Expectation) (time.Time, error) {
	request := wire.Request{Method: http.MethodGet, Path: f.path}
	if expected.From > 0 {
		request.Headers = []string{fmt.Sprintf("Range: bytes=%d-", expected.From)}
	}
	var timed firstByteTimer
	_, err := f.session.do(&request, func(body io.Reader) error {
		timed.body = body
		return expected.Verify(&timed)
	})
	return timed.first, err
}

type firstByteTimer struct {
	body  io.Reader
	first time.Time
}

func (t *firstByteTimer) Read(buffer []byte) (int, error) {
	n, err := t.body.Read(buffer)
	if n > 0 && t.first.IsZero() {
		t.first = time.Now()
	}
	return n, err
}

// verify reads all of a file that is no longer written.
func (f *logFile) verify(ctx context.Context) error {
	response, err := f.session.retry(ctx, &wire.Request{Method: http.MethodGet, Path: f.path}, f.Verify)
	if _, size := f.Length(); size == 0 && response.Status == http.StatusNotFound {
		return nil // none of its appends was acknowledged
	}
	if err == nil && f.expires && !response.Expires {
		return fmt.Errorf("%w: %s has lost its expiry", ledger.ErrWrong, f.path)
	}
	return err
}

// expireLater gives a new file one of several lifetimes, which all outlast a run.
func (f *logFile) expireLater() {
	hours, anchor := [...]int{6, 24, 7 * 24, 30 * 24}[rand.IntN(4)], [...]string{"created", "modified"}[rand.IntN(2)]
	f.expires, f.headers = true, []string{"Quarry-TTL: " + strconv.Itoa(hours*3600), "Quarry-TTL-Anchor: " + anchor}
}

// pieces returns the number of separately stored pieces of a file.
func (s *session) pieces(ctx context.Context, path string) (int64, error) {
	response, err := s.retry(ctx, &wire.Request{Method: http.MethodHead, Path: path}, nil)
	if err == nil && response.Pieces < 0 {
		err = fmt.Errorf("%w: HEAD %s gave no Quarry-Extents", ledger.ErrWrong, path)
	}
	return response.Pieces, err
}

// preload adds records to logs in turn, so that each one's pieces lie scattered
// as they would after slow traffic, with repacking paused so that they stay so.
func (s *session) preload(ctx context.Context, logs []*logFile, recordsEach, writers int) error {
	if err := s.switchRepacking(pauseRepacking); err != nil {
		return err
	}
	total, start := len(logs)*recordsEach, time.Now()
	err := each(ctx, total, writers, func(ctx context.Context, i int) error {
		if i%(total/10+1) == 0 {
			s.Progress("preloading: %d of %d appends", i, total)
		}
		return logs[i%len(logs)].mustAppend(ctx)
	})
	if err == nil {
		s.report.figure("preload_appends_per_second", float64(total)/time.Since(start).Seconds())
	}
	return err
}
