package files_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// A shard's time never falls, so it stands still until the clocks have caught up.
func TestAnAbandonedRequestUndoesNothingAfterTheClocksWereSetBack(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const name = "default/name"
		putText(c, "default/old", "old")
		c.Processes["meta-1"].SetSkew(-time.Hour)
		c.Sleep(20 * time.Second)
		abandoned, awaited := c.Abandoned(), c.Awaited()
		putText(c, name, "newer")
		err := changeIn(abandoned, c, textRequest(catalog.Verb_VERB_PUT, name, "late", ""))
		c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, name) == "newer", "a late put got %v", err)
		c.Must(changeIn(abandoned, c, textRequest(catalog.Verb_VERB_PUT, "default/old", "latest", "")))
		c.Must(changeIn(awaited, c, textRequest(catalog.Verb_VERB_PUT, name, "awaited", "")))
	})
}

// departed is a sender that left as soon as it had sent its request.
type departed struct{ age func() time.Duration }

func (d departed) Ages() (first, last time.Duration) { return d.age(), d.age() }
func (departed) Left() bool                          { return true }

func departingNow(c *rig.Cluster) context.Context {
	sent := c.Runtime.Elapsed()
	return sender.With(context.Background(), departed{func() time.Duration { return c.Runtime.Elapsed() - sent }})
}

// Commands that share a log entry bring back the same time, though no clock is wrong.
func TestOneTimeHeardTwiceShedsNoWrite(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const name = "default/playlist"
		putText(c, name, "first")
		for range 2 {
			c.Meta.NoteTime(1, c.Runtime.Now().UnixNano(), c.Runtime.Elapsed())
		}
		c.Sleep(20 * time.Millisecond)
		putText(c, name, "second")
		c.Sleep(50 * time.Millisecond)
		last := departingNow(c)
		c.Sleep(2 * time.Second)
		c.Must(changeIn(last, c, textRequest(catalog.Verb_VERB_PUT, name, "last", "")))
	})
}

// The gateway has had no time to hear that the shard's time stands still.
func TestAnAbandonedRequestUndoesNothingJustAsTheClocksAreSetBack(t *testing.T) {
	knownbug.Open(t, "set-back-clocks-admit-late-requests")
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const name = "default/name"
		putText(c, name, "old")
		c.Processes["meta-1"].SetSkew(-time.Hour)
		c.Sleep(50 * time.Millisecond)
		abandoned := departingNow(c)
		c.Sleep(300 * time.Millisecond)
		putText(c, name, "newer")
		err := changeIn(abandoned, c, textRequest(catalog.Verb_VERB_PUT, name, "late", ""))
		c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, name) == "newer", "a late put got %v", err)
	})
}
