package raftgroup

import (
	"context"
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"fernhill.example/quarry/internal/base/kv"
)

var errPageRefused = errors.New("the replica does not expect this page of a snapshot")

func (p *Page) wellFormed() bool {
	s := p.State
	return p.Term > 0 && p.Term <= maxCounter &&
		(s == nil || s.Index > 0 && s.Index <= maxCounter && s.Term > 0 && s.Term <= p.Term && !s.Dropped && membersOf(s).valid())
}

func (h *Host) receivePage(_ context.Context, page *Page) (*PageReceipt, error) {
	if !h.isPeer(page.From) || !page.wellFormed() || !h.enter() {
		return nil, errPageRefused
	}
	defer h.leave()
	var slot uint32
	g := h.group(page.Group)
	var repeat bool
	if g.do(func() { repeat, slot = g.incoming.has(page), g.expectPage(page) }); repeat {
		return &PageReceipt{}, nil // Its first receipt was lost.
	} else if slot == 0 {
		return nil, errPageRefused
	}
	if err := h.checkPage(page); err != nil {
		h.halt(&HaltError{Group: page.Group, What: "a snapshot", Cause: err})
		return nil, errPageRefused
	}
	batch := h.config.Store.NewBatch()
	keys := kv.WriterWithin(batch, slotPrefix(g.id, slot))
	for _, pair := range page.Pairs {
		keys.Set(pair.Key, pair.Value)
	}
	batch.Commit()
	if !g.do(func() { g.pageStored(page) }) {
		g.applier.discard(slot)
		return nil, errPageRefused
	}
	return &PageReceipt{}, nil
}

// expectPage returns the slot that the page belongs in, or zero.
func (g *group) expectPage(page *Page) uint32 {
	if page.Term < g.known.term || g.writes.installing() || page.State != nil && g.answersUnseen(page.State.Index-1, page.Term) || !g.gateRecovery(page.From, page.Recovery) {
		return 0
	}
	return g.incoming.expect(page)
}

// pageStored offers a complete snapshot to the library, which takes it only
// if the log does not already reach that far.
func (g *group) pageStored(page *Page) {
	slot := g.incoming.stored(page, g.ticks)
	if page.State == nil {
		return
	}
	if !g.gateRecovery(page.From, page.Recovery) { // The replica may have changed while the page was stored.
		g.incoming.abandon()
		return
	}
	page.State.Slot = slot
	restored := g.known.restored
	g.step(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(page.From), To: new(g.self), Term: new(page.Term),
		Snapshot: toRaftSnapshot(page.State),
	})
	g.drain()
	if g.known.restored != restored {
		g.incoming.keep()
	} else {
		g.incoming.abandon()
	}
}

func (a *applier) discard(slot uint32) {
	batch := a.store.NewBatch()
	deleteSlot(batch, a.group.id, slot)
	batch.Commit()
}

// install switches to a received snapshot. The store goes first: a log that is
// behind it can be reset at Open, but one that is ahead of it has a gap.
func (a *applier) install(state *State) bool {
	g := a.group
	batch := a.store.NewBatch()
	if a.state.Index > 0 {
		deleteSlot(batch, g.id, a.state.Slot)
	}
	writeState(batch, g.id, state)
	a.replaceState(batch)
	a.state = state
	a.storedIndex.Store(state.Index)
	if err := a.startMachine(); err != nil {
		g.host.halt(err)
		return false
	}
	g.logger.Info("installed a snapshot", "index", state.Index)
	g.do(func() { g.installed(state, a.history) })
	return true
}
