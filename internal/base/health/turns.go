package health

import (
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
)

const (
	// As many bytes may be under way as have arrived in about the last arrivalMemory, and as many again as the link's speed
	// would move in that time. So a transfer takes about twice that on a full link, and a quick link holds nothing back.
	arrivalMemory = 2 * time.Second
	// The speed may be of a quieter time. So it alone vouches only for burstTurns transfers, and for burstBytes.
	burstTurns, burstBytes = 8, 64 << 20
	// leastTurns keep the link busy while some wait for a disk, or for the busiest of their peers.
	leastTurns = 4
)

// turns has the transfers that are under way, and those that wait.
type turns struct {
	count, bytes  int
	byPeer, byKey tally
	// waiting has the oldest first.
	waiting []*Turn
}

// tally counts something by name.
type tally map[string]int

func (t tally) add(name string, change int) {
	if t[name] += change; t[name] == 0 {
		delete(t, name)
	}
}

// Turn is a transfer's leave to use a Link. Its methods do nothing on nil, and only Leave may be called beside another.
type Turn struct {
	link    *Link
	key     string
	bytes   int
	granted task.Signal
	// These belong to the link's lock.
	peers []string
	held  bool
}

// Turn returns one that is not yet held, or nil if so few bytes need none. The key that holds the fewest goes first.
// A transfer that names its peers goes as soon as it is the only one to them, so that silent peers hold up no others.
func (l *Link) Turn(key flow.Key, bytes int, peers ...string) *Turn {
	if bytes < 2*LongCallBytes {
		return nil
	}
	return &Turn{link: l, key: string(key), bytes: bytes, peers: peers}
}

// Await returns once the turn is held, or with the cause of the context's end. The wait counts
// against no timeout of Link.WithTimeout, as long as other transfers get on.
func (t *Turn) Await(ctx context.Context) error {
	if t == nil || t.takeOrQueue() {
		return nil
	}
	l := t.link
	if timeout, ok := ctx.Value(l).(*transferTimeout); ok {
		timeout.waiting.Add(1)
		defer timeout.resume()
	}
	if l.rt.Wait(ctx, t.granted, task.Forever) {
		return nil
	}
	l.mu.Lock()
	l.turns.waiting = slices.DeleteFunc(l.turns.waiting, func(other *Turn) bool { return other == t })
	l.mu.Unlock()
	t.Leave() // It may have been granted meanwhile.
	return context.Cause(ctx)
}

func (t *Turn) takeOrQueue() (held bool) {
	l := t.link
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case t.held:
	case t.isAlone() || !l.isFull() && t.fits():
		t.count(1)
	default:
		t.granted, l.turns.waiting = task.NewSignal(), append(l.turns.waiting, t)
	}
	return t.held
}

// Leave makes room for others. It is for a transfer that has ended, or that waits for something else than the link.
func (t *Turn) Leave() {
	if t == nil {
		return
	}
	l := t.link
	l.mu.Lock()
	defer l.mu.Unlock()
	if t.held {
		t.count(-1)
	}
	l.grant()
}

// Aim names the peers of a turn that is held, so that Busiest knows of them before the first call.
func (t *Turn) Aim(peers []string) {
	if t == nil {
		return
	}
	t.link.mu.Lock()
	defer t.link.mu.Unlock()
	if t.held {
		t.count(-1)
		t.peers = peers
		t.count(1)
	}
}

// IsFull reports whether a transfer waits for its turn.
func (l *Link) IsFull() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.isFull()
}

// IsCrowded reports whether long calls mostly wait for each other, whether or not any waits for its turn.
func (l *Link) IsCrowded() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.isCrowded()
}

// Busiest returns the peers that have the most turns and long calls.
func (l *Link) Busiest() (peers []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	most := 0
	for peer, turns := range l.turns.byPeer {
		if load := turns + l.callsTo[peer]; load > most {
			most, peers = load, []string{peer}
		} else if load == most {
			peers = append(peers, peer)
		}
	}
	slices.Sort(peers)
	return peers
}

// The following need the link's lock.

func (l *Link) isFull() bool { return len(l.turns.waiting) > 0 }

func (l *Link) isCrowded() bool {
	return l.isFull() || l.bytes > 0 && l.calls > leastTurns && flow.Cost(int64(l.bytesOnWay), l.speed()) > longestUsualWait
}

// grant lets all transfers go that can.
func (l *Link) grant() {
	for all := &l.turns; l.isFull(); {
		next := slices.MinFunc(all.waiting, func(a, b *Turn) int { return all.byKey[a.key] - all.byKey[b.key] })
		fits := next.fits()
		i := slices.IndexFunc(all.waiting, func(t *Turn) bool { return fits && t == next || t.isAlone() })
		if i < 0 {
			return
		}
		all.waiting[i].count(1)
		all.waiting[i].granted.Notify()
		all.waiting = slices.Delete(all.waiting, i, i+1)
	}
}

func (t *Turn) isAlone() bool {
	return t.peers != nil && !slices.ContainsFunc(t.peers, func(peer string) bool { return t.link.turns.byPeer[peer] > 0 })
}

func (t *Turn) fits() bool {
	l := t.link
	burst := min(l.speed()*arrivalMemory.Seconds(), float64(min(burstTurns*t.bytes, burstBytes)))
	// Calls that end together would otherwise let more set out with each round.
	arrived := min(l.arrived*l.leftAt(l.rt.Elapsed()), 2*l.speed()*arrivalMemory.Seconds()-burst)
	return float64(l.turns.bytes) < burst+arrived || l.bytes > 0 && l.turns.count < leastTurns
}

func (t *Turn) count(change int) {
	all := &t.link.turns
	t.held, all.count, all.bytes = change > 0, all.count+change, all.bytes+change*t.bytes
	all.byKey.add(t.key, change)
	for _, peer := range t.peers {
		all.byPeer.add(peer, change)
	}
}
