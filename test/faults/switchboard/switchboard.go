// Package switchboard partitions processes on one machine, without privileges.
//
// It stands as a TCP proxy in front of each process, and asks Linux which
// process is calling. A cut holds bytes back and closes nothing, which is what
// lost packets look like above TCP: silence, and after healing a late flood.
package switchboard

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Switchboard connects the parties that were added to it.
type Switchboard struct {
	ctx     context.Context
	workers sync.WaitGroup

	welcoming atomic.Bool

	mutex   sync.Mutex
	parties map[string]func() (pid int)
	cuts    map[direction]*cut

	// holders is the last search of the parties' descriptors, and when it began.
	holders struct {
		sync.Mutex
		searched time.Time
		byTarget map[string]string
	}
}

type cut struct {
	ended   chan struct{}
	dropped bool // what was held back is lost; set before ended is closed
}

// A direction is that of bytes, or else that in which a connection was made.
type direction struct {
	from, to string
	ofCalls  bool
}

// New returns a switchboard that works until ctx is done.
func New(ctx context.Context) *Switchboard {
	return &Switchboard{ctx: ctx, parties: map[string]func() int{}, cuts: map[direction]*cut{}}
}

// Wait returns once ctx is done and every connection is closed.
func (s *Switchboard) Wait() { s.workers.Wait() }

// Add takes calls for a party at its public address, and puts them through to
// its private one. The party may restart, so its pid is asked for anew each time.
func (s *Switchboard) Add(name, public, private string, pid func() int) error {
	listener, err := new(net.ListenConfig).Listen(s.ctx, "tcp4", public)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.parties[name] = pid
	context.AfterFunc(s.ctx, func() { _ = listener.Close() })
	s.workers.Go(func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			s.workers.Go(func() { s.putThrough(caller, name, private) })
		}
	})
	return nil
}

// Welcome puts through the calls of processes that are no party yet, until end
// is called. No cut applies to them, which is why they are otherwise turned away.
func (s *Switchboard) Welcome() (end func()) {
	s.welcoming.Store(true)
	return func() { s.welcoming.Store(false) }
}

// Cut holds back what one party sends to another, whichever of them called.
func (s *Switchboard) Cut(from, to string) { s.cut(direction{from: from, to: to}) }

// CutCalls holds back all on the connections that one party makes to another, as a firewall would.
// Those that the other makes go on.
func (s *Switchboard) CutCalls(caller, callee string) {
	s.cut(direction{from: caller, to: callee, ofCalls: true})
}

func (s *Switchboard) cut(d direction) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.cuts[d] == nil {
		s.cuts[d] = &cut{ended: make(chan struct{})}
	}
}

// Heal ends every cut, and delivers what was held back.
func (s *Switchboard) Heal() { s.endCuts(func(*cut) {}) }

// Drop ends every cut, and breaks the connections on which bytes were held back.
func (s *Switchboard) Drop() { s.endCuts(func(c *cut) { c.dropped = true }) }

func (s *Switchboard) endCuts(mark func(*cut)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, c := range s.cuts {
		mark(c)
		close(c.ended)
	}
	clear(s.cuts)
}
