package meta

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
)

// A node that misses some of the meta nodes asks a few stores too, which may reach those. A store counts
// only while it has the meta nodes' own word, and it takes most of those that are asked, and at least two.

const (
	storesPolled = 5
	// objectionTimeout is how long a poll that has enough meta nodes waits for the stores.
	objectionTimeout = 3 * pollGrace
)

// firstHandFor returns how much longer this node can speak for the meta nodes. The receiver may be nil.
func (v *vetting) firstHandFor() time.Duration {
	if v == nil || v.firstHandUntil.Load() == 0 {
		return 0
	}
	return max(time.Duration(v.firstHandUntil.Load())-v.client.rt.Elapsed(), 0)
}

// storesObject reports whether the stores know that one of the voices has left, as when removed nodes vouch for each other.
func (v *vetting) storesObject(ctx context.Context, known *roster.Roster, believed []voice) bool {
	ctx, cancel := v.client.rt.WithTimeout(ctx, objectionTimeout)
	defer cancel()
	harmless := func(store voice) bool { return store.said.VettedForNs <= 0 || !store.accusesAny(believed) }
	stores, most := v.askStores(ctx, known, harmless)
	return len(slices.DeleteFunc(stores, harmless)) >= most
}

// passOnStoresWord lets the stores stand in for a second meta node. The poll lapses when theirs do.
func (v *vetting) passOnStoresWord(ctx context.Context, known *roster.Roster, believed []voice) bool {
	rt := v.client.rt
	began := rt.Elapsed()
	asking, cancel := rt.WithTimeout(ctx, seekTimeout)
	defer cancel()
	vouches := func(store voice) bool { return store.said.VettedForNs > 0 && !store.accusesAny(believed) }
	stores, most := v.askStores(asking, known, vouches)
	stores = slices.DeleteFunc(stores, func(store voice) bool { return !vouches(store) })
	if len(stores) < most || !v.learnFrom(ctx, believed[0], nil) {
		return false
	}
	stores = slices.DeleteFunc(stores, func(store voice) bool { return store.hasNewsFor(v.client.Roster()) })
	if len(stores) < most {
		return false
	}
	slices.SortFunc(stores, func(a, b voice) int { return cmp.Compare(b.said.VettedForNs, a.said.VettedForNs) })
	lapses := began + min(time.Duration(stores[most-1].said.VettedForNs), pollLife)
	v.polledAt.Store(int64(lapses - pollLife))
	return true
}

// withoutOutvotedByStores decides between a meta node that has missed a recovery, and one that contradicts it. The second
// may have a thief's forged roster, but then the stores would know what the first does.
func (v *vetting) withoutOutvotedByStores(ctx context.Context, known *roster.Roster, voices, believed []voice) []voice {
	ctx, cancel := v.client.rt.WithTimeout(ctx, objectionTimeout)
	defer cancel()
	stores, most := v.askStores(ctx, known, func(voice) bool { return false })
	return slices.DeleteFunc(voices, func(heard voice) bool {
		return len(heard.contradictedBy(believed)) > 0 && len(heard.contradictedBy(stores)) >= most
	})
}

// askStores returns some stores' answers, and how many must agree. It waits for no more once so many are as wished.
func (v *vetting) askStores(ctx context.Context, known *roster.Roster, wished func(voice) bool) (voices []voice, most int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stores := slices.DeleteFunc(known.WithRole(config.Store), func(n *roster.Node) bool { return n.Down })
	count, good := min(len(stores), storesPolled), 0
	most = max(count/2+1, 2)
	var mu sync.Mutex
	task.Each(v.client.rt, count, count, func(i int) {
		text, said := stores[(v.id+uint64(i))%uint64(len(stores))].Target(), &MetaAddresses{}
		if v.Network.Call(ctx, text, metaAddressesRoute, &MetaAddressesRequest{}, said) != nil {
			return
		}
		target, _ := rpc.ParseTarget(text)
		mu.Lock()
		defer mu.Unlock()
		if voices = append(voices, voice{target, said}); wished(voice{target, said}) {
			if good++; good == most {
				cancel()
			}
		}
	})
	return voices, most
}

func (v voice) accusesAny(others []voice) bool {
	return slices.ContainsFunc(others, func(other voice) bool { return v.accuses(other.from) })
}
