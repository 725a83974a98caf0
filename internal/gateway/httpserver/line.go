package httpserver

import (
	"cmp"
	"container/list"
	"hash/maphash"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/task"
)

// mostStamps is how many of the latest stamps are kept at least.
const mostStamps = 16 << 10

// lines has a line for each address that has a connection.
type lines struct {
	mu          task.BriefMutex
	byAddress   map[flow.Key]*line
	connections uint64
	// stamps are those of the last writes that nobody waited for or that lay unread, by a hash of their target.
	stamps, olderStamps map[uint64]stamp
	seed                maphash.Seed
}

// stamp is what a later write needs in order to follow one that is over.
type stamp struct {
	at         time.Time
	connection uint64
	// certain is false of a pipelined write whose client may get an answer. That may have come after a later connection's.
	certain bool
	// opener is the client whose first requests on new connections all of a name's rivals were, if there is one.
	opener target
}

// line is the writes of one address that are under way, in order (order.go). Its mutex also guards its turns.
type line struct {
	// sessions is guarded by the mutex of all lines.
	sessions int
	// gates has a mutex for each key, which is taken before mu. So a flood of one key
	// queues there, and neither another key nor the listener waits behind all of it.
	gates sync.Map
	// ranks numbers the turns, also those that stand aside.
	ranks  atomic.Uint64
	asides [asideParts]aside
	// newest are the first turns of the last connections, until they are over. joined counts the connections.
	newest [mostLooks]atomic.Pointer[turn]
	joined atomic.Uint64

	mu    sync.Mutex
	turns list.List
	// yielding counts the turns that are waiting for a pipeline.
	yielding int
	// pipelines are the sessions that have been sent a write without waiting for an answer, each with its key.
	pipelines map[*session]flow.Key
	// kept has the sessions of each key that may be sent another request, the newest first.
	kept map[flow.Key]*list.List
}

// turn is a place in a line. A connection has one from the start, for its first request.
type turn struct {
	session *session
	place   *list.Element
	first   bool
	rank    uint64
	// onlyName is a hash of its name if it is declared with just one, and else zero. It spares a search most looks at the names.
	onlyName uint64
	// declaredName is onlyName as it was at first, and may be read without the line.
	declaredName uint64
	// newest is where a first turn was put among its line's newest.
	newest *atomic.Pointer[turn]
	// aside is where it has stood aside, if it has. asideAt is its index there, or negative once it has left.
	aside   *aside
	asideAt int
	// known is set once a turn of the line is declared or over.
	known atomic.Bool
	// bodyIn is set once none of its body is left in the socket.
	bodyIn atomic.Bool
	// applicant is the key of a first request from before its admission, so that no other key waits in that key's queue.
	applicant atomic.Pointer[flow.Key]
	// The following are set once it is declared.
	Write
	declared, mayBeginPipeline bool
	key                        flow.Key
	offset                     int64
	role                       role
	arrived                    time.Time
	stamp                      time.Time
	// heedsKept is set if it lets the earlier writes of kept connections go first, though its client may be one that waits.
	heedsKept bool
	// unawaited is set once its client is known not to wait for the answer, and left once it has closed the connection.
	unawaited, left bool
	// followed is set if the next request was read together with it.
	followed bool
	// hidesClose is set if its client's close may wait behind its body, on that client's machine.
	hidesClose bool
	// outwaited is set once it has seen a write begin, and given up on its body. Later ones then count their wait for this
	// one from their own arrival. Or the waits of slow uploads would add up.
	outwaited bool
	// queues is set if its handler is to keep its order, and queued once that has given it a place (queue.go).
	queues, queued bool
	// behind has, for each pipeline, the offset up to which its requests go first.
	behind    map[*session]int64
	wasBehind bool
	// waits is set while it waits for another turn to change.
	waits bool
	// afterHangUp is set if it is an append on a kept connection that has had to take a turn.
	afterHangUp bool
	started     time.Time
	// whole is set once its body is in, and stalled if it is over and has stood still.
	whole, stalled bool
	changed        chan struct{}
}

// join must be called in the order in which connections were accepted.
func (all *lines) join(s *session) {
	all.mu.Lock()
	if s.line = all.byAddress[s.conn.address]; s.line == nil {
		s.line = &line{pipelines: map[*session]flow.Key{}, kept: map[flow.Key]*list.List{}}
		all.byAddress[s.conn.address] = s.line
	}
	s.line.sessions++
	all.connections++
	s.number, s.turn, s.firstBodyRead = all.connections, &turn{session: s, first: true}, make(chan struct{})
	all.mu.Unlock()
	s.line.update(s.turn, s.line.enter)
	s.turn.newest = &s.line.newest[s.line.joined.Add(1)%mostLooks]
	s.turn.newest.Store(s.turn)
}

func (all *lines) leave(s *session) {
	s.endTurn(http.StatusBadRequest)
	s.line.lock(s)
	delete(s.line.pipelines, s)
	s.line.forget(s)
	s.line.unlock(s)
	all.mu.Lock()
	defer all.mu.Unlock()
	if s.line.sessions--; s.line.sessions == 0 {
		delete(all.byAddress, s.conn.address)
	}
}

// target is a name as one client writes it, or without a client as all do that wait.
type target struct {
	address, key flow.Key
	name         string
}

func (all *lines) setStamp(written target, last stamp) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.stamps == nil || len(all.stamps) == mostStamps {
		all.stamps, all.olderStamps = map[uint64]stamp{}, all.stamps
	}
	hash := maphash.Comparable(all.seed, written)
	last.at = later(last.at, all.stamps[hash].at)
	all.stamps[hash] = last
}

func (all *lines) stampOf(written target) stamp {
	all.mu.Lock()
	defer all.mu.Unlock()
	hash := maphash.Comparable(all.seed, written)
	return cmp.Or(all.stamps[hash], all.olderStamps[hash])
}

func (l *line) gateOf(key flow.Key) *sync.Mutex {
	gate, known := l.gates.Load(key)
	if !known {
		gate, _ = l.gates.LoadOrStore(key, new(sync.Mutex))
	}
	return gate.(*sync.Mutex)
}

func (l *line) lock(s *session) {
	if s.gate != nil {
		s.gate.Lock()
	}
	l.mu.Lock()
}

func (l *line) unlock(s *session) {
	if l.mu.Unlock(); s.gate != nil {
		s.gate.Unlock()
	}
}

// update changes a turn, and wakes those that wait for it.
func (l *line) update(t *turn, change func(*turn)) {
	l.lock(t.session)
	defer l.unlock(t.session)
	change(t)
	t.wake()
}

func (t *turn) wake() {
	if t.changed != nil {
		close(t.changed)
		t.changed = nil
	}
}

// endBody is called when all of a write has come.
func (s *session) endBody() {
	s.lookForClosure()
	if s.turn == nil || !s.turn.declared {
		return
	}
	s.turn.bodyIn.Store(true)
	// The append of a client that has waited for each answer so far is not worth a system call, unless the gateway has stood still.
	came, isFirstEnd := s.conn.age.came, s.turn.first && !s.turn.whole
	followed := s.in.Buffered() > 0 || (s.turn.first || !s.turn.Partial || s.pipelined || came.From.Before(came.To)) && s.hasInput()
	// An append on a kept connection never counts as started, so whether it is whole changes no other write's wait.
	if followed || s.turn.first || !s.turn.Partial {
		s.line.update(s.turn, func(t *turn) {
			if t.whole = true; followed {
				s.pipelined, t.unawaited, s.line.pipelines[s] = true, true, t.key
				s.line.seat(bystander{rank: t.rank, turn: t})
			}
		})
	}
	if !followed {
		s.conn.age.inbox.UsedAll()
	}
	if isFirstEnd {
		close(s.firstBodyRead)
	}
}

// endTurn follows a request, and is told the status of its answer, or zero for a 200 that is yet to be sent.
func (s *session) endTurn(status int) {
	t, a := s.turn, s.conn.age
	s.keep()
	s.answering.Store(true)
	defer s.write.Store(nil)
	if t == nil || t.leaveAside() {
		s.turn = nil
		return
	}
	if (t.first || !t.Partial) && s.body.ended() && s.answer.sink == nil {
		s.endBody() // The next request may have come meanwhile, although the answer has not left.
	}
	mayHaveChanged := t.declared && status/100 != 4 && !a.refused.Load()
	s.line.update(t, func(t *turn) {
		if mayHaveChanged && (t.unawaited || t.first && a.Left()) {
			for _, name := range t.Names {
				s.conn.admission.lines.setStamp(target{s.conn.address, t.key, name}, stamp{at: a.stamp(), connection: s.number, certain: t.first || s.conn.holding.muted.Load()})
			}
		}
		if t.unawaited {
			s.pipelined, s.line.pipelines[s] = true, t.key
		}
		s.line.turns.Remove(t.place)
		if t.known.Store(true); t.first {
			t.newest.CompareAndSwap(t, nil)
		}
		t.place, t.stalled = nil, t.changed != nil && a.Progress() > sender.LongestStep
	})
	s.turn = nil
}
