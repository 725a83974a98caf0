package httpserver

import (
	"cmp"
	"hash/maphash"
	"slices"

	"fernhill.example/quarry/internal/base/task"
)

// An awaited append on a kept connection as a rule waits for no write, and so must not wait for the line's mutex. The first
// requests of new connections hold that for long, and clients open connections just when their appends are slow: any
// short delay would feed itself (journal/the-stall-of-new-connections.md). So such an append stands aside, with
// only its rank. It is called into the line if a later write may have to wait for it, which takes a client that does not wait.

// asideParts spreads a line's appends over so many mutexes, by their names.
const asideParts = 16

var nameSeed = maphash.MakeSeed()

// aside is some of the appends of a line that stand aside, in no order. Its mutex is taken after the line's.
type aside struct {
	mu      task.BriefMutex
	appends []bystander
}

// bystander has what a search needs, so that it touches few turns.
type bystander struct {
	name, rank uint64
	turn       *turn
}

// standAside is for a declared turn with one name, which nobody else knows yet.
func (t *turn) standAside() {
	l, name := t.session.line, maphash.String(nameSeed, t.Names[0])
	part := &l.asides[name%asideParts]
	part.mu.Lock()
	defer part.mu.Unlock()
	t.rank, t.aside, t.asideAt = l.ranks.Add(1), part, len(part.appends)
	part.appends = append(part.appends, bystander{name, t.rank, t})
}

// leaveAside reports whether the turn has stood aside until now.
func (t *turn) leaveAside() bool {
	part := t.aside
	if part == nil {
		return false
	}
	part.mu.Lock()
	defer part.mu.Unlock()
	if t.asideAt < 0 {
		return false
	}
	last := len(part.appends) - 1
	part.appends[t.asideAt], part.appends[last].turn.asideAt = part.appends[last], t.asideAt
	part.appends, t.asideAt = slices.Delete(part.appends, last, last+1), -1
	return true
}

// bystanders returns up to mostTurns earlier appends of this turn's key that a write overlaps, the nearest first.
func (t *turn) bystanders(w Write) (found []bystander) {
	anyName, names := w.Batch && w.named == nil, make(map[uint64]bool, len(w.Names))
	var wanted [asideParts]bool
	for _, name := range w.Names {
		hash := maphash.String(nameSeed, name)
		names[hash], wanted[hash%asideParts] = true, true
	}
	for i := range asideParts {
		if part := &t.session.line.asides[i]; anyName || wanted[i] {
			part.mu.Lock()
			for _, other := range part.appends {
				if other.rank < t.rank && (anyName || names[other.name]) {
					found = append(found, other)
				}
			}
			part.mu.Unlock()
		}
	}
	found = slices.DeleteFunc(found, func(other bystander) bool { return other.turn.key != t.key })
	slices.SortFunc(found, func(a, b bystander) int { return cmp.Compare(b.rank, a.rank) })
	return found[:min(len(found), mostTurns)]
}

// callIn brings the appends into the line that this turn may have to wait for. The caller holds the line, which is released meanwhile.
func (t *turn) callIn() {
	l, unawaited := t.session.line, t.unawaited
	l.unlock(t.session)
	others := t.bystanders(t.Write)
	if len(others) > 0 && !unawaited && !t.heedsKept && !t.session.conn.age.Left() {
		others = slices.DeleteFunc(others[:min(len(others), mostLooks)], func(other bystander) bool { return !other.turn.session.conn.age.Left() })
	}
	l.lock(t.session)
	l.seat(others...)
}

// seat gives appends the places that they would have had from the start, unless they are over. They come with the nearest first.
func (l *line) seat(appends ...bystander) {
	place := l.turns.Back()
	for _, next := range appends {
		if !next.turn.leaveAside() {
			continue
		}
		for place != nil && place.Value.(*turn).rank > next.rank {
			place = place.Prev()
		}
		if place == nil {
			next.turn.place = l.turns.PushFront(next.turn)
		} else {
			next.turn.place = l.turns.InsertAfter(next.turn, place)
		}
	}
}
