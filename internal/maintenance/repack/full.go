package repack

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/storage/placement"
)

// A full cluster gets room only from a slab that is wholly empty, and has only its emergency space to copy into.
// So one repacker empties one slab at a time, whatever the files' places in the queues, and moves no other byte.
// It begins with the slab in which least lives: if any can be finished, that one can, also after a restart.
const (
	// slabsAtATime bounds a survey's result, and how many slabs are still emptied once there is room again.
	slabsAtATime = 256
	// A slab whose files keep changing is passed over after mostPasses.
	mostPasses   = 3
	starvedPause = 5 * time.Second
	// stripePatience is longer than it takes for an emptied slab to be deleted. If there is still no room
	// for a stripe, something else has used up a store's emergency space. Copies can go around that store.
	stripePatience = 40 * time.Second
	// No slab is begun in the last handoverPause of a repacker's turn, so that the next finds none half emptied.
	freeingTurn, handoverPause = 2 * time.Minute, 5 * time.Second
)

var (
	errStarved   = errors.New("the stores' emergency space is used up")
	errStuck     = errors.New("some of the slab cannot be read")
	errContested = errors.New("some of the slab keeps changing")
)

func effortAfter(starvedFor time.Duration) Effort {
	if starvedFor >= stripePatience {
		return FreeingAsCopies
	}
	return Freeing
}

// leadsFreeing reports whether a repacker is the one that may begin to empty a slab.
func (r *Repacker) leadsFreeing(name string) bool { return r.hasTurn(name, 0) }

// hasTurn reports whether a shard's work, or with zero the cluster's, is a repacker's now. They take turns, as one
// may be up and yet not reach a store or a shard. If their clocks differ, some bytes are copied twice.
func (r *Repacker) hasTurn(name string, shard uint32) bool {
	leadsAt := func(at time.Time) bool {
		return rank(r.meta.Roster(), name, shard+uint32(at.Unix()/int64(freeingTurn/time.Second))) == 0
	}
	return leadsAt(r.rt.Now()) && leadsAt(r.rt.Now().Add(handoverPause))
}

// wastefulSlab is a shard's hold on a slab that is worth emptying.
type wastefulSlab struct {
	*catalog.Hold
	shard uint32
}

// emptySlabs works until no slab is worth emptying, or the cluster has had room for a while.
func (r *Repacker) emptySlabs(ctx context.Context, name string) {
	stuck := map[uint64]bool{}
	var emptied []wastefulSlab
	contested := 0
	for left := slabsAtATime; ctx.Err() == nil; {
		began := r.rt.Elapsed()
		slabs := r.survey(ctx, stuck)
		if len(slabs) == 0 {
			task.Sleep(ctx, r.rt, idlePause+4*(r.rt.Elapsed()-began)) // A survey reads all holds.
			return
		}
		task.Sleep(ctx, r.rt, r.session.PinDelay()) // The downloads that are under way must show.
		for _, slab := range slabs {
			emptied = r.awaitReleases(ctx, name, emptied, slab)
			if left--; placement.Full(r.meta.Roster()) {
				left = slabsAtATime
			}
			if left <= 0 || !r.leadsFreeing(name) {
				return
			}
			if !r.mayFree(ctx, slab) {
				continue
			}
			if err := r.emptySlab(ctx, slab); err == nil {
				emptied = append(emptied, slab)
			} else if errors.Is(err, errStuck) {
				stuck[slab.Slab] = true
			} else if errors.Is(err, errContested) {
				// Each has taken room and freed none. A few more, and there would be none left to finish them in.
				if stuck[slab.Slab], contested = true, contested+1; contested > r.meta.Roster().Count(config.Store)/placement.Copies {
					r.pauseAfter(ctx, slab.shard, starvedPause, err)
					return
				}
			} else {
				r.pauseAfter(ctx, slab.shard, idlePause, err)
				break // Going on to the next would leave two slabs half emptied.
			}
		}
	}
}

// awaitReleases waits, while the cluster is full, until few of the emptied slabs are left, and returns those. A download that
// begins meanwhile shows only when its lease is renewed. By then its slabs must not have used up the room in which others could be emptied.
func (r *Repacker) awaitReleases(ctx context.Context, name string, emptied []wastefulSlab, next wastefulSlab) []wastefulSlab {
	for {
		nodes, moved := r.meta.Roster(), next.LiveBytes-next.SavedBytes
		for _, slab := range emptied {
			moved += slab.LiveBytes - slab.SavedBytes
		}
		most := placement.ShortestSlabLimit(nodes) / 2 * int64(max(nodes.Count(config.Store)/placement.Copies, 1))
		if !placement.Full(nodes) || !r.leadsFreeing(name) {
			return nil
		} else if len(emptied) == 0 || moved <= most {
			return emptied
		}
		if !r.mayFree(ctx, emptied[0]) {
			emptied = emptied[1:]
		} else if !task.Sleep(ctx, r.rt, idlePause/4) {
			return nil
		}
	}
}

// mayFree reports whether a slab is known to be held, and pinned by no reader.
func (r *Repacker) mayFree(ctx context.Context, slab wastefulSlab) bool {
	answer, _ := r.meta.Ask(ctx, slab.shard, &catalog.Query{Kind: &catalog.Query_Holds{Holds: &catalog.SlabIDs{Ids: []uint64{slab.Slab}}}})
	return len(answer.GetHolds()) > 0 && !answer.Pins(slab.Hold)
}

// survey returns the wasteful slabs in which least lives, from all shards that answer. It leaves out those that a reader pins.
func (r *Repacker) survey(ctx context.Context, passedOver map[uint64]bool) []wastefulSlab {
	smallest := func(slabs []wastefulSlab) []wastefulSlab {
		slices.SortStableFunc(slabs, func(a, b wastefulSlab) int {
			return cmp.Compare(a.LiveBytes-a.SavedBytes, b.LiveBytes-b.SavedBytes)
		})
		return slabs[:min(len(slabs), slabsAtATime)]
	}
	striping, found := r.coldCode(Freeing).Striped(), make([][]wastefulSlab, r.meta.Shards())
	task.Each(r.rt, len(found), looksAtOnce, func(i int) {
		shard := uint32(i + 1)
		for after, more := uint64(0), !r.meta.IsDown(shard); more; {
			answer, err := r.meta.Ask(ctx, shard, &catalog.Query{Kind: &catalog.Query_Wasteful{Wasteful: &catalog.Page{After: after}}})
			if err != nil {
				return
			}
			for _, hold := range answer.Holds {
				// Copies take twice the room of stripes.
				if gains := striping || !hold.Code.Striped() || 2*hold.DeadBytes() > hold.WrittenBytes; gains && !passedOver[hold.Slab] && !answer.Pins(hold) {
					found[i] = append(found[i], wastefulSlab{hold, shard})
				}
			}
			found[i], after, more = smallest(found[i]), answer.LastId, answer.More
		}
	})
	return smallest(slices.Concat(found...))
}

// emptySlab moves all that lives in a slab. It waits for the room that earlier slabs will free.
func (r *Repacker) emptySlab(ctx context.Context, slab wastefulSlab) error {
	var starvedFor time.Duration
	for passes := 0; passes <= mostPasses; {
		var unread *chunks.ReadError
		switch empty, err := r.passOver(ctx, slab, effortAfter(starvedFor)); {
		case empty:
			return nil
		case errors.Is(err, errStarved) && starvedFor < 2*stripePatience && task.Sleep(ctx, r.rt, starvedPause):
			starvedFor += starvedPause
		case errors.As(err, &unread):
			return errStuck
		case err != nil:
			return err
		default:
			passes++
		}
	}
	return errContested
}

// passOver tries once to move each of a slab's extents, unless it finds the slab empty.
func (r *Repacker) passOver(ctx context.Context, slab wastefulSlab, effort Effort) (empty bool, _ error) {
	if err := r.session.Ensure(ctx, slab.shard); err != nil {
		return false, err
	}
	return r.moveResidents(ctx, slab.shard, slab.Slab, func(answer *catalog.Answer, x *entry.Extent) *swap {
		return r.newMove(answer, x, effort)
	})
}
