package balance

import (
	"context"
	"time"
)

// After a burst, a program opens 2,000 connections a second at most. A handshake costs each end as much as twenty requests.
const dialGap, dialBurst = 500 * time.Microsecond, 100

// Dials spaces out a program's new connections. In a hiccup all of its connections are busy, and a pool would
// open one for each further request. Those handshakes would prolong the hiccup, and so bring more.
type Dials struct {
	// turn is held by the caller that is next, and guards due.
	turn chan struct{}
	due  time.Time
}

// NewDials returns Dials that hold nothing which needs closing.
func NewDials() *Dials { return &Dials{turn: make(chan struct{}, 1)} }

// Await reports whether a connection may be opened now. End ctx as soon as another has become free: that uses up no turn.
func (d *Dials) Await(ctx context.Context) bool {
	select {
	case d.turn <- struct{}{}:
		defer func() { <-d.turn }()
	case <-ctx.Done():
		return false
	}
	wait := max(time.Until(d.due), -dialBurst*dialGap)
	due := time.Now().Add(wait)
	if wait > 0 {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	if ctx.Err() != nil {
		return false
	}
	d.due = due.Add(dialGap)
	return true
}
