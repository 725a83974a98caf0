package files_test

import (
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/rig"
)

// The three stores that are left share a rack, so writes must wait. The metadata is sound.
func TestAWriteThatLacksRacksDoesNotBlameTheMetadata(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 7, Racks: 3}, func(c *rig.Cluster) {
		c.Must(c.Append("default/log", []byte("x")))
		for _, store := range []string{"store-2", "store-3", "store-5", "store-6"} {
			c.CutPower(store)
			c.AwaitPanelsWithout(store)
		}
		c.Sleep(2 * time.Minute)
		for range 10 {
			err := c.Append("default/log", []byte("x"))
			c.Check(err != nil, "a write was acknowledged in one rack of three")
			if strings.Contains(err.Error(), "metadata") || !strings.Contains(err.Error(), "racks") {
				t.Errorf("with two racks of three lost, a write gets: %v", err)
				return
			}
			t.Log(err)
		}
	})
}
