package meta

import (
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/base/task"
)

// refusingNetwork counts calls, and sends none.
type refusingNetwork struct {
	rpc.Network
	calls int
}

func (n *refusingNetwork) Call(context.Context, string, rpc.Route, rpc.Message, rpc.Message) error {
	n.calls++
	return rpc.ErrNotSent
}

// callsWithoutMetaNodes returns how many calls some work makes within three seconds, if no meta node runs.
func callsWithoutMetaNodes(t *testing.T, work func(context.Context, *Client)) int {
	t.Helper()
	cluster, network := config.Cluster{Shards: 1, Replicas: 3}, &refusingNetwork{}
	for id := range uint64(3) {
		name := fmt.Sprint("meta-", id+1)
		cluster.Founders = append(cluster.Founders, config.Founder{ID: id + 1, Name: name, Role: config.Meta, Rack: name, Address: name})
	}
	if err := sim.NewWorld(1).Run(func(p *sim.Process) {
		ctx, cancel := p.WithTimeout(context.Background(), 3*time.Second)
		defer cancel()
		work(ctx, NewClient(p, network, cluster))
	}); err != nil {
		t.Fatal(err)
	}
	return network.calls
}

func TestPollsThatFailDoNotFollowEachOtherAtOnce(t *testing.T) {
	calls := callsWithoutMetaNodes(t, func(ctx context.Context, c *Client) {
		for c.VetMetaNodes(config.Node{}); task.Sleep(ctx, c.rt, time.Millisecond); {
			_ = c.Vetted(ctx)
		}
	})
	if calls < 30 || calls > 60 {
		t.Errorf("%d calls to three meta nodes", calls)
	}
}

func TestARoutineHeartbeatIsRepeatedLessOftenThanARequest(t *testing.T) {
	heartbeats := callsWithoutMetaNodes(t, func(ctx context.Context, c *Client) {
		_ = c.fetchRoster(ctx, c.Roster().Node("meta-1"))
	})
	requests := callsWithoutMetaNodes(t, func(ctx context.Context, c *Client) { _, _ = c.RefreshRoster(ctx) })
	if heartbeats > 25 || requests < 50 {
		t.Errorf("%d attempts at a heartbeat, and %d at a request", heartbeats, requests)
	}
}
