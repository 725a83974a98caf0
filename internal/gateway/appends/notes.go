package appends

import (
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/metadata/meta"
)

// noticeForNotes is how long after a notice a note may come and still be stamped by its check. A note's life has that much to spare.
const noticeForNotes = 100 * time.Millisecond

// noteQueue has the writes without bytes to store. They leave with the next commits of any batch, and so wait for no store.
type noteQueue struct {
	mu      sync.Mutex
	waiting []planned
}

func (q *noteQueue) add(notes []planned) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, notes...)
}

// take leaves those that need a later notice.
func (q *noteQueue) take(notice meta.Notice) (notes []planned) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = slices.DeleteFunc(q.waiting, func(w planned) bool {
		covered := notice == 0 || w.request.heldUnder <= notice
		if covered {
			notes = append(notes, w)
		}
		return covered
	})
	return notes
}
