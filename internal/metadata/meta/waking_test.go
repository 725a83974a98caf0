package meta_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// One meta node is down, so the leader keeps the lead. The write reaches it before any word from the third.
func TestAWriteThatMeetsALeaderAsItWakesGetsTheRightTime(t *testing.T) {
	// Only after a short pause is the write so quick that nothing but the leader's heartbeat holds it back.
	for _, pause := range []time.Duration{1500 * time.Millisecond, 2 * time.Second, 3 * time.Second, 5 * time.Second, 10 * time.Second, time.Minute} {
		t.Run(pause.String(), func(t *testing.T) { writeAsTheLeaderWakes(t, pause) })
	}
}

func writeAsTheLeaderWakes(t *testing.T, pause time.Duration) {
	const ttl = 5 * time.Minute
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 3}, func(c *rig.Cluster) {
		c.Sleep(10 * time.Second)
		var names []string
		for _, id := range c.Meta.Roster().Groups[1].Replicas {
			names = append(names, c.Meta.Roster().NodeByID(id).Name)
		}
		leader, follower, down := names[0], names[1], names[2]
		c.CutPower(down)
		c.Sleep(10 * time.Second)
		c.Cut(follower, leader)
		resume := c.Processes[leader].Suspend()
		c.Sleep(pause)
		resume()
		written := c.Runtime.Now()
		putting := task.Start(c.Runtime, func() (*catalog.Info, error) {
			return c.Files.Change(context.Background(), &files.Request{
				Verb: catalog.Verb_VERB_PUT, Name: c.NameIn(1), Body: strings.NewReader(""), Expiry: &entry.Expiry{Ttl: int64(ttl)},
			})
		})
		c.Sleep(600 * time.Millisecond)
		c.Heal()
		info, err := putting.Result()
		c.Must(err)
		lives := time.Unix(0, info.ExpiresAt).Sub(written)
		c.Check(lives > ttl-time.Second, "a file that was written for %v is to live for %v", ttl, lives)
	})
}
