package raftgroup

// Founding returns the id of a group's very first timeline, which no other cluster has.
func (h *Host) Founding(group uint32) (id uint64) {
	g := h.group(group)
	g.do(func() { id = g.history.GetFounding() })
	return id
}
