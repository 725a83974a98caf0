package repair

import (
	"context"
	"maps"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/store"
)

// Heartbeats show only that a store can call out. One that takes no calls is as good as down. But
// the fault may as well lie with this node, so a silence counts only while other stores confirm it.

const (
	silencePause = 5 * time.Second
	// secondOpinions is how many other stores are asked each time. They are chosen anew.
	secondOpinions = 3
)

// silence is a span in which nobody who tried has got an answer from a store.
type silence struct{ since, confirmedAt time.Duration }

func (s silence) lasted(span time.Duration) bool {
	return s.confirmedAt > s.since && s.confirmedAt-s.since >= span
}

// noteSilence has a store watched that the roster takes for serving.
func (r *Repairer) noteSilence(name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, known := r.silent[name]; !known && r.Meta.Roster().Node(name).Serving() {
		r.silent[name] = silence{since: r.Runtime.Elapsed()}
	}
}

// inStanding reports whether a store is serving, and not known to be out of everybody's reach.
func (r *Repairer) inStanding(name string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.Meta.Roster().Node(name).Serving() && !r.silent[name].lasted(0)
}

func (r *Repairer) watchSilentStores(ctx context.Context) {
	for task.Sleep(ctx, r.Runtime, task.ToGrain(r.Runtime, silencePause)) {
		r.mu.Lock()
		names := slices.Sorted(maps.Keys(r.silent))
		r.mu.Unlock()
		task.Each(r.Runtime, len(names), len(names), func(i int) {
			node := r.Meta.Roster().Node(names[i])
			confirmed := node.Serving() && r.nobodyReaches(ctx, node)
			r.mu.Lock()
			defer r.mu.Unlock()
			if confirmed {
				r.silent[names[i]] = silence{r.silent[names[i]].since, r.Runtime.Elapsed()}
			} else {
				delete(r.silent, names[i])
			}
		})
	}
}

// nobodyReaches reports whether this node and some other stores have tried a store in vain.
func (r *Repairer) nobodyReaches(ctx context.Context, node *roster.Node) bool {
	pinging, cancel := r.Runtime.WithTimeout(ctx, store.PingTimeout)
	defer cancel()
	if r.Stores.Ping(pinging, node.Target()) {
		return false
	}
	others := slices.DeleteFunc(r.Meta.Roster().WithRole(config.Store), func(n *roster.Node) bool { return n.Name == node.Name || !r.inStanding(n.Name) })
	asking, cancel := r.Runtime.WithTimeout(ctx, 2*store.PingTimeout)
	defer cancel()
	count, first := min(len(others), secondOpinions), r.Runtime.Random()>>1
	answered, errs := make([]bool, count), make([]error, count)
	task.Each(r.Runtime, count, count, func(i int) {
		answered[i], errs[i] = r.Stores.Reach(asking, others[(first+uint64(i))%uint64(len(others))].Target(), node.Target())
	})
	return slices.Contains(errs, nil) && !slices.Contains(answered, true)
}
