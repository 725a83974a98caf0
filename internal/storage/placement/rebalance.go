package placement

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/roster"
)

const (
	// Rebalancing begins when a store is this far from its fair share, and that is
	// worth a part of its disk; or when it has next to nothing. Young slabs come
	// and go, and are not worth chasing.
	beginAtImbalance       = 0.25
	beginAtPartOfDisk      = 0.01
	nearlyEmptyAtImbalance = 0.9
	// It goes on until all are much nearer, or a round has achieved too little.
	endAtImbalance = 0.08
	leastProgress  = 0.05
	// leastImbalanceBytes is not worth a move, however small the cluster.
	leastImbalanceBytes = 1 << 20
	// Stores that are this full need the largest store's room, whether or not it really has it.
	crowdedAtPartOfDisk = 0.75
)

// Usage is how full a store is.
type Usage struct {
	// Domain is its zone if the stores span three, and otherwise its rack.
	Store, Domain          string
	StoredBytes, FreeBytes int64
	// Spared is an SSD that should hold only its StagedBytes, which StoredBytes then leaves out.
	Spared      bool
	StagedBytes int64
}

func (u Usage) size() float64 { return float64(u.StoredBytes + u.FreeBytes + 1) }

// PlanRebalance returns the round that follows the last, for stores sorted by name.
// It has no imbalances if they are all about equally full.
func PlanRebalance(last *roster.Rebalance, stores []Usage) *roster.Rebalance {
	return planRebalance(last, stores, false)
}

// RetryRebalance is PlanRebalance that goes on although the last round has achieved nothing. Copies
// are drawn by lot, so a round that sets out to move only a few may draw none.
func RetryRebalance(last *roster.Rebalance, stores []Usage) *roster.Rebalance {
	return planRebalance(last, stores, true)
}

func planRebalance(last *roster.Rebalance, stores []Usage, retry bool) *roster.Rebalance {
	next := &roster.Rebalance{Round: last.GetRound() + 1}
	var begin, goOn bool
	for i, fair := range sharesByClass(stores) {
		s, share := stores[i], float64(fair)
		surplus := s.StoredBytes - fair
		off := math.Abs(float64(surplus))
		if off > leastImbalanceBytes {
			begin = begin || off > max(beginAtImbalance*share, beginAtPartOfDisk*s.size()) ||
				surplus < 0 && off > nearlyEmptyAtImbalance*share
			goOn = goOn || off > endAtImbalance*share
		}
		// What one store lacks may be a small surplus on each of the others.
		if off > endAtImbalance*share/float64(max(len(stores), 8)) {
			next.Imbalances = append(next.Imbalances, &roster.Imbalance{Store: s.Store, StoredBytes: s.StoredBytes, SurplusBytes: surplus})
		}
	}
	if !begin && (!goOn || !retry && !Progressed(last, next)) {
		next.Imbalances = nil
	}
	return next
}

// Progressed reports whether a round left clearly less to move than it found.
func Progressed(last, next *roster.Rebalance) bool {
	return float64(Surplus(next)) < (1-leastProgress)*float64(Surplus(last))
}

// Surplus is how many bytes a round sets out to move.
func Surplus(round *roster.Rebalance) (bytes int64) {
	for _, imbalance := range round.GetImbalances() {
		bytes += max(imbalance.SurplusBytes, 0)
	}
	return bytes
}

// fairShares divides what is stored by the stores' sizes. Nobody can check those, and a store may
// claim any size to be dealt more copies. So the largest is dealt no more than the next,
// until the others are crowded.
func fairShares(stores []Usage) []int64 {
	sizes := make([]float64, len(stores))
	for i, s := range stores {
		sizes[i] = s.size()
	}
	shares := sharesBySize(stores, sizes)
	if len(stores) < 2 {
		return shares
	}
	largest := slices.Index(sizes, slices.Max(sizes))
	sizes[largest] = slices.Sorted(slices.Values(sizes))[len(sizes)-2]
	withheld, total := make([]float64, len(stores)), 0.0
	for i, wary := range sharesBySize(stores, sizes) {
		if i != largest {
			withheld[i] = max(min(float64(wary), crowdedAtPartOfDisk*sizes[i])-float64(shares[i]), 0)
			total += withheld[i]
		}
	}
	// It gives nothing back for this, or one of two large stores would be emptied whenever the other is away.
	lack := float64(max(shares[largest]-stores[largest].StoredBytes, 0))
	for i := range stores {
		more := int64(withheld[i] * min(lack/max(total, 1), 1))
		shares[i] += more
		shares[largest] -= more
	}
	return shares
}

// sharesBySize gives no domain more than one copy of everything, if there are enough for that.
func sharesBySize(stores []Usage, sizes []float64) []int64 {
	var stored, capacity float64
	var domains []string
	ofDomain := map[string]float64{}
	for i, s := range stores {
		if _, seen := ofDomain[s.Domain]; !seen {
			domains = append(domains, s.Domain)
		}
		stored, capacity, ofDomain[s.Domain] = stored+float64(s.StoredBytes), capacity+sizes[i], ofDomain[s.Domain]+sizes[i]
	}
	slices.SortStableFunc(domains, func(a, b string) int { return cmp.Compare(ofDomain[b], ofDomain[a]) })
	most, fullness := stored, map[string]float64{}
	if len(domains) >= Copies {
		most = stored / Copies
	}
	for _, own := range domains {
		share := min(most, stored*ofDomain[own]/max(capacity, 1))
		fullness[own], stored, capacity = share/ofDomain[own], stored-share, capacity-ofDomain[own]
	}
	shares := make([]int64, len(stores))
	for i, s := range stores {
		shares[i] = int64(fullness[s.Domain] * sizes[i])
	}
	return shares
}

// Round is a plan of rebalancing, as one shard reads it.
type Round struct {
	plan *roster.Rebalance
	// neediest is the greatest lack of any store.
	neediest int64
}

// NewRound reads a plan, which may be nil.
func NewRound(plan *roster.Rebalance) Round {
	r := Round{plan: plan}
	for _, imbalance := range plan.GetImbalances() {
		r.neediest = max(r.neediest, -imbalance.SurplusBytes)
	}
	return r
}

// HasSurplus reports whether a store is one of those that give.
func (r Round) HasSurplus(store string) bool { return r.imbalance(store).GetSurplusBytes() > 0 }

// Gives reports whether a store gives up its copy of a slab. The copies drawn add
// up to about its surplus, with no word between the shards; and as the lot is a
// hash, a new leader draws exactly those that its predecessor has not yet moved.
func (r Round) Gives(store string, slab uint64, length int64) bool {
	imbalance := r.imbalance(store)
	return r.HasSurplus(store) && length < imbalance.SurplusBytes+r.neediest &&
		float64(r.turn(store, entry.ShardOf(slab), entry.BinOf(slab)))+r.lot(store, slab) < binsToGive(imbalance)
}

// GivingBins returns the bins that have all of a shard's slabs that a store gives.
// It gives bin after bin, so that a small surplus is found without a look at the rest.
func (r Round) GivingBins(store string, shard uint32) (bins entry.BinSet) {
	if r.HasSurplus(store) {
		for bin := range bins {
			bins[bin] = float64(r.turn(store, shard, bin)) < binsToGive(r.imbalance(store))
		}
	}
	return bins
}

func binsToGive(imbalance *roster.Imbalance) float64 {
	return entry.Bins * float64(imbalance.SurplusBytes) / float64(imbalance.StoredBytes)
}

// turn is how many bins a store gives before this one.
func (r Round) turn(store string, shard uint32, bin int) int {
	return (bin + int(entry.Bins*r.lot(store, entry.NewID(shard, 0)))) % entry.Bins
}

// Takes reports whether a store may be given a copy of a slab: the more it lacks, the likelier.
func (r Round) Takes(store string, slab uint64, length int64) bool {
	lack := -r.imbalance(store).GetSurplusBytes()
	return length < 2*lack && r.lot(store, slab) < float64(lack)/float64(r.neediest)
}

// OffBy is how many bytes a store should give or take, in all shards together.
func (r Round) OffBy(store string) int64 {
	surplus := r.imbalance(store).GetSurplusBytes()
	return max(surplus, -surplus)
}

func (r Round) imbalance(store string) *roster.Imbalance {
	imbalances := r.plan.GetImbalances()
	if i, found := slices.BinarySearchFunc(imbalances, store, func(t *roster.Imbalance, name string) int { return cmp.Compare(t.Store, name) }); found {
		return imbalances[i]
	}
	return nil
}

// lot is a number from 0 to 1.
func (r Round) lot(store string, slab uint64) float64 {
	key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(store), slab), r.plan.GetRound())
	return float64(xxhash.Sum64(key)) / math.MaxUint64
}
