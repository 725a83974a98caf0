package meta_test

import (
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// One meta node of three can talk to its peers, but not to the gateway. In the control it is cut off from all.
func TestALeaderThatNoGatewayReachesGivesWay(t *testing.T) {
	knownbug.Open(t, "leader-out-of-the-gateways-reach")
	for _, wholly := range []bool{true, false} {
		t.Run(fmt.Sprint("wholly=", wholly), func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 6}, func(c *rig.Cluster) {
				for shard := range uint32(6) {
					c.Must(c.Append(c.NameIn(shard+1), []byte("old")))
				}
				c.Sleep(time.Minute)
				if c.Cut("gateway-1", "meta-2"); wholly {
					c.Isolate("meta-2")
				}
				c.Cut("meta-2", "gateway-1")
				var failed []error
				for began := c.Runtime.Elapsed(); c.Runtime.Elapsed() < began+15*time.Minute; c.Sleep(10 * time.Second) {
					failed = nil
					for shard := range uint32(6) {
						if err := c.Append(c.NameIn(shard+1), []byte("new")); err != nil {
							failed = append(failed, err)
						}
					}
					if failed == nil {
						return
					}
				}
				t.Errorf("after 15 minutes %d of 6 shards take no write: %v; the status says %q", len(failed), failed[0], status(c).Problems)
			})
		})
	}
}
