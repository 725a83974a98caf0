package files_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// slowDown delays a gateway's calls: the meta nodes' answers by back, and all other messages by there. It
// waits until what the last fast answer showed of the shard's clock has worn off.
func slowDown(c *rig.Cluster, gateway string, there, back time.Duration) {
	c.Carry = func(ctx context.Context, from string, message rpc.Message) error {
		delay := there
		if _, isAnswer := message.(*meta.Response); isAnswer {
			delay = back
		}
		if from == gateway && delay > 0 && !task.Sleep(ctx, c.Processes[from], delay) {
			return ctx.Err()
		}
		return nil
	}
	c.Sleep(3 * time.Minute)
}

// throughSecond makes a request at the second gateway, and waits for its answer.
func throughSecond(c *rig.Cluster, request *files.Request) {
	other, done := c.OtherGateway("gateway-2"), make(chan struct{})
	other.Runtime.Go(func() {
		defer close(done)
		_, err := other.Files.Change(context.Background(), request)
		c.Must(err)
	})
	c.Runtime.Wait(context.Background(), done, task.Forever)
}

func TestAnAbandonedRequestUndoesNothingThatAnotherGatewayTook(t *testing.T) {
	const name, slow = "default/name", 300 * time.Millisecond
	for fault, begin := range map[string]func(*rig.Cluster){
		"its way there is slow":       func(c *rig.Cluster) { slowDown(c, "gateway-1", slow, 0) },
		"its way back is slow":        func(c *rig.Cluster) { slowDown(c, "gateway-1", 0, slow) },
		"the other's there is slow":   func(c *rig.Cluster) { slowDown(c, "gateway-2", slow, 0) },
		"the other's back is slow":    func(c *rig.Cluster) { slowDown(c, "gateway-2", 0, slow) },
		"the clocks go back a little": nil,
	} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
				c.AddGateway("gateway-2")
				putText(c, "default/other", "other")
				if begin != nil {
					begin(c)
				}
				skew := time.Duration(0)
				for _, later := range []struct {
					verb catalog.Verb
					text string
				}{{catalog.Verb_VERB_PUT, "newer"}, {catalog.Verb_VERB_DELETE, ""}} {
					for _, late := range []*files.Request{
						textRequest(catalog.Verb_VERB_PUT, name, "late", ""),
						{Verb: catalog.Verb_VERB_RENAME, Name: "default/other", Destination: name},
					} {
						putText(c, name, "old")
						if c.Sleep(5 * time.Second); begin == nil {
							skew -= 400 * time.Millisecond
							c.Processes["meta-1"].SetSkew(skew)
						}
						abandoned := c.Departed()
						c.Sleep(50 * time.Millisecond)
						throughSecond(c, textRequest(later.verb, name, later.text, ""))
						err := changeIn(abandoned, c, late)
						got := textOf(c, name)
						c.Check(errors.Is(err, meta.ErrUnavailable) && got == later.text, "a late %v got %v, and %q has become %q", late.Verb, err, later.text, got)
					}
				}
			})
		})
	}
}

// The middle of a round trip would be a wrong date here.
func TestAbandonedPutsKeepTheirOrderOverALopsidedLink(t *testing.T) {
	for _, link := range [][2]time.Duration{{300 * time.Millisecond, 0}, {0, 300 * time.Millisecond}} {
		t.Run(fmt.Sprint(link), func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
				const name = "default/playlist"
				putText(c, name, "old")
				slowDown(c, "gateway-1", link[0], link[1])
				puts := queuePlaylists(c, name, time.Millisecond)
				for _, version := range []int{0, 1, 3} {
					c.Must(puts[version]())
				}
				err := puts[2]()
				c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, name) == "3", "an earlier put got %v", err)
			})
		})
	}
}

// abandonAfterAnother has a put whose sender sets arrive a tenth of a second after one at the second gateway.
func abandonAfterAnother(t *testing.T, fault func(*rig.Cluster)) (err error) {
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		const name = "default/name"
		c.AddGateway("gateway-2")
		putText(c, name, "old")
		fault(c)
		var last context.Context
		task.All(c.Runtime, func() { throughSecond(c, textRequest(catalog.Verb_VERB_PUT, name, "earlier", "")) }, func() {
			c.Sleep(100 * time.Millisecond)
			last = c.Departed()
		})
		err = changeIn(last, c, textRequest(catalog.Verb_VERB_PUT, name, "last", ""))
		c.Check(textOf(c, name) == map[bool]string{true: "last", false: "earlier"}[err == nil], "the last put got %v, and the file has %q", err, textOf(c, name))
	})
	return err
}

func TestSlowCommitsDropNoAbandonedPutForAnEarlierOne(t *testing.T) {
	t.Parallel()
	if err := abandonAfterAnother(t, func(c *rig.Cluster) {
		c.CommitDelay = 600 * time.Millisecond
		c.Sleep(3 * time.Minute)
	}); err != nil {
		t.Error(err)
	}
}

// To the gateway this looks like a slow way there, on which the other put was the later one.
func TestAnAbandonedPutIsDroppedWhereASlowWayBackLeavesTheOrderOpen(t *testing.T) {
	t.Parallel()
	if err := abandonAfterAnother(t, func(c *rig.Cluster) { slowDown(c, "gateway-1", 0, 300*time.Millisecond) }); !errors.Is(err, meta.ErrUnavailable) {
		t.Errorf("it got %v", err)
	}
}

// appendMeanwhile keeps a file busy through the second gateway until stop is called.
func appendMeanwhile(c *rig.Cluster, name string) (stop func()) {
	stopped := false
	c.Runtime.Go(func() {
		for ; !stopped; c.Sleep(10 * time.Millisecond) {
			throughSecond(c, textRequest(catalog.Verb_VERB_APPEND, name, "x", ""))
		}
	})
	return func() { stopped = true }
}

func TestAnotherGatewaysAppendsHoldOffNoWaitingWriter(t *testing.T) {
	for _, link := range [][2]time.Duration{{}, {300 * time.Millisecond, 0}, {0, 300 * time.Millisecond}} {
		t.Run(fmt.Sprint(link), func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
				const name = "default/log"
				c.AddGateway("gateway-2")
				putText(c, name, "old")
				slowDown(c, "gateway-1", link[0], link[1])
				defer appendMeanwhile(c, name)()
				putText(c, name, "new")
				c.Must(changeIn(context.Background(), c, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: name, Destination: "default/log.1"}))
			})
		})
	}
}

// impatient is a sender that leaves just after its gateway has found it there for the last time.
type impatient struct {
	sender.Sender
	checks *int
	leave  func()
}

func (i impatient) Left() bool {
	if *i.checks--; *i.checks == 0 {
		i.leave()
	}
	return *i.checks < 0
}

// A busy file keeps refusing the put, which is no reason to presume that its sender stays.
func TestAPutThatIsGivenUpBetweenItsTriesUndoesNothing(t *testing.T) {
	t.Parallel()
	for checks := 1; checks <= 5; checks++ {
		rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
			const name = "default/log"
			c.AddGateway("gateway-2")
			putText(c, name, "old")
			slowDown(c, "gateway-1", 200*time.Millisecond, 0)
			stop, left := appendMeanwhile(c, name), checks
			ctx := sender.With(context.Background(), impatient{sender.From(c.Departed()), &left, func() {
				stop()
				c.Runtime.AfterFunc(100*time.Millisecond, func() { throughSecond(c, textRequest(catalog.Verb_VERB_PUT, name, "newer", "")) })
			}})
			err := changeIn(ctx, c, textRequest(catalog.Verb_VERB_PUT, name, "late", ""))
			stop()
			c.Sleep(10 * time.Second)
			c.Check(left > 0 || textOf(c, name) == "newer", "after %d checks a late put got %v, and the file has %q", checks, err, textOf(c, name))
		})
	}
}

// The second gateway's clocks have stood still with its virtual machine, so it dates the newer put too early.
func TestAnAbandonedPutUndoesNothingThatASuspendedGatewayTook(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		const name = "default/name"
		c.AddGateway("gateway-2")
		throughSecond(c, textRequest(catalog.Verb_VERB_PUT, name, "old", ""))
		resume := c.Processes["gateway-2"].Suspend()
		c.Sleep(3 * time.Second)
		abandoned := c.Abandoned()
		resume()
		throughSecond(c, textRequest(catalog.Verb_VERB_PUT, name, "newer", ""))
		err := changeIn(abandoned, c, textRequest(catalog.Verb_VERB_PUT, name, "late", ""))
		c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, name) == "newer", "a late put got %v", err)
	})
}

// The shard's time all but stands still between the refusal of the first try and the newer put.
func TestAShortSetbackBetweenTwoTriesUndoesNothing(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		const name = "default/name"
		c.AddGateway("gateway-2")
		putText(c, name, "old")
		awaited, checks := sender.From(c.Awaited()), 1
		throughSecond(c, textRequest(catalog.Verb_VERB_PUT, name, "newer", ""))
		ctx := sender.With(context.Background(), impatient{awaited, &checks, func() {
			c.Processes["meta-1"].SetSkew(-450 * time.Millisecond)
			c.Sleep(200 * time.Millisecond)
			throughSecond(c, textRequest(catalog.Verb_VERB_PUT, name, "newest", ""))
		}})
		err := changeIn(ctx, c, textRequest(catalog.Verb_VERB_PUT, name, "late", ""))
		c.Check(errors.Is(err, meta.ErrUnavailable) && textOf(c, name) == "newest", "a late put got %v", err)
	})
}
