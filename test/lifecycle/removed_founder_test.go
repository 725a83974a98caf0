package lifecycle_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/testcluster"
)

// The host of meta-1 was broken into, and the operator has replaced the node. The host goes on listening at
// its old address. It answers each caller once, with the last roster that it was given and a high version.
// Nothing is cut off, and the root group is up throughout. In the control the host is silent.
func TestARemovedMetaNodeHasNoPowerOverNodesThatStartLater(t *testing.T) {
	t.Parallel()
	for _, answers := range []bool{false, true} {
		t.Run(fmt.Sprint("answers=", answers), func(t *testing.T) {
			cluster := startPaused(t, testcluster.Options{Gateways: 1})
			cluster.File(t, "private").Put([]byte("private"))
			var key struct{ ID, Token string }
			cluster.Admin(0).Do(t, "POST", "/v1/keys", []byte(`{"name": "leaked", "right": "read"}`)).Want(t, 200).Decode(t, &key)
			former, absent := steal(t, cluster, "meta-1"), cluster.Node("store-4")
			process := cluster.Node("meta-1")
			absent.Kill(t)

			// These are the steps of "quarry node replace".
			cluster.ChangeNodes(t, "add", "meta")
			cluster.ChangeNodes(t, "drain", "meta-1")
			var last meta.Response
			if err := former.call("meta-2", "meta.known_roster", &meta.RosterRequest{}, &last); err != nil {
				t.Fatal(err)
			}
			cluster.ChangeNodes(t, "remove", "meta-1")
			awaitEnd(t, process)
			cluster.Admin(0).Do(t, "DELETE", "/v1/keys/"+key.ID, nil).Want(t, 204)
			time.Sleep(3 * time.Second)

			if answers {
				last.Roster.Version, last.Status = 1<<60, meta.Status_STATUS_ANSWERED
				listener, err := net.Listen("tcp", former.identity.Listen)
				if err != nil {
					t.Fatal(err)
				}
				var told sync.Map
				tell := func(ctx context.Context, _ []byte) (rpc.Message, error) {
					if _, already := told.LoadOrStore(rpc.CallerOf(ctx).Name, true); already {
						return nil, errors.New("ask another")
					}
					return &last, nil
				}
				go func() {
					_ = rpc.Serve(t.Context(), listener, former.identity.PeerTLS(), rpc.Mux{"meta.roster": tell, "meta.relay": tell})
				}()
			}
			absent.Restart(t)
			cluster.ChangeNodes(t, "add", "store")
			cluster.ChangeNodes(t, "add", "gateway")
			for i := range 24 {
				cluster.File(t, fmt.Sprint("later/", i)).Put(testcluster.Content("later", 2*mib))
			}
			time.Sleep(15 * time.Second)
			t.Logf("the status says healthy: %v", cluster.Status(t).Healthy)

			added := testcluster.Endpoint{URL: cluster.Node("gateway-2").HTTP, Token: key.Token}
			if got := added.Do(t, "GET", testcluster.FilePath("private"), nil); got.Status == 200 {
				t.Errorf("the new gateway lets in a key that was revoked before it was added: %v", got)
			}
			for name, ids := range steal(t, cluster, "gateway-1").copies() {
				var seen timeline.Points
				if err := former.call(name, "store.Seen", &store.SeenRequest{}, &seen); rpc.ReasonOf(err) == rpc.Removed {
					continue
				}
				deleted := 0
				for _, id := range ids {
					order := &store.CopyList{Ids: []*store.CopyID{id}, Timeline: seen.Of(entry.ShardOf(id.Slab)).GetTimeline()}
					if former.call(name, "store.Delete", order, &store.Ack{}) == nil {
						deleted++
					}
				}
				t.Errorf("%s obeys the removed meta-1, and has deleted %d of its %d copies", name, deleted, len(ids))
			}
		})
	}
}
