package files_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// A shard's time never falls, so it crawls until the clocks have caught up.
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
		last := c.Departed()
		c.Sleep(2 * time.Second)
		c.Must(changeIn(last, c, textRequest(catalog.Verb_VERB_PUT, name, "last", "")))
	})
}

// The gateway has had no time to hear that the shard's time stands still.
func TestAnAbandonedRequestUndoesNothingJustAsTheClocksAreSetBack(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const name = "default/name"
		putText(c, name, "old")
		c.Processes["meta-1"].SetSkew(-time.Hour)
		c.Sleep(50 * time.Millisecond)
		abandoned := c.Departed()
		c.Sleep(300 * time.Millisecond)
		putText(c, name, "newer")
		err := changeIn(abandoned, c, textRequest(catalog.Verb_VERB_PUT, name, "late", ""))
		c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, name) == "newer", "a late put got %v", err)
	})
}

// Each request arrives just after the clocks were set back, unheard of by the gateway. The setback may be
// shorter than the shard was idle, or be over before the request is made.
func TestNoSetbackLetsAnAbandonedRequestUndoALaterOne(t *testing.T) {
	const name = "default/name"
	lates := map[string]func() *files.Request{
		"put":    func() *files.Request { return textRequest(catalog.Verb_VERB_PUT, name, "late", "") },
		"delete": func() *files.Request { return &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: name} },
		"rename": func() *files.Request {
			return &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: "default/other", Destination: name}
		},
	}
	for _, setback := range []time.Duration{time.Second, 5 * time.Second, time.Hour} {
		t.Run(fmt.Sprint(setback), func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 2}, func(c *rig.Cluster) {
				putText(c, "default/other", "other")
				skew := time.Duration(0)
				for _, verb := range slices.Sorted(maps.Keys(lates)) {
					for _, wait := range []time.Duration{0, 10 * time.Second} {
						putText(c, name, "old")
						c.Sleep(1500 * time.Millisecond)
						skew -= setback
						for i := range 3 {
							c.Processes[fmt.Sprint("meta-", i+1)].SetSkew(skew)
						}
						c.Sleep(400 * time.Millisecond)
						abandoned := c.Departed()
						c.Sleep(300 * time.Millisecond)
						putText(c, name, "newer")
						c.Sleep(wait)
						err := changeIn(abandoned, c, lates[verb]())
						c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, name) == "newer", "a %s that was %v late got %v", verb, wait, err)
					}
				}
			})
		})
	}
}

// So ffmpeg's last playlist stands, although it does not wait for answers.
func TestAbandonedRequestsKeepTheirOrderWhileTheClocksCatchUp(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const name = "default/playlist"
		putText(c, name, "old")
		c.Processes["meta-1"].SetSkew(-time.Hour)
		c.Sleep(20 * time.Second)
		var senders []context.Context
		for range 4 {
			senders = append(senders, c.Departed())
			c.Sleep(200 * time.Millisecond)
		}
		c.Sleep(3 * time.Second)
		for _, i := range []int{0, 1, 3} {
			c.Must(changeIn(senders[i], c, textRequest(catalog.Verb_VERB_PUT, name, fmt.Sprint(i), "")))
		}
		err := changeIn(senders[2], c, textRequest(catalog.Verb_VERB_PUT, name, "2", ""))
		c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, name) == "3", "an earlier put got %v", err)
	})
}

func TestAGatewayThatFreezesAfterItsCheckUndoesNothingWhileTheClocksCatchUp(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const name = "default/name"
		putText(c, name, "old")
		c.Processes["meta-1"].SetSkew(-time.Hour)
		c.Sleep(20 * time.Second)
		late := c.AbandonedAfterACheck(func() { putText(c, name, "newest") })
		putText(c, name, "newer")
		err := changeIn(late, c, textRequest(catalog.Verb_VERB_PUT, name, "late", ""))
		c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, name) == "newest", "a late put got %v", err)
	})
}

func TestABusyFileCanBeReplacedWhileTheClocksCatchUp(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const name = "default/log"
		putText(c, name, "old")
		c.Processes["meta-1"].SetSkew(-time.Hour)
		task.Each(c.Runtime, 4, 4, func(i int) {
			for range 20 {
				if i == 0 {
					putText(c, name, "new")
				} else {
					c.Must(c.Append(name, []byte("x")))
				}
			}
		})
	})
}
