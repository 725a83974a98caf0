package meta_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

func TestNoSoundNodeIsTakenForDownAfterAShortSilence(t *testing.T) {
	t.Parallel()
	const sound = "meta-4" // It has no replica of the root group.
	rig.Play(t, rig.Shape{Metas: 4, Replicas: 3}, func(c *rig.Cluster) {
		c.Sleep(10 * time.Second)
		c.Check(c.Inspector.Reports(context.Background(), c.Meta.Roster().WithRole(config.Meta))[0].Groups[0].Leads, "meta-1 does not lead the root group")
		c.CutPower("meta-2")
		c.Cut(sound, "meta-3")
		lost := false
		c.Carry = func(ctx context.Context, from string, message rpc.Message) error {
			heartbeat, isHeartbeat := message.(*meta.RosterRequest)
			if from == sound && len(heartbeat.GetAlive()) > 0 {
				return rpc.ErrNotSent // No relay helps it.
			}
			if !isHeartbeat || from != sound || lost {
				return nil
			}
			lost = true
			c.Processes[sound].Wait(ctx, nil, task.Forever)
			return ctx.Err()
		}
		for range 200 {
			c.Sleep(100 * time.Millisecond)
			c.Check(!c.Assembled("meta-1").Meta.Roster().Node(sound).Down, "%s is taken for down", sound)
		}
		c.Check(lost, "no heartbeat was lost")
	})
}

func TestBrokenConnectionsToStoresAddLittleToTheCallsToAPanel(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 3, Stores: 9}, func(c *rig.Cluster) {
		callsIfEvery := func(nthBreaks int) (calls int) {
			appends := 0
			c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
				switch message.(type) {
				case *timeline.Updates:
					calls++
				case *store.AppendRequest:
					if appends++; appends%nthBreaks == 0 {
						return rpc.ErrBroken
					}
				}
				return nil
			}
			for range 200 {
				c.Must(c.Append("default/log", []byte("x")))
				c.Sleep(50 * time.Millisecond)
			}
			return calls
		}
		c.Must(c.Repacker.Pause(context.Background()))
		calm, lossy := callsIfEvery(1<<30), callsIfEvery(10)
		c.Check(calm > 0 && lossy < calm*5/4, "the panel got %d calls, and %d with no broken connection", lossy, calm)
	})
}
