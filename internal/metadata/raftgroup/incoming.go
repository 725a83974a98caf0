package raftgroup

import "sync/atomic"

// incomingSnapshot follows the pages of the snapshot that a replica is receiving. They fill
// a slot of their own (see keys.go), which is deleted unless the snapshot is installed.
type incomingSnapshot struct {
	applier  *applier
	lastSlot *atomic.Uint32 // the host's

	slot     uint32 // zero if there is no such snapshot
	transfer uint64
	nextPage uint64
	pageTick int
	storing  bool // a page is being written, outside the group's mutex
}

// expect returns the slot that a page belongs in, or zero if it is out of turn.
// The first page of another transfer replaces the snapshot so far.
func (in *incomingSnapshot) expect(page *Page) uint32 {
	if in.storing {
		return 0
	}
	if page.Number == 0 && page.Transfer != in.transfer {
		in.abandon()
		in.slot, in.transfer, in.nextPage, in.pageTick = in.lastSlot.Add(1), page.Transfer, 0, 0
	}
	if in.slot == 0 || page.Transfer != in.transfer || page.Number != in.nextPage {
		return 0
	}
	in.storing = true
	return in.slot
}

// has reports whether a page of the snapshot that is being received is in the store already.
func (in *incomingSnapshot) has(page *Page) bool {
	return in.slot != 0 && page.Transfer == in.transfer && page.Number < in.nextPage
}

// stored notes that the expected page is in the store, and returns its slot.
func (in *incomingSnapshot) stored(page *Page, now int) uint32 {
	in.storing, in.nextPage, in.pageTick = false, page.Number+1, now
	return in.slot
}

// keep lets go of a complete snapshot, whose slot will become the live one.
func (in *incomingSnapshot) keep() { in.slot = 0 }

func (in *incomingSnapshot) expire(now int) {
	if !in.storing && now-in.pageTick > abandonTicks {
		in.abandon()
	}
}

func (in *incomingSnapshot) abandon() {
	if in.slot != 0 {
		in.applier.submit(job{discard: in.slot})
		in.slot = 0
	}
}
