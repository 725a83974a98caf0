package roster_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/metadata/roster"
)

// founded has a node for each letter, which is its rack.
func founded(replicas int, metas, stores string) *roster.Roster {
	cluster := config.Cluster{Shards: 2, Replicas: replicas}
	for role, racks := range map[config.Role]string{config.Meta: metas, config.Store: stores, config.Gateway: "a"} {
		for i, rack := range racks {
			id := uint64(len(cluster.Founders) + 1)
			cluster.Founders = append(cluster.Founders, config.Founder{ID: id, Name: fmt.Sprint(role, "-", i+1), Role: role, Rack: string(rack)})
		}
	}
	return roster.Founding(cluster)
}

func drain(r *roster.Roster, name string) *roster.Roster {
	return r.Apply(&roster.Command{Kind: &roster.Command_Drain{Drain: name}})
}

func beat(r *roster.Roster, account *roster.Node) *roster.Roster {
	return r.Apply(&roster.Command{Kind: &roster.Command_Node{Node: account}})
}

func TestADrainThatWouldBreakRedundancyIsRefused(t *testing.T) {
	four := founded(3, "abc", "abcd")
	down := four.Node("store-4").CloneVT()
	down.Down = true
	for _, test := range []struct {
		why    string
		roster *roster.Roster
		node   string
		want   error
	}{
		{"three are left", four, "store-1", nil},
		{"it is the one that is down", beat(four, down), "store-4", nil},
		{"another is down", beat(four, down), "store-1", roster.ErrRefused},
		{"another is draining", drain(four, "store-4"), "store-1", roster.ErrRefused},
		{"two racks are left", founded(3, "abc", "abcc"), "store-1", roster.ErrRefused},
		{"its rack has another", founded(3, "abc", "abcc"), "store-4", nil},
		{"there never were racks", founded(3, "abc", "aaaa"), "store-1", nil},
		{"two meta nodes are left", four, "meta-1", roster.ErrRefused},
		{"five replicas would have two racks", founded(5, "aaabbc", "abc"), "meta-6", roster.ErrRefused},
		{"its successor stands beside it", founded(5, "aabbcc", "abc"), "meta-5", nil},
		{"one rack would have three of five", founded(5, "aaabcc", "abc"), "meta-5", roster.ErrRefused},
		{"one rack has three of five in any case", founded(5, "aaaabc", "abc"), "meta-1", nil},
		{"it is the only gateway", four, "gateway-1", roster.ErrRefused},
		{"it is unknown", four, "store-9", roster.ErrNoSuchNode},
	} {
		err := test.roster.CheckDrain(test.node)
		if draining := drain(test.roster, test.node).Node(test.node).Draining(); !errors.Is(err, test.want) || draining != (test.want == nil) {
			t.Errorf("%s: %v, and draining is %v", test.why, err, draining)
		}
	}
}

func TestANodeCannotTalkItselfBackIn(t *testing.T) {
	r := founded(3, "abc", "abcd")
	account := r.Node("store-1").CloneVT()
	account.Incarnation++
	if r = beat(drain(r, "store-1"), account); !r.Node("store-1").Draining() || !r.Reflects(account) {
		t.Fatalf("after a restart: %v", r.Node("store-1"))
	}
	remove := &roster.Command{Kind: &roster.Command_Remove{Remove: &roster.Remove{Name: "store-1", DrainedAt: r.Node("store-1").DrainedAt}}}
	again := drain(r.Apply(&roster.Command{Kind: &roster.Command_Undrain{Undrain: "store-1"}}), "store-1")
	if again.Apply(remove).WasRemoved("store-1") {
		t.Error("it was removed for having been empty after an earlier drain")
	}
	if r = beat(r.Apply(remove), account); r.Node("store-1") != nil || !r.Reflects(account) {
		t.Errorf("after its removal: %v", r)
	}
}

func TestANameOrIDBelongsToOneIdentity(t *testing.T) {
	first := &roster.Node{Id: 20, Name: "meta-4", Role: "meta", Serial: 1, Address: "first"}
	gone := &roster.Node{Id: 21, Name: "store-5", Role: "store", Serial: 2}
	r := drain(beat(beat(founded(3, "abc", "abcd"), first), gone), gone.Name)
	r = r.Apply(&roster.Command{Kind: &roster.Command_Remove{Remove: &roster.Remove{Name: gone.Name, DrainedAt: r.Node(gone.Name).DrainedAt}}})
	for why, account := range map[string]*roster.Node{
		"a second identity":     {Id: 20, Name: "meta-4", Serial: 3, Address: "second"},
		"a member's id":         {Id: 20, Name: "store-6", Serial: 3},
		"a removed node's name": {Id: 22, Name: "store-5", Serial: 3},
		"a removed node's id":   {Id: 21, Name: "meta-5", Serial: 3},
	} {
		if beat(r, account) != r {
			t.Errorf("%s was admitted", why)
		}
	}
	revived := first.CloneVT()
	revived.RevivedAt, revived.Address = 1, "revived"
	if address := beat(beat(r, revived), first).Node(first.Name).Address; address != revived.Address {
		t.Errorf("a revived node is at %q", address)
	}
}

func TestARefusedDrainNamesTheOtherNodesToReplace(t *testing.T) {
	r := founded(3, "abc", "abca")
	for _, name := range []string{"store-1", "store-2"} {
		down := r.Node(name).CloneVT()
		down.Down = true
		r = beat(r, down)
	}
	if err := r.CheckDrain("store-1"); !errors.Is(err, roster.ErrRefused) || !strings.Contains(err.Error(), "down too (store-2)") {
		t.Errorf("the drain got: %v", err)
	}
}
