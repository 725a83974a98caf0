package httpserver

import (
	"cmp"
	"errors"
	"os"
	"runtime"
	"slices"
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

	// Whoever waits for mu for more than a moment loses a millisecond, and the poller takes it for each request. So its holder
	// touches no session, takes no other lock, and starts no goroutine (journal/the-gateway-per-append.md).
	mu task.BriefMutex
	// Workers end requests before they read new ones. So in a gateway that is behind, the backlog stays in the
	// sockets, and the few requests in progress stay in the processors' caches (journal/the-event-loop.md).
	// There the keys take turns, each connection under that of its last request.
	ending, arrived flow.Turns[*session]
	workers         int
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
	l.add(&l.arrived, s.conn.key, s)
}

func (l *loop) addEnding(s *session) { l.add(&l.ending, flow.NoKey, s) }

// add starts a further worker only for a whole turn's work, as a thread that is woken for less costs more than it does.
func (l *loop) add(to *flow.Turns[*session], key flow.Key, s *session) {
	l.mu.Lock()
	to.Push(key, s, 1)
	recruits := l.ending.Len()+l.arrived.Len() > l.workers*turnSessions && l.workers < task.Cores()
	if recruits {
		l.workers++
	}
	if l.mu.Unlock(); recruits {
		l.clock.Go(l.work)
	}
}

func (l *loop) work() {
	var room [turnSessions]*session
	// The worker that is the last to tell of a backlog also tells of its end.
	for toldOfBacklog := false; ; {
		turn, ending, backlog := l.take(room[:0])
		for _, s := range turn {
			prefetch.Of(&s.needed).Fetch()
		}
		if arrived := turn[ending:]; backlog > 0 && len(arrived) > 0 {
			first := slices.MinFunc(arrived, func(a, b *session) int { return cmp.Compare(a.queuedAt, b.queuedAt) })
			l.handler.NoteBacklog(backlog, l.clock.Elapsed()-first.queuedAt)
			toldOfBacklog = true
		} else if backlog == 0 && toldOfBacklog {
			l.handler.NoteBacklog(0, 0)
			toldOfBacklog = false
		}
		if len(turn) == 0 {
			return
		}
		if runTurn(turn); len(turn) == turnSessions {
			runtime.Gosched() // A worker never waits, and would keep its thread from the batches that it fills.
		}
	}
}

func runTurn(turn []*session) {
	turn[0].needed.Fetch()
	for i, s := range turn {
		if i+1 < len(turn) {
			turn[i+1].needed.Fetch()
		}
		s.async.endedAtOnce = false
		s.run(s.next)
	}
}

// take fills a worker's turn, of which the first so many are to be ended. If it finds nothing, that worker must end.
func (l *loop) take(turn []*session) (_ []*session, ending, backlog int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for ending = min(l.ending.Len(), turnSessions); len(turn) < ending; {
		turn = append(turn, l.ending.Pop())
	}
	for len(turn) < turnSessions && l.arrived.Len() > 0 {
		turn = append(turn, l.arrived.Pop())
	}
	if len(turn) == 0 {
		l.workers--
	}
	return turn, ending, l.arrived.Len()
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
