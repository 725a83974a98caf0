package meta

import "fernhill.example/quarry/internal/catalog"

// Summary returns the summary of a shard that this node leads. It asks no other
// replica, and so may be a little stale.
func (s *Server) Summary(shard uint32) (answer *catalog.Answer, leading bool) {
	snapshot, err := s.host.Peek(shard)
	if err != nil {
		return nil, false
	}
	view := s.view(shard, snapshot)
	defer view.Close()
	return view.Ask(catalog.SummaryQuery()), true
}
