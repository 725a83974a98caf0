package httpserver

import (
	"container/list"
	"crypto/sha256"
	"errors"
	"net/http"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/flow"
)

// ffmpeg sends each version of a playlist on a connection of its own, and waits for no
// answer. If those uploads raced, an old version could be the one that stays. Only the
// order in which the connections were accepted tells which is the newest. So uploads of
// that kind, from one address to one path, are served in that order. One that turns up only
// after a later one has given up waiting for it is refused, and so is one whose body ends only then.
// So two of them never commit side by side.

const (
	// headWait is how long after its start a connection may still turn out to be such an upload.
	headWait = 2 * time.Second
	// turnWait is how long an upload waits for the bodies of earlier ones. Then it goes on, as any other would.
	turnWait = time.Minute
	// writtenKept outlasts a connection's handshake, its silence, its head and its wait for a turn.
	writtenKept = 3*headTime + 2*turnWait
)

// ErrOvertaken refuses a one-off upload that would undo a later one.
var ErrOvertaken = errors.New("an upload on a later connection has already replaced this one")

// isOneOff reports whether a request is an upload in chunks that ends its connection.
func isOneOff(r *http.Request) bool {
	return r.Method == http.MethodPut && r.Close && r.ContentLength < 0
}

// arrivals lists, for each client's address, the connections that have not sent a request
// yet or are busy with a one-off upload, in the order in which they were accepted.
type arrivals struct {
	mu        sync.Mutex
	byAddress map[flow.Key]*list.List
	count     uint64
	// written has the number of the latest connection that wrote a target while an earlier one might still do so.
	written map[target]uint64
	// placed has the latest place, in the order of writes, of the uploads to a target whose heads came well after their connections.
	// A later connection's head may have come sooner, and must not be dropped for them.
	placed map[target]time.Time
}

// target is a path as one address writes it. A digest is short, however long the path is.
type target struct {
	address flow.Key
	path    [sha256.Size]byte
}

// arrival is one connection. Its fields are guarded by the mutex of all.
type arrival struct {
	all      *arrivals
	address  flow.Key
	accepted time.Time
	// number tells the order of the connections.
	number uint64
	// place is nil once it has left the list. Only the connection's goroutine changes it.
	place *list.Element
	// path is that of its upload, once that is known.
	path string
	// placed is as in arrivals, or zero. Only the connection's goroutine uses it.
	placed time.Time
	// started is set once it has had its turn, and whole once its body has ended and it may commit.
	started, whole bool
	// overtaken is set once a later upload to its path has ended, and may have taken effect.
	overtaken bool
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
	all.count++
	a.place, a.number = all.byAddress[address].PushBack(a), all.count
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

func (a *arrival) target() target { return target{a.address, sha256.Sum256([]byte(a.path))} }

// end follows a request, and is told the status of its answer, or zero for a 200 that is yet to be sent. 4xx means that nothing changed.
func (a *arrival) end(status int) {
	if a.started && status/100 == 4 {
		a.all.mu.Lock()
		a.started = false
		a.all.mu.Unlock()
	}
	if a.started && status < http.StatusMultipleChoices && !a.placed.IsZero() {
		a.all.notePlace(a.target(), a.placed)
	}
	a.leave()
}

func (all *arrivals) notePlace(written target, placed time.Time) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.placed == nil {
		all.placed = map[target]time.Time{}
	}
	all.placed[written] = later(all.placed[written], placed)
	time.AfterFunc(writtenKept, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		if !all.placed[written].After(placed) {
			delete(all.placed, written)
		}
	})
}

func (all *arrivals) placeOf(written target) time.Time {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.placed[written]
}

// noteWritten keeps the connections that this one has passed from undoing its upload.
func (a *arrival) noteWritten() {
	passed := false
	for place := a.place.Prev(); place != nil; place = place.Prev() {
		earlier := place.Value.(*arrival)
		earlier.overtaken = earlier.overtaken || earlier.path == a.path
		passed = passed || earlier.path == ""
	}
	if !passed {
		return
	}
	all, written, number := a.all, a.target(), a.number
	all.written[written] = max(all.written[written], number)
	time.AfterFunc(writtenKept, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		if all.written[written] == number {
			delete(all.written, written)
		}
	})
}

// endBody is called at the end of a body, which may have been so slow that later uploads stopped waiting.
func (a *arrival) endBody() error {
	if a.place == nil || !a.started {
		return nil
	}
	return await(func(asked time.Time) (changed <-chan struct{}, until time.Time, err error) {
		a.all.mu.Lock()
		defer a.all.mu.Unlock()
		changed, until, err = a.successor(asked)
		a.whole = changed == nil && err == nil
		return changed, until, err
	})
}

// Overtaken reports whether the reading of a request's body has failed with ErrOvertaken.
func Overtaken(r *http.Request) bool {
	s := sessionOf(r)
	return s != nil && errors.Is(s.body.err, ErrOvertaken)
}

func (a *arrival) leave() {
	if a.place == nil {
		return
	}
	a.all.mu.Lock()
	defer a.all.mu.Unlock()
	if a.started {
		a.noteWritten()
	}
	others := a.all.byAddress[a.address]
	if others.Remove(a.place); others.Len() == 0 {
		delete(a.all.byAddress, a.address)
	}
	a.place = nil
	close(a.changed)
}

// start takes an upload's turn, or refuses it, or says what to wait for and until when.
func (a *arrival) start(asked time.Time) (changed <-chan struct{}, until time.Time, err error) {
	a.all.mu.Lock()
	defer a.all.mu.Unlock()
	if changed, until, err = a.successor(asked); changed != nil || err != nil {
		return changed, until, err
	}
	changed, until = a.obstacle()
	a.started = changed == nil
	return changed, until, nil
}

// successor refuses an upload that a later one has replaced, or finds a later one that is under way.
func (a *arrival) successor(asked time.Time) (changed <-chan struct{}, until time.Time, err error) {
	if a.overtaken || a.all.written[a.target()] > a.number {
		return nil, time.Time{}, ErrOvertaken
	}
	for place := a.place.Next(); place != nil; place = place.Next() {
		if next := place.Value.(*arrival); next.started && next.path == a.path {
			if time.Since(asked) >= turnWait {
				return nil, time.Time{}, ErrOvertaken
			}
			return next.changed, asked.Add(turnWait), nil // It may yet fail.
		}
	}
	return nil, time.Time{}, nil
}

// obstacle finds the latest connection that is, or may be, an earlier upload to the same
// path. It returns nil if there is none, and otherwise until when to wait for it to change.
func (a *arrival) obstacle() (changed <-chan struct{}, until time.Time) {
	for place, now := a.place.Prev(), time.Now(); place != nil; place = place.Prev() {
		switch earlier := place.Value.(*arrival); {
		case earlier.path == a.path && earlier.whole: // Its commit has timeouts of its own.
			return earlier.changed, now.Add(turnWait)
		case now.Sub(a.accepted) >= turnWait:
		case earlier.path == a.path && !earlier.overtaken: // One that is can commit no more, however long it stays.
			return earlier.changed, a.accepted.Add(turnWait)
		case earlier.path == "" && now.Sub(earlier.accepted) < headWait:
			return earlier.changed, earlier.accepted.Add(headWait)
		}
	}
	return nil, time.Time{}
}

// AwaitTurn returns once the one-off uploads that must precede a request have ended. For any
// other kind of request that is at once. It fails if the request would undo one that must follow it.
func AwaitTurn(r *http.Request) error {
	s := sessionOf(r)
	if s == nil || s.arrival.place == nil {
		return nil
	}
	if err := await(s.arrival.start); err != nil {
		return err
	}
	s.conn.age.follow(s.arrival.all.placeOf(s.arrival.target()))
	return nil
}

// await repeats a step until it has nothing to wait for.
func await(step func(asked time.Time) (changed <-chan struct{}, until time.Time, err error)) error {
	for asked := time.Now(); ; {
		changed, until, err := step(asked)
		if changed == nil {
			return err
		}
		select {
		case <-changed:
		case <-time.After(time.Until(until)):
		}
	}
}
