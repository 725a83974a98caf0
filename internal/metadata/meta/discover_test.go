package meta

import (
	"context"
	"strings"
	"testing"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
)

// movedGroup is a founder that has handed the lead to a node which joined later.
type movedGroup struct {
	rpc.Network
	current *roster.Roster
}

func (n movedGroup) Call(_ context.Context, target string, route rpc.Route, _, message rpc.Message) error {
	_, address, _ := strings.Cut(target, "@")
	switch response := message.(*Response); {
	case address == "founder" && route == knownRosterRoute:
		response.Roster = n.current
	case address == "founder":
		response.Status, response.Leader = Status_STATUS_NOT_LEADER, 2
	case address == "newcomer":
		response.Status, response.Results = Status_STATUS_ANSWERED, []*catalog.Result{{}}
	default:
		return rpc.ErrNotSent
	}
	return nil
}

func TestAClientLearnsWhereAnUnknownLeaderIsFromWhoeverNamedIt(t *testing.T) {
	cluster := config.Cluster{Shards: 1, Replicas: 1, Founders: []config.Founder{{ID: 1, Role: config.Meta, Address: "founder"}}}
	current := roster.Founding(cluster)
	current.Version++
	current.Nodes = append(current.Nodes, &roster.Node{Id: 2, Role: string(config.Meta), Address: "newcomer"})
	if err := sim.NewWorld(1).Run(func(p *sim.Process) {
		if _, err := NewClient(p, movedGroup{current: current}, cluster).Do(context.Background(), 1, &catalog.Command{}); err != nil {
			t.Error(err)
		}
	}); err != nil {
		t.Fatal(err)
	}
}
