package search

import (
	"context"
	"errors"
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
	// mostSearches run at once.
	mostSearches = 32
	// longestWait is for a search's place, its memory or a core.
	longestWait = 5 * time.Second
	// A search begins with few segments at once, as its limit may be near. Each that ends makes room for two.
	firstSegments, mostSegments = 4, 128
)

// ErrChanged means that a cursor stands in a version that is gone.
var ErrChanged = errors.New("the file was removed or rewritten after a part of it had been searched")

// ErrIncomplete takes the place of a search's end, if it cannot tell that it has met every file that was there all along.
var ErrIncomplete = errors.New("the search may be incomplete, as it has lost track of the files that were renamed or rotated meanwhile; search again")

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
	rt                     task.Runtime
	files                  *files.Service
	buffers                rpc.BufferPool
	searches, cores        *flow.Limit
	ownMemory, aheadMemory *flow.Limit
	patterns               *lru.Cache[string, *match.Pattern]
	// roundBytes bounds a round's batch of files, and also its lines.
	roundBytes int64
	// peers is nil in a service that works alone.
	peers *peers
}

// NewService returns a Service that reads through a files.Service.
func NewService(rt task.Runtime, f *files.Service, memory budget.Memory) *Service {
	patterns, _ := lru.New[string, *match.Pattern](rememberedPatterns) // It fails only for a size of zero.
	return &Service{
		rt: rt, files: f, patterns: patterns, roundBytes: max(memory.Scale(budget.Searches, mostRoundBytes), leastRoundBytes),
		searches:    flow.NewLimit(rt, flow.Config{Capacity: mostSearches, Queue: 256, Wait: longestWait}),
		aheadMemory: flow.NewLimit(rt, flow.Config{Capacity: min(memory.Scale(budget.Searches, aheadBytes), int64(runtime.GOMAXPROCS(0))*32<<20)}),
		ownMemory:   flow.NewLimit(rt, flow.Config{Capacity: memory.Scale(budget.Searches, ownBytes), Queue: flow.Unbounded, Wait: longestWait}),
		cores:       flow.NewLimit(rt, flow.Config{Capacity: int64(min(task.Cores(), runtime.GOMAXPROCS(0))), Queue: flow.Unbounded, Wait: longestWait}),
	}
}

// Limits visits the limits by name, for metrics.
func (s *Service) Limits(visit func(name string, limit *flow.Limit)) {
	visit("searches", s.searches)
	visit("search_memory", s.ownMemory)
	visit("search_ahead_memory", s.aheadMemory)
	visit("search_cores", s.cores)
}

// search is one run of a Query. Only one goroutine changes it, but for its counts.
type search struct {
	*Service
	Query
	ctx context.Context
	*filter
	sources                               sources
	newest                                newestPlace
	around                                *surroundings
	readBytes, skippedBytes, untimedLines atomic.Int64
	// It shares no segment with its helpers before it has read aloneUntil bytes.
	helpers                    []*roster.Node
	plannedExtents, aloneUntil atomic.Int64
	// cutting is the file from which the next segment comes, and queue has the segments that have been started.
	cutting *source
	queue   []*segment
	width   int
	// cutBytes is the length of new segments.
	cutBytes int64
	own      ownMemory
	borrowed flow.Claim
}

func (s *Service) newSearch(ctx context.Context, q Query) *search {
	key := keyring.From(ctx).FlowKey()
	r := &search{Service: s, Query: q, ctx: ctx, width: firstSegments, cutBytes: segmentBytes, borrowed: s.aheadMemory.Claim(key)}
	r.own.begin(s.rt, s.ownMemory.Claim(key))
	return r
}

// Search runs a query.
func (s *Service) Search(ctx context.Context, q Query, sink Sink) (outcome Outcome, err error) {
	if err := q.check(); err != nil {
		return outcome, err
	}
	permit, err := s.searches.Acquire(ctx, keyring.From(ctx).FlowKey(), 1)
	if err != nil {
		return outcome, err
	}
	defer permit.Release()
	ctx, cancel := context.WithCancel(ctx)
	r := s.newSearch(ctx, q)
	defer r.close()
	defer cancel()
	if err := r.own.admit(ctx); err != nil {
		return outcome, err
	}
	pattern, err := r.compile()
	if err != nil {
		return outcome, err
	}
	r.filter = newFilter(q, pattern)
	r.helpers = s.helpers(r.filter)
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
	if done && r.sources.end.lost {
		done, err = false, ErrIncomplete
	}
	return Outcome{done, r.readBytes.Load(), max(r.skippedBytes.Load(), 0), r.untimedLines.Load()}, err
}

func (r *search) report(sink Sink) (done bool, err error) {
	for left := r.Limit; left > 0; {
		if err := r.startSegments(); len(r.queue) == 0 {
			return err == nil, err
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
		before := s.source.reported
		unread, err := r.send(s, found, sink)
		if err != nil {
			return false, err
		} else if left -= s.source.reported - before; unread != nil {
			ended, failure, passed = false, unread, 0
			if unsent := found[s.source.reported-before:]; len(unsent) > 0 {
				passed = unsent[0].offset
			}
		}
		at := s.source.cursor(passed)
		if r.hasContext() { // A cursor that had passed more would lose the lines before the next match.
			at = r.surroundingsOf(s).cursor()
		}
		enough := s.source.reported >= r.LimitPerFile && unread == nil || ended && s.lateFormat != nil
		if r.count(s, ended, enough || left == 0); ended && s.last || enough {
			err = sink.Passed(s.source.stop.behind)
		} else if at.within.Offset > 0 {
			err = sink.Passed(at)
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
			if err := s.goOn(); err != nil {
				return false, err
			}
		}
	}
	return len(r.queue) == 0 && r.cutting == nil && r.sources.exhausted(), nil
}

// send reports some of a segment's matches. It tells a failure to read the lines around them from one of the sink.
func (r *search) send(s *segment, matches []found, sink Sink) (unread, err error) {
	if r.hasContext() {
		unread, err = r.surroundingsOf(s).showOwed(r.Query, sink)
	}
	for i := 0; i < len(matches) && unread == nil && err == nil; i++ {
		if r.hasContext() {
			unread, err = r.surroundingsOf(s).show(matches[i], r.Query, sink)
		} else if unread = r.needRecord(matches[i].length); unread == nil {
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
	r.untimedLines.Add(s.untimed + s.source.untimed.Swap(0))
	s.source.skipped, s.untimed = 0, 0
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
// It returns why it has stopped, if that is a failure.
func (r *search) startSegments() error {
	for width := max(firstSegments, min(r.width, int(float64(r.mostSegments())/(1+r.restPerWork())))); len(r.queue) < width; {
		if r.cutting == nil {
			if r.cutting = r.sources.next(min(width, mostSegments)); r.cutting == nil {
				return r.sources.err
			}
		}
		s := r.cutting.nextSegment(r)
		if s.assign(); len(r.queue) > 0 && (!r.own.tryNeed(r.ctx, forSegment, s.memoryBytes()) || !r.borrowed.TryGrow(s.memoryBytes())) {
			return nil
		} else if err := r.own.need(r.ctx, forSegment, s.memoryBytes()); err != nil {
			return err
		}
		if r.cutting.pass(s); s.last {
			r.cutting = nil
		}
		r.queue = append(r.queue, s)
		s.start()
	}
	return nil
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
	r.own.release()
}
