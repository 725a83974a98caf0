package flow

import (
	"cmp"
	"context"
	"errors"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// ErrOverloaded means that work was turned away before it began.
var ErrOverloaded = errors.New("the cluster is overloaded")

// Key says on whose behalf something is held.
type Key string

const (
	// NoKey is the cluster's own work, which may fill a Limit. Used alone, it makes
	// the Limit a weighted semaphore that serves its waiters in order.
	NoKey Key = ""
	// Operator may fill a Limit too, and has Config.OperatorRoom beyond it.
	Operator Key = "the operator"
)

// What a key holds cannot be taken back from it, so a Limit always leaves room for the
// next key. The rule is the dynamic threshold by which network switches share their
// buffers: a key may hold holdPerFree times what is still free. One key alone can
// therefore have 70 % of a Limit, a second then gets 14 % at once, and keys that all
// keep asking end up with equal shares.
//
// By that rule alone, a few keys could leave next to nothing. So it does not count the
// last eighth as free, and that is only for keys that hold little. It takes over 30
// keys to fill a Limit with small claims.
const (
	holdPerFree   = 4
	reserveShares = 8
	smallShares   = 256
)

// Config describes a Limit. Weights are in a unit of the caller's choice. None should be
// over an eighth of the capacity, or busy keys could keep such a claim waiting.
type Config struct {
	Capacity int64
	// OperatorRoom is further capacity that only the Operator can use.
	OperatorRoom int64
	// Queue is how many claims of one key may wait. More are refused at once.
	Queue int
	// Wait is how long each may wait, or task.Forever.
	Wait time.Duration
}

// Limit bounds the total weight of its claims, and shares it between their keys.
type Limit struct {
	rt     task.Runtime
	config Config

	mu    task.BriefMutex
	total holding
	// unkeyed is the account of NoKey, and accounts has those of the keys that hold or wait.
	unkeyed  account
	accounts map[Key]*account
	// spare saves an allocation for a key that has one request at a time.
	spare *account
	// waiting has the accounts with waiters, the one that was served longest ago first.
	waiting []*account

	refusals    int64
	lastRefused Key
}

// holding is the weight of some claims.
type holding struct {
	held int64
	// blocked is the part that belongs to claims which are waiting to grow.
	blocked int64
}

// deadlocked reports whether nothing will be given back unless a waiter goes on.
func (h holding) deadlocked() bool { return h.held == h.blocked }

// account is what one key holds and waits for.
type account struct {
	holding
	key     Key
	waiters []*waiter
	// writes counts those that it has in the Limit's Shedder, if there is one.
	writes int
	// asked counts those that it has lately offered there, and greedy says that they are more than its share (shares.go).
	// It floods if they are also half as many as any key's.
	asked          int
	greedy, floods bool
}

// NewLimit returns a Limit of which nothing is held.
func NewLimit(rt task.Runtime, config Config) *Limit { return &Limit{rt: rt, config: config} }

// NewSemaphore returns a Limit for a process's own goroutines, whose number is bounded
// elsewhere, and which wait as long as it takes. With a capacity of one, it is a mutex
// that may be held while blocking.
func NewSemaphore(rt task.Runtime, capacity int64) *Limit {
	return NewLimit(rt, Config{Capacity: capacity, Queue: Unbounded, Wait: task.Forever})
}

// Unbounded is the Queue of a Limit whose callers are bounded by another.
const Unbounded = int(^uint(0) >> 1)

// Claim is a part of a Limit, held for a key. It must be released. It is for one
// goroutine at a time, and only one copy of it may be used.
type Claim struct {
	limit *Limit
	key   Key
	held  int64
}

// Claim returns a claim that holds nothing yet.
func (l *Limit) Claim(key Key) Claim { return Claim{limit: l, key: key} }

// Acquire returns a claim that has grown to a weight. After an error it holds nothing.
func (l *Limit) Acquire(ctx context.Context, key Key, weight int64) (Claim, error) {
	c := l.Claim(key)
	err := c.Grow(ctx, weight)
	return c, err
}

// TryAcquire is Acquire that never waits.
func (l *Limit) TryAcquire(key Key, weight int64) (Claim, bool) {
	c := l.Claim(key)
	ok := c.TryGrow(weight)
	return c, ok
}

// Usage describes a Limit at one moment.
type Usage struct {
	Capacity, Held int64
	Waiting        int
	// Refusals counts how often Grow or Acquire has failed with ErrOverloaded.
	Refusals int64
	// LastRefused is the key that it failed for last. As a rule that is the one which holds the most.
	LastRefused Key
}

// Usage is for metrics and tests.
func (l *Limit) Usage() Usage {
	l.mu.Lock()
	defer l.mu.Unlock()
	usage := Usage{Capacity: l.config.Capacity, Held: l.total.held, Refusals: l.refusals, LastRefused: l.lastRefused}
	for _, a := range l.waiting {
		usage.Waiting += len(a.waiters)
	}
	return usage
}

// HalfFull reports whether more than half of the Limit is held.
func (l *Limit) HalfFull() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.total.held > l.config.Capacity/2
}

// Held is the claim's weight.
func (c *Claim) Held() int64 { return c.held }

// Grow adds to a claim, and waits for room if it has to. It fails with ErrOverloaded or
// the context's error, and the claim then holds what it did before.
//
// Claims that grow step by step cannot deadlock. If all that is held belongs to claims
// which wait for more, the largest goes on. So a Limit may be exceeded by one claim.
func (c *Claim) Grow(ctx context.Context, weight int64) error {
	err := c.GrowWithin(ctx, weight, c.limit.config.Wait)
	if errors.Is(err, ErrOverloaded) {
		c.limit.noteRefusal(c.key)
	}
	return err
}

func (l *Limit) noteRefusal(key Key) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refusals++
	l.lastRefused = key
}

// TryGrow is Grow that never waits.
func (c *Claim) TryGrow(weight int64) bool {
	return c.GrowWithin(context.Background(), weight, 0) == nil
}

// GrowWithin is Grow with another wait than the Limit's own.
func (c *Claim) GrowWithin(ctx context.Context, weight int64, wait time.Duration) error {
	if weight == 0 {
		return nil
	}
	l := c.limit
	l.mu.Lock()
	a := l.account(c.key)
	if c.growAtOnce(a, weight) {
		l.mu.Unlock()
		return nil
	}
	if wait == 0 || len(a.waiters) >= l.config.Queue || weight > l.capacity(a) {
		l.forgetIfIdle(a)
		l.mu.Unlock()
		return ErrOverloaded
	}
	w := l.enqueue(a, c.held, weight)
	l.mu.Unlock()
	if !l.rt.Wait(ctx, w.granted, wait) && l.abandon(a, w) {
		return cmp.Or(ctx.Err(), ErrOverloaded)
	}
	c.held += weight
	return nil
}

// growAtOnce needs the mutex, and the claim's account.
func (c *Claim) growAtOnce(a *account, weight int64) bool {
	allowed := a.isNext(c.held) && c.limit.allows(a, weight)
	if allowed {
		c.limit.charge(a, weight)
		c.held += weight
	}
	return allowed
}

// Shrink gives a part of the claim back.
func (c *Claim) Shrink(weight int64) {
	if weight == 0 {
		return
	}
	c.limit.mu.Lock()
	defer c.limit.mu.Unlock()
	c.giveBack(c.limit.account(c.key), weight)
}

// giveBack needs the mutex, and the claim's account.
func (c *Claim) giveBack(a *account, weight int64) {
	l := c.limit
	c.held -= weight
	l.charge(a, -weight)
	l.dispatch()
	l.forgetIfIdle(a)
}

// Release gives all of the claim back. It may be called again, and on a zero Claim.
func (c *Claim) Release() { c.Shrink(c.held) }

func (l *Limit) capacity(a *account) int64 {
	if a.key == Operator {
		return l.config.Capacity + l.config.OperatorRoom
	}
	return l.config.Capacity
}

// allows reports whether an account may have more.
func (l *Limit) allows(a *account, weight int64) bool {
	capacity := l.capacity(a)
	free, wanted := capacity-l.total.held-weight, a.held+weight
	switch {
	case free < 0:
		return false
	case a.key == NoKey, a.key == Operator, a.deadlocked():
		return true
	}
	return wanted <= capacity/smallShares || wanted <= holdPerFree*(free-capacity/reserveShares)
}

func (l *Limit) charge(a *account, weight int64) {
	a.held += weight
	l.total.held += weight
}

func (l *Limit) account(key Key) *account {
	if key == NoKey {
		return &l.unkeyed
	}
	a := l.accounts[key]
	if a == nil {
		if l.accounts == nil {
			l.accounts = map[Key]*account{}
		}
		if a, l.spare = l.spare, nil; a == nil {
			a = &account{}
		}
		a.key, l.accounts[key] = key, a
	}
	return a
}

func (l *Limit) forgetIfIdle(a *account) {
	if a.key != NoKey && a.held == 0 && len(a.waiters) == 0 && a.writes == 0 && a.asked == 0 {
		delete(l.accounts, a.key)
		l.spare, a.greedy = a, false
	}
}
