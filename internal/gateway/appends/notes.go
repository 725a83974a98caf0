package appends

import "sync"

// noteQueue has the writes without bytes. They leave with the next commits of any batch, and so wait for no store.
type noteQueue struct {
	mu      sync.Mutex
	waiting []planned
}

func (q *noteQueue) add(notes []planned) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, notes...)
}

func (q *noteQueue) take() (notes []planned) {
	q.mu.Lock()
	defer q.mu.Unlock()
	notes, q.waiting = q.waiting, nil
	return notes
}
