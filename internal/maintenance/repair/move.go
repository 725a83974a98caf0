package repair

import (
	"cmp"
	"context"
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/placement"
)

// mostMoves bounds the moves that one scan leads to.
const mostMoves = 4096

// move takes a good copy to another store, by the step that replaces a bad one.
type move struct {
	slab *catalog.Slab
	from *catalog.Copy
	to   string
}

// movePlan is what a scan finds to move among the slabs that need no repair. It
// follows from the roster and the records alone, so a new leader just plans again.
type movePlan struct {
	roster *roster.Roster
	picker *placement.Picker
	round  placement.Round
	spread placement.Spread
	// zoneAway holds back all moves but drains: they would shift data between the zones that are left, and back again.
	zoneAway bool

	badTargets *badTargets

	moves  []move
	moving map[uint64]bool
	// No store gives more than a share of the moves, or the first would fill the plan alone.
	movesFrom map[string]int
	share     int
	// shifted is how many bytes the moves take from each store, or bring to it.
	shifted map[string]int64
	// remainders has an entry for each draining store.
	remainders []Remainder
	// cutShort says that there were more moves than fit.
	cutShort bool
	// rackScannedTo is the slab after which the rack scan goes on, once the moves are made.
	rackScannedTo uint64
}

// Remainder is what a shard still has on a store that it has cordoned.
type Remainder struct {
	Store     string
	DrainedAt uint64
	Copies    int64
	// Kept is how many of the copies are kept ones.
	Kept int64
}

// beginPlan cordons the draining stores first, which makes the scan's count of
// their copies final. A round that the shard has done is not planned again.
func (r *Repairer) beginPlan(ctx context.Context, shard uint32) (*movePlan, error) {
	current := r.Meta.Roster()
	var round placement.Round
	if current.Rebalance.GetRound() != r.Health(shard).RebalancedRound {
		round = placement.NewRound(current.Rebalance)
	}
	p := newMovePlan(current, r.picker, round)
	p.badTargets = r.badTargets
	if !slices.ContainsFunc(current.WithRole(config.Store), (*roster.Node).Draining) {
		return p, nil
	}
	return p, r.Meta.CordonStores(ctx, shard, current)
}

func newMovePlan(current *roster.Roster, picker *placement.Picker, round placement.Round) *movePlan {
	givers := slices.DeleteFunc(current.WithRole(config.Store), func(n *roster.Node) bool { return !n.Draining() && !round.HasSurplus(n.Name) })
	return &movePlan{
		roster: current, picker: picker, round: round, spread: placement.NewSpread(current), zoneAway: len(current.AwayZones()) > 0,
		moving: map[uint64]bool{}, movesFrom: map[string]int{}, shifted: map[string]int64{}, share: 1 + mostMoves/max(len(givers), 1),
	}
}

func (p *movePlan) hasItsShare(store string) bool {
	return p.movesFrom[store] >= p.share || len(p.moves) >= mostMoves
}

// order mixes the moves, which were found store by store, so that all stores work at once.
func (p *movePlan) order() {
	slices.SortFunc(p.moves, func(a, b move) int { return cmp.Compare(a.slab.Id, b.slab.Id) })
}

// awaitsSlabs reports whether a drain waits for slabs that could not be planned
// for, such as open ones.
func (p *movePlan) awaitsSlabs() bool {
	return len(p.moves) == 0 && slices.ContainsFunc(p.remainders, func(r Remainder) bool { return r.Copies > 0 })
}

// consider plans at most one move for a whole slab: off a draining store, off a marked folder, out of a
// crowded domain, or from a full store to an empty one.
func (p *movePlan) consider(slab *catalog.Slab) {
	if p.moving[slab.Id] {
		return
	}
	for _, reason := range []func(*catalog.Slab, *catalog.Copy) string{p.toDrain, p.toAnchor, p.toSpread, p.toEven} {
		for _, held := range slab.Copies {
			if to := reason(slab, held); to == "" {
				continue
			} else if !p.hasItsShare(held.Store) {
				p.moves, p.moving[slab.Id] = append(p.moves, move{slab, held, to}), true
				p.movesFrom[held.Store]++
				p.shifted[held.Store] += slab.Length
				p.shifted[to] += slab.Length
			} else {
				p.cutShort = true
			}
			return
		}
	}
}

func anyStore(string) bool { return true }

func (p *movePlan) toDrain(slab *catalog.Slab, held *catalog.Copy) string {
	if !p.roster.Node(held.Store).Draining() {
		return ""
	}
	return p.target(slab, held, anyStore)
}

// toAnchor undoes what was written or repaired while only marked stores could take it.
func (p *movePlan) toAnchor(slab *catalog.Slab, held *catalog.Copy) string {
	trusted := func(store string) bool { return !p.roster.Node(store).GetEmptied() }
	if trusted(held.Store) || !placement.RestsOnEmptied(p.roster, slab.Code, slab.Stores()) {
		return ""
	}
	return p.target(slab, held, trusted)
}

// toSpread undoes what was written or repaired while a rack or a zone was away, or before there were zones.
func (p *movePlan) toSpread(slab *catalog.Slab, held *catalog.Copy) string {
	crowding := p.spread.Beside(slab.Code, keptBeside(slab, held))
	now := crowding(held.Store)
	if p.zoneAway || !now.Uneven {
		return ""
	}
	// The few SSDs of a rack cannot stand in for its hard disks, unless the slab would be lost with one rack or zone.
	suits := anyStore
	if !now.Exposed() {
		suits = p.picker.Suits(slab.Code)
	}
	return p.target(slab, held, func(store string) bool { return suits(store) && crowding(store).Compare(now) < 0 })
}

// toEven leaves staging slabs, which the repacker is about to empty.
func (p *movePlan) toEven(slab *catalog.Slab, held *catalog.Copy) string {
	if p.zoneAway || slab.Kind == catalog.SlabKind_SLAB_KIND_STAGING || !p.round.Gives(held.Store, slab.Id, slab.Length) || p.overshoots(held.Store, slab) {
		return ""
	}
	takes := func(store string) bool {
		return p.round.Takes(store, slab.Id, slab.Length) && !p.overshoots(store, slab)
	}
	if suits := p.picker.Suits(slab.Code); !suits(held.Store) {
		takes = suits // What a few SSDs give may be less than a slab for each hard disk.
	}
	// A rack may take as many as toSpread would leave there, or a large one never got its share of the stripes.
	crowding := p.spread.Beside(slab.Code, keptBeside(slab, held))
	now := crowding(held.Store)
	return p.target(slab, held, func(store string) bool { return takes(store) && crowding(store).Compare(now) <= 0 })
}

// overshoots reports whether a further move would take a store beyond its fair share. The lot alone does that, and the next
// round would have to undo it. A shard goes by the whole imbalance, as it may have all the slabs. The first move is free, as that may be less than any slab.
func (p *movePlan) overshoots(store string, slab *catalog.Slab) bool {
	return p.shifted[store] > 0 && p.shifted[store]+slab.Length > p.round.OffBy(store)
}

// target returns a willing store, or "".
func (p *movePlan) target(slab *catalog.Slab, held *catalog.Copy, willing func(string) bool) string {
	return p.badTargets.choose(slab.Length, func(hopeful func(string) bool) string {
		return p.picker.PickWilling(slab.Code, keptBeside(slab, held), func(store string) bool {
			return store != held.Store && willing(store) && hopeful(store) && !exposes(p.roster, slab, held, store)
		})
	})
}

// exposes reports whether a move would leave a slab to folders that may be wrong ones.
func exposes(nodes *roster.Roster, slab *catalog.Slab, held *catalog.Copy, to string) bool {
	return nodes.Node(to).GetEmptied() && !nodes.Node(held.Store).GetEmptied() &&
		placement.RestsOnEmptied(nodes, slab.Code, append(keptBeside(slab, held), to))
}

func keptBeside(slab *catalog.Slab, old *catalog.Copy) (kept []string) {
	for _, held := range slab.Copies {
		if held.Id != old.Id {
			kept = append(kept, held.Store)
		}
	}
	return kept
}
