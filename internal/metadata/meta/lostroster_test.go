package meta_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// offeredALowerRoster asks each meta node as a gateway does whose version is far ahead.
func offeredALowerRoster(c *rig.Cluster) (offered bool) {
	for _, name := range allMetas {
		response := &meta.Response{}
		err := c.As(c.Identity("gateway-1")).Call(context.Background(), name, rpc.Route{Name: "meta.roster"}, &meta.RosterRequest{Version: 1 << 60, MaybeLost: true}, response)
		offered = offered || err == nil && response.ReplacesLostRoster
	}
	return offered
}

func TestNoLowerRosterIsOfferedByANewClusterOrWithoutTheStores(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		c.Sleep(witnessWindow)
		c.Check(!offeredALowerRoster(c), "metadata that may have been founded by mistake replaces rosters")
		restart(c, allMetas, backUp(c, allMetas))
		c.Until("an offer", time.Minute, func() bool { return offeredALowerRoster(c) })
		cutMetasFromStores(c)
		c.Check(!offeredALowerRoster(c), "metadata for which no store vouches replaces rosters")
	})
}
