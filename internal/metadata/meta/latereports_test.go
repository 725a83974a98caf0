package meta

import (
	"context"
	"slices"
	"testing"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/sim"
)

// reportCounter loses the answers to three proposals, and notes how many late commits each one reports.
type reportCounter struct {
	rpc.Network
	reported []uint32
}

func (n *reportCounter) Call(_ context.Context, _ string, _ rpc.Route, request, response rpc.Message) error {
	if n.reported = append(n.reported, request.(*ProposeRequest).Late); len(n.reported) <= 3 {
		return context.DeadlineExceeded
	}
	response.(*Response).Status = Status_STATUS_ANSWERED
	return nil
}

// Three reports in a row would take the lead from a sound node for two minutes.
func TestARepeatedProposalReportsItsLateCommitsOnce(t *testing.T) {
	cluster := config.Cluster{Shards: 1, Replicas: 1, Founders: []config.Founder{{ID: 1, Role: config.Meta}}}
	if err := sim.NewWorld(1).Run(func(p *sim.Process) {
		network, request := &reportCounter{}, &ProposeRequest{Group: 1, Late: 4}
		_, _, err := NewClient(p, network, cluster).callAfter(context.Background(), nil, 1, proposeRoute, request, attemptTimeout)
		if err != nil || !slices.Equal(network.reported, []uint32{4, 0, 0, 0}) {
			t.Errorf("the attempts reported %v; error: %v", network.reported, err)
		}
	}); err != nil {
		t.Fatal(err)
	}
}
