package bench

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"

	"fernhill.example/quarry/internal/bench/ledger"
	"fernhill.example/quarry/internal/bench/wire"
)

// Grep searches repacked logs through one gateway at a time.
type Grep struct {
	Files    int
	Bytes    int64 // of each
	Searches int   // for each pattern; the median counts
	// Beside, if it has a rate, then runs while one search follows another.
	Beside Appends
	// CopyDir, if set, gets the same text.
	CopyDir string
}

var slowBilling = regexp.MustCompile(`service=billing .*took_ms=50\d$`)

// grepPatterns each have a plain test of a line, by which the answers are checked.
var grepPatterns = [...]struct {
	name, pattern string
	matches       func(line []byte) bool
}{
	{"rare", "trace=c0ffe", func(line []byte) bool { return bytes.Contains(line, []byte("trace=c0ffe")) }},
	{"common", "(?i)error|timeout", func(line []byte) bool {
		line = bytes.ToLower(line)
		return bytes.Contains(line, []byte("error")) || bytes.Contains(line, []byte("timeout"))
	}},
	{"regexp", slowBilling.String(), slowBilling.Match},
}

// searchedLog remembers the records that each pattern must bring, by their number and their hash.
type searchedLog struct {
	key    string
	counts [len(grepPatterns)]int64
	hashes [len(grepPatterns)]xxhash.Digest
}

func (g Grep) run(ctx context.Context, s *session) error {
	title := fmt.Sprintf("searches of %d logs of %g MB", g.Files, megabytes(g.Bytes))
	s.report.Title = title
	s.Progress("putting and repacking")
	logs := make([]searchedLog, g.Files)
	if err := each(ctx, g.Files, setupWorkers, func(ctx context.Context, i int) error { return g.put(ctx, s, s.path("searched", i), &logs[i]) }); err != nil {
		return err
	}
	if _, err := s.awaitBacklog(ctx, coldTimeout); err != nil {
		return err
	}
	slices.SortFunc(logs, func(a, b searchedLog) int { return strings.Compare(a.key, b.key) })
	total := megabytes(g.Bytes * int64(g.Files))
	for kind, p := range grepPatterns {
		s.Progress("searching for %s", p.pattern)
		stopMonitor := s.monitor(ctx)
		times, err := s.timeSearches(logs, func(done int) (int, bool) { return kind, done < g.Searches && ctx.Err() == nil })
		used := stopMonitor()
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		s.report.figure(p.name+"_mb_per_second", total/median(times).Seconds())
		s.report.figure(p.name+"_slowest_mb_per_second", total/slices.Max(times).Seconds())
		s.report.figure(p.name+"_files_per_second", float64(g.Files)/median(times).Seconds())
		s.report.figure(p.name+"_mb_per_cpu_second", total*float64(len(times))/used.cpuSeconds())
	}
	if g.Beside.Rate == 0 {
		return nil
	}
	var failure error
	var speed float64
	stop := inBackground(ctx, func(ctx context.Context) {
		start := time.Now()
		times, err := s.timeSearches(logs, func(done int) (int, bool) {
			return done % len(grepPatterns), ctx.Err() == nil && time.Since(start) < g.Beside.Duration
		})
		speed, failure = total*float64(len(times))/time.Since(start).Seconds(), err
	})
	err := g.Beside.run(ctx, s)
	stop()
	s.report.Title = title + ", then beside " + s.report.Title
	s.report.figure("beside_appends_mb_per_second", speed)
	return errors.Join(err, failure)
}

// put stores a log of new text, and repacks it.
func (g Grep) put(ctx context.Context, s *session, target string, log *searchedLog) error {
	log.key = strings.TrimPrefix(target, bucketPath)
	text, out := io.Pipe()
	defer text.Close()
	go func() { out.CloseWithError(g.write(ctx, out, log)) }()
	if _, err := s.do(&wire.Request{Method: http.MethodPut, Path: target, Stream: &io.LimitedReader{R: text, N: g.Bytes}}, nil); err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, text); err != nil { // This waits for the copy's end.
		return err
	}
	return s.repackNow(ctx, target)
}

func (s *session) repackNow(ctx context.Context, target string) error {
	_, err := s.retry(ctx, &wire.Request{Method: http.MethodPost, Path: target, Query: "?repack", Timeout: coldTimeout}, nil)
	if refusal, ok := errors.AsType[*wire.StatusError](err); ok && refusal.Status == http.StatusConflict {
		return nil // A repacker was quicker.
	}
	return err
}

func (g Grep) write(ctx context.Context, out io.Writer, log *searchedLog) error {
	if g.CopyDir == "" {
		return log.generate(ctx, out, g.Bytes)
	}
	file, err := os.Create(filepath.Join(g.CopyDir, path.Base(log.key)+".zst"))
	if err != nil {
		return err
	}
	compressed, _ := zstd.NewWriter(file, zstd.WithEncoderConcurrency(1)) // The option is valid.
	return errors.Join(log.generate(ctx, io.MultiWriter(out, compressed), g.Bytes), compressed.Close(), file.Close())
}

func (l *searchedLog) generate(ctx context.Context, out io.Writer, size int64) error {
	for kind := range l.hashes {
		l.hashes[kind].Reset()
	}
	records := ledger.New(rand.Uint64(), ledger.Size(min(size, 64<<10)))
	var text, record []byte
	for offset, sequence := int64(0), uint32(0); offset < size && ctx.Err() == nil; sequence++ {
		text = records.Record(text[:0], sequence)
		text = text[:min(int64(len(text)), size-offset)]
		for whole := range bytes.Lines(text) {
			for kind, p := range grepPatterns {
				if line := bytes.TrimSuffix(whole, []byte("\n")); p.matches(line) {
					record = strconv.AppendQuote(fmt.Appendf(record[:0], `{"key":"%s","offset":%d,"line":`, l.key, offset), string(line))
					_, _ = l.hashes[kind].Write(append(record, '}')) // It cannot fail.
					l.counts[kind]++
				}
			}
			offset += int64(len(whole))
		}
		if _, err := out.Write(text); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// timeSearches searches for as long as next names a pattern.
func (s *session) timeSearches(logs []searchedLog, next func(done int) (kind int, more bool)) (times []time.Duration, _ error) {
	for kind, more := next(0); more; kind, more = next(len(times)) {
		query := url.Values{"grep": {grepPatterns[kind].pattern}, "prefix": {s.folder + "searched"}}
		start := time.Now()
		request := &wire.Request{Method: http.MethodGet, Path: bucketPath, Query: "?" + strings.ReplaceAll(query.Encode(), "+", "%20"), Timeout: coldTimeout}
		if _, err := s.do(request, func(body io.Reader) error { return checkSearch(body, logs, kind) }); err != nil {
			return times, err
		}
		times = append(times, time.Since(start))
	}
	return times, nil
}

// checkSearch compares records as they are spelt, since decoding them would be slower than the search.
func checkSearch(body io.Reader, logs []searchedLog, kind int) error {
	records := bufio.NewReaderSize(body, 256<<10)
	for _, log := range logs {
		hash := xxhash.New()
		for range log.counts[kind] {
			record, err := records.ReadSlice('\n')
			if err != nil && !errors.Is(err, io.EOF) {
				return err
			}
			_, _ = hash.Write(bytes.TrimSpace(record)) // It cannot fail.
		}
		if hash.Sum64() != log.hashes[kind].Sum64() {
			return fmt.Errorf("%w: other lines of %s than match", ledger.ErrWrong, log.key)
		}
	}
	rest, err := io.ReadAll(io.LimitReader(records, 64<<10))
	if err == nil && !bytes.HasPrefix(bytes.TrimSpace(rest), []byte(`{"done":true`)) {
		err = ledger.ErrWrong
	}
	if err != nil {
		return fmt.Errorf("%w: the search ends in %.300q", err, rest)
	}
	return nil
}
