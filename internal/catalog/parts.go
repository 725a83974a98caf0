package catalog

import (
	"slices"

	"fernhill.example/quarry/internal/entry"
)

// An upload in parts is one file, to which the parts are appended as they arrive. So
// it is held, repaired, repacked, expired and deleted like any other. Completing it is
// a rename, whose deciding commit also puts the extents in the order of the parts.

// MaxParts is the highest number of a part. It bounds the work of one commit.
const MaxParts = 10_000

func partKey(e *entry.Entry, number int64) []byte { return partSpace.key(e.Id, uint64(number)) }

func (s *state) scanParts(file uint64, after int64, visit func(*Part) bool) {
	s.r.Scan(partSpace.key(file, uint64(after)+1), partSpace.key(file+1), func(key, value []byte) bool {
		return visit(decode[Part](key, value))
	})
}

func (s *state) allParts(e *entry.Entry) (parts []*Part) {
	s.scanParts(e.Id, 0, func(part *Part) bool {
		parts = append(parts, part)
		return true
	})
	return parts
}

func (s *Shard) putPart(e *entry.Entry, c *Change) {
	if old := load[Part](s.r, partKey(e, c.Offset)); old != nil {
		s.dropPart(e, old)
		s.markRewritten(e, old.Offset)
	}
	part := &Part{Number: c.Offset, Offset: e.Size, Length: totalLength(c.Chunks), WrittenAt: s.summary.Now, Label: c.Label}
	save(s.w, partKey(e, part.Number), part)
	s.write(e, part.Offset, c)
}

func (s *Shard) dropPart(e *entry.Entry, part *Part) {
	if part.Length > 0 {
		s.splice(e, s.window(e, part.Offset, part.Offset+part.Length), nil)
	}
}

func (s *Shard) forgetParts(e *entry.Entry) {
	for _, part := range s.allParts(e) {
		s.w.Delete(partKey(e, part.Number))
	}
}

// hasParts reports whether an assembly, if there is one, can be made.
func (s *state) hasParts(e *entry.Entry, a *Assembly) bool {
	var previous int64
	for _, chosen := range a.GetParts() {
		part := load[Part](s.r, partKey(e, chosen.Number))
		if part == nil || part.Label.GetTag() != chosen.Tag || chosen.Number <= previous {
			return false
		}
		previous = chosen.Number
	}
	return true
}

// assemble leaves a file with just the chosen parts, in order. No byte moves.
func (s *Shard) assemble(e *entry.Entry, a *Assembly, name string) {
	var extents []*entry.Extent
	var size int64
	chosen := a.Parts
	for _, part := range s.allParts(e) {
		end := part.Offset + part.Length
		if len(chosen) == 0 || chosen[0].Number != part.Number {
			s.dropPart(e, part)
			continue
		}
		// A repack may have joined the part with a neighbour.
		for _, x := range s.extentsIn(e, part.Offset, end) {
			x = x.Clip(part.Offset, end)
			x.Offset += size - part.Offset
			extents = append(extents, x)
		}
		chosen, size = chosen[1:], size+part.Length
	}
	all := s.window(e, 0, entry.MaxSize)
	for _, x := range all.inside {
		countExtent(e, x, -1)
	}
	for _, x := range extents {
		countExtent(e, x, +1)
	}
	s.rewrite(e, all, extents)
	s.moveTenants(extents)
	s.resize(e, size)
	e.CreatedAt, e.Expiry, e.Horizon = s.summary.Now, s.rules().DefaultExpiry(name), 0
	s.markRewritten(e, 0)
	s.write(e, size, &Change{})
	e.Label = a.Label
}

// moveTenants has each chunk's tenant span all the extents that now point into it.
func (s *Shard) moveTenants(extents []*entry.Extent) {
	begins := map[string]int64{}
	for _, x := range slices.DeleteFunc(slices.Clone(extents), func(x *entry.Extent) bool { return x.Chunk.Staged }) {
		key := tenantSpace.key(x.Chunk.Slab, uint64(x.Chunk.Offset))
		if _, seen := begins[string(key)]; !seen {
			begins[string(key)] = x.Offset
		}
		tenant := load[Tenant](s.r, key)
		tenant.FileOffset = begins[string(key)]
		tenant.Length = x.End() - tenant.FileOffset
		save(s.w, key, tenant)
	}
}

func (v *View) listParts(q *ListParts) *Answer {
	a := v.look(&Look{Target: &Target{Name: q.GetName()}})
	if a.Outcome() != Outcome_OUTCOME_DONE {
		return a
	}
	v.scanParts(a.Result.Info.File, q.After, func(part *Part) bool {
		if len(a.Parts) >= int(q.Limit) {
			return false
		}
		a.Parts = append(a.Parts, part)
		return true
	})
	return a
}
