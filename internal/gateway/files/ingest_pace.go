package files

import (
	"sync"
	"time"
)

// A shipper's request touches several shards, so a round of its own costs the cluster more CPU than its bytes do. And
// shippers gather records for a second before they send, so a few more milliseconds are nothing to them.
const (
	// Between these two rates, in steps a second, the pace rises from nothing to ingestPace. A request takes one or two steps.
	lightIngest, heavyIngest = 100, 300
	ingestPace               = 4 * time.Millisecond
)

func ingestPaceAt(load float64, _ time.Duration) time.Duration {
	return time.Duration(shareOfWay(load, lightIngest, heavyIngest) * float64(ingestPace))
}

// noteQueue has the writes that are notes. They leave with the next commits of any batch, and so wait for no store.
type noteQueue struct {
	mu      sync.Mutex
	waiting []stagedWrite
}

func (q *noteQueue) add(note stagedWrite) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, note)
}

func (q *noteQueue) take() (notes []stagedWrite) {
	q.mu.Lock()
	defer q.mu.Unlock()
	notes, q.waiting = q.waiting, nil
	return notes
}
