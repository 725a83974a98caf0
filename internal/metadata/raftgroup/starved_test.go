package raftgroup_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/raftgroup"
)

// The whole machine stands still again and again, each time for long enough that the leader holds its commands.
func TestHeldCommandsCommitInTheirOrderOnAStarvedMachine(t *testing.T) {
	play(t, 3, func(c *cluster) {
		leader := c.settle(c.nodes...)
		c.sleep(time.Second)
		var sent, saved []string
		starved := true
		leader.process.Go(func() {
			for ; starved; task.Sleep(context.Background(), leader.process, 10*time.Millisecond) {
				var proposals []raftgroup.Proposal
				for range 3 {
					command := fmt.Sprint(len(sent))
					sent = append(sent, command)
					proposals = append(proposals, raftgroup.Proposal{Group: theGroup, Command: []byte(command), Done: func(result any, err error) {
						c.check(err == nil && result == command, "proposed %s, and got %v, %v", command, result, err)
						saved = append(saved, command)
					}})
				}
				leader.host.ProposeAll(proposals)
			}
		})
		for range 10 {
			before := len(sent)
			for _, n := range c.nodes {
				n.process.Pause()
			}
			c.sleep(c.world.Between(600*time.Millisecond, 3*time.Second))
			for _, n := range c.nodes {
				n.process.Resume()
			}
			c.sleep(50 * time.Millisecond)
			c.check(len(saved) > before, "no new command was committed between two pauses")
		}
		starved = false
		c.sleep(time.Second)
		list, err := c.read(leader)
		c.must(err)
		c.check(slices.Equal(list, sent), "the list is %v", list)
		c.checkTime(leader, 0)
	})
}
