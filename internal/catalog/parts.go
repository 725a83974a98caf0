package catalog

import (
	"cmp"
	"slices"

	"fernhill.example/quarry/internal/entry"
)

// An upload in parts is one file, to which the parts are appended as they arrive. So
// it is held, repaired, repacked, expired and deleted like any other. Completing it is
// a rename, whose deciding commit also puts the extents in the order of the parts.

// MaxParts is the highest number of a part. It bounds the work of one commit.
const MaxParts = 10_000

func partKey(e *entry.Entry, number int64) []byte { return partSpace.key(e.Id, uint64(number)) }

func (s *Shard) putPart(e *entry.Entry, c *Change) {
	if old := load[Part](s.r, partKey(e, c.Offset)); old != nil {
		s.punch(e, old.Offset, old.Offset+old.Length)
		s.markRewritten(e, old.Offset)
	}
	part := &Part{Number: c.Offset, Offset: e.Size, Length: totalLength(c.Chunks), WrittenAt: s.summary.Now, Label: c.Label}
	save(s.w, partKey(e, part.Number), part)
	s.write(e, part.Offset, c)
}

func (s *Shard) forgetParts(e *entry.Entry) {
	for _, key := range firstKeys(s.r, partSpace.key(e.Id), partSpace.key(e.Id+1), MaxParts+1) {
		s.w.Delete(key)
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

// keepOnly cuts out all that lies between some parts: other parts, and the zeros with
// which a repack may have filled the place of a replaced one.
func (s *Shard) keepOnly(e *entry.Entry, parts []*Part) {
	var end int64
	for _, part := range slices.SortedFunc(slices.Values(parts), func(a, b *Part) int { return cmp.Compare(a.Offset, b.Offset) }) {
		s.punch(e, end, part.Offset)
		end = max(end, part.Offset+part.Length)
	}
	s.cut(e, end)
}

// assemble leaves a file with just the chosen parts, in order. No byte moves.
func (s *Shard) assemble(e *entry.Entry, a *Assembly, name string) {
	parts := make([]*Part, len(a.Parts))
	for i, chosen := range a.Parts {
		parts[i] = load[Part](s.r, partKey(e, chosen.Number))
	}
	s.keepOnly(e, parts)
	var extents []*entry.Extent
	var size int64
	for _, part := range parts {
		// A repack may have joined the part with a neighbour.
		for _, x := range s.extentsIn(e, part.Offset, part.Offset+part.Length) {
			x = x.Clip(part.Offset, part.Offset+part.Length)
			x.Offset += size - part.Offset
			extents = append(extents, x)
		}
		size += part.Length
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
	file := a.Result.Info.File
	v.r.Scan(partSpace.key(file, uint64(q.After)+1), partSpace.key(file+1), func(key, value []byte) bool {
		if len(a.Parts) >= int(q.Limit) {
			return false
		}
		a.Parts = append(a.Parts, decode[Part](key, value))
		return true
	})
	return a
}
