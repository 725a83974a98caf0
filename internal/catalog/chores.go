package catalog

import (
	"slices"

	"fernhill.example/quarry/internal/entry"
)

// chorePage bounds each kind of chore in one answer.
const chorePage = 1024

// chores lists what reclamation could do now. It is advice: each command that
// follows from it is checked again as it is applied.
func (v *View) chores(page *Page) *Answer {
	a := v.slabPage(slabQueue, page)
	a.Slabs = slices.DeleteFunc(a.Slabs, func(slab *Slab) bool {
		return slab.State == SlabState_SLAB_STATE_OPEN && v.isOpen(slab.Writer, slab.Serial)
	})
	leases := v.allLeases()
	chores := &Chores{Sweep: v.sweepDue(v.now), RulesRevision: v.rules().GetRevision(), AwaitedCode: v.awaitedCode()}
	for _, lease := range leases {
		chores.Leases = append(chores.Leases, &Lease{Holder: lease.Holder, RenewedAt: lease.RenewedAt})
	}
	v.r.Scan(deadQueue.key(), deadQueue.end(), func(key, _ []byte) bool {
		if slab := number(key, 0); v.releasable(v.holds.get(v.r, slab), leases) {
			chores.ReleasableHolds = append(chores.ReleasableHolds, slab)
		}
		return len(chores.ReleasableHolds) < chorePage
	})
	v.r.Scan(noticeQueue.key(), noticeQueue.end(), func(key, value []byte) bool {
		chores.Notices = append(chores.Notices, decode[Notice](key, value))
		return len(chores.Notices) < chorePage
	})
	v.r.Scan(transactionSpace.key(), transactionSpace.end(), func(key, value []byte) bool {
		if t := decode[Transaction](key, value); t.stalled(v.now) {
			chores.StalledTransactions = append(chores.StalledTransactions, t.Id)
		}
		return len(chores.StalledTransactions) < chorePage
	})
	a.Chores = chores
	return a
}

// slabPage returns the records of the next slabs that have a key in a space.
func (v *View) slabPage(of space, page *Page) *Answer {
	keys := firstKeys(v.r, of.key(page.GetAfter()+1), of.end(), chorePage)
	a := &Answer{More: len(keys) == chorePage}
	for _, key := range keys {
		a.LastId = number(key, 0)
		a.Slabs = append(a.Slabs, v.slab(a.LastId))
	}
	return a
}

func (v *View) slabs(ids []uint64) *Answer {
	a := &Answer{}
	for _, id := range ids {
		if slab := v.slab(id); slab != nil {
			a.Slabs = append(a.Slabs, slab)
		} else if v.deleted(id) {
			a.Deleted = append(a.Deleted, id)
		}
	}
	return a
}

func (v *View) holdsOn(ids []uint64) *Answer {
	a, leases := &Answer{}, v.allLeases()
	for _, id := range ids {
		if hold := v.holds.get(v.r, id); hold != nil {
			a.Holds = append(a.Holds, hold)
			if slices.ContainsFunc(leases, func(l *Lease) bool { return l.pinned(id) }) {
				a.Pinned = append(a.Pinned, id)
			}
		}
	}
	return a
}

// audit counts from the extents themselves, trusting no hold's sums.
func (v *View) audit(q *Audit) *Answer {
	const mostVisited = 4 * MaxPage
	a, uses, visited := &Answer{}, map[uint64]*Use{}, 0
	full := func(file uint64, offset int64) bool {
		if visited++; visited > mostVisited && !a.More {
			a.More, a.NextAudit = true, &Audit{File: file, Offset: offset}
		}
		return a.More
	}
	v.r.Scan(entrySpace.key(q.GetFile()), entrySpace.end(), func(key, value []byte) bool {
		e, from := decode[entry.Entry](key, value), int64(0)
		if e.Id == q.GetFile() {
			from = q.GetOffset()
		}
		if full(e.Id, from) || e.ExpiresAt() <= v.summary.Now {
			return !a.More
		}
		v.scanExtents(e, from, entry.MaxSize, func(x *entry.Extent) bool {
			if full(e.Id, x.Offset) {
				return false
			}
			use := uses[x.Chunk.Slab]
			if use == nil {
				use = &Use{Slab: x.Chunk.Slab}
				uses[use.Slab] = use
				a.Uses = append(a.Uses, use)
			}
			use.Extents++
			use.Bytes += x.Length
			if v.holds.get(v.r, use.Slab).GetUntil() < e.ExpiresAt() {
				use.ShortLived++
			}
			return true
		})
		return !a.More
	})
	return a
}
