package health

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
)

const (
	// A peer is slow once a call has had hedgeShares times what it needs of the link, and silent after silentShares times.
	hedgeShares, silentShares = 3, 10
	// LongCallBytes is the least that a call must move to show more than a round trip.
	LongCallBytes = 64 << 10
	// The link's speed is that of about the last rememberedCalls long ones.
	rememberedCalls = 16
	// Until that is measured, and again after a timeout, the link is taken to be slow.
	guessedBytesPerSecond = 1 << 20
	// Transfers are not cut finer than they must be, as a slow disk would take as long for each small slice.
	longestSlice, longestScoutPause = longestSilence / 4, 5 * time.Second
	longestSilence                  = time.Minute
	// A busy process finds all peers slow. So no call is hedged before usualCalls times the median one, up to longestUsualWait.
	usualCalls, longestUsualWait = 6, 250 * time.Millisecond
)

// Link is one direction of a process's way to its peers. Many megabytes at once can fill it. Every peer then seems slow,
// hedges triple the traffic, and all calls time out together. So a Link measures its speed, blames no peer for the
// time that the bytes need, and lets only as many set out as will soon arrive (turns.go). See journal/full-links.md.
type Link struct {
	rt     task.Runtime
	config LinkConfig
	median *task.Quantile

	mu                sync.Mutex
	calls, bytesOnWay int
	callsTo           tally
	// share is a clock that shows how much of the link a call has had: it runs at 1/n while there are n. It was last set at sharedAt.
	share, sharedAt time.Duration
	// The recent long calls have moved so many bytes in so many seconds of their shares.
	bytes, seconds float64
	// doubted is set once a timeout has made it forget them.
	doubted bool
	// A call last succeeded at heardAt. arrived is what had arrived in about the arrivalMemory before that.
	heardAt time.Duration
	arrived float64
	// heardFrom has that time for each peer.
	heardFrom map[string]time.Duration
	// While no call succeeds, the next may be hedged at nextScout, which is scoutPause after the last.
	nextScout, scoutPause time.Duration
	turns                 turns
}

// LinkConfig describes the work on a Link.
type LinkConfig struct {
	// Patient is for work that no user waits for. Short calls count too, and a speed that is only guessed puts off hedges.
	Patient bool
	// Silence is how long the link may bring no call to an end, and still excuse a transfer. If it has turned slow
	// with many bytes under way, it gets the time that those may need, up to longestSilence.
	Silence time.Duration
	// FirstScout is how long a call waits at least before it is hedged, while no other succeeds either.
	FirstScout time.Duration
}

// NewLink returns a Link that has measured nothing.
func NewLink(rt task.Runtime, config LinkConfig) *Link {
	return &Link{
		rt: rt, config: config, median: task.NewQuantile(2, time.Millisecond),
		callsTo: tally{}, heardFrom: map[string]time.Duration{}, turns: turns{byPeer: tally{}, byKey: tally{}},
	}
}

func (l *Link) covers(bytes int) bool { return l.config.Patient || bytes >= LongCallBytes }

// advance needs the lock.
func (l *Link) advance() time.Duration {
	now := l.rt.Elapsed()
	l.share, l.sharedAt = l.share+(now-l.sharedAt)/time.Duration(max(l.calls, 1)), now
	return l.share
}

// moment is a time, with what the clock of shares showed then.
type moment struct{ at, share time.Duration }

func (l *Link) now() moment {
	l.mu.Lock()
	defer l.mu.Unlock()
	share := l.advance()
	return moment{l.sharedAt, share}
}

// speed is in bytes a second. It needs the lock.
func (l *Link) speed() float64 {
	if l.bytes == 0 {
		return guessedBytesPerSecond
	}
	return l.bytes / l.seconds
}

// leftAt is how much the last success still counts at a time. It needs the lock.
func (l *Link) leftAt(now time.Duration) float64 {
	return math.Exp(-(now - l.heardAt).Seconds() / arrivalMemory.Seconds())
}

// Carry makes a call that moves so many bytes to or from a peer.
func (l *Link) Carry(peer string, bytes int, call func() error) (err error) {
	beganAt := l.rt.Elapsed()
	defer func() {
		if err == nil {
			l.median.Note(min(l.rt.Elapsed()-beganAt, longestUsualWait/usualCalls))
		}
	}()
	if !l.covers(bytes) {
		return call()
	}
	l.mu.Lock()
	began := l.advance()
	l.calls, l.bytesOnWay = l.calls+1, l.bytesOnWay+bytes
	l.callsTo.add(peer, 1)
	l.mu.Unlock()
	err = call()
	l.mu.Lock()
	defer l.mu.Unlock()
	took := l.advance() - began
	l.callsTo.add(peer, -1)
	if l.calls, l.bytesOnWay = l.calls-1, l.bytesOnWay-bytes; err != nil {
		if l.bytes > 0 && l.isCrowded() && l.heardAt > beganAt { // Or only quick calls would count, and each hedge would bring on more.
			l.seconds += min(took.Seconds(), hedgeShares*float64(bytes)/l.speed())
		}
		return err
	}
	l.heardFrom[peer] = l.sharedAt
	left := l.leftAt(l.sharedAt)
	l.arrived, l.heardAt, l.nextScout, l.scoutPause = left*l.arrived+float64(bytes), l.sharedAt, 0, 0
	if bytes >= LongCallBytes {
		kept := left * (1 - 1.0/rememberedCalls)
		l.bytes, l.seconds = kept*l.bytes+float64(bytes), kept*l.seconds+max(took, time.Microsecond).Seconds()
	}
	l.grant()
	return nil
}

// CallsTo is how many long calls to a peer are under way.
func (l *Link) CallsTo(peer string) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.callsTo[peer]
}

// HasHeard reports whether a long call to a peer has succeeded within some time.
func (l *Link) HasHeard(peer string, within time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	at, known := l.heardFrom[peer]
	return known && l.rt.Elapsed()-at <= within
}

// SliceBytes is how much of a transfer one call should move. Only an answer shows progress, so on a slow link that is little.
func (l *Link) SliceBytes(least, most int) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.bytes > 0:
		return min(max(int(l.speed()*longestSlice.Seconds()/float64(l.calls+1)), least), most)
	case l.doubted:
		return least
	}
	return most
}

// owes reports whether so many bytes have yet to get some shares since a moment. A short call may wait behind a long one.
// It needs the lock.
func (l *Link) owes(since moment, shares, bytes int, speed float64) bool {
	return l.calls > 0 && (l.advance()-since.share).Seconds() < float64(shares*max(bytes, l.bytesOnWay/l.calls))/speed
}

// Wait is Runtime.Wait for a call of so many bytes that has just begun. It outlasts the timeout until the peers are to blame, which the caller may name.
func (l *Link) Wait(ctx context.Context, ready <-chan struct{}, timeout time.Duration, bytes int, peers ...string) bool {
	if timeout != task.Forever {
		timeout = max(timeout, usualCalls*l.median.Value())
	}
	if timeout == task.Forever {
		return l.rt.Wait(ctx, ready, timeout)
	}
	if !l.covers(bytes) {
		if l.rt.Wait(ctx, ready, timeout) {
			return true
		}
		more := hedgeShares*l.timeBesideLongCalls(bytes) - timeout
		return more > 0 && l.rt.Wait(ctx, ready, more)
	}
	const looksPerTimeout = 4
	for since, pause := l.now(), timeout; !l.rt.Wait(ctx, ready, pause); pause = timeout / looksPerTimeout {
		if ctx.Err() != nil || l.blamesPeer(since, bytes, peers) {
			return false
		}
	}
	return true
}

// timeBesideLongCalls is how long a short call needs of a link that is crowded.
func (l *Link) timeBesideLongCalls(bytes int) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.isCrowded() {
		return 0
	}
	return flow.Cost(int64(bytes*l.calls), l.speed())
}

// blamesPeer reports whether a call is to be hedged. If no other has succeeded meanwhile, the link may just have
// turned slow. Then only a scout is, ever more seldom, and its success speaks against the others' peers.
func (l *Link) blamesPeer(since moment, bytes int, peers []string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	now, shares := l.rt.Elapsed(), hedgeShares
	isSilent := func(peer string) bool { return l.heardFrom[peer] <= since.at }
	if l.isCrowded() && peers != nil && !slices.ContainsFunc(peers, isSilent) {
		shares = silentShares // Connections share a crowded link very unevenly, and a hedge takes from all others.
	}
	switch {
	case (l.bytes > 0 || l.config.Patient) && l.owes(since, shares, bytes, l.speed()):
		return false
	case l.heardAt > since.at:
		return true
	case now < max(l.nextScout, since.at+l.config.FirstScout):
		return false
	}
	l.scoutPause = min(max(now-since.at, 4*l.scoutPause), longestScoutPause)
	l.nextScout = now + l.scoutPause
	return true
}
