package raftgroup_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/raftgroup"
)

// Each node offers a stream of commands, most of which wait for a round trip, while the group shrinks to one and grows again.
func TestHeldCommandsSurviveHandoversAndMoves(t *testing.T) {
	play(t, 3, func(c *cluster) {
		c.settle(c.nodes...)
		var outcomes []error
		unanswered, offering := 0, true
		for _, n := range c.nodes {
			n.process.Go(func() {
				for ; offering; task.Sleep(context.Background(), n.process, c.world.Between(0, 20*time.Millisecond)) {
					number := len(outcomes)
					outcomes, unanswered = append(outcomes, nil), unanswered+1
					n.host.ProposeAll([]raftgroup.Proposal{{
						Group: theGroup, Command: fmt.Append(nil, number), Dated: number%4 != 0,
						Done: func(_ any, err error) { outcomes[number], unanswered = err, unanswered-1 },
					}})
				}
			})
		}
		for _, n := range c.nodes {
			c.takeLead(n, c.nodes...)
			n.process.Pause()
			c.sleep(c.world.Between(100*time.Millisecond, 1500*time.Millisecond))
			n.process.Resume()
			c.reconcileTo(n)
			before := len(outcomes)
			c.sleep(300 * time.Millisecond)
			c.check(slices.Contains(outcomes[before:len(outcomes)-9], nil), "a group of one commits nothing")
			c.reconcileTo(c.nodes...)
		}
		offering = false
		c.sleep(3 * time.Second)
		c.check(unanswered == 0, "%d commands have no answer", unanswered)
		view, err := c.settle(c.nodes...).host.Peek(theGroup)
		c.must(err)
		defer view.Close()
		applied := make([]int, len(outcomes))
		for _, command := range readList(view) {
			if number, err := strconv.Atoi(command); err == nil { // A move ends with an empty one.
				applied[number]++
			}
		}
		for number, err := range outcomes {
			count := applied[number]
			c.check(count == 1 && err == nil || count == 0 && err != nil || count == 1 && errors.Is(err, raftgroup.ErrUnknown), "a command got %v, and was applied %d times", err, count)
		}
	})
}
