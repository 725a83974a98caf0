package meta_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/test/rig"
)

func TestALostPanelFailsNoRequestOfAnotherShard(t *testing.T) {
	t.Parallel()
	rig.Play(t, twoCells, func(c *rig.Cluster) {
		awaitCells(c, 2)
		known := c.Meta.Roster()
		names, spared := map[uint32][]string{}, known.HomeOf(0)
		for shard := range uint32(twoCells.Shards) {
			home := known.HomeOf(shard + 1)
			names[home] = append(names[home], c.NameIn(shard+1))
		}
		appendToEveryShard(c, time.Second)
		panel := known.PlannedPanel(1 - spared)
		for _, store := range panel[:len(panel)/2+1] { // Their copies stay within the gateway's reach.
			forEachNode(metasOf(twoCells.Metas), func(meta string) { c.Cut(meta, store) })
		}
		for range 120 {
			for _, name := range names[spared] {
				began := c.Runtime.Elapsed()
				c.Must(c.Append(name, []byte("x")))
				c.Read(name)
				c.Check(c.Runtime.Elapsed()-began < time.Second, "an append and a read took %v", c.Runtime.Elapsed()-began)
			}
			c.Sleep(time.Second)
		}
		_, err := c.Files.Stat(context.Background(), names[1-spared][0])
		c.Check(err != nil, "a shard answers without its panel")
	})
}
