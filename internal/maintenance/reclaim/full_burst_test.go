package reclaim_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"fernhill.example/quarry/test/rig"
)

// The burst fits twice, as staged bytes must, but not three times.
func TestABurstOfAppendsIsNotRefusedForTheRoomThatItsRepacksTake(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		piece := make([]byte, 1<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(piece)
		for _, store := range []string{"store-1", "store-2", "store-3"} {
			c.Disks[store].CapacityBytes = 64 << 20
		}
		for i := range 24 {
			c.Must(c.Append(fmt.Sprint("default/", i/2), piece))
			c.Sleep(300 * time.Millisecond)
		}
	})
}
