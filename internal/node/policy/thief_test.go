package policy_test

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// thief has a node's certificate, in a cluster with one meta node and one shard.
type thief struct {
	*rig.Cluster
	rpc.Identity
}

// The rig's own gateway is above the policy, so a gateway's thief has another's certificate.
var secondGateway = rpc.Identity{ID: 99, Name: "gateway-2", Role: "gateway"}

func stealing(c *rig.Cluster, name string) thief {
	if name == secondGateway.Name {
		return thief{c, secondGateway}
	}
	return thief{c, c.Identity(name)}
}

func (t thief) call(node, route string, request rpc.Message) error {
	ctx, cancel := t.Runtime.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	return t.As(t.Identity).Call(ctx, node, rpc.Route{Name: route}, request, unread{})
}

// unread stands for any response.
type unread struct{ rpc.Message }

func (unread) UnmarshalVTUnsafe([]byte) error { return nil }

func (t thief) holder() uint64 { return entry.NewHolder(t.ID, 0) }

func proposal(commands ...*catalog.Command) *meta.ProposeRequest {
	return &meta.ProposeRequest{Group: 1, Command: rpc.Marshal(&catalog.Batch{Commands: commands}), Commands: uint32(len(commands))}
}

func (t thief) propose(commands ...*catalog.Command) error {
	return t.call("meta-1", "meta.propose", proposal(commands...))
}

func (t thief) proposeAll(proposals ...*meta.ProposeRequest) error {
	return t.call("meta-1", "meta.propose_all", &meta.ProposeAllRequest{Proposals: proposals})
}

func (t thief) changeRoster(command *roster.Command) error {
	return t.call("meta-1", "meta.propose", &meta.ProposeRequest{Command: rpc.Marshal(command)})
}

func (t thief) ask(query *catalog.Query) error {
	return t.call("meta-1", "meta.ask", &meta.AskRequest{Shard: 1, Queries: []*catalog.Query{query}})
}

func (t thief) beat(account *roster.Node) error {
	return t.call("meta-1", "meta.roster", &meta.RosterRequest{Node: account})
}

func (t thief) read(node string, id *store.CopyID) error {
	_, err := store.Client{Network: t.As(t.Identity)}.Read(context.Background(), node, &store.ReadRequest{Id: id, Offsets: []int64{0}, Lengths: []int64{1}})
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
