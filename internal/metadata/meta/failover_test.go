package meta_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/test/rig"
)

// The times are simulated, and so the same on every machine.
func TestALeaderThatFallsSilentPausesWritesBriefly(t *testing.T) {
	t.Parallel()
	const rounds, shards, longest = 40, 6, 2700 * time.Millisecond
	for name, cut := range map[string]func(c *rig.Cluster, victim, other string){
		"cut off": func(c *rig.Cluster, victim, other string) {
			c.Cut(victim, other)
			c.Cut(other, victim)
		},
		"deaf to its peers": func(c *rig.Cluster, victim, other string) {
			if strings.HasPrefix(other, "meta") {
				c.Cut(other, victim)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var pauses []time.Duration
			rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: shards}, func(c *rig.Cluster) {
				for round := range rounds {
					c.Runtime.Go(func() {
						c.Sleep(time.Second + time.Duration(c.Runtime.Random()%uint64(time.Second)))
						for other := range c.Processes {
							cut(c, fmt.Sprint("meta-", round%3+1), other)
						}
					})
					pauses = append(pauses, slowestAppend(c, 7*time.Second))
					c.Heal()
					c.Sleep(5 * time.Second) // The victim gets its shards back.
				}
			})
			slices.Sort(pauses)
			t.Log("shortest, median and longest:", pauses[0], pauses[rounds/2], pauses[rounds-1])
			if pauses[0] < time.Second/2 || pauses[rounds-1] > longest {
				t.Errorf("each fault must be felt, and none for over %v: %v", longest, pauses)
			}
		})
	}
}

func TestAFrozenLeaderPausesWritesForLessThanASecond(t *testing.T) {
	t.Parallel()
	const rounds = 12
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 6}, func(c *rig.Cluster) {
		for round := range rounds {
			victim := c.Processes[fmt.Sprint("meta-", round%3+1)]
			c.Runtime.Go(func() {
				c.Sleep(12*time.Second + time.Duration(c.Runtime.Random()%uint64(time.Second)))
				victim.Pause()
			})
			pause := slowestAppend(c, 16*time.Second)
			c.Check(pause > time.Second/3 && pause < time.Second, "in round %d, writes paused for %v", round, pause)
			victim.Resume()
		}
	})
}

// slowestAppend writes to every shard for a while.
func slowestAppend(c *rig.Cluster, length time.Duration) (slowest time.Duration) {
	ctx, cancel := c.Runtime.WithTimeout(context.Background(), length)
	defer cancel()
	task.Each(c.Runtime, c.Meta.Shards(), c.Meta.Shards(), func(i int) {
		name := c.NameIn(uint32(i + 1))
		task.Every(ctx, c.Runtime, 50*time.Millisecond, func() {
			began := c.Runtime.Elapsed()
			c.Must(c.Append(name, []byte("x")))
			slowest = max(slowest, c.Runtime.Elapsed()-began)
		})
	})
	return slowest
}
