package catalog

import "fernhill.example/quarry/internal/base/entry"

// backRefTable keeps a back-reference from each chunk that is not staged to its file, so that
// a shard can find the files in a slab, and the gaps between them.
type backRefTable struct{ *core }

func (t *backRefTable) add(chunk *entry.Chunk, backRef *BackRef) {
	save(t.w, backRefSpace.key(chunk.Slab, uint64(chunk.Offset)), backRef)
}

func (t *backRefTable) scan(slab uint64, from int64, visit func(offset int64, backRef *BackRef) bool) {
	t.r.Scan(backRefSpace.key(slab, uint64(from)), backRefSpace.key(slab+1), func(key, value []byte) bool {
		return visit(int64(number(key, 1)), decode[BackRef](key, value))
	})
}

// forget deletes up to limit back-references of a released slab, and returns how many.
func (t *backRefTable) forget(queued []byte, limit int) int {
	return t.deleteInSteps(backRefSpace, queued, limit)
}

// gaps returns what lies between the committed chunks of a fenced slab that only
// this shard may name: the output of repacks that were refused or never finished.
func (t *backRefTable) gaps(slab uint64) (gaps []*Gap) {
	var end int64
	t.scan(slab, 0, func(offset int64, backRef *BackRef) bool {
		if offset > end {
			gaps = append(gaps, &Gap{Offset: end, Length: offset - end})
		}
		end = backRef.End
		t.charge(1)
		return true
	})
	return gaps
}
