package policy_test

import (
	"context"
	"testing"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// The store lists one copy without an id. The rig fails if a node panics.
func TestAStoresListOfCopiesEndsNoGateway(t *testing.T) {
	knownbug.Open(t, "store-answer-crashes-gateway")
	rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
		_, err := c.Inspector.Fsck(context.Background())
		c.Must(err)
		pages := 0
		c.Impersonate("store-1", rpc.Mux{"store.List": func(context.Context, []byte) (rpc.Message, error) {
			if pages++; pages > 1 {
				return &store.CopyInfoList{}, nil
			}
			return &store.CopyInfoList{Copies: []*store.CopyInfo{{Present: true}}}, nil
		}}, "store-1")
		_, _ = c.Inspector.Fsck(context.Background())
		c.Check(pages > 0, "the store was not asked")
	})
}
