package policy_test

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// attempt is something that an attacker may try, and the roles whose certificates should serve for it.
type attempt struct {
	what, allowed string
	try           func(attacker) error
}

func storeAttempts(id *store.CopyID, holder string) []attempt {
	absent := &store.CopyID{Slab: 1<<40 | 1}
	shaped := &store.ShapeRequest{Id: absent, Shape: &store.Shape{}}
	return []attempt{
		{"read a user's bytes", "gateway repacker", func(t attacker) error { return t.read(holder, id) }},
		{"write a copy", "gateway repacker", func(t attacker) error { return t.call(holder, "store.Append", &store.AppendRequest{Id: absent}) }},
		{"delete a copy", "meta", func(t attacker) error {
			return t.call(holder, "store.Delete", &store.CopyList{Ids: []*store.CopyID{absent}})
		}},
		{"cut a copy short", "meta", func(t attacker) error { return t.call(holder, "store.Seal", shaped) }},
		{"have a copy fetched", "meta", func(t attacker) error { return t.call(holder, "store.Fetch", &store.FetchRequest{}) }},
		{"grant a copy", "meta", func(t attacker) error {
			return t.call(holder, "store.Grant", &store.GrantRequest{Id: absent, Reader: t.Name})
		}},
		{"list a store's copies", "gateway", func(t attacker) error { return t.call(holder, "store.List", &store.ListRequest{After: absent}) }},
	}
}

func shardAttempts() []attempt {
	const other = 77
	renew := func(holder uint64) *catalog.Command {
		return &catalog.Command{Kind: &catalog.Command_Renew{Renew: &catalog.Renew{Lease: &catalog.Lease{Holder: holder}}}}
	}
	create := func(kind catalog.SlabKind, writer uint64) *catalog.Command {
		return &catalog.Command{Kind: &catalog.Command_CreateSlab{CreateSlab: &catalog.Slab{Kind: kind, Writer: writer}}}
	}
	change := func(writer uint64) *catalog.Command {
		return &catalog.Command{Kind: &catalog.Command_Change{Change: &catalog.Change{Verb: catalog.Verb_VERB_DELETE, Writer: writer}}}
	}
	release := &catalog.Command{Kind: &catalog.Command_Released{Released: &catalog.Released{}}}
	return []attempt{
		{"change a file", "gateway", func(t attacker) error { return t.propose(change(t.holder())) }},
		{"write under another's lease", "", func(t attacker) error { return t.propose(change(entry.NewHolder(other, 0))) }},
		{"renew its lease", "gateway repacker", func(t attacker) error { return t.propose(renew(t.holder())) }},
		{"renew another's lease", "", func(t attacker) error { return t.propose(renew(entry.NewHolder(other, 0))) }},
		{"open a lease that is nobody's", "", func(t attacker) error { return t.propose(renew(0)) }},
		{"read under another's lease", "", func(t attacker) error { return t.ask((&catalog.FileQuery{Reader: entry.NewHolder(other, 0)}).Query()) }},
		{"open a pack slab", "gateway repacker", func(t attacker) error { return t.propose(create(catalog.SlabKind_SLAB_KIND_PACK, t.holder())) }},
		{"open a staging slab", "gateway", func(t attacker) error { return t.propose(create(catalog.SlabKind_SLAB_KIND_STAGING, t.holder())) }},
		{"release a slab", "meta", func(t attacker) error { return t.propose(release) }},
		{"hide a release behind a renewal", "", func(t attacker) error { return t.propose(renew(t.holder()), release) }},
		{"renew its lease in a round", "gateway repacker", func(t attacker) error { return t.proposeAll(proposal(renew(t.holder()))) }},
		{"hide a release in a round", "", func(t attacker) error { return t.proposeAll(proposal(renew(t.holder())), proposal(release)) }},
		{"hide a release inside a renewal", "", func(t attacker) error {
			both := slices.Concat(rpc.Marshal(renew(t.holder())), rpc.Marshal(release))
			batch := protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), both)
			return t.call("meta-1", "meta.propose", &meta.ProposeRequest{Group: 1, Command: batch, Commands: 1})
		}},
		{"miscount its commands", "", func(t attacker) error {
			request := proposal(renew(t.holder()))
			request.Commands++
			return t.call("meta-1", "meta.propose", request)
		}},
		{"cordon stores", "meta", func(t attacker) error {
			return t.propose(&catalog.Command{Kind: &catalog.Command_CordonStores{CordonStores: &catalog.CordonedStores{}}})
		}},
		{"list names", "gateway", func(t attacker) error { return t.ask(&catalog.Query{Kind: &catalog.Query_List{List: &catalog.List{}}}) }},
		{"look at a file", "gateway repacker", func(t attacker) error { return t.ask((&catalog.FileQuery{}).Query()) }},
		{"ask for its own inventory digest", "gateway meta store", func(t attacker) error { return t.ask(catalog.InventoryDigestQuery(t.Name)) }},
		{"ask for another's inventory digest", "gateway meta", func(t attacker) error { return t.ask(catalog.InventoryDigestQuery("store-3")) }},
		{"query the root group as a shard", "", func(t attacker) error { return t.call("meta-1", "meta.ask", &meta.AskRequest{}) }},
	}
}

func rosterAttempts() []attempt {
	altered := func(name string, alter func(*roster.Node)) func(attacker) error {
		return func(t attacker) error {
			account := &roster.Node{Id: t.ID, Name: t.Name, Role: t.Role}
			if known := t.Meta.Roster().Node(cmp.Or(name, t.Name)); known != nil {
				account = known.CloneVT()
			}
			alter(account)
			return t.beat(account)
		}
	}
	return []attempt{
		{"make an admin key", "gateway", func(t attacker) error {
			key := &roster.AddKey{Key: &roster.Key{Id: t.Name, Right: roster.Right_RIGHT_ADMIN}}
			return t.changeRoster(&roster.Command{Kind: &roster.Command_AddKey{AddKey: key}})
		}},
		{"change a bucket", "gateway", func(t attacker) error {
			return t.changeRoster(&roster.Command{Kind: &roster.Command_PutBucket{PutBucket: &roster.PutBucket{Bucket: roster.DefaultBucket}}})
		}},
		{"revoke an identity", "gateway", func(t attacker) error {
			return t.changeRoster(&roster.Command{Kind: &roster.Command_RevokeIdentity{RevokeIdentity: &roster.Node{}}})
		}},
		{"drain a node", "gateway", func(t attacker) error {
			return t.changeRoster(&roster.Command{Kind: &roster.Command_Drain{Drain: "none"}})
		}},
		{"move a group", "meta", func(t attacker) error {
			return t.changeRoster(&roster.Command{Kind: &roster.Command_Moves{Moves: &roster.Moves{}}})
		}},
		{"say that another has caught up", "", func(t attacker) error {
			return t.changeRoster(&roster.Command{Kind: &roster.Command_Progress{Progress: &roster.Progress{CaughtUp: 77}}})
		}},
		{"record a node", "", func(t attacker) error {
			return t.changeRoster(&roster.Command{Kind: &roster.Command_Node{Node: &roster.Node{}}})
		}},
		{"move another node", "", altered("store-3", func(n *roster.Node) { n.Address = "elsewhere" })},
		{"take another role", "", altered("", func(n *roster.Node) { n.Role += "s" })},
		{"claim a later certificate", "", altered("", func(n *roster.Node) { n.RevivedAt++ })},
		{"swell the roster", "", altered("", func(n *roster.Node) { n.Rack = strings.Repeat("r", 1<<20) })},
		{"have an unknown value recorded", "", altered("", func(n *roster.Node) { n.Disk = 99 })},
		{"keep a dead node alive", "meta", func(t attacker) error {
			return t.call("meta-1", "meta.relay", &meta.RosterRequest{Alive: []uint64{77}})
		}},
		{"send Raft messages", "meta", func(t attacker) error { return t.call("meta-1", "raft.envelope", &raftgroup.Envelope{From: t.ID}) }},
		{"send Raft messages as another", "", func(t attacker) error { return t.call("meta-1", "raft.envelope", &raftgroup.Envelope{From: 77}) }},
		{"send a snapshot as another", "", func(t attacker) error { return t.call("meta-1", "raft.page", &raftgroup.Page{From: 77}) }},
	}
}

func TestACertificateServesForWhatItsRoleNeedsAndNoMore(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		attempts := slices.Concat(storeAttempts(writeSomething(c)), shardAttempts(), rosterAttempts())
		for _, name := range []string{"meta-1", "store-1", "repacker-1", "gateway-2"} {
			attacker := stealing(c, name)
			for _, a := range attempts {
				err := a.try(attacker)
				if allowed := rpc.ReasonOf(err) == 0; allowed != slices.Contains(strings.Fields(a.allowed), attacker.Role) {
					t.Errorf("%s tried to %s, and got: %v", name, a.what, err)
				}
			}
		}
	})
}

func TestACallWithoutARuleIsRefusedWithAdvice(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		n := c.Assembled("store-1")
		n.Mux["store.New"] = func(context.Context, []byte) (rpc.Message, error) { return nil, nil }
		ctx := rpc.WithCaller(context.Background(), rpc.Caller{Identity: c.Identity("meta-1"), Speaks: protocol.Spoken()})
		_, err := n.Handlers()["store.New"](ctx, nil)
		c.Check(rpc.ReasonOf(err) == rpc.Forbidden && strings.Contains(err.Error(), "internal/node/policy/rules.go"), "got %v", err)
	})
}

func TestAStoreReadsOnlyWhatItWasGrantedAndOnlyForAWhile(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 5}, func(c *rig.Cluster) {
		id, holder := writeSomething(c)
		c.Must(c.Repacker.Pause(context.Background()))
		c.Must(stealing(c, "meta-1").call(holder, "store.Grant", &store.GrantRequest{Id: id, Reader: "store-1"}))
		granted, other := stealing(c, "store-1"), stealing(c, "store-2")
		c.Must(granted.read(holder, id))
		c.Check(rpc.ReasonOf(other.read(holder, id)) == rpc.Forbidden, "another store used the grant")
		c.Check(rpc.ReasonOf(granted.read(holder, &store.CopyID{Slab: id.Slab + 1<<20})) == rpc.Forbidden, "it served for another slab")
		c.Sleep(store.GrantLength + time.Second)
		c.Check(rpc.ReasonOf(granted.read(holder, id)) == rpc.Forbidden, "it did not end")
	})
}

func TestStoresAndRepackersAreNotToldOfKeys(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		added, err := c.Meta.ChangeRoster(context.Background(), &roster.Command{Kind: &roster.Command_AddKey{AddKey: &roster.AddKey{Key: &roster.Key{Id: "key"}}}})
		c.Must(err)
		c.Sleep(5 * time.Second)
		for name, wanted := range map[string]bool{"store-1": false, "repacker-1": false, "meta-1": true} {
			known := c.Assembled(name).Meta.Roster()
			c.Check(known.Version >= added.Version && known.HasKey("key") == wanted, "%s has %v", name, known)
		}
	})
}
