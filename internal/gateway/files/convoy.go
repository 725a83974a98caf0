package files

import (
	"context"
	"sync"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/appends"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// A client that waits for no answer can send appends to a file faster than one commit follows another. They must keep their
// order, so those that arrive during one commit share the next, as the appends of a batch do.

// convoyWeight is how much of the stager's queue fills a convoy. That is fewer writes than one log entry takes.
const convoyWeight = 1 << 20

// convoy is appends of one key to one name that are committed together, once the convoy before them has been decided.
type convoy struct {
	appends []*batchedAppend
	weight  int
	// closed is set once no more may join.
	closed  bool
	decided chan struct{}
}

type convoyID struct {
	key  flow.Key
	name string
}

// convoys has the last undecided convoy of each key and name.
type convoys struct {
	mu   sync.Mutex
	last map[convoyID]*convoy
}

// seat is an append's place. The first of a convoy leads it: it waits for the one ahead, if there is one, and commits for all.
type seat struct {
	own, ahead     *convoy
	leads, hasRoom bool
}

// join gives an append a convoy of its own if it is empty or long, because that is not staged.
func (all *convoys) join(id convoyID, a *batchedAppend) seat {
	all.mu.Lock()
	defer all.mu.Unlock()
	s := seat{own: all.last[id]}
	if s.own == nil || s.own.closed || !a.awaitsStaging() {
		s = seat{own: &convoy{decided: make(chan struct{})}, ahead: s.own, leads: true}
		all.last[id] = s.own
	}
	s.own.appends, s.own.weight = append(s.own.appends, a), s.own.weight+a.stagingWeight()
	s.hasRoom = a.awaitsStaging() && s.own.weight < convoyWeight
	s.own.closed = !s.hasRoom
	return s
}

func (all *convoys) depart(c *convoy) {
	all.mu.Lock()
	defer all.mu.Unlock()
	c.closed = true
}

func (all *convoys) end(id convoyID, c *convoy) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if close(c.decided); all.last[id] == c {
		delete(all.last, id)
	}
}

// commitInConvoy commits an append behind those that have come here before it. It calls letNextIn only
// while its convoy has room, so the bodies of a longer queue stay in their sockets.
func (c *committer) commitInConvoy(ctx context.Context, w *write, letNextIn func()) (*catalog.Info, error) {
	id, a := convoyID{w.request.sender.FlowKey(), w.request.Name}, &batchedAppend{write: *w}
	s := c.convoys.join(id, a)
	if s.hasRoom {
		letNextIn()
	}
	if s.leads {
		c.lead(ctx, id, s)
	} else {
		c.rt.Wait(context.Background(), s.own.decided, task.Forever)
	}
	*w = a.write
	return a.Info, a.Err
}

func (c *committer) lead(ctx context.Context, id convoyID, s seat) {
	defer c.convoys.end(id, s.own)
	if s.ahead != nil {
		c.rt.Wait(context.Background(), s.ahead.decided, task.Forever)
	}
	c.convoys.depart(s.own)
	var allowed []*batchedAppend
	for _, a := range s.own.appends {
		if a.Err = a.request.sender.Check(ctx); a.Err == nil { // Its key may have been revoked while it waited.
			allowed = append(allowed, a)
		}
	}
	// Nobody would repeat them, so a failure must not cost a whole convoy.
	for _, a := range c.commitTogether(ctx, allowed) {
		if a.Err = a.request.sender.Check(ctx); a.Err == nil {
			a.route, a.attempt = c.newRoute(&catalog.Target{Name: id.name}), 0
			a.Info, a.Err = c.commit(ctx, &a.write)
			a.unshared = false // The convoy's command may still be read.
		}
		a.Err = a.explain(a.Err)
	}
}

// commitTogether returns the appends behind the last one that it has made. Those can still be made in order.
func (c *committer) commitTogether(ctx context.Context, all []*batchedAppend) (rest []*batchedAppend) {
	if len(all) < 2 || c.meta.CheckUp(c.shardOf(all[0].route.target)) != nil {
		return all
	}
	group := &orderedAppends{route: c.newRoute(&catalog.Target{Name: all[0].request.Name})}
	attempt, writes := c.rt.Random()>>1+1, make([]appends.Write, len(all))
	for i, a := range all {
		writes[i] = group.add(a, attempt, i)
	}
	c.stage(all[0].request, writes...)
	group.takeReplies()
	c.commitInOrder(ctx, group)
	made := len(all)
	for made > 0 && all[made-1].Err != nil {
		made--
	}
	return all[made:]
}
