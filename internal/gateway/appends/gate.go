package appends

import (
	"slices"

	"fernhill.example/quarry/internal/metadata/meta"
)

// Gate is something that must succeed before a request may commit. The request's bytes are stored meanwhile.
type Gate interface {
	IsOpen() bool
	// Wait returns nil once it is open, or why it never will be.
	Wait() error
}

// holdBack takes the requests whose gates are not open out of a batch that has been stored, and wakes them.
func holdBack(batch []planned, requests []*request, notice meta.Notice) []planned {
	var held []*request
	for _, r := range requests {
		if r != nil && r.gate != nil && !r.gate.IsOpen() {
			r.leastNotice, held = notice, append(held, r)
		}
	}
	if held != nil {
		batch = slices.DeleteFunc(batch, func(w planned) bool { return w.request.leastNotice != 0 })
	}
	for _, r := range held {
		r.done.Notify()
	}
	return batch
}
