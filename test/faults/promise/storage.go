package promise

import (
	"maps"
	"slices"

	"fernhill.example/quarry/test/faults/history"
)

// compressedReads: compression shows in no read. It counts the reads, whole or
// of a range, of files whose last layout was compressed.
func compressedReads(r *record, v *Verdict) {
	checkReadsOf(r, v, func(s history.Storage) bool { return s.Compressed }, func(*history.Op) bool { return true })
}

// primedReads is compressedReads for records that were staged against a primer.
func primedReads(r *record, v *Verdict) {
	checkReadsOf(r, v, func(s history.Storage) bool { return s.Primed }, func(*history.Op) bool { return true })
}

// stripedReads: a file in stripes reads like any other, also while fragments are
// out of reach. It counts the reads of such files that ended whole during a fault.
func stripedReads(r *record, v *Verdict) {
	checkReadsOf(r, v, history.Storage.Striped, func(read *history.Op) bool {
		return slices.ContainsFunc(r.Faults, func(f history.Fault) bool { return f.Start < read.Call && read.End < f.End })
	})
}

func checkReadsOf(r *record, v *Verdict, chosen func(history.Storage) bool, telling func(read *history.Op) bool) {
	for f := range r.knownFiles() {
		contents := f.replay()
		var kept history.Storage
		for _, op := range f.ops {
			if op.Kind == history.Layout {
				kept = op.Answer.Storage
			}
			if op.Kind == history.Get && chosen(kept) {
				v.count(!op.Answer.Body.Broken && telling(op))
				v.require(op.ReadExactly(contents[f.writesUpTo(op)]), "the bytes are not those of the version", op)
			}
		}
	}
}

// tiers: a file is in the tier last set, and once a hot one is repacked nothing
// of it is in stripes. It counts the layouts after a change of tier.
func tiers(r *record, v *Verdict) {
	for f := range r.knownFiles() {
		for i, layout := range f.ops {
			if layout.Kind != history.Layout {
				continue
			}
			set := lastTierChange(f, layout)
			if set == nil {
				continue
			}
			v.count(true)
			v.require(layout.Answer.Storage.Tier == set.Target, "a file is not in the tier last set", set, layout)
			repacked := slices.ContainsFunc(f.ops[:i], func(op *history.Op) bool {
				return op.Kind == history.Repack && set.Return < op.Call && op.Return < layout.Call
			})
			v.require(!repacked || set.Target != "hot" || !layout.Answer.Storage.Striped(), "a hot file stayed in stripes", set, layout)
		}
	}
}

// lastTierChange returns nil unless one change of tier certainly came last before
// the layout. A put counts against that: the documents leave its tier open.
func lastTierChange(f *file, layout *history.Op) (last *history.Op) {
	var busyUntil history.Time
	for _, op := range f.ops {
		if op.Call < layout.Return && (op.Kind == history.SetTier || op.Kind == history.Put) {
			if last = nil; op.Kind == history.SetTier && busyUntil < op.Call && op.Return < layout.Call {
				last = op
			}
			busyUntil = max(busyUntil, op.Return)
		}
	}
	return last
}

// spread: an extent has all its copies or fragments, each on another store, and
// a rack holds no more of them than can be lost. It counts the layouts with stripes.
func spread(r *record, v *Verdict) {
	shapes := map[string]struct{ stores, spare int }{history.Copies: {3, 2}, "4+2": {6, 2}, "6+3": {9, 3}}
	racks := map[string]string{}
	for _, audit := range r.Audits {
		maps.Copy(racks, audit.Racks)
	}
	for _, op := range r.Ops {
		v.count(op.Answer.Storage.Striped())
		for _, place := range op.Answer.Storage.Places {
			shape, stores, inRack := shapes[place.Redundancy], map[string]bool{}, map[string]int{}
			for _, store := range place.Stores {
				stores[store] = true
				if rack, known := racks[store]; known {
					inRack[rack]++
					v.require(inRack[rack] <= shape.spare, "an extent would not outlive a rack", place, op)
				}
			}
			v.require(len(stores) == shape.stores && len(place.Stores) == shape.stores, "an extent has the wrong number of stores", place, op)
		}
	}
}
