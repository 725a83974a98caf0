package catalog

import "slices"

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
	dead := firstKeys(v.r, deadQueue.key(page.GetAfterHold()+1), deadQueue.end(), chorePage)
	for _, key := range dead {
		if slab := number(key, 0); v.releasable(v.holds.get(v.r, slab), leases) {
			chores.ReleasableHolds = append(chores.ReleasableHolds, slab)
		}
	}
	if len(dead) == chorePage {
		chores.LastHold = number(dead[chorePage-1], 0)
	}
	v.r.Scan(noticeQueue.key(), noticeQueue.end(), func(key, value []byte) bool {
		chores.Notices = append(chores.Notices, decode[Notice](key, value))
		return len(chores.Notices) < chorePage
	})
	v.r.Scan(transactionSpace.key(), transactionSpace.end(), func(key, value []byte) bool {
		t := decode[Transaction](key, value)
		if !t.stalled(v.now) {
			return false // The rest began later.
		}
		chores.StalledTransactions = append(chores.StalledTransactions, t.Id)
		return len(chores.StalledTransactions) < chorePage
	})
	a.Chores = chores
	return a
}
