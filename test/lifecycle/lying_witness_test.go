package lifecycle_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/testcluster"
)

// docs/security.md: a store's lies can keep the metadata from starting "after a power cut", and the
// remedy for a copied identity is to remove the node. No meta node is ever restarted here.
func TestALyingWitnessCannotStopARunningCluster(t *testing.T) {
	cluster := start(t, testcluster.Options{Stores: 5, Gateways: 1})
	file := cluster.File(t, "a")
	file.Put([]byte("content"))
	thief := steal(t, cluster, "store-5")
	cluster.Node("store-5").Kill(t)

	// The thief answers at an address of its own, and announces that.
	var lying atomic.Bool
	answer := func(context.Context, []byte) (rpc.Message, error) {
		points := &timeline.Points{}
		for group := uint32(0); lying.Load() && int(group) <= thief.identity.Cluster.Shards; group++ {
			points.Points = append(points.Points, &timeline.Point{Group: group, Founding: 1, Timeline: 1, Index: 1})
		}
		return points, nil
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = rpc.Serve(t.Context(), listener, thief.identity.PeerTLS(), rpc.Mux{"store.Seen": answer, "store.Witness": answer})
	}()
	id := thief.identity
	account := &roster.Node{Id: id.ID, Name: id.Name, Role: string(id.Role), Serial: id.Serial, Rack: id.Rack, Address: listener.Addr().String(), Incarnation: 7}
	metas := []string{thief.target("meta-1"), thief.target("meta-2"), thief.target("meta-3")}
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(time.Second) {
			for _, target := range metas {
				_ = thief.network.Call(t.Context(), target, rpc.Route{Name: "meta.roster"}, &meta.RosterRequest{Node: account}, &meta.Response{})
			}
		}
	}()
	try := func(with testcluster.Endpoint, method, target string) string {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		answer, err := with.Try(ctx, method, target, nil)
		if err != nil {
			return err.Error()
		}
		return strings.TrimSpace(fmt.Sprintf("%d %s", answer.Status, answer.Body))
	}
	time.Sleep(5 * time.Second)
	if got := try(cluster.Gateway(0), "GET", file.Path()); got != "200 content" {
		t.Fatalf("the control failed: before any lie, a read got %s", got)
	}

	lying.Store(true)
	time.Sleep(10 * time.Second)
	if got := try(cluster.Gateway(0), "GET", file.Path()); got != "200 content" {
		t.Errorf("10 s after one store of five began to lie, a read gets: %s", got)
	}
	if got := try(cluster.Admin(0), "POST", "/v1/nodes/store-5?drain"); !strings.HasPrefix(got, "200") {
		t.Errorf("the first step of its removal gets: %s", got)
	}
	if t.Failed() {
		t.Logf("quarry recover --accept-loss gets: %s", try(cluster.Admin(0), "POST", "/v1/recover?accept-loss"))
		t.Logf("and a read after that: %s", try(cluster.Gateway(0), "GET", file.Path()))
	}
}
