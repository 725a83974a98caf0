package lease

import "slices"

// Read keeps the slabs of one layout from being deleted. A short read costs no
// commit: the lease's watermark just waits for it. One that outlasts a renewal
// pins its slabs instead, so that it holds back nothing else.
type Read struct {
	lease *shardLease
	// index is at or before the log index of the layout.
	index uint64
	// slabs is set, and known is true, once the layout has come.
	slabs []uint64
	known bool
}

// BeginRead notes a read. It must come before the shard is asked for the layout.
func (s *Session) BeginRead(shard uint32) *Read {
	l := &s.shards[shard]
	l.mu.Lock()
	defer l.mu.Unlock()
	r := &Read{lease: l, index: l.index}
	l.reads[r] = struct{}{}
	return r
}

// Needs narrows the read to the slabs of the layout that it got.
func (r *Read) Needs(slabs []uint64) {
	r.lease.mu.Lock()
	defer r.lease.mu.Unlock()
	r.slabs, r.known = slabs, true
}

// End lets the slabs go.
func (r *Read) End() {
	r.lease.mu.Lock()
	defer r.lease.mu.Unlock()
	delete(r.lease.reads, r)
}

// cover returns a watermark and pins that together cover every read. They travel
// in one renewal, so a pin commits no later than the watermark that passes it.
func (l *shardLease) cover() (watermark uint64, pins []uint64) {
	watermark = l.index
	for r := range l.reads {
		switch {
		case r.index == l.index:
		case r.known:
			pins = append(pins, r.slabs...)
		default:
			watermark = min(watermark, r.index)
		}
	}
	slices.Sort(pins)
	return watermark, slices.Compact(pins)
}
