package httpserver

import (
	"context"
	"io"
	"net"
	"net/http"
	"runtime"
	"sync/atomic"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/tcp"
)

const (
	// connBytes is about the memory of a connection and an ordinary request on it. No
	// connection counts for less, so one limit bounds both memory and file descriptors.
	connBytes = 32 << 10
	// headFactor is how much memory a byte of a request's head can take once it is parsed.
	headFactor = 20
	// operatorRequests is how many requests the operator can make of a server that is full.
	operatorRequests = 32
	// longHeadBytes is what a session reads at a time. Nearly every head is shorter.
	longHeadBytes = 4 << 10
	// longHeadTurns is how many long heads are parsed at once.
	longHeadTurns = 1
	// One TLS handshake is computed at a time for so many threads.
	threadsPerHandshake = 4
)

// Admission bounds the connections and the requests of all of a process's HTTP ports.
//
// A connection is safe only while it carries an admitted request. At any other time it may
// be closed to make room for a new one: while it shakes hands, sends its head, is idle, or
// is served without a key. Requests can take only seven eighths of the room, so there is
// always a connection to close, and the operator can always connect.
//
// Long heads (a head is the request line and the headers) are parsed one at a time. They need no
// access key and cost a hundred times as much as short ones, so a flood of them would otherwise
// keep the server from accepting anyone. TLS handshakes take turns too, so that thousands of new
// connections do not starve those that exist (journal/storms-of-connections.md).
type Admission struct {
	// Scratch is the folder for temporary files, or empty for the system's. It is set before Listen.
	Scratch string
	// AwaitRequests lets a connection in only once it has sent something. Where there is room for
	// few, a flood would otherwise push it out before that. It too is set before Listen.
	// So every node turns it on but a gateway, which has room for many. On two busy cores a scrape under a flood
	// failed 12 of 15 runs, and none of 15 with this and SetApart; they were not measured apart
	// (journal/bugs/idle-flood-closes-a-scrape.md).
	AwaitRequests bool

	connLimit  *flow.ConnLimit
	requests   *flow.Limit
	longHeads  *flow.Limit
	handshakes *flow.Limit
	// largestReserve is what a request that is alone can surely get.
	largestReserve int64
	watcher        tcp.Watcher
	stamps         stamps
	// places numbers the connections in the order in which they were accepted.
	places atomic.Uint64
}

// NewAdmission returns room for a number of ordinary connections.
func NewAdmission(rt task.Runtime, connections int) *Admission {
	capacity, operatorRoom := int64(connections)*connBytes, int64(min(operatorRequests, connections/16))*connBytes
	return &Admission{
		connLimit:  flow.NewConnLimit(capacity),
		requests:   flow.NewLimit(rt, flow.Config{Capacity: capacity / 8 * 7, OperatorRoom: operatorRoom}),
		longHeads:  flow.NewSemaphore(rt, longHeadTurns),
		handshakes: flow.NewSemaphore(rt, int64(max(runtime.GOMAXPROCS(0)/threadsPerHandshake, 1))),

		largestReserve: capacity / 2,
		stamps:         newStamps(),
	}
}

// Requests is the limit on the memory of the requests in progress, for metrics.
func (a *Admission) Requests() *flow.Limit { return a.requests }

// Connections returns how many are open. One that holds much memory counts as several.
func (a *Admission) Connections() int { return int(a.connLimit.Held() / connBytes) }

// Caller is whoever sent a request.
type Caller interface {
	// Revocation returns an error once the caller has lost its rights. It must not block.
	Revocation() error
}

// Admit lets a request in under a key, until its handler returns, or fails with
// flow.ErrOverloaded. Soon after the caller is revoked, the request's body and answer
// fail with the caller's error, even if the client stands still.
func Admit(r *http.Request, key flow.Key, caller Caller) (err error) {
	s := sessionOf(r)
	if s == nil {
		return nil
	}
	c := s.conn
	if c.request, err = c.admission.requests.Acquire(context.Background(), key, c.weight); err != nil {
		return err
	}
	if !c.slot.Pin(key) {
		c.request.Release()
		return flow.ErrOverloaded
	}
	c.key = key
	c.setCaller(caller)
	c.holding.admitted.Store(true)
	return nil
}

// SetApart has a request that needs no key count apart from its address's other connections,
// so that a flood of those does not close it while it is served. Addresses stay apart too.
func SetApart(r *http.Request, kind flow.Key) {
	if s := sessionOf(r); s != nil && s.conn.slot.Pin(kind+" "+flow.AddressKey(r.RemoteAddr)) {
		s.conn.slot.Unpin()
	}
}

// UntilClosed returns a context for what a request waits for before it is admitted. It ends when
// the server closes the connection, as to make room, after which no limit counts the request.
func UntilClosed(r *http.Request) context.Context {
	if s := sessionOf(r); s != nil {
		return s.conn.open
	}
	return r.Context()
}

// Reserve charges a request for memory that it will hold while its client takes the
// answer, or fails with flow.ErrOverloaded.
func Reserve(r *http.Request, bytes int64) error {
	s := sessionOf(r)
	if s == nil {
		return nil
	}
	c := s.conn
	// A lack of file descriptors can make the limit so small that a long page would never fit.
	bytes = min(bytes, c.admission.largestReserve)
	if c.request.Held() > 0 {
		if err := c.request.Grow(context.Background(), bytes); err != nil {
			return err
		}
	}
	c.weigh(c.weight + bytes)
	return nil
}

// weigh sets what the connection counts for.
func (c *conn) weigh(bytes int64) {
	if bytes = max(bytes, connBytes); bytes != c.weight {
		c.weight = bytes
		c.slot.Resize(bytes)
	}
}

// beforeRead charges for a head that is not yet complete, and reports whether that may be
// a long one. Where in the stream it began cannot be seen from here, so all that the
// connection has received may be part of it. A head that comes in one piece is not charged.
func (c *conn) beforeRead() (longHead bool) {
	c.endTurn()
	if !c.readingHead {
		return false
	}
	c.weigh(headFactor * min(c.received, maxHeaderBytes))
	return c.received >= longHeadBytes
}

// awaitTurn waits until what has just been read may be worked on. The turn
// ends at the next read or write, so no client can keep it by standing still.
func (c *conn) awaitTurn(turns *flow.Limit) error {
	turn, err := turns.Acquire(c.open, c.address, 1)
	if err != nil {
		return net.ErrClosed
	}
	c.turn.Store(&turn)
	return nil
}

// awaitHandshakeTurn spends nothing on a client that has given up meanwhile, and has probably dialled again.
func (c *conn) awaitHandshakeTurn() error {
	if err := c.awaitTurn(c.admission.handshakes); err != nil {
		return err
	}
	if c.age.records.count == 1 && c.age.inbox.PeerLeft() {
		return io.EOF
	}
	runtime.Gosched() // Go runs a goroutine that was just woken before all others, so the turns would keep their thread.
	return nil
}

// endTurn may be called from any goroutine.
func (c *conn) endTurn() {
	if turn := c.turn.Load(); turn != nil && c.turn.CompareAndSwap(turn, nil) {
		turn.Release()
	}
}

// beginHead and endHead enclose the reading of a head, or a TLS handshake.
func (c *conn) beginHead() {
	c.readingHead = true
	c.allowForRead(headTime)
}

func (c *conn) endHead() {
	c.readingHead = false
	c.endTurn()
}

// beginRequest charges for a head that has been parsed, and notes how to send its answer.
func (c *conn) beginRequest(r *http.Request, headBytes int) {
	c.answerOptional.Store(isWrite(r))
	c.holding.wanted.Store(c.holding.mayHold(r))
	c.weigh(headFactor * int64(headBytes))
}

// endRequest follows the handler. The connection may be closed to make room even while the end of its answer is sent.
func (c *conn) endRequest() {
	if c.request.Held() > 0 {
		c.slot.Unpin()
		c.request.Release()
	}
}

// becomeIdle follows the last byte of an answer.
func (c *conn) becomeIdle() {
	c.setCaller(nil)
	c.weigh(connBytes)
}

func (c *conn) setCaller(caller Caller) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.caller = caller
}

func (c *conn) revocation() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.caller == nil {
		return nil
	}
	return c.caller.Revocation()
}

// Close may be called from any goroutine.
func (c *conn) Close() error {
	c.slot.Leave()
	c.endTurn()
	c.markClosed()
	return c.socket.Close()
}

// eviction is how the connection limit closes a connection. It also ends the wait for a turn, since
// the memory of a connection that has lost its slot is no longer counted.
type eviction struct {
	socket     net.Conn
	markClosed context.CancelFunc
}

func (e eviction) Close() error {
	e.markClosed()
	return e.socket.Close()
}
