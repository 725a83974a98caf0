package catalog

import "slices"

// pendingGCPage bounds each kind of work in one answer.
const pendingGCPage = 1024

// pendingGC lists what reclamation could do now. It is advice: each command that
// follows from it is checked again as it is applied.
func (v *View) pendingGC(page *Page) *Answer {
	a := v.slabs.page(slabQueue, page)
	a.Slabs = slices.DeleteFunc(a.Slabs, func(slab *Slab) bool {
		return slab.State == SlabState_SLAB_STATE_OPEN && v.leases.isOpen(slab.Writer, slab.Serial)
	})
	leases := v.leases.all()
	pendingGC := &PendingGC{Sweep: v.sweepDue(v.now), RulesRevision: v.rules.current().GetRevision(), AwaitedCode: v.repacks.awaitedCode()}
	for _, lease := range leases {
		pendingGC.Leases = append(pendingGC.Leases, &Lease{Holder: lease.Holder, RenewedAt: lease.RenewedAt})
	}
	dead := firstKeys(v.r, deadQueue.key(page.GetAfterHold()+1), deadQueue.end(), pendingGCPage)
	for _, key := range dead {
		if slab := number(key, 0); v.holds.releasable(v.holds.get(slab), leases) {
			pendingGC.ReleasableHolds = append(pendingGC.ReleasableHolds, slab)
		}
	}
	if len(dead) == pendingGCPage {
		pendingGC.LastHold = number(dead[pendingGCPage-1], 0)
	}
	v.r.Scan(outboxQueue.key(), outboxQueue.end(), func(key, value []byte) bool {
		pendingGC.OutboxMessages = append(pendingGC.OutboxMessages, decode[OutboxMessage](key, value))
		return len(pendingGC.OutboxMessages) < pendingGCPage
	})
	v.r.Scan(transactionSpace.key(), transactionSpace.end(), func(key, value []byte) bool {
		t := decode[Transaction](key, value)
		if !t.stalled(v.now) {
			return false // The rest began later.
		}
		pendingGC.StalledTransactions = append(pendingGC.StalledTransactions, t.Id)
		return len(pendingGC.StalledTransactions) < pendingGCPage
	})
	a.PendingGc = pendingGC
	return a
}
