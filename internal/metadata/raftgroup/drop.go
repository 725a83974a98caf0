package raftgroup

import "slices"

// Has reports whether this node has a replica of a group.
func (h *Host) Has(group uint32) bool { return h.group(group) != nil }

// Drop stops this node's replica of a group that it has been removed from, and
// deletes it in the background; after a crash before that, it is back.
func (h *Host) Drop(group uint32) {
	g := h.group(group)
	g.do(func() {
		g.logger.Info("dropping the replica")
		g.drop()
	})
}

func (g *group) drop() {
	g.incoming.abandon()
	g.stop()
	g.applier.submit(job{drop: true})
}

func (a *applier) drop() {
	g := a.group
	batch := a.store.NewBatch()
	deleteSlot(batch, g.id, a.state.Slot)
	writeState(batch, g.id, &State{Dropped: true})
	a.replaceState(batch)
	if g.host.forget(g); g.startsAgain {
		g.host.startEmpty(g)
	}
}

// forget lets go of a replica whose keys are gone.
func (h *Host) forget(g *group) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.dropped[g.id] = true
	h.groups = slices.DeleteFunc(slices.Clone(h.groups), func(other *group) bool { return other == g })
}
