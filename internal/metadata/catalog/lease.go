package catalog

import (
	"math"
	"slices"
)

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

func (t *leaseTable) isOpen(writer, serial uint64) bool {
	lease := t.get(writer)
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
	old := t.get(lease.Holder)
	switch {
	case old == nil && (c.Ticket == nil || *c.Ticket != t.summary.Ticket):
		return &Result{Outcome: Outcome_OUTCOME_NO_LEASE, Ticket: t.summary.Ticket}
	case old == nil:
		// A new lease opens nothing that its holder wrote before.
		lease.OpenSerials, t.holders = nil, nil
	case lease.Sequence <= old.Sequence:
		return &Result{Index: t.index, RenewSoon: true, Suspension: old.Suspension}
	default:
		// A forced fence may have listed slabs that the holder opened after it wrote this renewal. They stay open.
		later, _ := slices.BinarySearch(old.OpenSerials, lease.NextSerial)
		lease.OpenSerials = append(lease.OpenSerials, old.OpenSerials[later:]...)
		// A fence is final, whatever the holder says.
		lease.NextSerial = max(lease.NextSerial, old.NextSerial)
		lease.OpenSerials = slices.DeleteFunc(lease.OpenSerials, func(serial uint64) bool {
			return !t.isOpen(lease.Holder, serial)
		})
	}
	if lease.RenewedAt, lease.Suspension = t.index, old.GetSuspension(); c.Lifts == lease.Suspension {
		lease.Suspension = 0
	}
	if c.KeepsTimes {
		t.beginKeepingTimes()
	}
	lease.DemandedCheck, lease.CheckBelow, lease.SilentFor = old.GetDemandedCheck(), old.GetCheckBelow(), 0
	slices.Sort(lease.OpenSerials)
	slices.Sort(lease.Pins)
	t.records.put(lease.Holder, lease)
	t.w.Set(leaseSpace.key(lease.Holder), nil) // Lets the scan in all see a new holder before the flush.
	return &Result{Index: t.index, RenewSoon: lease.Watermark < t.summary.LastHoldDiedAt || len(lease.Pins) > 0, Suspension: lease.Suspension}
}

func (t *leaseTable) expire(c *ExpireLease) {
	if lease := t.get(c.Holder); lease != nil && lease.RenewedAt == c.RenewedAt {
		t.records.put(c.Holder, nil)
		t.holders = nil
		t.summary.Ticket++
	}
}

func (t *leaseTable) noteSilence(c *Lease) {
	if lease := t.get(c.GetHolder()).CloneVT(); lease != nil && lease.RenewedAt == c.RenewedAt {
		lease.SilentFor = max(lease.SilentFor, c.SilentFor)
		t.records.put(c.Holder, lease)
	}
}

// suspendAll keeps every holder from committing chunks until it has looked up its open slabs. Reads keep their pins.
func (t *leaseTable) suspendAll() {
	for _, lease := range t.all() {
		suspended := lease.CloneVT()
		suspended.Suspension = t.summary.Ticket
		t.records.put(lease.Holder, suspended)
	}
}

// suspends reports whether chunks must wait for their writer's next renewals.
func (t *leaseTable) suspends(writer uint64, chunks []*NewChunk) bool {
	return len(chunks) > 0 && t.get(writer).GetSuspension() != 0
}

// demandCheck stands in for the fence of an upload slab, whose writer has no other copy of the bytes.
// No renewal ends the demand, as a commit that was sent before it may arrive after that renewal.
func (t *leaseTable) demandCheck(c *DemandCheck) {
	if t.isOpen(c.Writer, c.Serial) {
		lease := t.get(c.Writer).CloneVT()
		lease.DemandedCheck, lease.CheckBelow = max(lease.DemandedCheck, c.RosterVersion), max(lease.CheckBelow, c.Serial+1)
		t.records.put(c.Writer, lease)
	}
}

// awaitsCheck reports whether a change has chunks of a long body that may have lost copies since its writer saw them.
func (t *leaseTable) awaitsCheck(c *Change) bool {
	concerned := func(chunk *NewChunk) bool {
		lease := t.get(c.Writer)
		return c.CheckedFor < lease.GetDemandedCheck() && chunk.Serial < lease.CheckBelow
	}
	return slices.ContainsFunc(c.Chunks, func(chunk *NewChunk) bool { return !chunk.Chunk.Staged && concerned(chunk) })
}

// endAll ends every lease.
func (t *leaseTable) endAll() {
	for _, lease := range t.all() {
		t.records.put(lease.Holder, nil)
	}
}

// closeSerial does what a renewal without that one slab would do.
func (t *leaseTable) closeSerial(writer, serial uint64) {
	const mostUnlisted = 4096 // No writer opens so many between two renewals.
	lease := t.get(writer).CloneVT()
	if !t.isOpen(writer, serial) || serial == math.MaxUint64 || serial-min(serial, lease.NextSerial) > mostUnlisted {
		return
	}
	for ; lease.NextSerial <= serial; lease.NextSerial++ {
		lease.OpenSerials = append(lease.OpenSerials, lease.NextSerial)
	}
	lease.OpenSerials = slices.DeleteFunc(lease.OpenSerials, func(open uint64) bool { return open == serial })
	slices.Sort(lease.OpenSerials)
	t.records.put(writer, lease)
}

// fence reports whether a slab is closed to commits here for good. If its writer has no lease, the
// ticket rises, so that a delayed request for a lease cannot open the slab again.
func (t *leaseTable) fence(writer, serial uint64) bool {
	if t.isOpen(writer, serial) {
		return false
	}
	if t.get(writer) == nil {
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

// For returns a chunk as one shard needs it. Which other shards its slab excludes means nothing
// there, and the commit of the longest body has no room for such a list with each chunk.
func (c *NewChunk) For(shard uint32) *NewChunk {
	if len(c.ExcludedShards) == 0 {
		return c
	}
	short := c.CloneVT()
	short.ExcludedShards = nil
	if slices.Contains(c.ExcludedShards, shard) {
		short.ExcludedShards = []uint32{shard}
	}
	return short
}
