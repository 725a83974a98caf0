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

// Awaited is Abandoned for a request whose connection stays open, and which never counts as stalled, as one that waits in a pipeline.
func (c *Cluster) Awaited() context.Context { return c.arrive(false) }

// Departed is Abandoned without a moment on either side.
func (c *Cluster) Departed() context.Context {
	return sender.With(context.Background(), scriptedSender{c.Runtime, c.Runtime.Elapsed(), true})
}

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

func (s scriptedSender) Ages() sender.Ages {
	age := s.rt.Elapsed() - s.sentAt
	return sender.Ages{Most: age, Least: age, InTurn: age, Last: age}
}

func (scriptedSender) Progress() time.Duration { return 0 }

func (s scriptedSender) Left() bool { return s.left }

// BehindAProxy returns the context of a request that reaches the gateway now, on a connection that stays open whatever its
// client does. Any time that passes between its steps counts as it does in a real gateway.
func (c *Cluster) BehindAProxy() context.Context {
	s := &proxiedSender{scriptedSender: scriptedSender{rt: c.Runtime, sentAt: c.Runtime.Elapsed()}}
	s.stalls.Resume(s.sentAt)
	return sender.With(context.Background(), s)
}

type proxiedSender struct {
	scriptedSender
	stalls sender.Stalls
}

func (s *proxiedSender) Ages() sender.Ages {
	ages := s.scriptedSender.Ages()
	ages.Held = s.stalls.Held(s.rt.Elapsed())
	return ages
}

func (s *proxiedSender) Progress() time.Duration { return s.stalls.Progress(s.rt.Elapsed()) }

func (s *proxiedSender) NoteReading() { s.stalls.NoteReading() }

// Freeze pauses the gateway, and with it the script, for a time.
func (c *Cluster) Freeze(pause time.Duration) {
	gateway := c.Processes["gateway-1"]
	c.Processes["repacker-1"].AfterFunc(pause, gateway.Resume)
	gateway.Pause()
	c.Sleep(time.Nanosecond)
}
