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

// chosenParts returns the parts of an assembly, if there is one, and whether it can be made.
func (s *state) chosenParts(e *entry.Entry, a *Assembly) (parts []*Part, complete bool) {
	wanted := a.GetParts()
	if len(wanted) > 0 {
		s.r.Scan(partKey(e, 1), partSpace.key(e.Id+1), func(key, value []byte) bool {
			if part := decode[Part](key, value); part.Number == wanted[0].Number && part.Label.GetTag() == wanted[0].Tag {
				parts, wanted = append(parts, part), wanted[1:]
			}
			return len(wanted) > 0
		})
	}
	return parts, len(wanted) == 0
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

// assemble leaves a file with just these parts, in order. No byte moves.
func (s *Shard) assemble(e *entry.Entry, parts []*Part, a *Assembly, name string) {
	s.keepOnly(e, parts)
	all := s.window(e, 0, entry.MaxSize)
	extents, size := make([]*entry.Extent, 0, len(all.inside)), int64(0)
	for _, part := range parts {
		// A repack may have joined the part with a neighbour.
		for _, x := range clipped(all.inside, part.Offset, part.Offset+part.Length) {
			x.Offset += size - part.Offset
			extents = append(extents, x)
		}
		size += part.Length
	}
	countExtents(e, all.inside, -1)
	countExtents(e, extents, +1)
	s.rewrite(e, all, extents)
	s.resize(e, size)
	e.CreatedAt, e.Expiry, e.Horizon, e.Assembled = s.summary.Now, s.rules().DefaultExpiry(name), 0, true
	if a.Inherited != nil {
		e.CreatedAt, e.Expiry = a.Inherited.CreatedAt, a.Inherited.Expiry
	}
	s.markRewritten(e, 0)
	s.write(e, size, &Change{})
	if e.Label = a.Label; a.Inherited != nil {
		e.ModifiedAt, e.WarmedAt = a.Inherited.ModifiedAt, s.summary.Now
		s.coverExpiry(e)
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
