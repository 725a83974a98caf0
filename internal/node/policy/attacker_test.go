package policy_test

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// attacker has a node's certificate, in a cluster with one meta node and one shard.
type attacker struct {
	*rig.Cluster
	rpc.Identity
}

// The rig's own gateway is above the policy, so an attacker who poses as a gateway has another one's certificate.
var secondGateway = rpc.Identity{ID: 99, Name: "gateway-2", Role: "gateway"}

func stealing(c *rig.Cluster, name string) attacker {
	if name == secondGateway.Name {
		return attacker{c, secondGateway}
	}
	return attacker{c, c.Identity(name)}
}

func (a attacker) call(node, route string, request rpc.Message) error {
	ctx, cancel := a.Runtime.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	return a.As(a.Identity).Call(ctx, node, rpc.Route{Name: route}, request, unread{})
}

// unread stands for any response.
type unread struct{ rpc.Message }

func (unread) UnmarshalVTUnsafe([]byte) error { return nil }

func (a attacker) holder() uint64 { return entry.NewHolder(a.ID, 0) }

func proposal(commands ...*catalog.Command) *meta.ProposeRequest {
	return &meta.ProposeRequest{Group: 1, Command: rpc.Marshal(&catalog.Batch{Commands: commands}), Commands: uint32(len(commands))}
}

func (a attacker) propose(commands ...*catalog.Command) error {
	return a.call("meta-1", "meta.propose", proposal(commands...))
}

func (a attacker) proposeAll(proposals ...*meta.ProposeRequest) error {
	return a.call("meta-1", "meta.propose_all", &meta.ProposeAllRequest{Proposals: proposals})
}

func (a attacker) changeRoster(command *roster.Command) error {
	return a.call("meta-1", "meta.propose", &meta.ProposeRequest{Command: rpc.Marshal(command)})
}

func (a attacker) ask(query *catalog.Query) error {
	return a.call("meta-1", "meta.ask", &meta.AskRequest{Shard: 1, Queries: []*catalog.Query{query}})
}

func (a attacker) beat(account *roster.Node) error {
	return a.call("meta-1", "meta.roster", &meta.RosterRequest{Node: account})
}

func (a attacker) read(node string, id *store.CopyID) error {
	_, err := store.Client{Network: a.As(a.Identity)}.Read(context.Background(), node, &store.ReadRequest{Id: id, Offsets: []int64{0}, Lengths: []int64{1}})
	return err
}

// writeSomething stores a file, and returns a copy of its slab and the store of that.
func writeSomething(c *rig.Cluster) (id *store.CopyID, holder string) {
	c.Must(c.Append("default/secret", []byte("a user's bytes")))
	all, err := c.Meta.Ask(context.Background(), 1, &catalog.Query{Kind: &catalog.Query_AllSlabs{AllSlabs: &catalog.Page{}}})
	c.Must(err)
	first := all.Slabs[0]
	return &store.CopyID{Slab: first.Id, Copy: first.Copies[0].Id}, first.Copies[0].Store
}
