package repair

import (
	"cmp"
	"context"
	"slices"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/census"
	"fernhill.example/quarry/internal/store"
)

// mostPatients bounds the repairs that one survey leads to.
const mostPatients = 1024

// patient is a slab with copies to replace.
type patient struct {
	slab *catalog.Slab
	bad  []*catalog.Copy
	good int
}

// spare is how many more copies the slab can lose.
func (p patient) spare() int { return p.good - p.slab.Code.Needed() }

type findings struct {
	Health
	// patients holds the most endangered slabs first.
	patients []patient
	plan     *movePlan
}

// survey compares all of a shard's slab records with the stores.
func (r *Repairer) survey(ctx context.Context, shard uint32) (found findings, err error) {
	if found.plan, err = r.beginPlan(ctx, shard); err != nil {
		return found, err
	}
	err = r.EachPage(ctx, shard, func(slabs []*catalog.Slab) error {
		slabs = slices.DeleteFunc(slabs, func(s *catalog.Slab) bool { return s.State == catalog.SlabState_SLAB_STATE_CONDEMNED })
		found.plan.countRemainders(slabs)
		r.abandonUnfinished(ctx, shard, slabs)
		r.evacuateStranded(ctx, shard, found.plan.roster, slabs)
		// An open slab has no length yet. What the shards have committed stands in for it.
		holdings, err := r.Holdings(ctx, slices.DeleteFunc(slices.Clone(slabs), (*catalog.Slab).Final))
		if err != nil {
			found.Endangered++ // Nobody can vouch for them, but the others need not wait for a shard that is down.
		}
		copies := r.Copies(ctx, slabs)
		deleted := r.deletedMeanwhile(ctx, slabs, copies)
		for i, infos := range copies {
			length := max(slabs[i].Length, holdings[slabs[i].Id].End)
			if length == 0 || deleted[slabs[i].Id] || !slabs[i].Final() && holdings[slabs[i].Id].LiveBytes == 0 {
				continue
			}
			p := r.diagnose(ctx, slabs[i], length, infos)
			if p.good < len(infos) {
				found.Endangered++
			} else if p.slab.Final() {
				found.plan.consider(p.slab)
			}
			if p.spare() < 0 {
				found.Unreadable++
			} else if len(p.bad) > 0 && p.slab.Final() {
				found.patients = append(found.patients, p)
			}
		}
		slices.SortStableFunc(found.patients, func(a, b patient) int { return cmp.Compare(a.spare(), b.spare()) })
		found.patients = found.patients[:min(len(found.patients), mostPatients)]
		return nil
	})
	return found, err
}

// deletedMeanwhile tells which slabs lack copies because they were condemned after their
// records were read. A busy cluster deletes dozens a second, and none of them is a loss.
func (r *Repairer) deletedMeanwhile(ctx context.Context, slabs []*catalog.Slab, copies [][]*store.CopyInfo) map[uint64]bool {
	var doubtful []uint64
	for i, slab := range slabs {
		if slices.ContainsFunc(copies[i], func(info *store.CopyInfo) bool { return info != nil && !info.Present }) {
			doubtful = append(doubtful, slab.Id)
		}
	}
	records, _ := r.Meta.Slabs(ctx, doubtful) // Without an answer, they count as they were found.
	for _, id := range doubtful {
		if records.Found[id].GetState() == catalog.SlabState_SLAB_STATE_CONDEMNED {
			records.Deleted[id] = true
		}
	}
	return records.Deleted
}

// abandonUnfinished gives up the copies that earlier repairs reserved and never
// put in place. A store keeps such a copy for as long as it is reserved, and if the
// slab has become whole in another way, no later repair would end that. This
// leader mends nothing while it surveys.
func (r *Repairer) abandonUnfinished(ctx context.Context, shard uint32, slabs []*catalog.Slab) {
	var commands []*catalog.Command
	for _, slab := range slabs {
		if slab.Pending != nil {
			abandon := &catalog.AbandonCopy{Slab: slab.Id, Copy: slab.Pending.Id}
			commands = append(commands, &catalog.Command{Kind: &catalog.Command_AbandonCopy{AbandonCopy: abandon}})
		}
	}
	_, _ = r.Meta.DoAll(ctx, shard, commands) // The next survey tries again.
}

func (r *Repairer) diagnose(ctx context.Context, slab *catalog.Slab, length int64, infos []*store.CopyInfo) patient {
	p := patient{slab: slab}
	for i, info := range infos {
		held := slab.Copies[i]
		switch {
		case info == nil && !r.lost(held.Store):
		case info.GetSizeBytes() < length:
			p.bad = append(p.bad, held)
		default:
			p.good++
			if slab.State == catalog.SlabState_SLAB_STATE_SEALED && info.SizeBytes > length {
				_ = r.seal(ctx, slab, held) // An old disk undid the seal. The next survey tries again.
			}
		}
	}
	return p
}

func (r *Repairer) seal(ctx context.Context, slab *catalog.Slab, held *catalog.Copy) error {
	ctx, cancel := r.Runtime.WithTimeout(ctx, sealTimeout)
	defer cancel()
	return r.Stores.Seal(ctx, r.address(held), census.Shape(slab, held))
}

func (r *Repairer) address(held *catalog.Copy) string {
	return r.Meta.Roster().Node(held.Store).GetAddress()
}
