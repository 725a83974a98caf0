package search

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/search/match"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/roster"
)

const (
	// mostSearches run at once. Each owns the memory for a page of names and for one segment, so it never waits for more.
	mostSearches = 32
	// aheadBytes are shared by the segments that are scanned ahead of those.
	aheadBytes = 384 << 20
	// A search begins with few segments at once, as its limit may be near. Each that ends makes room for two.
	firstSegments, mostSegments = 4, 128
)

// ErrChanged means that a cursor stands in a version that is gone.
var ErrChanged = errors.New("the file was removed or rewritten after a part of it had been searched")

// ErrIncomplete takes the place of a search's end, if it cannot tell that it has met every file that was there all along.
var ErrIncomplete = errors.New("the search may be incomplete, as it has lost track of the files that were renamed meanwhile; search again")

// FileError is a failure to search one file to its end.
type FileError struct {
	Key    string
	Cause  error
	behind Cursor
}

func (e *FileError) Error() string { return e.Cause.Error() }
func (e *FileError) Unwrap() error { return e.Cause }

// Skip is the place behind the file.
func (e *FileError) Skip() Cursor { return e.behind }

// Service runs a gateway's searches.
type Service struct {
	rt                           task.Runtime
	files                        *files.Service
	buffers                      rpc.BufferPool
	searches, aheadMemory, cores *flow.Limit
	longLines                    *flow.Limit
	patterns                     *lru.Cache[string, *match.Pattern]
	// peers is nil in a service that works alone.
	peers *peers
}

// NewService returns a Service that reads through a files.Service.
func NewService(rt task.Runtime, f *files.Service, memory budget.Memory) *Service {
	patterns, _ := lru.New[string, *match.Pattern](rememberedPatterns) // It fails only for a size of zero.
	return &Service{
		rt: rt, files: f, patterns: patterns,
		searches:    flow.NewLimit(rt, flow.Config{Capacity: mostSearches, Queue: 256, Wait: 5 * time.Second}),
		aheadMemory: flow.NewLimit(rt, flow.Config{Capacity: memory.Scale(budget.Searches, min(aheadBytes, int64(runtime.GOMAXPROCS(0))*32<<20))}),
		cores:       flow.NewSemaphore(rt, int64(runtime.GOMAXPROCS(0))),
		longLines:   flow.NewSemaphore(rt, mostLongLines),
	}
}

// Limits visits the limits by name, for metrics.
func (s *Service) Limits(visit func(name string, limit *flow.Limit)) {
	visit("searches", s.searches)
	visit("search_memory", s.aheadMemory)
	visit("search_cores", s.cores)
}

// search is one run of a Query. Only one goroutine changes it, but for its counts.
type search struct {
	*Service
	Query
	ctx context.Context
	*filter
	sources                 sources
	newest                  newestPlace
	around                  *surroundings
	readBytes, skippedBytes atomic.Int64
	// It shares no segment with its helpers before it has read aloneUntil bytes.
	helpers                    []*roster.Node
	plannedExtents, aloneUntil atomic.Int64
	// cutting is the file from which the next segment comes, and queue has the segments that have been started.
	cutting *source
	queue   []*segment
	width   int
	// cutBytes is the length of new segments.
	cutBytes int64
	borrowed flow.Claim
}

// Search runs a query.
func (s *Service) Search(ctx context.Context, q Query, sink Sink) (outcome Outcome, err error) {
	if err := q.check(); err != nil {
		return outcome, err
	}
	key := keyring.From(ctx).FlowKey()
	permit, err := s.searches.Acquire(ctx, key, 1)
	if err != nil {
		return outcome, err
	}
	defer permit.Release()
	f, err := s.newFilter(q)
	if err != nil {
		return outcome, fmt.Errorf("%w: %w", files.ErrInvalid, err)
	}
	ctx, cancel := context.WithCancel(ctx)
	r := &search{Service: s, Query: q, ctx: ctx, filter: f, helpers: s.helpers(), width: firstSegments, cutBytes: segmentBytes, borrowed: s.aheadMemory.Claim(key)}
	defer r.close()
	defer cancel()
	report := r.report
	if q.Newest {
		if r.newest, err = parseNewestPlace(q.After); err != nil {
			return outcome, err
		}
		report, r.After = r.reportNewest, Cursor{}
	}
	if err := r.sources.begin(r); err != nil {
		return outcome, err
	}
	if err := sink.Begin(); err != nil {
		return outcome, err
	}
	done, err := report(sink)
	if done && r.sources.lostTrack {
		done, err = false, ErrIncomplete
	}
	return Outcome{done, r.readBytes.Load(), max(r.skippedBytes.Load(), 0)}, err
}

func (r *search) report(sink Sink) (done bool, err error) {
	for left := r.Limit; left > 0; {
		if r.startSegments(); len(r.queue) == 0 {
			return r.sources.err == nil, r.sources.err
		}
		s := r.queue[0]
		s.awaited.Store(true)
		ended, failure := s.scanning.Result()
		if err := keyring.From(r.ctx).Check(r.ctx); err != nil {
			return false, err
		}
		if s.helper == nil || s.buffer != nil {
			r.adaptTo(s)
		}
		found, passed := s.found, s.passed
		if most := max(0, min(left, r.LimitPerFile-s.source.reported)); int64(len(found)) > most {
			found, passed, ended, failure = found[:most], found[most].offset, false, nil
		}
		unread, err := r.send(s, found, sink)
		if err != nil {
			return false, err
		} else if left -= int64(len(found)); unread != nil {
			ended, failure = false, unread
		}
		if r.hasContext() { // A cursor that had passed more would lose the lines before the next match.
			passed = r.surroundingsOf(s).shown
		}
		enough := s.source.reported >= r.LimitPerFile && unread == nil || ended && s.lateFormat != nil
		if r.count(s, ended, enough || left == 0); ended && s.last || enough {
			err = sink.Passed(s.source.stop.behind)
		} else if passed > 0 {
			err = sink.Passed(s.source.cursor(passed))
		}
		switch {
		case err != nil:
			return false, err
		case enough:
			r.dropSource(s.source)
		case failure != nil:
			return false, &FileError{s.source.key, failure, s.source.stop.behind}
		case ended:
			r.dropSegment()
		case left > 0:
			s.start()
		}
	}
	return len(r.queue) == 0 && r.cutting == nil && r.sources.exhausted(), nil
}

// send reports some of a segment's matches. It tells a failure to read the lines around them from one of the sink.
func (r *search) send(s *segment, matches []found, sink Sink) (unread, err error) {
	for i := 0; i < len(matches) && unread == nil && err == nil; i++ {
		if r.hasContext() {
			unread, err = r.surroundingsOf(s).show(matches[i], r.Query, sink)
		} else {
			s.source.reported++
			err = sink.Match(s.record(matches[i]))
		}
	}
	return unread, err
}

// count notes the bytes of a segment that has ended, or that the search leaves.
func (r *search) count(s *segment, ended, leaves bool) {
	if ended {
		r.readBytes.Add(s.length())
	} else if leaves {
		r.readBytes.Add(min(max(s.offset-s.from, 0), s.length()))
	}
	if s.met == nil && s.lateFormat == nil {
		r.skippedBytes.Add(s.source.skipped)
	}
	s.source.skipped = 0
}

// adaptTo cuts shorter segments where many lines match. One that is full waits for its turn, and so they would run one by one.
func (r *search) adaptTo(s *segment) {
	if scanned := s.offset - s.from; s.full() && scanned < r.cutBytes {
		r.cutBytes = max(r.cutBytes/2, windowBytes)
	} else if len(s.lines) < scanBytes/4 && len(s.found) < mostFound/4 {
		r.cutBytes = min(r.cutBytes*2, segmentBytes)
	}
}

// startSegments fills the queue as far as there is memory. Beside many writes it stays short, or other reads would wait behind it.
func (r *search) startSegments() {
	for width := max(firstSegments, min(r.width, int(float64(r.mostSegments())/(1+r.restPerWork())))); len(r.queue) < width; {
		if r.cutting == nil {
			if r.cutting = r.sources.next(min(width, mostSegments)); r.cutting == nil {
				return
			}
		}
		s := r.cutting.nextSegment(r)
		if s.assign(); len(r.queue) > 0 && !r.borrowed.TryGrow(s.memoryBytes()) {
			return
		}
		if r.cutting.pass(s); s.last {
			r.cutting = nil
		}
		r.queue = append(r.queue, s)
		s.start()
	}
}

func (r *search) mostSegments() int { return mostSegments * (1 + len(r.helpers)) }

// dropSegment ends the first segment. The next one moves into the memory that the search owns.
func (r *search) dropSegment() {
	r.queue[0].close()
	r.queue[0], r.width = nil, min(r.width+1, r.mostSegments())
	if r.queue = r.queue[1:]; len(r.queue) > 0 {
		r.borrowed.Shrink(r.queue[0].memoryBytes())
	}
}

// dropSource ends the first file.
func (r *search) dropSource(s *source) {
	for s.abandon(); len(r.queue) > 0 && r.queue[0].source == s; {
		r.dropSegment()
	}
	if r.cutting == s {
		r.cutting = nil
		s.Close()
	}
}

// close needs the context to have ended.
func (r *search) close() {
	for len(r.queue) > 0 {
		r.dropSegment()
	}
	if r.cutting != nil {
		r.cutting.Close()
	}
	r.sources.close()
}
