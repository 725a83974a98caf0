package files_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/node"
	"fernhill.example/quarry/test/rig"
)

const busyLog = "default/log"

// slowestBeside repeats some work at the second gateway during and after a request at the first, and returns the longest that it took.
func slowestBeside(c *rig.Cluster, work func(*node.Gateway) error, request func()) (longest time.Duration) {
	other, over, done := c.OtherGateway("gateway-2"), false, false
	other.Runtime.Go(func() {
		for ; !over; task.Sleep(context.Background(), other.Runtime, 5*time.Millisecond) {
			began := other.Runtime.Elapsed()
			c.Must(work(other))
			longest = max(longest, other.Runtime.Elapsed()-began)
		}
		done = true
	})
	request()
	c.Sleep(time.Second)
	over = true
	c.Until("the work to stop", time.Minute, func() bool { return done })
	return longest
}

func appendToLog(g *node.Gateway) error {
	_, err := g.Files.Change(context.Background(), textRequest(catalog.Verb_VERB_APPEND, busyLog, "x", ""))
	return err
}

func playBusyLog(t *testing.T, there time.Duration, script func(*rig.Cluster)) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		c.AddGateway("gateway-2")
		putText(c, busyLog, "old")
		putText(c, "default/taken", "old")
		slowDown(c, "gateway-1", there, 0)
		script(c)
	})
}

func TestARefusedLinkOrRenameHoldsUpNoAppend(t *testing.T) {
	playBusyLog(t, 300*time.Millisecond, func(c *rig.Cluster) {
		throughSecond(c, &files.Request{Verb: catalog.Verb_VERB_LINK, Name: busyLog, Destination: "default/alias"})
		absent := &catalog.Conditions{NoneMatch: []string{"*"}}
		for _, request := range []*files.Request{
			{Verb: catalog.Verb_VERB_LINK, Name: busyLog, Destination: "default/taken"},
			{Verb: catalog.Verb_VERB_LINK, Name: "default/taken", Destination: "default/alias"},
			{Verb: catalog.Verb_VERB_RENAME, Name: busyLog, Destination: "default/taken", DestinationConditions: absent},
			{Verb: catalog.Verb_VERB_RENAME, Name: "default/taken", Destination: "default/alias", DestinationConditions: absent},
		} {
			var err error
			longest := slowestBeside(c, appendToLog, func() { err = changeIn(context.Background(), c, request) })
			c.Check(err != nil && longest < 200*time.Millisecond, "a %v of %s got %v, and an append took %v", request.Verb, request.Name, err, longest)
		}
	})
}

func TestABarrierEndsWhenItsSenderLeaves(t *testing.T) {
	playBusyLog(t, 50*time.Millisecond, func(c *rig.Cluster) {
		for _, verb := range []catalog.Verb{catalog.Verb_VERB_TRUNCATE, catalog.Verb_VERB_LINK} {
			for checks := range 6 {
				request := &files.Request{Verb: verb, Name: busyLog, Destination: fmt.Sprint("default/", checks)}
				ctx := sender.With(context.Background(), impatient{sender.From(c.Departed()), &checks, func() {}})
				longest := slowestBeside(c, appendToLog, func() { _ = changeIn(ctx, c, request) })
				c.Check(longest < 300*time.Millisecond, "beside a %v an append took %v", request.Verb, longest)
			}
		}
	})
}

// The gateway stands still after the put's first try, and again each time that it has set a barrier.
func TestAPauseMakesNoBarrierLonger(t *testing.T) {
	playBusyLog(t, 50*time.Millisecond, func(c *rig.Cluster) {
		checks := 0
		ctx := sender.With(context.Background(), dawdling{sender.From(c.Departed()), func() {
			if checks++; checks <= 3 {
				c.Sleep(3 * time.Second)
			}
		}})
		longest := slowestBeside(c, appendToLog, func() { c.Must(changeIn(ctx, c, textRequest(catalog.Verb_VERB_PUT, busyLog, "new", ""))) })
		c.Check(checks > 2 && longest < 2*time.Second, "after %d checks an append took %v", checks, longest)
	})
}

// dawdling is a sender that waits, and whose gateway may pause as it looks.
type dawdling struct {
	sender.Sender
	pause func()
}

func (d dawdling) Left() bool {
	d.pause()
	return false
}

func TestPausesOfRepackingStarveNoWaitingOne(t *testing.T) {
	playBusyLog(t, 50*time.Millisecond, func(c *rig.Cluster) {
		resume := func(g *node.Gateway) error { return g.Repacker.Resume(context.Background()) }
		slowestBeside(c, resume, func() { c.Must(c.Repacker.Pause(context.Background())) })
	})
}
