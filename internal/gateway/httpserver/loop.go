package httpserver

import (
	"cmp"
	"errors"
	"math"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/prefetch"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/tcp"
)

// A connection that sends requests for an AsyncHandler gives up its goroutine, and moves into the event loop. A poller
// then says when it has bytes, and the handler when it is ready, and each time a worker takes the session's next steps.
// So thousands of connections have no stacks for the collector to scan, and no thread is woken for a single request.
//
// The steps are the same in the loop and out of it (session.go). In the loop, a read fails where it would wait, and a
// write keeps what the socket does not take. Before anything that may block, the session gets a goroutine again.

const (
	// turnSessions is how many sessions a worker takes at once, which is under a millisecond of work.
	turnSessions = 32
	// With crowdedRequests in progress, the poller naps between its looks.
	crowdedRequests = 128
	// After mostOthers requests in a row that are not for the loop, a connection keeps its goroutine.
	mostOthers = 4
	// A body of up to mostGatheredBytes is gathered in the loop, if it comes within gatherTime. That memory is part of connBytes.
	mostGatheredBytes, gatherTime = 17 << 10, 100 * time.Millisecond
	// usualRequestBytes of a connection's buffer are fetched ahead of a read.
	usualRequestBytes = 1 << 10
)

// loop is the event loop of one port.
type loop struct {
	handler AsyncHandler
	poller  *tcp.Poller
	clock   task.Runtime
	// begun counts the requests between Begin and End.
	begun atomic.Int32

	mu task.BriefMutex
	// Workers end requests before they read new ones. So in a gateway that is behind, the backlog stays in the
	// sockets, and the few requests in progress stay in the processors' caches (journal/the-event-loop.md).
	// There the keys take turns, each connection under that of its last request.
	ending  queue
	arrived flow.Turns[*session]
	workers int
	// hadBacklog is set if the handler was last told of one.
	hadBacklog bool
}

// queue has sessions that can go on, in the order in which they could.
type queue struct {
	first, last *session
	length      int
}

func (q *queue) push(s *session) {
	if q.length++; q.first == nil {
		q.first = s
	} else {
		q.last.behind = s
	}
	q.last = s
}

// fill moves sessions into a turn, while that has room.
func (q *queue) fill(turn []*session) []*session {
	for s := q.first; s != nil && len(turn) < turnSessions; s = q.first {
		turn, q.first, s.behind, q.length = append(turn, s), s.behind, nil, q.length-1
	}
	return turn
}

func startLoop(handler AsyncHandler) (l *loop, err error) {
	l = &loop{handler: handler, clock: task.System()}
	if l.poller, err = tcp.StartPoller(func() bool { return l.begun.Load() >= crowdedRequests }); err != nil {
		return nil, err
	}
	return l, nil
}

func (l *loop) addArrived(s *session) {
	s.queuedAt = l.clock.Elapsed()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.arrived.Push(s.conn.key, s, 1)
	l.recruit()
}

func (l *loop) addEnding(s *session) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ending.push(s)
	l.recruit()
}

// recruit starts a further worker only for a whole turn's work, as a thread that is woken for less costs more than it does.
func (l *loop) recruit() {
	if l.ending.length+l.arrived.Len() > l.workers*turnSessions && l.workers < runtime.NumCPU() {
		l.workers++
		l.clock.Go(l.work)
	}
}

func (l *loop) work() {
	var turn [turnSessions]*session
	for taken := l.take(turn[:0]); len(taken) > 0; taken = l.take(turn[:0]) {
		for _, s := range taken {
			prefetch.Of(&s.needed).Fetch()
		}
		taken[0].needed.Fetch()
		for i, s := range taken {
			if i+1 < len(taken) {
				taken[i+1].needed.Fetch()
			}
			s.async.endedAtOnce = false
			s.run(s.next)
		}
		if len(taken) == turnSessions {
			runtime.Gosched() // A worker never waits, and would keep its thread from the batches that it fills.
		}
	}
}

// take fills a worker's turn. If it finds nothing, that worker must end.
func (l *loop) take(turn []*session) []*session {
	l.mu.Lock()
	defer l.mu.Unlock()
	earliest := time.Duration(math.MaxInt64)
	for turn = l.ending.fill(turn); len(turn) < turnSessions && l.arrived.Len() > 0; {
		s := l.arrived.Pop()
		turn, earliest = append(turn, s), min(earliest, s.queuedAt)
	}
	if len(turn) == 0 {
		l.workers--
	}
	if waiting := l.arrived.Len(); waiting > 0 && earliest != math.MaxInt64 {
		l.handler.NoteBacklog(waiting, l.clock.Elapsed()-earliest)
		l.hadBacklog = true
	} else if waiting == 0 && l.hadBacklog {
		l.handler.NoteBacklog(0, 0)
		l.hadBacklog = false
	}
	return turn
}

// joinLoop lies between two requests, and reports whether the session is in the loop.
func (s *session) joinLoop() bool {
	if !s.conn.inLoop && s.suitsLoop() {
		s.conn.inLoop = s.conn.age.inbox.MoveTo(s.server.loop.poller, s) == nil // That needs a spare descriptor.
	}
	return s.conn.inLoop
}

// Wake ends a park.
func (s *session) Wake() { s.server.loop.addArrived(s) }

// suitsLoop spares the move to a connection that may have been made for one request, and keeps one out whose answers may be held back.
func (s *session) suitsLoop() bool {
	holding := s.conn.holding
	return s.server.loop != nil && s.requests > 1 && s.others < mostOthers && holding.answered.Load() && !holding.holds() && !holding.muted.Load()
}

// blocking returns a step that may block, or has a new goroutine take it.
func (s *session) blocking(next step) step {
	if !s.conn.inLoop {
		return next
	}
	task.System().Go(func() {
		s.conn.leaveLoop()
		s.run(next)
	})
	return nil
}

// park follows a read that has failed. The session takes one step again when there may be bytes. It
// takes another, on a goroutine, if the read is overdue or there will be none.
func (s *session) park(failure error, again, otherwise step) step {
	c := s.conn
	if !errors.Is(failure, os.ErrDeadlineExceeded) || len(c.unsent) > 0 || c.readOverdue() {
		return s.blocking(otherwise)
	}
	s.listNeeded()
	s.needed.Add(s.inBuffer)
	if s.next = again; c.age.inbox.Park(c.readBy) {
		return nil
	}
	return again
}

// listNeeded precedes a wait in the loop, while all is at hand.
func (s *session) listNeeded() {
	c := s.conn
	s.needed = prefetch.List{}
	s.needed.Add(prefetch.Of(c.memory), prefetch.Of(c.age.inbox), prefetch.Of(c.slot), cmp.Or(s.plain, s.sparePlain).region())
	if s.async.begun != nil {
		s.async.begun.ListMemory(&s.needed)
	}
}

// tryHead is readHead in the loop, for a plain head that has come whole.
func (s *session) tryHead() step {
	if _, err := s.in.Peek(1); err != nil {
		return s.park(err, (*session).tryHead, (*session).readHead)
	}
	if !s.readPlain() {
		return s.blocking((*session).readHead)
	}
	s.conn.age.begin()
	return s.open(s.takePlain(), nil)
}

// gatherBody reads ahead, since many clients send a head and its body apart, and networks cut both up.
func (s *session) gatherBody() step {
	if err := s.plain.body.gather(); err != nil {
		return s.park(err, (*session).gatherBody, (*session).begin)
	}
	return (*session).begin
}

// tryRead is Read in the loop.
func (c *conn) tryRead(buffer []byte) (int, error) {
	if c.interrupted {
		return 0, os.ErrDeadlineExceeded
	}
	count, err := c.age.inbox.TryRead(c.age.forRead(buffer))
	c.noteRead(buffer[:count])
	return count, err
}

// tryWrite is Write in the loop. It cannot fail, as TLS would take no second try.
func (c *conn) tryWrite(data []byte) {
	if len(c.unsent) == 0 {
		data = data[c.age.inbox.TryWrite(data):]
	}
	c.unsent = append(c.unsent, data...)
}

// leaveLoop sends what the loop could not, under the rules for any answer.
func (c *conn) leaveLoop() {
	unsent := c.unsent
	if c.inLoop, c.unsent = false, nil; len(unsent) == 0 {
		return
	}
	if _, err := c.Write(unsent); err != nil {
		_ = c.Close() // The session finds that at its next read.
		c.broken = true
	}
}
