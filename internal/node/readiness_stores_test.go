package node_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// Files.Probe decides what /readyz answers.
func TestAGatewayThatReachesNoStoreIsNotReady(t *testing.T) {
	knownbug.Open(t, "haproxy-keeps-a-gateway-that-reaches-no-store")
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		const name = "default/log"
		isReady := func() bool {
			ctx, cancel := c.Runtime.WithTimeout(context.Background(), 2*time.Second)
			defer cancel()
			return c.Files.Probe(ctx) == nil
		}
		c.Must(c.Append(name, []byte{1}))
		c.Check(isReady(), "a sound gateway is not ready")
		for _, store := range c.Meta.Roster().WithRole("store") {
			c.Cut("gateway-1", store.Name)
		}
		c.Sleep(5 * time.Second)
		err := c.Append(name, []byte{1})
		c.Check(err != nil, "an append succeeded without a store")
		c.Check(!isReady(), "the gateway is ready, though an append got: %v", err)
	})
}
