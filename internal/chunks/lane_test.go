package chunks_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/test/rig"
)

func TestATroubledStoreLeavesTheWritePath(t *testing.T) {
	for name, trouble := range map[string]func(c *rig.Cluster, store string){
		"frozen": func(c *rig.Cluster, store string) { c.Processes[store].Pause() },
		"dead":   func(c *rig.Cluster, store string) { c.Processes[store].Kill() },
		"full":   func(c *rig.Cluster, store string) { c.Disks[store].Full = true },
		"slow": func(c *rig.Cluster, store string) {
			c.Disks[store].ShortestSync, c.Disks[store].LongestSync = time.Second, time.Second
		},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
				const file, writes = "default/log", 400
				want := []byte{0}
				c.Must(c.Append(file, want))
				store, delayed := c.Stores(file)[0], 0
				trouble(c, store)
				for i := range writes {
					began := c.Runtime.Elapsed()
					c.Must(c.Append(file, []byte{byte(i)}))
					took := c.Runtime.Elapsed() - began
					c.Check(took < 200*time.Millisecond, "write %d waited %v of simulated time", i, took)
					if want = append(want, byte(i)); took >= 40*time.Millisecond {
						delayed++
					}
					c.Sleep(50 * time.Millisecond)
				}
				c.Check(delayed <= writes/50, "%d writes met the store", delayed)
				c.Check(!slices.Contains(c.Stores(file), store), "the last write went to %s", store)
				c.Check(bytes.Equal(c.Read(file), want), "the file is wrong")
			})
		})
	}
}
