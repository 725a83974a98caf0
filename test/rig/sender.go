package rig

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/task"
)

// Abandoned returns the context of a request that reaches the gateway now, and whose sender then leaves.
// The request lies unread until the script makes it.
func (c *Cluster) Abandoned() context.Context { return c.arrive(true) }

// Awaited is Abandoned for a request whose connection stays open.
func (c *Cluster) Awaited() context.Context { return c.arrive(false) }

// arrive lets a moment pass on either side, so that the order of requests is beyond doubt.
func (c *Cluster) arrive(leaves bool) context.Context {
	c.Sleep(time.Second)
	defer c.Sleep(time.Second)
	return sender.With(context.Background(), scriptedSender{c.Runtime, c.Runtime.Elapsed(), leaves})
}

type scriptedSender struct {
	rt     task.Runtime
	sentAt time.Duration
	left   bool
}

func (s scriptedSender) Ages() (first, last time.Duration) {
	return s.rt.Elapsed() - s.sentAt, s.rt.Elapsed() - s.sentAt
}

func (s scriptedSender) HeadAge() time.Duration { return s.rt.Elapsed() - s.sentAt }

func (scriptedSender) Leeway() time.Duration { return 0 }

func (scriptedSender) HeadLeeway() time.Duration { return 0 }

func (s scriptedSender) LeastAge() time.Duration { return s.HeadAge() }

func (s scriptedSender) Left() bool { return s.left }

// Freeze pauses the gateway, and with it the script, for a time.
func (c *Cluster) Freeze(pause time.Duration) {
	gateway := c.Processes["gateway-1"]
	c.Processes["repacker-1"].AfterFunc(pause, gateway.Resume)
	gateway.Pause()
	c.Sleep(time.Nanosecond)
}
