package catalog

import "encoding/binary"

// sweepLimit bounds each kind of work in one sweep, so that users' commits never
// wait long behind it.
const sweepLimit = 64

func (s *state) dueKeys(queue space, now int64, limit int) [][]byte {
	return firstKeys(s.r, queue.key(), queue.key(uint64(now)+1), limit)
}

func (s *state) queued(queue space, limit int) [][]byte {
	return firstKeys(s.r, queue.key(), queue.end(), limit)
}

func (s *state) sweepDue(now int64) bool {
	return s.hasOldReceipts() || len(s.dueExpiries(now, 1)) > 0 || len(s.dueKeys(previousShardQueue, now, 1)) > 0 ||
		len(s.dueKeys(usageSampleQueue, now, 1)) > 0 || len(s.queued(vacatedQueue, 1)) > 0 ||
		len(s.queued(editQueue, 1)) > 0 || len(s.queued(uploadQueue, 1)) > 0 ||
		len(s.queued(droppedQueue, 1)) > 0 || len(s.evacuableSlabs(1)) > 0 || s.rulesDue(now)
}

func (s *Shard) sweep() *Result {
	s.dropOldReceipts()
	s.sweepExpiries()
	for _, key := range s.dueKeys(previousShardQueue, s.summary.Now, sweepLimit) {
		s.w.Delete(key)
		s.forgetPreviousShards(string(key[len(previousShardQueue.key(0)):]))
	}
	s.sweepRules()
	// Extents, tenants and parts are cheaper than files.
	s.charge(spend(min(16*sweepLimit, s.allowance()), s.queued(droppedQueue, sweepLimit), s.sweepLayout))
	s.charge(spend(min(8*sweepLimit, s.allowance()), s.queued(vacatedQueue, sweepLimit), s.forgetBackRefs))
	s.charge(spend(min(8*sweepLimit, s.allowance()), s.queued(uploadQueue, sweepLimit), s.forgetParts))
	for _, key := range s.queued(editQueue, sweepLimit) {
		s.continueEdit(number(key, 0))
	}
	for _, key := range s.dueKeys(usageSampleQueue, s.summary.Now, sweepLimit) {
		s.w.Delete(key)
		s.judgeUsage(number(key, 1))
	}
	spend(sweepLimit, s.evacuableSlabs(sweepLimit), s.evacuate)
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
func (s *Shard) deleteInSteps(of space, queued []byte, limit int) int {
	owner := number(queued, 0)
	keys := firstKeys(s.r, of.key(owner, uint64(s.loadOffset(queued))), of.key(owner+1), limit)
	for _, key := range keys {
		s.w.Delete(key)
	}
	if len(keys) < limit {
		s.w.Delete(queued)
	} else {
		s.saveOffset(queued, int64(number(keys[limit-1], 1)))
	}
	return len(keys)
}

// loadOffset returns how far the work under a queue's key has come.
func (s *state) loadOffset(key []byte) (offset int64) {
	s.r.Get(key, func(value []byte) { offset, _ = binary.Varint(value) })
	return offset
}

func (s *Shard) saveOffset(key []byte, offset int64) {
	s.w.Set(key, binary.AppendVarint(nil, offset))
}
