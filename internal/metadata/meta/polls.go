package meta

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/roster"
)

const (
	// spareStores are asked too once a request has waited for hedgeAfter, so a slow or lost store delays it no longer.
	// That is time for two calls with an fsync each, as a request may find one under way.
	spareStores = 2
	hedgeAfter  = 10 * time.Millisecond
	// mostSpares are asked after widenAfter, as a rack that falls silent can have more stores in the line than two.
	mostSpares = 5
	widenAfter = 50 * time.Millisecond
	// longestPoll keeps a request from waiting for one silent store after another.
	longestPoll = 2 * witnessTimeout
)

// verdict is what a store makes of one group.
type verdict int

const (
	silent   verdict = iota
	abstains         // It has answered, but knows too little or could not save it.
	agrees
	doubts // It has seen what this node's replica lacks.
	trails // It is in an earlier timeline, and only a leader may move it. So many as are enough to agree count as a doubt.
)

// polls hold requests until a majority of the stores has agreed. Each store has one call at a time, which serves all who
// came since its last. If too few stores answer, a request goes on with those that do, unless one of them doubts.
type polls struct {
	server *Server
	// among returns the stores, or the gateways that stand in for them.
	among func(*roster.Roster) []*roster.Node
	// ask returns a verdict for each point.
	ask func(context.Context, *witness, []*timeline.Point) []verdict
	// needed tells how many of so many stores are enough.
	needed func(stores int) int

	mu sync.Mutex
	// stores, inPanel and enough follow from roster.
	roster  *roster.Roster
	stores  []*polledStore
	inPanel int
	enough  int
	tickets uint64
	waiting []*heldRequest
	// passed holds each group's latest point whose poll has ended without a doubt.
	passed timeline.Points
	// stopHedge is set while a timer runs for the oldest request.
	stopHedge func()
}

type heldRequest struct {
	ticket  uint64
	point   *timeline.Point
	began   time.Duration
	agreed  int
	trailed int
	// outcome is what the stores together make of it.
	outcome verdict
	done    []func(verdict)
}

type polledStore struct {
	// witness belongs to the call under way.
	witness      witness
	node         *roster.Node
	busy, silent bool
	// settled is the last ticket that a finished call was made for.
	settled uint64
	// missed is what a silent store is asked again, if no request comes first.
	missed *timeline.Points
}

// add neither blocks nor calls the host, and neither may done.
func (p *polls) add(point *timeline.Point, done func(verdict)) {
	p.change(func() {
		p.tickets++
		p.waiting = append(p.waiting, &heldRequest{ticket: p.tickets, point: point, began: p.server.rt.Elapsed(), done: []func(verdict){done}})
	})
}

// join has done called when a poll has ended that covers a group's log up to an index, which
// may be at once. It reports false if there is none of that term.
func (p *polls) join(group uint32, term, index uint64, done func(verdict)) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if reaches(p.passed.Of(group), term, index) {
		done(agrees)
		return true
	}
	for _, w := range p.waiting {
		if w.point.Group == group && reaches(w.point, term, index) {
			w.done = append(w.done, done)
			return true
		}
	}
	return false
}

func reaches(p *timeline.Point, term, index uint64) bool {
	return p != nil && p.Term == term && p.Index >= index
}

// change runs under the mutex. Then it ends the polls that are decided, and starts the calls that the others need.
func (p *polls) change(change func()) {
	p.mu.Lock()
	change()
	p.followRoster()
	ended := p.takeDecided()
	for _, store := range p.chooseForOldest() {
		switch {
		case store.busy:
		case store.silent: // No poll waits for it, so it might never be tried again.
			p.call(store, slices.Concat(ended, p.waiting))
		default:
			p.call(store, p.waiting)
		}
	}
	p.mu.Unlock()
	for _, w := range ended {
		if p.server.lifetime.Err() != nil {
			w.outcome = doubts
		}
		for _, done := range w.done {
			done(w.outcome)
		}
	}
}

// chooseForOldest returns more stores the longer the oldest request has waited, or once the first have all settled it in vain.
func (p *polls) chooseForOldest() []*polledStore {
	chosen, settled := p.choose(p.enough)
	if len(p.waiting) == 0 {
		return chosen
	}
	for _, hedge := range [...]struct {
		after  time.Duration
		spares int
	}{{hedgeAfter, spareStores}, {widenAfter, mostSpares}} {
		if left := hedge.after - p.waited(p.waiting[0]); left > 0 && p.waiting[0].ticket > settled {
			if p.stopHedge == nil {
				p.stopHedge = p.server.rt.AfterFunc(left, func() { p.change(func() { p.stopHedge = nil }) })
			}
			break
		}
		chosen, settled = p.choose(p.enough + hedge.spares)
	}
	return chosen
}

func (p *polls) waited(w *heldRequest) time.Duration { return p.server.rt.Elapsed() - w.began }

// takeDecided returns the requests that need not wait any longer.
func (p *polls) takeDecided() (ended []*heldRequest) {
	_, settled := p.choose(p.enough + mostSpares)
	p.waiting = slices.DeleteFunc(p.waiting, func(w *heldRequest) bool {
		if w.agreed >= p.enough {
			w.outcome = agrees // Whether that store stops the groups is decided elsewhere.
		} else if w.trailed >= p.enough {
			w.outcome = doubts
		} else if w.ticket > settled && p.waited(w) < longestPoll {
			return false
		}
		if w.outcome != doubts && !reaches(p.passed.Of(w.point.Group), w.point.Term, w.point.Index) {
			p.passed.Set(w.point)
		}
		ended = append(ended, w)
		return true
	})
	if len(ended) == 0 {
		return nil
	}
	if p.stopHedge != nil {
		p.stopHedge()
		p.stopHedge = nil
	}
	if first := ended[0]; p.waited(first) >= hedgeAfter { // The stores that it has not waited for go to the end of the panel.
		late := func(store *polledStore) bool { return store.settled < first.ticket }
		early := func(store *polledStore) bool { return !late(store) }
		panel := p.panel()
		copy(panel, slices.Concat(slices.DeleteFunc(slices.Clone(panel), late), slices.DeleteFunc(slices.Clone(panel), early)))
	}
	return ended
}

// panel is the front of the line. The stores behind it stand in only where too few of it answer in time.
func (p *polls) panel() []*polledStore { return p.stores[:p.inPanel] }

// choose returns the first stores of the line, and the last ticket that so many of them have all settled.
// A silent one is still asked, but not counted.
func (p *polls) choose(count int) (chosen []*polledStore, leastSettled uint64) {
	leastSettled = p.tickets
	for i, store := range p.stores {
		if store.silent {
			continue
		}
		leastSettled = min(leastSettled, store.settled)
		if count--; count == 0 {
			return p.stores[:i+1], leastSettled
		}
	}
	return p.stores, leastSettled
}

// call asks a store about those of some polls that it has not settled.
func (p *polls) call(store *polledStore, polls []*heldRequest) {
	points, last := &timeline.Points{}, p.tickets
	for _, w := range polls {
		if w.ticket > store.settled && w.point.Index >= points.Of(w.point.Group).GetIndex() {
			points.Set(w.point)
		}
	}
	if len(points.Points) > 0 {
		p.send(store, points, last)
	}
}

func allSilent(verdicts []verdict) bool {
	return !slices.ContainsFunc(verdicts, func(v verdict) bool { return v != silent })
}

// send settles the tickets up to the last.
func (p *polls) send(store *polledStore, points *timeline.Points, last uint64) {
	store.busy, store.witness.store = true, store.node
	began, wasSilent := p.server.rt.Elapsed(), store.silent
	p.server.rt.Go(func() {
		verdicts := p.ask(p.server.lifetime, &store.witness, points.Points)
		if allSilent(verdicts) && !wasSilent && p.server.rt.Elapsed()-began < widenAfter { // Perhaps only the connection was broken.
			verdicts = p.ask(p.server.lifetime, &store.witness, points.Points)
		}
		p.change(func() {
			for _, w := range p.waiting {
				if w.ticket > store.settled && w.ticket <= last {
					if v := verdicts[slices.Index(points.Points, points.Of(w.point.Group))]; v == agrees {
						w.agreed++
					} else if v == trails {
						w.trailed++
					} else if v == doubts {
						w.outcome = doubts
					}
				}
			}
			store.busy, store.silent, store.settled = false, allSilent(verdicts), last
			if store.silent {
				p.askAgainLater(store, points)
			}
		})
	})
}

// askAgainLater ends a store's silence soon after it has returned. Otherwise the next request, however late, would not wait for it.
func (p *polls) askAgainLater(store *polledStore, points *timeline.Points) {
	if store.missed == nil && p.server.lifetime.Err() == nil {
		p.server.rt.AfterFunc(witnessPause, func() {
			p.change(func() {
				if store.silent && !store.busy && slices.Contains(p.stores, store) {
					p.send(store, store.missed, store.settled)
				}
				store.missed = nil
			})
		})
	}
	store.missed = points
}

// lineUp returns the witnesses that count at a restart. Neighbours in that line are in different racks.
// One that is down keeps its place, as it may be the last to know of a change.
func lineUp(witnesses []*roster.Node, excused []string) (line []*roster.Node) {
	inRack, rank := map[string]int{}, map[*roster.Node]int{}
	for _, node := range witnesses {
		if !slices.Contains(excused, node.Name) {
			line, rank[node] = append(line, node), inRack[node.Rack]
			inRack[node.Rack]++
		}
	}
	slices.SortStableFunc(line, func(a, b *roster.Node) int { return cmp.Or(cmp.Compare(rank[a], rank[b]), cmp.Compare(a.Rack, b.Rack)) })
	return line
}

// panelOf returns the front of a line.
func panelOf(line []*roster.Node) []*roster.Node { return line[:min(len(line), panelSize)] }

func serving(nodes []*roster.Node) []*roster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *roster.Node) bool { return !n.Serving() })
}

// followRoster renews the line. Each meta node begins at another place of the panel.
func (p *polls) followRoster() {
	known := p.server.client.Roster()
	if known == p.roster {
		return
	}
	before := map[string]*polledStore{}
	for _, store := range p.stores {
		before[store.node.Name] = store
	}
	all := p.among(known)
	line := lineUp(all, known.ExcusedWitnesses)
	p.roster, p.enough, p.stores, p.inPanel = known, p.needed(len(all)), nil, len(serving(panelOf(line)))
	for _, node := range serving(line) {
		store := cmp.Or(before[node.Name], &polledStore{witness: witness{urgent: true}})
		store.silent = store.silent && store.node.Incarnation == node.Incarnation
		store.node = node
		p.stores = append(p.stores, store)
	}
	if panel, count := p.panel(), uint64(len(p.panel())); count > 0 {
		first := p.server.id % count * (mostTold + spareStores) % count
		copy(panel, slices.Concat(panel[first:], panel[:first]))
	}
}
