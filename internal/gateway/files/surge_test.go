package files_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/test/rig"
)

// The gateway of these tests can make about 4,500 appends a second, and a refusal costs it half an append.
const (
	gatewayStepCost = 100 * time.Microsecond
	usualRate       = 3000
	surgeLogs       = 8
)

// stretch is what became of the appends that were due in some seconds.
type stretch struct {
	made, refused, pending int
	slowest                time.Duration
}

// offer starts one-byte appends at a steady rate, and does not wait for their answers.
func offer(c *rig.Cluster, rate int, lasts time.Duration) *stretch {
	s, began := new(stretch), c.Runtime.Elapsed()
	for i := range int(lasts.Seconds()) * rate {
		due := began + time.Duration(i)*time.Second/time.Duration(rate)
		if due > c.Runtime.Elapsed() {
			c.Sleep(5 * time.Millisecond)
		}
		s.pending++
		c.Runtime.Go(func() {
			if err := c.Append(fmt.Sprint("default/", i%surgeLogs), []byte{1}); errors.Is(err, files.ErrOverloaded) {
				s.refused++
			} else {
				c.Must(err)
				s.made++
			}
			s.pending, s.slowest = s.pending-1, max(s.slowest, c.Runtime.Elapsed()-due)
		})
	}
	return s
}

// settle waits for all answers, and checks that the files have the appends that were made and no others.
func settle(c *rig.Cluster, stretches ...*stretch) {
	var made, stored int64
	for _, s := range stretches {
		c.Until("all answers", time.Minute, func() bool { return s.pending == 0 })
		made += int64(s.made)
	}
	for log := range surgeLogs {
		stored += c.Stat(fmt.Sprint("default/", log)).Size
	}
	c.Check(stored == made, "%d appends made %d bytes", made, stored)
}

func TestAGatewayThatRunsOutOfCPUShedsASurgeAndRecovers(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		c.Processes["gateway-1"].SetStepCost(gatewayStepCost)
		before, start := offer(c, usualRate, 2*time.Second), offer(c, 2*usualRate, 3*time.Second)
		surge := offer(c, 2*usualRate, 2*time.Second)
		end, after := offer(c, usualRate, time.Second), offer(c, usualRate, time.Second)
		settle(c, before, start, surge, end, after)
		c.Check(before.refused == 0, "before the surge: %+v", before)
		c.Check(surge.made > 2*usualRate*9/10 && surge.slowest < time.Second/2, "in the surge: %+v", surge)
		c.Check(after.refused == 0 && after.slowest < 50*time.Millisecond, "a second after it: %+v", after)
	})
}

func TestTheBacklogOfAFailoverIsNotShed(t *testing.T) {
	t.Parallel()
	var longest time.Duration
	for _, node := range []string{"meta-1", "meta-2", "meta-3"} {
		rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
			c.Processes["gateway-1"].SetStepCost(gatewayStepCost)
			before := offer(c, usualRate*5/4, 2*time.Second)
			c.Processes[node].Pause()
			after := offer(c, usualRate*5/4, 5*time.Second)
			settle(c, before, after)
			longest = max(longest, after.slowest)
			c.Check(after.refused == 0, "after %s froze: %+v", node, after)
		})
	}
	if longest < time.Second/2 {
		t.Errorf("no freeze left a backlog: the slowest append took %v", longest)
	}
}
