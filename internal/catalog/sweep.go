package catalog

import "encoding/binary"

// sweepLimit bounds each kind of work in one sweep, so that users' commits never
// wait long behind it.
const sweepLimit = 512

func (s *state) dueKeys(queue space, now int64, limit int) [][]byte {
	return firstKeys(s.r, queue.key(), queue.key(uint64(now)+1), limit)
}

func (s *state) evacuableSlabs(limit int) (slabs []uint64) {
	s.r.Scan(sparseQueue.key(), sparseQueue.end(), func(key, _ []byte) bool {
		if slab := number(key, 0); s.evacuable(slab) {
			slabs = append(slabs, slab)
		}
		return len(slabs) < limit
	})
	return slabs
}

func (s *state) sweepDue(now int64) bool {
	return s.hasOldReceipts() || len(s.dueKeys(expiryQueue, now, 1)) > 0 || len(s.dueKeys(formerQueue, now, 1)) > 0 ||
		len(firstKeys(s.r, droppedQueue.key(), droppedQueue.end(), 1)) > 0 || len(s.evacuableSlabs(1)) > 0 || s.rulesDue(now)
}

func (s *Shard) sweep() {
	s.dropOldReceipts()
	for _, key := range s.dueKeys(expiryQueue, s.summary.Now, sweepLimit) {
		s.checkExpiry(number(key, 1))
	}
	for _, key := range s.dueKeys(formerQueue, s.summary.Now, sweepLimit) {
		s.w.Delete(key)
		s.forgetFormers(string(key[len(formerQueue.key(0)):]))
	}
	s.sweepRules()
	budget := 4 * sweepLimit
	for _, key := range firstKeys(s.r, droppedQueue.key(), droppedQueue.end(), sweepLimit) {
		if budget > 0 {
			budget -= s.sweepLayout(number(key, 0), number(key, 1), budget)
		}
	}
	budget = sweepLimit
	for _, slab := range s.evacuableSlabs(sweepLimit) {
		if budget > 0 {
			budget -= s.evacuate(slab, budget)
		}
	}
}

// loadOffset returns how far the work under a queue's key has come.
func (s *state) loadOffset(key []byte) (offset int64) {
	s.r.Get(key, func(value []byte) { offset, _ = binary.Varint(value) })
	return offset
}

func (s *Shard) saveOffset(key []byte, offset int64) {
	s.w.Set(key, binary.AppendVarint(nil, offset))
}
