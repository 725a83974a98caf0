package catalog

// A chunk that is not staged has a tenant, so that a shard can find the files in a slab,
// and the gaps between them.

func (s *state) scanTenants(slab uint64, from int64, visit func(offset int64, tenant *Tenant) bool) {
	s.r.Scan(tenantSpace.key(slab, uint64(from)), tenantSpace.key(slab+1), func(key, value []byte) bool {
		return visit(int64(number(key, 1)), decode[Tenant](key, value))
	})
}

// forgetTenants deletes up to limit tenants of a released slab, and returns how many.
func (s *Shard) forgetTenants(queued []byte, limit int) int {
	return s.deleteInSteps(tenantSpace, queued, limit)
}

// gaps returns what lies between the committed chunks of a fenced slab that only
// this shard may name: the output of repacks that were refused or never finished.
func (s *Shard) gaps(slab uint64) (gaps []*Gap) {
	var end int64
	s.scanTenants(slab, 0, func(offset int64, tenant *Tenant) bool {
		if offset > end {
			gaps = append(gaps, &Gap{Offset: end, Length: offset - end})
		}
		end = tenant.End
		s.charge(1)
		return true
	})
	return gaps
}
