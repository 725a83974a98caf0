package store_test

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// The power fails at one moment after another while the store converts them.
func TestWitnessFilesOfFormat10KeepTheirLatestPoint(t *testing.T) {
	record := func(index uint64) []byte {
		return disk.WithChecksum(rpc.Marshal(&timeline.Points{Points: []*timeline.Point{{Group: 1, Timeline: 7, Index: index}}}))
	}
	recent := func(index uint64) []byte {
		return append(binary.AppendUvarint(nil, uint64(len(record(index)))), record(index)...)
	}
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		c.CutPower("meta-1")
		for moment := range 40 {
			c.CutPower("store-1")
			for i, content := range [][]byte{record(11), record(10), recent(13), recent(12)} {
				name := store.WitnessFile + []string{"", ".copy", ".0", ".1"}[i]
				c.Must(disk.Replace(c.Disks["store-1"].Mount(c.Processes["gateway-1"]), name, content))
			}
			c.Start("store-1")
			c.Sleep(time.Duration(moment) * time.Millisecond / 2)
			c.CutPower("store-1")
			c.Start("store-1")
			c.Sleep(time.Second)
			seen, err := c.Inspector.Stores.Seen(context.Background(), "store-1")
			c.Check(err == nil && seen.Of(1).GetIndex() == 13, "the store has %v: %v", seen, err)
		}
	})
}
