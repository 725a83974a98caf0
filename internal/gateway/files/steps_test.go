package files_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// playFromAfar has one round trip fit into a step, and two not.
func playFromAfar(t *testing.T, script func(*rig.Cluster)) {
	playBusyLog(t, 0, func(c *rig.Cluster) {
		slowDown(c, "gateway-1", 300*time.Millisecond, 300*time.Millisecond)
		defer appendMeanwhile(c, busyLog)()
		script(c)
	})
}

func TestALongPutFromAfarIsNotLate(t *testing.T) {
	playFromAfar(t, func(c *rig.Cluster) {
		c.Must(changeIn(c.BehindAProxy(), c, textRequest(catalog.Verb_VERB_PUT, busyLog, strings.Repeat("x", 2<<20), "")))
	})
}

// The redirects take the place of refusals, since nothing has been done after either.
func TestOnlyTheFirstRedirectOfACommitIsAStep(t *testing.T) {
	playFromAfar(t, func(c *rig.Cluster) {
		delay, redirects := c.Carry, 0
		c.Carry = func(ctx context.Context, from string, message rpc.Message) error {
			answer, _ := message.(*meta.Response)
			if results := answer.GetResults(); redirects > 0 && len(results) == 1 && results[0].Outcome == catalog.Outcome_OUTCOME_SUPERSEDED {
				answer.Status, answer.Leader, answer.Results = meta.Status_STATUS_NOT_LEADER, 1, nil
				redirects--
			}
			return delay(ctx, from, message)
		}
		for i, want := range []error{nil, meta.ErrSuperseded} {
			redirects = i + 1
			err := changeIn(c.BehindAProxy(), c, textRequest(catalog.Verb_VERB_PUT, busyLog, "new", ""))
			c.Check(errors.Is(err, want) && redirects == 0, "with %d of %d redirects left, the put got %v", redirects, i+1, err)
		}
	})
}

// There are enough stores for a new slab at each timeout.
func TestGoingFromSlabToSlabStallsAWrite(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 21}, func(c *rig.Cluster) {
		c.AddGateway("gateway-2")
		putText(c, busyLog, "old")
		defer appendMeanwhile(c, busyLog)()
		mendedAt := c.Runtime.Elapsed() + sender.LongestStep + sender.LongestStall
		c.Carry = func(ctx context.Context, from string, message rpc.Message) error {
			if _, stores := message.(*store.AppendRequest); stores && from == "gateway-1" && c.Runtime.Elapsed() < mendedAt {
				task.Sleep(ctx, c.Runtime, sender.Simultaneous)
				return errors.New("the connection broke")
			}
			return nil
		}
		err := changeIn(c.BehindAProxy(), c, textRequest(catalog.Verb_VERB_PUT, busyLog, "new", ""))
		c.Check(errors.Is(err, meta.ErrSuperseded), "the put got %v", err)
	})
}
