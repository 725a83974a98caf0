package meta

import (
	"context"
	"fmt"
	"testing"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/metadata/roster"
)

// metaRosters are meta nodes that answer polls, each from its own roster. Those without one are down.
type metaRosters struct {
	rpc.Network
	byName map[string]*roster.Roster
}

func (n metaRosters) Call(_ context.Context, text string, _ rpc.Route, _, message rpc.Message) error {
	target, _ := rpc.ParseTarget(text)
	known := n.byName[target.Name]
	if known == nil || target.RevivedAt > known.Node(target.Name).GetRevivedAt() { // It lacks that certificate.
		return rpc.ErrNotSent
	}
	switch answer := message.(type) {
	case *MetaAddresses:
		said := metaAddressesIn(known)
		answer.Targets, answer.Removed, answer.Version = said.Targets, said.Removed, said.Version
	case *Response:
		answer.Roster = known
	}
	return nil
}

func TestWhichRosterAPollLeaves(t *testing.T) {
	type version struct {
		number  uint64
		removed []string
	}
	plain, one, two := version{100, nil}, []string{"meta-1"}, []string{"meta-1", "meta-2"}
	for name, c := range map[string]struct {
		replicas int
		metas    []version // A zero number is a node that is down.
		want     uint64
	}{
		"one node has heard of a removal":         {3, []version{{}, plain, {101, one}}, 101},
		"the present roster is forged":            {3, []version{plain, {50, one}, {50, one}}, 50},
		"one node has missed a recovery":          {3, []version{plain, plain, {50, one}}, 100},
		"two of five have missed a recovery":      {5, []version{plain, plain, plain, {50, one}, {50, one}}, 100},
		"two removed nodes vouch for each other":  {3, []version{plain, plain, {}, {101, two}, {101, two}}, 101},
		"the only replica was moved, and removed": {1, []version{plain, {101, one}}, 101},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := foundedBy(len(c.metas), c.replicas)
			rosterOf := func(v version) *roster.Roster {
				r := roster.Founding(cluster)
				r.Version = v.number
				for _, name := range v.removed {
					r.Removed = append(r.Removed, r.Node(name))
				}
				return r
			}
			network := metaRosters{byName: map[string]*roster.Roster{}}
			for i, v := range c.metas {
				if v.number != 0 {
					network.byName[cluster.Founders[i].Name] = rosterOf(v)
				}
			}
			if err := sim.NewWorld(1).Run(func(p *sim.Process) {
				client := NewClient(p, network, cluster)
				client.VetMetaNodes(config.Node{})
				client.adopt(rosterOf(plain))
				_ = client.Vetted(context.Background()) // Where the voices disagree, it may fail.
				if got := client.Roster().Version; got != c.want {
					t.Errorf("the roster has version %d, want %d", got, c.want)
				}
			}); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// Until a poll passes, revived nodes get no roster, and so cannot vote for a survivor that has joined after the founding.
func TestRevivedNodesCountInAPollBeforeTheirFirstRoster(t *testing.T) {
	cluster := foundedBy(3, 3)
	survivors := roster.Founding(cluster)
	survivors.Version = 100
	revived := []config.NodeRecord{{Name: "meta-2", Address: "new-2", RevivedAt: 1}, {Name: "meta-3", Address: "new-3", RevivedAt: 2}}
	network := metaRosters{byName: map[string]*roster.Roster{
		"meta-1": survivors,
		"meta-2": roster.Founding(cluster).Knowing(revived[:1]),
		"meta-3": roster.Founding(cluster).Knowing(revived),
	}}
	if err := sim.NewWorld(1).Run(func(p *sim.Process) {
		for known := range len(revived) + 1 {
			client := NewClient(p, network, cluster)
			client.VetMetaNodes(config.Node{FormerMetaNodes: revived[:known]})
			if err := client.Vetted(context.Background()); err != nil {
				t.Errorf("a node that knows of %d revivals: %v", known, err)
			}
		}
	}); err != nil {
		t.Fatal(err)
	}
}

func foundedBy(metas, replicas int) config.Cluster {
	cluster := config.Cluster{Shards: 1, Replicas: replicas}
	for i := range metas {
		name := fmt.Sprint("meta-", i+1)
		cluster.Founders = append(cluster.Founders, config.Founder{ID: uint64(i + 1), Name: name, Role: config.Meta, Rack: name, Address: name})
	}
	return cluster
}
