package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/bench/ledger"
	"fernhill.example/quarry/internal/bench/wire"
)

// Index ingests the JSON logs of some services, and times the searches that an index serves.
type Index struct {
	Bytes           int64
	Services, Hours int
	// Searches are made of each kind, each for something else. The median counts.
	Searches int
}

const (
	indexRequestLines, indexLineBytes = 4000, 250
	indexUsers                        = 1_000_000
	newestLines                       = 100
)

var (
	indexStart    = time.Date(2026, 3, 1, 0, 0, 0, 0, time.UTC)
	indexPaths    = [...]string{"/api/v2/orders/", "/api/v2/carts/", "/api/v2/products/", "/images/"}
	indexMessages = [...]string{"request served", "cache miss, loading from the database", "query finished", "token refreshed", "job taken from the queue", "connection closed by the peer", "retrying the upstream call", "payment authorized"}
)

// indexedLine is what searches ask of a line.
type indexedLine struct {
	at            time.Time
	service, user int
	trace, span   []byte
	failed        bool
	text          []byte
}

// indexQuestion is a search, and the lines that it must bring.
type indexQuestion struct {
	kind    string
	query   url.Values
	matches func(*indexedLine) bool
	// want has the hash of each line by its time, which no other has.
	want map[int64]uint64
}

// indexLogs are the same whenever they are made from their seed.
type indexLogs struct {
	Index
	seed     uint64
	requests int
}

// lines yields one line again and again. The requests take turns among the services, and the first hour comes last.
func (l indexLogs) lines(request int, yield func(*indexedLine)) {
	request = (request + l.requests/l.Hours) % l.requests
	random, line := rand.New(rand.NewPCG(l.seed, uint64(request))), &indexedLine{service: request % l.Services}
	step := time.Duration(l.Hours) * time.Hour / time.Duration(l.requests/l.Services*indexRequestLines)
	for i := range indexRequestLines {
		jitter := time.Duration(random.Int64N(max(int64(step)/1000/int64(l.Services), 1))*int64(l.Services)+int64(line.service)) * time.Microsecond
		line.at = indexStart.Add((time.Duration(request/l.Services*indexRequestLines+i) * step).Truncate(time.Duration(l.Services)*time.Microsecond) + jitter)
		line.trace, line.span = fmt.Appendf(line.trace[:0], "%016x%016x", random.Uint64(), random.Uint64()), fmt.Appendf(line.span[:0], "%016x", random.Uint64())
		line.user, line.failed = random.IntN(indexUsers), random.IntN(100) == 0
		level, status := "info", 200
		if line.failed {
			level, status = "error", 500
		}
		line.text = line.at.AppendFormat(append(line.text[:0], `{"time":"`...), "2006-01-02T15:04:05.000000Z")
		line.text = fmt.Appendf(line.text, `","level":"%s","service":"service-%d","trace_id":"%s","span_id":"%s","user":"u%d","path":"%s%d","status":%d,"took_ms":%d,"msg":"%s"}`,
			level, line.service, line.trace, line.span, line.user, indexPaths[random.IntN(len(indexPaths))], random.IntN(10_000), status, random.IntN(500), indexMessages[random.IntN(len(indexMessages))])
		yield(line)
	}
}

func (l indexLogs) questions(folder string) (questions []*indexQuestion) {
	for range l.Searches {
		var of indexedLine
		chosen := rand.IntN(indexRequestLines)
		l.lines(rand.IntN(l.requests), func(line *indexedLine) {
			if chosen--; chosen == -1 {
				of = indexedLine{at: line.at, service: line.service, user: line.user, trace: bytes.Clone(line.trace), span: bytes.Clone(line.span)}
			}
		})
		ask := func(kind string, matches func(*indexedLine) bool, parameters ...string) {
			q := &indexQuestion{kind, url.Values{"grep": {""}, "prefix": {folder}}, matches, map[int64]uint64{}}
			for pair := range slices.Chunk(parameters, 2) {
				q.query.Set(pair[0], pair[1])
			}
			questions = append(questions, q)
		}
		since := indexStart.Add(rand.N(50 * time.Minute)).Truncate(time.Second)
		until := since.Add(time.Minute)
		ask("trace_id", func(line *indexedLine) bool { return bytes.Equal(line.trace, of.trace) }, "grep", string(of.trace))
		ask("span_id", func(line *indexedLine) bool { return bytes.Equal(line.span, of.span) }, "grep", string(of.span))
		ask("field", func(line *indexedLine) bool { return line.user == of.user }, "field", fmt.Sprint("user=u", of.user))
		ask("newest", func(line *indexedLine) bool { return line.failed && line.service == of.service },
			"grep", `"level":"error"`, "prefix", fmt.Sprintf("%sservice-%d/", folder, of.service), "order", "newest", "limit", fmt.Sprint(newestLines))
		ask("late_minute", func(line *indexedLine) bool { return line.failed && !line.at.Before(since) && line.at.Before(until) },
			"field", "level=error", "by", "event", "since", since.Format(time.RFC3339), "until", until.Format(time.RFC3339))
	}
	return questions
}

func (x Index) run(ctx context.Context, s *session) error {
	s.report.Title = fmt.Sprintf("searches by index in %g MB of the logs of %d services in %d hours", megabytes(x.Bytes), x.Services, x.Hours)
	logs := indexLogs{x, rand.Uint64(), max(int(x.Bytes/indexLineBytes/indexRequestLines)/x.Services, 1) * x.Services}
	questions := logs.questions(s.folder)
	s.Progress("ingesting and repacking")
	stopMonitor := s.monitor(ctx)
	shipped, err := logs.ship(ctx, s, questions)
	if err == nil {
		_, err = s.awaitBacklog(ctx, coldTimeout)
	}
	used := stopMonitor()
	if err != nil {
		return err
	}
	s.report.figure("ingested_mb", megabytes(shipped))
	s.report.figure("ingest_cpu_ms_per_mb", used.cpuSeconds()*1000/megabytes(shipped))
	s.Progress("searching")
	times, read := map[string][]time.Duration{}, map[string]int64{}
	for _, q := range questions {
		start := time.Now()
		request := &wire.Request{Method: http.MethodGet, Path: bucketPath, Query: "?" + strings.ReplaceAll(q.query.Encode(), "+", "%20"), Timeout: coldTimeout}
		var answer []byte
		if _, err := s.do(request, func(body io.Reader) (err error) { answer, err = io.ReadAll(body); return err }); err != nil {
			return err
		}
		times[q.kind] = append(times[q.kind], time.Since(start))
		readBytes, err := q.check(answer)
		if read[q.kind] += readBytes; err != nil {
			return err
		}
	}
	for _, q := range questions[:len(times)] {
		s.report.figure(q.kind+"_ms", median(times[q.kind]).Seconds()*1000)
		s.report.figure(q.kind+"_slowest_ms", slices.Max(times[q.kind]).Seconds()*1000)
		s.report.figure(q.kind+"_read_mb", megabytes(read[q.kind])/float64(x.Searches))
	}
	return nil
}

// ship notes each question's lines on the way.
func (l indexLogs) ship(ctx context.Context, s *session, questions []*indexQuestion) (shipped int64, _ error) {
	const shippers = 4
	var mu sync.Mutex
	err := each(ctx, l.requests, shippers, func(ctx context.Context, request int) error {
		body := make([]byte, 0, 2*indexRequestLines*indexLineBytes)
		l.lines(request, func(line *indexedLine) {
			body = append(append(body, line.text...), '\n')
			for _, q := range questions {
				if q.matches(line) {
					mu.Lock()
					q.want[line.at.UnixNano()] = xxhash.Sum64(line.text)
					mu.Unlock()
				}
			}
		})
		mu.Lock()
		shipped += int64(len(body))
		mu.Unlock()
		query := "?key=" + url.QueryEscape(s.folder+"{service}/{date}/{hour}.log")
		_, err := s.retry(ctx, &wire.Request{Method: http.MethodPost, Path: "/v1/ingest/default", Query: query, IdempotencyKey: idempotencyKey(), Body: body}, nil)
		return err
	})
	return shipped, err
}

// check returns the bytes that the search says it has read.
func (q *indexQuestion) check(answer []byte) (readBytes int64, _ error) {
	var got, want []uint64
	for _, at := range slices.Backward(slices.Sorted(maps.Keys(q.want))) {
		want = append(want, q.want[at])
	}
	var record struct {
		Line, Next string
		Done       bool
		ReadBytes  int64 `json:"read_bytes"`
	}
	for decoder := json.NewDecoder(bytes.NewReader(answer)); !record.Done && record.Next == ""; {
		if record.Line = ""; decoder.Decode(&record) != nil {
			return 0, fmt.Errorf("%w: the search for %s ends in %.300q", ledger.ErrWrong, q.query.Encode(), answer[max(len(answer)-300, 0):])
		} else if record.Line != "" {
			got = append(got, xxhash.Sum64String(record.Line))
		}
	}
	if q.query.Has("order") {
		want = want[:min(len(want), newestLines)]
	} else {
		slices.Sort(got)
		slices.Sort(want)
	}
	if !slices.Equal(got, want) {
		return 0, fmt.Errorf("%w: the search for %s found %d lines, and not the %d that match", ledger.ErrWrong, q.query.Encode(), len(got), len(want))
	}
	return record.ReadBytes, nil
}
