package lifecycle_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/testcluster"
)

// attacker talks to a cluster's nodes with a certificate that it has copied from one of them.
type attacker struct {
	*testing.T
	identity *config.Identity
	cluster  *testcluster.Cluster
	network  *rpc.Client
}

func steal(t *testing.T, cluster *testcluster.Cluster, name string) attacker {
	t.Helper()
	identity, err := config.Load(config.IdentityDir(cluster.Dir, name))
	if err != nil {
		t.Fatal(err)
	}
	network := rpc.NewClient(identity.PeerTLS())
	t.Cleanup(network.Close)
	return attacker{t, identity, cluster, network}
}

func (a attacker) target(name string) string {
	authority, err := config.LoadAuthority(a.cluster.Dir)
	if err != nil {
		a.Fatal(err)
	}
	return authority.Member(name).Target()
}

// call returns the node's answer, which is nil or a refusal. It tries again after any other error.
func (a attacker) call(name, route string, request, response rpc.Message) (err error) {
	a.Helper()
	testcluster.Eventually(a, testcluster.Timeout, func() error {
		ctx, cancel := context.WithTimeout(a.Context(), 10*time.Second)
		defer cancel()
		if err = a.network.Call(ctx, a.target(name), rpc.Route{Name: route}, request, response); rpc.ReasonOf(err) != 0 {
			return nil
		}
		return err
	})
	return err
}

// copies lists the copies of all stores, with the certificate of a gateway.
func (a attacker) copies() map[string][]*store.CopyID {
	held := map[string][]*store.CopyID{}
	for _, node := range a.cluster.Role("store") {
		var list store.CopyInfoList
		if err := a.call(node.Name, "store.List", &store.ListRequest{}, &list); err != nil {
			a.Fatal(err)
		}
		for _, info := range list.Copies {
			held[node.Name] = append(held[node.Name], info.Id)
		}
	}
	return held
}

// attack reads and deletes every copy, and makes a key an admin's. All of it must be refused for one reason.
func (a attacker) attack(held map[string][]*store.CopyID, keyID string, want rpc.Reason) {
	a.Helper()
	refused := func(what, node string, err error) {
		a.Helper()
		if rpc.ReasonOf(err) != want {
			a.Errorf("%s tried to %s on %s, and got: %v", a.identity.Name, what, node, err)
		}
	}
	for name, ids := range held {
		read := &store.ReadRequest{Id: ids[0], Offsets: []int64{0}, Lengths: []int64{1}}
		refused("read a user's bytes", name, a.call(name, "store.Read", read, &store.ReadResponse{}))
		refused("delete every copy", name, a.call(name, "store.Delete", &store.CopyList{Ids: ids}, &store.Ack{}))
	}
	add := &roster.AddKey{Key: &roster.Key{Id: keyID, Right: roster.Right_RIGHT_ADMIN}, Revocations: 1}
	request := &meta.ProposeRequest{Command: rpc.Marshal(&roster.Command{Kind: &roster.Command_AddKey{AddKey: add}})}
	for _, node := range a.cluster.Role("meta") {
		refused("bring back a revoked key", node.Name, a.call(node.Name, "meta.propose", request, &meta.Response{}))
	}
}

// awaitRefused waits until every node refuses the thief as one that is no member.
func (a attacker) awaitRefused() {
	a.Helper()
	for _, node := range a.cluster.Nodes {
		testcluster.Eventually(a, testcluster.Timeout, func() error {
			if err := a.call(node.Name, "node.report", &inspect.ReportRequest{}, &inspect.Report{}); rpc.ReasonOf(err) != rpc.Removed {
				return fmt.Errorf("%s answers %s with: %w", node.Name, a.identity.Name, err)
			}
			return nil
		})
	}
}

func awaitEnd(t *testing.T, node *testcluster.Node) {
	t.Helper()
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		if node.Running() {
			return fmt.Errorf("%s still runs", node.Name)
		}
		return nil
	})
}

// awaitKeptRemoval waits for the roster in a node's identity, which follows the one in its memory within a second.
func awaitKeptRemoval(t *testing.T, cluster *testcluster.Cluster, node *testcluster.Node, removed string) {
	t.Helper()
	const checksumBytes = 8
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		kept := &roster.Roster{}
		content, err := os.ReadFile(filepath.Join(config.IdentityDir(cluster.Dir, node.Name), "roster"))
		if err != nil || kept.UnmarshalVT(content[checksumBytes:]) != nil || !kept.WasRemoved(removed) {
			return errors.Join(err, fmt.Errorf("%s has not noted the removal of %s", node.Name, removed))
		}
		return nil
	})
}

func wantLogged(t *testing.T, cluster *testcluster.Cluster, node, text string) {
	t.Helper()
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		if log := cluster.Log(node); !strings.Contains(log, text) {
			return fmt.Errorf("%s has not logged %q:\n%s", node, text, log)
		}
		return nil
	})
}

func TestStolenCertificatesHarmNothingUnderLoad(t *testing.T) {
	cluster := start(t, testcluster.Options{Stores: 4, Gateways: 3})
	files := writeSample(t, cluster, "before")
	var key struct{ ID, Token string }
	cluster.Admin(0).Do(t, "POST", "/v1/keys", []byte(`{"name": "old", "right": "read"}`)).Want(t, 200).Decode(t, &key)
	cluster.Admin(0).Do(t, "DELETE", "/v1/keys/"+key.ID, nil).Want(t, 204)
	formerStore, formerGateway := steal(t, cluster, "store-4"), steal(t, cluster, "gateway-3")
	process := cluster.Node("store-4")

	// The attacks also open the connections that the later ones use.
	formerStore.attack(formerGateway.copies(), key.ID, rpc.Forbidden)
	cluster.ChangeNodes(t, "remove", "gateway-3")
	cluster.Gateways = cluster.Gateways[:2]
	load := startLoad(t, cluster, 300, logs...)
	process.Kill(t)
	cluster.ChangeNodes(t, "remove", "store-4")
	held := steal(t, cluster, "gateway-1").copies()
	for _, attacker := range []attacker{formerStore, formerGateway} {
		attacker.awaitRefused()
		attacker.attack(held, key.ID, rpc.Removed)
	}
	load.awaitMore(100)
	load.finish(nil)

	for _, node := range cluster.Nodes {
		awaitKeptRemoval(t, cluster, node, "store-4")
	}
	for _, node := range cluster.Nodes {
		node.Kill(t)
	}
	for _, node := range slices.Concat(cluster.Role("store"), cluster.Role("meta"), cluster.Role("gateway"), cluster.Role("repacker")) {
		node.Restart(t)
	}
	formerStore.attack(held, key.ID, rpc.Removed)
	formerGateway.attack(held, key.ID, rpc.Removed)
	process.Restart(t)
	awaitEnd(t, process)
	wantLogged(t, cluster, "store-4", "was removed from its cluster")

	cluster.WaitHealthy(t)
	files.want(t, cluster)
	load.finish(nil)
	testcluster.Endpoint{URL: cluster.Gateways[0], Token: key.Token}.Do(t, "GET", "/v1/keys", nil).WantError(t, 401, "unauthorized")
}

func TestTheOldCertificateOfARevivedNodeIsRefused(t *testing.T) {
	cluster := start(t, testcluster.Options{})
	files := writeSample(t, cluster, "before")
	old, lost := steal(t, cluster, "meta-3"), cluster.Node("meta-3")
	lost.Kill(t)
	if err := os.RemoveAll(lost.Dir); err != nil {
		t.Fatal(err)
	}
	cluster.ChangeNodes(t, "revive", "meta-3", "--accept-loss")
	cluster.WaitHealthy(t)
	old.awaitRefused()
	old.attack(steal(t, cluster, "gateway-1").copies(), "key", rpc.Removed)
	files.want(t, cluster)
}

func TestAMetaNodeHaltsAtARecordThatItDoesNotUnderstand(t *testing.T) {
	cluster := start(t, testcluster.Options{})
	files := writeSample(t, cluster, "before")
	// The test plays a meta node whose rosters have a field 1,000.
	newer, halting := steal(t, cluster, "meta-1"), cluster.Node("meta-2")
	page := &raftgroup.Page{From: newer.identity.ID, Term: 1000, Transfer: 1, Pairs: []*raftgroup.Pair{{Key: []byte("roster"), Value: []byte{0xc0, 0x3e, 1}}}}
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		if err := newer.network.Call(t.Context(), newer.target(halting.Name), rpc.Route{Name: "raft.page"}, page, &raftgroup.PageReceipt{}); halting.Running() {
			return fmt.Errorf("it goes on: %w", err)
		}
		return nil
	})
	wantLogged(t, cluster, halting.Name, "quarry.roster.Roster has an unknown field 1000")
	halting.Restart(t)
	cluster.WaitHealthy(t)
	files.want(t, cluster)
}

func TestNodesOfDifferentVersionsRefuseEachOtherAndSaySo(t *testing.T) {
	next := testcluster.FarProgram(t)
	cluster := start(t, testcluster.Options{Stores: 4})
	files := writeSample(t, cluster, "before")
	odd := []*testcluster.Node{cluster.Node("gateway-2"), cluster.Node("meta-3"), cluster.Node("store-4")}
	usual := odd[0].Argv[0]
	// A program that hears of its mistake at its start ends at once. These do not hear of it.
	testcluster.PauseTogether(t, cluster.Nodes...)
	for _, node := range odd {
		node.Argv[0] = next
		node.Restart(t)
	}
	for _, node := range odd {
		wantLogged(t, cluster, node.Name, fmt.Sprintf(`speaks="version %d"`, protocol.Version+1))
	}
	for _, node := range cluster.Nodes {
		if !slices.Contains(odd, node) {
			node.Resume(t)
		}
	}
	versions := func(node string) string { return fmt.Sprint(node, " speaks version ", protocol.Version+1) }
	for gateway, want := range []string{"cannot work with gateway-2, meta-3, store-4", "cannot work with gateway-1, meta-1, meta-2,"} {
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			answer, err := cluster.Admin(gateway).Try(t.Context(), "GET", "/v1/status", nil)
			if !bytes.Contains(answer.Body, []byte(want)) || bytes.Contains(answer.Body, []byte(`quarry node replace`)) {
				return errors.Join(err, fmt.Errorf("the status is %s", answer.Body))
			}
			return nil
		})
	}
	wantLogged(t, cluster, "meta-1", versions("meta-3"))
	wantLogged(t, cluster, "store-4", versions("store-4"))
	maps.Copy(files, writeSample(t, cluster, "meanwhile"))

	for _, node := range odd {
		node.Argv[0] = usual
		node.Restart(t)
	}
	cluster.WaitHealthy(t)
	files.want(t, cluster)
}
