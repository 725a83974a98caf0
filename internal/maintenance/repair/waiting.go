package repair

import (
	"cmp"
	"slices"
)

// mostWaiting bounds the repairs that one scan leads to, and so its memory, at
// a few MiB. It is several times what a shard has on one store of a large cluster.
const mostWaiting = 1 << 17

// waitingList holds slabs to repair by their ids alone: a record may be hours old by its turn.
type waitingList []waiter

type waiter struct {
	slab              uint64
	failuresTolerated int
}

func (l *waitingList) add(p checkedSlab) {
	if *l = append(*l, waiter{p.slab.Id, p.failuresTolerated()}); len(*l) == 2*mostWaiting {
		l.order()
	}
}

// order puts first those that tolerate the fewest failures, and leaves the safest to the next scan.
func (l *waitingList) order() {
	slices.SortFunc(*l, func(a, b waiter) int {
		return cmp.Or(cmp.Compare(a.failuresTolerated, b.failuresTolerated), cmp.Compare(a.slab, b.slab))
	})
	*l = (*l)[:min(len(*l), mostWaiting)]
}

func (l *waitingList) take(most int) (slabs []uint64) {
	for ; len(*l) > 0 && len(slabs) < most; *l = (*l)[1:] {
		slabs = append(slabs, (*l)[0].slab)
	}
	return slabs
}
