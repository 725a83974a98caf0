package files_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// queuePlaylists returns the puts of versions "0" to "3", whose senders have left as ffmpeg does.
func queuePlaylists(c *rig.Cluster, name string, gap time.Duration) (puts []func() error) {
	for version := range 4 {
		ctx := c.Departed()
		puts = append(puts, func() error {
			return changeIn(ctx, c, textRequest(catalog.Verb_VERB_PUT, name, fmt.Sprint(version), ""))
		})
		c.Sleep(gap)
	}
	return puts
}

// A shard that has restarted must reckon with a setback, though every clock is right. Its answers take longer than the puts are apart.
func TestTheLastAbandonedPutStandsAfterAShardHasRestarted(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, time.Second} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
				const name = "default/playlist"
				putText(c, name, "old")
				c.CutPower("meta-1")
				c.Sleep(time.Second)
				puts := queuePlaylists(c, name, 60*time.Millisecond)
				c.Start("meta-1")
				c.Sleep(3 * time.Second)
				c.CommitDelay = delay
				for _, version := range []int{0, 1, 3} {
					c.Must(puts[version]())
				}
				err := puts[2]()
				c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, name) == "3", "an earlier put got %v", err)
			})
		})
	}
}

// overtaken is a sender that has left. Something else happens between the first two tries of its request.
type overtaken struct {
	sender.Sender
	between func()
}

func (o overtaken) Left() bool {
	o.between()
	return true
}

// The puts arrive while the gateway is paused, so it has not heard the shard since the restart.
func TestASecondTryIsNotDroppedForAnEarlierPut(t *testing.T) {
	for _, setback := range []time.Duration{0, 600 * time.Millisecond} {
		t.Run(fmt.Sprint(setback), func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
				const name = "default/playlist"
				putText(c, name, "old")
				c.CutPower("meta-1")
				c.Start("meta-1")
				c.Processes["meta-1"].SetSkew(-setback)
				c.Must(c.Repacker.Resume(context.Background())) // The shard notes the restart, and does not tell the time.
				paused := c.Departed()
				c.Freeze(8 * time.Second)
				after := func(wait time.Duration) sender.Sender {
					return sender.From(redate(paused, func(ages *sender.Ages) {
						age := ages.Most - wait
						*ages = sender.Ages{Most: age, Least: age, InTurn: age, Last: age}
					}))
				}
				put := func(s sender.Sender, text string) {
					c.Must(changeIn(sender.With(context.Background(), s), c, textRequest(catalog.Verb_VERB_PUT, name, text, "")))
				}
				put(after(2*time.Second), "first")
				put(overtaken{after(6 * time.Second), sync.OnceFunc(func() { put(after(4*time.Second), "earlier") })}, "last")
				c.Check(textOf(c, name) == "last", "an earlier put stands")
			})
		})
	}
}
