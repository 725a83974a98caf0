package meta_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

func cutFromTheShardsLeader(c *rig.Cluster) (leader string) {
	leader = c.Meta.Roster().NodeByID(c.Meta.Roster().Groups[1].Replicas[0]).Name
	c.Cut("gateway-1", leader)
	return leader
}

func TestScansAndWatchesGoThroughAFollower(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		const name, pieces = "default/log", catalog.MaxPage + 100
		c.CutPower("repacker-1") // The layout must stay long.
		c.Scatter(name, pieces)
		c.Sleep(5 * time.Second)
		cutFromTheShardsLeader(c)
		forwarded := map[string]bool{}
		c.Overhear = func(_ string, request, _ rpc.Message) {
			if r, ok := request.(*meta.ForwardedRequest); ok {
				forwarded[r.Route] = true
			}
		}
		var followed bytes.Buffer
		c.Runtime.Go(func() {
			_, _ = c.Files.Follow(context.Background(), name, 0, func(*catalog.Info) error { return nil }, &followed)
		})
		c.Until("the old bytes", 10*time.Second, func() bool { return followed.Len() == pieces })
		for i := range 3 {
			c.Sleep(7 * time.Second)
			c.Must(c.Append(name, []byte{2}))
			c.Until("the new byte", time.Second, func() bool { return followed.Len() == pieces+i+1 })
		}
		c.Check(forwarded["meta.scan"] && forwarded["meta.watch"], "forwarded were %v", forwarded)
	})
}

// The second hop fails in either direction, or its nodes pause, while appends are on their way.
func TestAForwardedAppendIsAppliedOnce(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		const name, writers = "default/log", 3
		c.Must(c.Append(name, []byte("\n")))
		c.Sleep(5 * time.Second)
		outcomes, over := map[string]error{}, false
		task.All(c.Runtime, func() {
			task.Each(c.Runtime, writers, writers, func(writer int) {
				for i := 0; !over; i++ {
					line := fmt.Sprintf("<%d.%d>", writer, i)
					outcomes[line] = c.Append(name, []byte(line))
					c.Sleep(task.Jitter(c.Runtime, 200*time.Millisecond))
				}
			})
		}, func() {
			for turn := range 12 {
				leader, other := cutFromTheShardsLeader(c), fmt.Sprint("meta-", turn%3+1)
				c.Sleep(5 * time.Second)
				switch turn % 4 {
				case 0:
					c.Cut(leader, other)
				case 1:
					c.Cut(other, leader)
				case 2:
					c.Cut(other, "gateway-1")
				default:
					c.Processes[other].Pause()
				}
				c.Sleep(task.Jitter(c.Runtime, 4*time.Second))
				c.Processes[other].Resume()
				c.Heal()
			}
			over = true
		})
		content := c.Read(name)
		for line, err := range outcomes {
			count := bytes.Count(content, []byte(line))
			c.Check(err == nil && count == 1, "an append got %v, and was applied %d times", err, count)
		}
	})
}
