package files_test

import (
	"testing"
	"time"

	"fernhill.example/quarry/test/rig"
)

// The third node has run throughout, and so knows the time, whichever of the two leads.
func TestAFollowerTellsARestartedLeaderTheTime(t *testing.T) {
	t.Parallel()
	for _, restarted := range []string{"meta-1", "meta-2"} {
		rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 4}, func(c *rig.Cluster) {
			takesAppends := func() bool {
				for shard := range uint32(c.Meta.Shards()) {
					if c.Append(c.NameIn(shard+1), []byte("line")) != nil {
						return false
					}
				}
				return true
			}
			c.CutPower("meta-3")
			c.Until("appends beside a dead node", time.Minute, takesAppends)
			c.CutPower(restarted)
			c.Start(restarted)
			c.Processes[restarted].SetSkew(time.Second)
			c.Until("appends after the restart", time.Minute, takesAppends)
		})
	}
}
