package balance

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// After a burst, a program opens 1,000 connections a second at most. A handshake costs each end as much as twenty requests.
	dialGap, dialBurst = time.Millisecond, 200 * time.Millisecond
	// The gap grows by as much again for every dialsPerGap that are under way, as one end is then short of CPU.
	// One that is never answered counts for longestDial.
	dialsPerGap, longestDial = 16, time.Second
)

// Dials spaces out a program's new connections. In a hiccup all of its connections are busy, and a pool would
// open one for each further request. Those handshakes would prolong the hiccup, and so bring more.
type Dials struct {
	// turn is held by the caller that is next, and guards due.
	turn     chan struct{}
	due      time.Time
	underWay atomic.Int64
}

// NewDials returns Dials that hold nothing which needs closing.
func NewDials() *Dials { return &Dials{turn: make(chan struct{}, 1)} }

// Await waits until a connection may be opened, and returns what to call after its handshake. It returns
// nil once ctx ends, which that should as soon as another connection has become free. That uses up no turn.
func (d *Dials) Await(ctx context.Context) (done func()) {
	select {
	case d.turn <- struct{}{}:
		defer func() { <-d.turn }()
	case <-ctx.Done():
		return nil
	}
	wait := max(time.Until(d.due), -dialBurst)
	due := time.Now().Add(wait)
	if wait > 0 {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	d.due = due.Add(dialGap * time.Duration(1+d.underWay.Add(1)/dialsPerGap))
	end := func() { d.underWay.Add(-1) }
	timer := time.AfterFunc(longestDial, end)
	return func() {
		if timer.Stop() {
			end()
		}
	}
}
