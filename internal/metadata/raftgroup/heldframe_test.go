package raftgroup_test

import (
	"bytes"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// markedLoner gives a group of one an identity. No peer can then make up for what its log loses, and it leads only
// on a log that has reached its mark. The result reports whether it has called its folder old since the last call.
func markedLoner(c *cluster) (only *node, seemedOld func() bool) {
	only, log := c.nodes[0], &bytes.Buffer{}
	c.crash(only)
	only.identity, only.logger = c.world.NewDisk(), slog.New(slog.NewTextHandler(log, nil))
	c.start(only)
	c.sleep(time.Second) // Both groups elect.
	return only, func() bool {
		defer log.Reset()
		return strings.Contains(log.String(), "the folder is older")
	}
}

func (c *cluster) cutPower(n *node) {
	c.crash(n)
	n.identity.Crash()
}

// Either disk may be the slower one, and keeps any sectors of what it had not synced. Some frames are
// too large for the marks, segments end all the time, and the power also fails during the start.
func TestNoPowerCutLosesAWriteOrMakesAFolderLookOld(t *testing.T) {
	play(t, 1, func(c *cluster) {
		only, seemedOld := markedLoner(c)
		old := c.backUp(only)
		c.save(only, 2, 0)
		for round := range 40 {
			only.disk.LongestSync, only.identity.LongestSync = c.world.Between(0, 6*time.Millisecond), c.world.Between(0, 6*time.Millisecond)
			process := only.process
			task.All(c.director, func() {
				for process.Alive() {
					_, _ = c.propose(only, []int{0, 700, 700, 1100 << 10}[c.world.Rand().IntN(3+round%20/19)]) // It notes those that are saved.
				}
			}, func() {
				c.sleep(c.world.Between(0, 20*time.Millisecond))
				if c.world.Chance(0.7) {
					c.cutPower(only)
				} else {
					only.process.Kill()
					only.store = only.store.Crash()
				}
			})
			if disk, store := only.disk, only.store; c.world.Chance(0.3) { // A torn mark must leave the one before.
				old()
				c.start(only)
				c.check(seemedOld(), "an old folder looks current")
				c.cutPower(only)
				only.disk, only.store = disk, store
			}
			if c.world.Chance(0.3) {
				task.All(c.director, func() { c.start(only) }, func() {
					c.sleep(c.world.Between(time.Nanosecond, 12*time.Millisecond))
					c.cutPower(only)
				})
			}
			c.start(only)
			c.check(!seemedOld(), "a current folder looks old")
			c.converge(only)
		}
	})
}

func TestTheMarksFinishOneFrameAndNoMore(t *testing.T) {
	play(t, 1, func(c *cluster) {
		c.segmentBytes = 1 << 20
		only, seemedOld := markedLoner(c)
		startOn := func(folder func()) {
			c.cutPower(only)
			folder()
			c.start(only)
			c.sleep(3 * time.Second)
		}
		oneBehind := c.backUp(only)
		c.save(only, 1, 0)
		startOn(func() { c.wipe(only) })
		startOn(oneBehind)
		c.check(!seemedOld(), "the frame did not outlast a start on an empty folder")
		c.converge(only)

		twoBehind := c.backUp(only)
		c.save(only, 2, 0)
		startOn(twoBehind)
		c.check(seemedOld() && !only.leads(), "a folder that lacks two frames looks current")
	})
}

func TestLogAndMarksAreSyncedAtOnce(t *testing.T) {
	play(t, 1, func(c *cluster) {
		const fsync = 100 * time.Millisecond
		c.segmentBytes = 16 << 20
		only, _ := markedLoner(c)
		only.disk.ShortestSync, only.disk.LongestSync = fsync/2, fsync/2
		only.identity.ShortestSync, only.identity.LongestSync = fsync, fsync
		var took []time.Duration
		for _, bytes := range []int{0, 0, 0, 0, 0, 1000 << 10} {
			began := c.world.Elapsed()
			c.save(only, 1, bytes)
			took = append(took, c.world.Elapsed()-began)
		}
		c.check(slices.Min(took) >= fsync && slices.Max(took) < fsync*3/2, "commits took %v", took)
	})
}
