package catalog

import (
	"encoding/binary"

	"fernhill.example/quarry/internal/base/entry"
)

// sweepLimit bounds each kind of work in one sweep, so that users' commits never
// wait long behind it.
const sweepLimit = 64

// SweepCommand asks a shard for one sweep.
func SweepCommand() *Command { return &Command{Kind: &Command_Sweep{&Sweep{BudgetsFollowing: true}}} }

func (c *core) dueKeys(queue space, now int64, limit int) [][]byte {
	return firstKeys(c.r, queue.key(), queue.key(uint64(now)+1), limit)
}

func (c *core) queued(queue space, limit int) [][]byte {
	return firstKeys(c.r, queue.key(), queue.end(), limit)
}

func (s *state) sweepDue(now int64) bool {
	return s.hasOldReceipts() || len(s.entries.dueExpiries(now, 1)) > 0 || len(s.dueKeys(previousShardQueue, now, 1)) > 0 ||
		len(s.dueKeys(usageSampleQueue, now, 1)) > 0 || len(s.queued(vacatedQueue, 1)) > 0 ||
		len(s.queued(editQueue, 1)) > 0 || len(s.queued(uploadQueue, 1)) > 0 ||
		len(s.queued(droppedQueue, 1)) > 0 || len(s.holds.evacuableSlabs(1)) > 0 || s.rules.sweepDue(now) || s.mayBeginReclaiming()
}

func (s *Shard) sweep(c *Sweep) *Result {
	s.summary.BudgetsFollowing = s.summary.BudgetsFollowing || c.GetBudgetsFollowing()
	s.receipts.dropOld()
	s.sweepExpiries()
	s.names.sweepPreviousShards()
	s.sweepRules()
	// Extents, back-references and parts are cheaper than files.
	s.charge(spend(min(16*sweepLimit, s.allowance()), s.queued(droppedQueue, sweepLimit), s.layouts.sweepDropped))
	s.charge(spend(min(8*sweepLimit, s.allowance()), s.queued(vacatedQueue, sweepLimit), s.backRefs.forget))
	s.charge(spend(min(8*sweepLimit, s.allowance()), s.queued(uploadQueue, sweepLimit), s.parts.forget))
	for _, key := range s.queued(editQueue, s.rules.filesAllowed(sweepLimit)) {
		s.continueEdit(number(key, 0))
	}
	s.holds.sweepUsageSamples()
	spend(s.rules.filesAllowed(sweepLimit), s.holds.evacuableSlabs(sweepLimit), s.evacuate)
	s.walkFiles()
	s.beginReclaiming()
	return &Result{SweepAgain: s.sweepDue(s.summary.Now)}
}

// spend shares a budget among items, first come, first served, and returns what they took.
func spend[Item any](budget int, items []Item, work func(item Item, limit int) (spent int)) (spent int) {
	for _, item := range items {
		if spent < budget {
			spent += work(item, budget-spent)
		}
	}
	return spent
}

// deleteInSteps deletes up to limit of the keys in a space that begin with the number of a queue's key,
// and returns how many. The queue's key remembers where to go on, until none is left.
func (c *core) deleteInSteps(of space, queued []byte, limit int) int {
	owner := number(queued, 0)
	keys := firstKeys(c.r, of.key(owner, uint64(c.loadOffset(queued))), of.key(owner+1), limit)
	for _, key := range keys {
		c.w.Delete(key)
	}
	if len(keys) < limit {
		c.w.Delete(queued)
	} else {
		c.saveOffset(queued, int64(number(keys[limit-1], 1)))
	}
	return len(keys)
}

// reschedule moves a file from its place in a queue; Never takes it out.
func (c *core) reschedule(queue space, file uint64, place *int64, at int64) {
	if *place != 0 {
		c.w.Delete(queue.key(uint64(*place), file))
		*place = 0
	}
	if at != entry.Never {
		*place = at
		c.w.Set(queue.key(uint64(at), file), nil)
	}
}

// loadOffset returns how far the work under a queue's key has come.
func (c *core) loadOffset(key []byte) (offset int64) {
	c.r.Get(key, func(value []byte) { offset, _ = binary.Varint(value) })
	return offset
}

func (c *core) saveOffset(key []byte, offset int64) {
	c.w.Set(key, binary.AppendVarint(nil, offset))
}
