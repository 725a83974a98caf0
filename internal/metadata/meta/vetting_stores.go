package meta

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/domain"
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
	asking, cancel := v.client.rt.WithTimeout(ctx, objectionTimeout)
	defer cancel()
	harmless := func(store voice) bool { return store.said.VettedForNs <= 0 || !store.accusesAny(believed) }
	stores, most := v.askStores(asking, known, harmless)
	return len(slices.DeleteFunc(stores, harmless)) >= most && !v.theirStoresVouch(ctx, believed)
}

// theirStoresVouch asks the stores that the voices call members, as those that object may have been removed
// while this node was away. A thief of meta nodes can list any store, but cannot answer for one.
func (v *vetting) theirStoresVouch(ctx context.Context, believed []voice) bool {
	ctx, cancel := v.client.rt.WithTimeout(ctx, 2*seekTimeout)
	defer cancel()
	response := &Response{}
	if v.Network.Call(ctx, anyOf(v.client.rt, believed).from.String(), knownRosterRoute, &RosterRequest{}, response) != nil || response.Roster == nil {
		return false
	}
	stores, most := v.vouchingStores(ctx, response.Roster, believed)
	return names(stores) >= most
}

func (v *vetting) vouchingStores(ctx context.Context, known *roster.Roster, believed []voice) (stores []voice, most int) {
	ctx, cancel := v.client.rt.WithTimeout(ctx, seekTimeout)
	defer cancel()
	vouches := func(store voice) bool { return store.said.VettedForNs > 0 && !store.accusesAny(believed) }
	stores, most = v.askStores(ctx, known, vouches)
	return slices.DeleteFunc(stores, func(store voice) bool { return !vouches(store) }), most
}

// passOnStoresWord lets the stores stand in for a second meta node. The poll lapses when theirs do.
func (v *vetting) passOnStoresWord(ctx context.Context, known *roster.Roster, believed []voice) bool {
	began := v.client.rt.Elapsed()
	stores, most := v.vouchingStores(ctx, known, believed)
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
	stores := v.storesToAsk(known)
	count, good := len(stores), 0
	most = max(count/2+1, 2)
	var mu sync.Mutex
	task.Each(v.client.rt, count, count, func(i int) {
		text, said := stores[i].Target(), &MetaAddresses{}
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

// storesToAsk takes from each rack in turn, so that the thief of one host does not have most of them.
func (v *vetting) storesToAsk(known *roster.Roster) []*roster.Node {
	stores := slices.DeleteFunc(known.WithRole(config.Store), func(n *roster.Node) bool { return n.Down })
	first := v.id % uint64(max(len(stores), 1))
	stores = slices.Concat(stores[first:], stores[:first])
	turn, inRack := map[*roster.Node]int{}, map[string]int{}
	for _, n := range stores {
		turn[n] = inRack[n.Rack]
		inRack[n.Rack]++
	}
	for _, n := range stores { // Or all nodes would ask the first store of each rack.
		turn[n] = (turn[n] + int(first)) % inRack[n.Rack]
	}
	slices.SortStableFunc(stores, func(a, b *roster.Node) int { return cmp.Compare(turn[a], turn[b]) })
	return acrossZones(stores)[:min(len(stores), storesPolled)]
}

// acrossZones takes from each zone in turn, so that most of the first few answer without any one. With fewer than three zones, no order does that.
func acrossZones(stores []*roster.Node) []*roster.Node {
	turn, inZone := map[*roster.Node]int{}, map[string]int{}
	for _, n := range stores {
		zone := n.Path()[domain.Zone]
		turn[n] = inZone[zone]
		inZone[zone]++
	}
	if len(inZone) >= 3 {
		slices.SortStableFunc(stores, func(a, b *roster.Node) int { return cmp.Compare(turn[a], turn[b]) })
	}
	return stores
}

func (v voice) accusesAny(others []voice) bool {
	return slices.ContainsFunc(others, func(other voice) bool { return v.accuses(other.from) })
}
