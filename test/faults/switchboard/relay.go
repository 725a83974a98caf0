package switchboard

import (
	"context"
	"net"
)

func (s *Switchboard) putThrough(caller net.Conn, to, address string) {
	defer caller.Close()
	from := s.identify(caller)
	call := direction{from: from, to: to, ofCalls: true}
	if from == "" && !s.welcoming.Load() || !s.passes(call) || !s.passes(direction{from: from, to: to}) {
		return
	}
	callee, err := new(net.Dialer).DialContext(s.ctx, "tcp4", address)
	if err != nil {
		return
	}
	defer context.AfterFunc(s.ctx, func() { _, _ = caller.Close(), callee.Close() })()
	s.workers.Go(func() { s.relay(callee, caller, call, direction{from: to, to: from}) })
	s.relay(caller, callee, call, direction{from: from, to: to})
}

func (s *Switchboard) relay(source, sink net.Conn, call, d direction) {
	defer sink.Close()
	buffer := make([]byte, 64<<10)
	for {
		n, readErr := source.Read(buffer)
		if !s.passes(call) || !s.passes(d) {
			return
		}
		if _, err := sink.Write(buffer[:n]); err != nil || readErr != nil {
			return
		}
	}
}

// passes waits out any cut, and reports whether the connection goes on.
func (s *Switchboard) passes(d direction) bool {
	s.mutex.Lock()
	c := s.cuts[d]
	s.mutex.Unlock()
	if c == nil {
		return true
	}
	select {
	case <-c.ended:
		return !c.dropped
	case <-s.ctx.Done():
		return false
	}
}
