package catalog

// A chunk that is not staged has a tenant, so that a shard can find the files in a slab,
// and the gaps between them.

func (s *state) scanBackRefs(slab uint64, from int64, visit func(offset int64, backRef *BackRef) bool) {
	s.r.Scan(backRefSpace.key(slab, uint64(from)), backRefSpace.key(slab+1), func(key, value []byte) bool {
		return visit(int64(number(key, 1)), decode[BackRef](key, value))
	})
}

// forgetBackRefs deletes up to limit tenants of a released slab, and returns how many.
func (s *Shard) forgetBackRefs(queued []byte, limit int) int {
	return s.deleteInSteps(backRefSpace, queued, limit)
}

// gaps returns what lies between the committed chunks of a fenced slab that only
// this shard may name: the output of repacks that were refused or never finished.
func (s *Shard) gaps(slab uint64) (gaps []*Gap) {
	var end int64
	s.scanBackRefs(slab, 0, func(offset int64, backRef *BackRef) bool {
		if offset > end {
			gaps = append(gaps, &Gap{Offset: end, Length: offset - end})
		}
		end = backRef.End
		s.charge(1)
		return true
	})
	return gaps
}
