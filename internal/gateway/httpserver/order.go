package httpserver

import (
	"container/list"
	"net/http"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/flow"
)

// ffmpeg sends each version of a playlist on a connection of its own, and waits for no
// answer. If those uploads raced, an old version could be the one that stays. Only the
// order in which the connections were accepted tells which is the newest. So uploads of
// that kind, from one address to one path, are served in that order.

const (
	// headWait is how long after its start a connection may still turn out to be such an upload.
	headWait = 2 * time.Second
	// turnWait is how long an upload waits for earlier ones. Then it goes on, as any other would.
	turnWait = time.Minute
)

// isOneOff reports whether a request is an upload in chunks that ends its connection.
func isOneOff(r *http.Request) bool {
	return r.Method == http.MethodPut && r.Close && r.ContentLength < 0
}

// arrivals lists, for each client's address, the connections that have not sent a request
// yet or are busy with a one-off upload, in the order in which they were accepted.
type arrivals struct {
	mu        sync.Mutex
	byAddress map[flow.Key]*list.List
}

// arrival is one connection. Its fields are guarded by the mutex of all.
type arrival struct {
	all      *arrivals
	address  flow.Key
	accepted time.Time
	// place is nil once it has left the list. Only the connection's goroutine changes it.
	place *list.Element
	// path is that of its upload, once that is known.
	path string
	// changed is closed, and replaced, when its path becomes known or it leaves.
	changed chan struct{}
}

func (all *arrivals) add(address flow.Key) *arrival {
	a := &arrival{all: all, address: address, accepted: time.Now(), changed: make(chan struct{})}
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byAddress[address] == nil {
		all.byAddress[address] = list.New()
	}
	a.place = all.byAddress[address].PushBack(a)
	return a
}

// begin notes what a connection is for.
func (a *arrival) begin(r *http.Request) {
	if a.place == nil || !isOneOff(r) {
		a.leave()
		return
	}
	a.all.mu.Lock()
	defer a.all.mu.Unlock()
	close(a.changed)
	a.path, a.changed = r.URL.Path, make(chan struct{})
}

func (a *arrival) leave() {
	if a.place == nil {
		return
	}
	a.all.mu.Lock()
	defer a.all.mu.Unlock()
	others := a.all.byAddress[a.address]
	if others.Remove(a.place); others.Len() == 0 {
		delete(a.all.byAddress, a.address)
	}
	a.place = nil
	close(a.changed)
}

// obstacle finds the latest connection that is, or may be, an earlier upload to the same
// path. It returns nil if there is none, and otherwise until when to wait for it to change.
func (a *arrival) obstacle() (changed <-chan struct{}, until time.Time) {
	a.all.mu.Lock()
	defer a.all.mu.Unlock()
	for place, now := a.place.Prev(), time.Now(); place != nil && now.Sub(a.accepted) < turnWait; place = place.Prev() {
		switch earlier := place.Value.(*arrival); {
		case earlier.path == a.path:
			return earlier.changed, a.accepted.Add(turnWait)
		case earlier.path == "" && now.Sub(earlier.accepted) < headWait:
			return earlier.changed, earlier.accepted.Add(headWait)
		}
	}
	return nil, time.Time{}
}

// AwaitTurn returns once the one-off uploads that must precede a request have ended. For
// any other kind of request that is at once.
func AwaitTurn(r *http.Request) {
	s := sessionOf(r)
	if s == nil || s.arrival.place == nil {
		return
	}
	for changed, until := s.arrival.obstacle(); changed != nil; changed, until = s.arrival.obstacle() {
		select {
		case <-changed:
		case <-time.After(time.Until(until)):
		}
	}
}
