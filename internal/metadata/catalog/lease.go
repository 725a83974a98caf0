package catalog

import "slices"

// A slab is open to commits only while its writer's lease says so. Otherwise it is fenced, and stays so:
// a writer whose lease has ended gets a new one only with all its earlier slabs fenced. Commits and
// fences go through the same log, so a commit either comes before the fence and is counted, or is refused.

// leaseTable keeps a lease for each gateway and repacker: which slabs it may still commit to, and which it may still read.
type leaseTable struct {
	*core
	records table[uint64, Lease, *Lease]
	// holders are those that have a lease, or nil if they must be looked up.
	holders []uint64
}

func (t *leaseTable) get(holder uint64) *Lease { return t.records.get(t.r, holder) }

// forWriting returns a holder's lease, unless that covers only reads.
func (t *leaseTable) forWriting(holder uint64) *Lease {
	if lease := t.get(holder); !lease.GetFenced() {
		return lease
	}
	return nil
}

func (t *leaseTable) isOpen(writer, serial uint64) bool {
	lease := t.forWriting(writer)
	// A long upload keeps thousands of slabs open.
	_, listedOpen := slices.BinarySearch(lease.GetOpenSerials(), serial)
	return lease != nil && (serial >= lease.NextSerial || listedOpen)
}

// admits reports whether chunks may be committed: none may lie in a slab that is fenced here, or that excludes this shard.
func (t *leaseTable) admits(writer uint64, chunks []*NewChunk) bool {
	excluded := func(c *NewChunk) bool { return slices.Contains(c.ExcludedShards, t.Shard) }
	fenced := func(c *NewChunk) bool { return !t.isOpen(writer, c.Serial) }
	return !slices.ContainsFunc(chunks, excluded) && !slices.ContainsFunc(chunks, fenced)
}

func (t *leaseTable) renew(c *Renew) *Result {
	lease := c.GetLease()
	if lease == nil {
		return ended(Outcome_OUTCOME_MALFORMED)
	}
	old := t.forWriting(lease.Holder)
	switch {
	case old == nil && (c.Ticket == nil || *c.Ticket != t.summary.Ticket):
		return &Result{Outcome: Outcome_OUTCOME_NO_LEASE, Ticket: t.summary.Ticket}
	case old == nil:
		// A new lease opens nothing that its holder wrote before.
		lease.OpenSerials, t.holders = nil, nil
	case lease.Sequence <= old.Sequence:
		return &Result{Index: t.index, RenewSoon: true}
	default:
		// A fence is final, whatever the holder says.
		lease.NextSerial = max(lease.NextSerial, old.NextSerial)
		lease.OpenSerials = slices.DeleteFunc(lease.OpenSerials, func(serial uint64) bool {
			return !t.isOpen(lease.Holder, serial)
		})
	}
	lease.RenewedAt = t.index
	slices.Sort(lease.OpenSerials)
	slices.Sort(lease.Pins)
	t.records.put(lease.Holder, lease)
	t.w.Set(leaseSpace.key(lease.Holder), nil) // Lets the scan in all see a new holder before the flush.
	return &Result{Index: t.index, RenewSoon: lease.Watermark < t.summary.LastHoldDiedAt || len(lease.Pins) > 0}
}

func (t *leaseTable) expire(c *ExpireLease) {
	if lease := t.get(c.Holder); lease != nil && lease.RenewedAt == c.RenewedAt {
		t.records.put(c.Holder, nil)
		t.holders = nil
		t.summary.Ticket++
	}
}

// fenceAll fences every slab, and leaves the reads their pins.
func (t *leaseTable) fenceAll() {
	for _, lease := range t.all() {
		fenced := lease.CloneVT()
		fenced.Fenced = true
		t.records.put(lease.Holder, fenced)
	}
}

// endAll ends every lease.
func (t *leaseTable) endAll() {
	for _, lease := range t.all() {
		t.records.put(lease.Holder, nil)
	}
}

// fence reports whether a slab is closed to commits here for good. If its writer has no lease, the
// ticket rises, so that a delayed request for a lease cannot open the slab again.
func (t *leaseTable) fence(writer, serial uint64) bool {
	if t.isOpen(writer, serial) {
		return false
	}
	if t.forWriting(writer) == nil {
		t.summary.Ticket++
	}
	return true
}

func (t *leaseTable) all() (leases []*Lease) {
	if t.holders == nil {
		t.r.Scan(leaseSpace.key(), leaseSpace.end(), func(key, _ []byte) bool {
			t.holders = append(t.holders, number(key, 0))
			return true
		})
	}
	for _, holder := range t.holders {
		if lease := t.get(holder); lease != nil {
			leases = append(leases, lease)
		}
	}
	return leases
}

func (l *Lease) pinned(slab uint64) bool {
	_, found := slices.BinarySearch(l.Pins, slab)
	return found
}
