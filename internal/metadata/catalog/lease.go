package catalog

import "slices"

// A commit that names a slab and the fence of that slab race in this log. A
// slab is open only while its writer's lease says so, and a lease that has
// ended comes back only with all the writer's earlier slabs fenced.

func (s *state) isOpen(writer, serial uint64) bool {
	lease := s.leases.get(s.r, writer)
	// A long upload keeps thousands of slabs open.
	_, excepted := slices.BinarySearch(lease.GetOpenSerials(), serial)
	return lease != nil && (serial >= lease.NextSerial || excepted)
}

// admits is false of a slab that is fenced here. One that excludes this shard is so from the start.
func (s *state) admits(writer uint64, chunks []*NewChunk) bool {
	excluded := func(c *NewChunk) bool { return slices.Contains(c.ExcludedShards, s.Shard) }
	fenced := func(c *NewChunk) bool { return !s.isOpen(writer, c.Serial) }
	return !slices.ContainsFunc(chunks, excluded) && !slices.ContainsFunc(chunks, fenced)
}

func (s *Shard) renew(c *Renew) *Result {
	lease := c.GetLease()
	if lease == nil {
		return ended(Outcome_OUTCOME_MALFORMED)
	}
	old := s.leases.get(s.r, lease.Holder)
	switch {
	case old == nil && (c.Ticket == nil || *c.Ticket != s.summary.Ticket):
		return &Result{Outcome: Outcome_OUTCOME_NO_LEASE, Ticket: s.summary.Ticket}
	case old == nil:
		// A new lease opens nothing that its holder wrote before.
		lease.OpenSerials, s.holders = nil, nil
	case lease.Sequence <= old.Sequence:
		return &Result{Index: s.index, RenewSoon: true}
	default:
		// A fence is final, whatever the holder says.
		lease.NextSerial = max(lease.NextSerial, old.NextSerial)
		lease.OpenSerials = slices.DeleteFunc(lease.OpenSerials, func(serial uint64) bool {
			return !s.isOpen(lease.Holder, serial)
		})
	}
	lease.RenewedAt = s.index
	slices.Sort(lease.OpenSerials)
	slices.Sort(lease.Pins)
	s.leases.put(lease.Holder, lease)
	s.w.Set(leaseSpace.key(lease.Holder), nil) // Lets allLeases see a new holder before the flush.
	return &Result{Index: s.index, RenewSoon: lease.Watermark < s.summary.LastHoldDiedAt || len(lease.Pins) > 0}
}

func (s *Shard) expireLease(c *ExpireLease) {
	if lease := s.leases.get(s.r, c.Holder); lease != nil && lease.RenewedAt == c.RenewedAt {
		s.leases.put(c.Holder, nil)
		s.holders = nil
		s.summary.Ticket++
	}
}

func (s *Shard) fence(c *Fence) *Result {
	if s.isOpen(c.Writer, c.Serial) {
		return ended(Outcome_OUTCOME_STILL_OPEN)
	}
	if s.leases.get(s.r, c.Writer) == nil {
		s.summary.Ticket++
	}
	return &Result{Hold: s.holds.get(s.r, c.Slab).CloneVT()}
}

func (s *state) allLeases() (leases []*Lease) {
	if s.holders == nil {
		s.r.Scan(leaseSpace.key(), leaseSpace.end(), func(key, _ []byte) bool {
			s.holders = append(s.holders, number(key, 0))
			return true
		})
	}
	for _, holder := range s.holders {
		if lease := s.leases.get(s.r, holder); lease != nil {
			leases = append(leases, lease)
		}
	}
	return leases
}

func (l *Lease) pinned(slab uint64) bool {
	_, found := slices.BinarySearch(l.Pins, slab)
	return found
}
