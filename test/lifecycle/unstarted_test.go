package lifecycle_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/testcluster"
)

// An identity is issued, as "quarry node add meta --host H" does, and goes astray before its node has run.
func TestAnIdentityThatNeverRanCanBeRemoved(t *testing.T) {
	knownbug.Open(t, "unstarted-identity-cannot-be-revoked")
	cluster := startPaused(t, testcluster.Options{Gateways: 1})
	file, content := cluster.File(t, "kept"), testcluster.Content("kept", 2*mib)
	file.Put(content)
	authority, err := config.LoadAuthority(cluster.Dir)
	if err != nil {
		t.Fatal(err)
	}
	issued, err := authority.Admit(config.NodeSpec{Role: config.Meta})
	if err == nil {
		_, err = authority.Save(cluster.Dir)
	}
	if err != nil {
		t.Fatal(err)
	}
	stray, held := steal(t, cluster, issued.Name), steal(t, cluster, "gateway-1").copies()

	if _, complaint, code := cluster.TryChangeNodes(t, "remove", issued.Name); code != 0 {
		t.Errorf("quarry node remove %s: exit code %d: %s", issued.Name, code, complaint)
	}
	time.Sleep(3 * time.Second)
	for name, ids := range held {
		var seen timeline.Points
		if err := stray.call(name, "store.Seen", &store.SeenRequest{}, &seen); rpc.ReasonOf(err) == rpc.Removed {
			continue
		}
		for _, id := range ids {
			order := &store.CopyList{Ids: []*store.CopyID{id}, Timeline: seen.Of(entry.ShardOf(id.Slab)).GetTimeline()}
			if stray.call(name, "store.Delete", order, &store.Ack{}) == nil {
				t.Errorf("%s deleted a copy on the word of %s", name, issued.Name)
			}
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if got, err := cluster.Gateway(0).Try(ctx, "GET", file.Path(), nil); !bytes.Equal(got.Body, content) {
		t.Errorf("the file cannot be read: %d, %v; fsck counts %d missing chunks", got.Status, err, cluster.Fsck(t).MissingChunks)
	}
}
