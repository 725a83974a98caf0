package appends

import (
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/flow"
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
		covered := notice == 0 || w.request.leastNotice <= notice
		if covered {
			notes = append(notes, w)
		}
		return covered
	})
	return notes
}

// CommitIfCrowded is Commit for a change that has no bytes to store, such as a delete. A round of its own costs the meta nodes
// and witnesses about as much as a whole batch does. So under a heavy load it joins the next batch. Otherwise this reports false.
func (s *Stager) CommitIfCrowded(key flow.Key, change Write) bool {
	if !s.small.pacer.crowded() {
		return false
	}
	r := newRequest([]Write{change})
	r.leastNotice = s.meta.NextNotice() // An earlier check of the time could stamp it with a time from before its request.
	s.serve(r, &s.small, key, CommandWeight*r.commandBytes)
	return true
}
