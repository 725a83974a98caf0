package catalog

import (
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

const (
	// pendingGCPage bounds each kind of work in one answer.
	pendingGCPage = 1024
	// outboxCountBits is what a shard's number leaves of an id.
	outboxCountBits = 52

	_ = uint64(entry.MaxShards<<outboxCountBits + (1<<outboxCountBits - 1)) // Asserts that both fit.
)

// pendingGC lists what reclamation could do now. It is advice: each command that
// follows from it is checked again as it is applied.
func (v *View) pendingGC(page *Page) *Answer {
	a := v.slabs.page(slabQueue, page)
	a.Slabs = slices.DeleteFunc(a.Slabs, func(slab *Slab) bool {
		return slab.State == SlabState_SLAB_STATE_OPEN && v.leases.isOpen(slab.Writer, slab.Serial)
	})
	leases := v.leases.all()
	pendingGC := &PendingGC{Sweep: v.sweepDue(v.now), RulesRevision: v.rules.current().GetRevision(), AwaitedCode: v.repacks.awaitedCode()}
	if v.summary.Allows(protocol.Safeguards) && len(v.entries.dueExpiries(v.now, 1)) > 0 {
		pendingGC.ConfirmRulesAsOf, pendingGC.MassExpiry = v.now, v.hasMassExpiry(v.now)
	}
	for _, lease := range leases {
		pendingGC.Leases = append(pendingGC.Leases, &Lease{Holder: lease.Holder, RenewedAt: lease.RenewedAt, SilentFor: lease.SilentFor})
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
	pendingGC.OutboxMessages = v.nextMessages()
	pendingGC.StalledTransactions, pendingGC.LastTransaction = v.stalledTransactions(page.GetAfterTransaction())
	a.PendingGc = pendingGC
	return a
}

// outboxID numbers a message so that those for one shard lie together, in the order of their unique ids.
func outboxID(shard uint32, unique uint64) uint64 {
	return uint64(shard)<<outboxCountBits | unique/(entry.MaxShards+1)
}

// firstMessages returns the id of the oldest message for each shard that has any.
func (v *View) firstMessages() (ids []uint64) {
	for shard := uint64(0); shard <= entry.MaxShards; shard++ {
		next := firstKeys(v.r, outboxQueue.key(shard<<outboxCountBits), outboxQueue.end(), 1)
		if len(next) == 0 {
			break
		}
		ids = append(ids, number(next[0], 0))
		shard = number(next[0], 0) >> outboxCountBits
	}
	return ids
}

// nextMessages gives each shard that has messages an equal share of a page, so that
// those for a stopped shard hold up no others.
func (v *View) nextMessages() (messages []*OutboxMessage) {
	starts := v.firstMessages()
	for _, start := range starts {
		left := max(pendingGCPage/len(starts), 1)
		v.r.Scan(outboxQueue.key(start), outboxQueue.end(), func(key, value []byte) bool {
			if number(key, 0)>>outboxCountBits != start>>outboxCountBits {
				return false
			}
			messages, left = append(messages, decode[OutboxMessage](key, value)), left-1
			return left > 0
		})
	}
	return messages
}

// stalledTransactions looks at a page of transactions. It also returns the last of them, or zero if none is left.
func (v *View) stalledTransactions(after uint64) (stalled []uint64, last uint64) {
	seen := 0
	v.r.Scan(transactionSpace.key(after+1), transactionSpace.end(), func(key, value []byte) bool {
		t := decode[Transaction](key, value)
		age := time.Duration(v.now - t.BeganAt)
		if age <= transactionTimeout {
			return false // The rest began later.
		}
		if t.Committed || age > abandonedAfter {
			stalled = append(stalled, t.Id)
		}
		if seen++; seen == pendingGCPage {
			last = t.Id
		}
		return last == 0
	})
	return stalled, last
}
