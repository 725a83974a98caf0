package rig

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/base/sender"
)

// AbandonedAfterACheck returns the context of a request whose gateway finds its sender there, and
// then stands still for some seconds. Meanwhile the sender leaves, and something else happens.
func (c *Cluster) AbandonedAfterACheck(meanwhile func()) context.Context {
	s := &frozenSender{Sender: sender.From(c.Awaited()), freeze: func() {
		c.Sleep(3 * time.Second)
		meanwhile()
		c.Sleep(time.Second)
	}}
	return sender.With(context.Background(), s)
}

type frozenSender struct {
	sender.Sender
	freeze func()
	left   bool
}

func (s *frozenSender) Left() bool {
	if s.left {
		return true
	}
	s.left = true
	s.freeze()
	return false
}
