package meta_test

import (
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// The second write leaves while the logs sync the first, so the stores have both in one tail, and the logs in two frames.
// Folders that lack both are surely a copy, and going on from it would take writes that the right ones lack.
func TestTwoFramesInFlightStopOldFoldersButNoPowerCut(t *testing.T) {
	t.Parallel()
	const fsync = 40 * time.Millisecond
	writeTwo := func(c *rig.Cluster, meanwhile func()) (saved []string) {
		forEachNode(allMetas, func(name string) { c.Disks[name].ShortestSync, c.Disks[name].LongestSync = fsync, fsync })
		task.All(c.Runtime, meanwhile, func() {
			task.Each(c.Runtime, 2, 2, func(i int) {
				c.Sleep(time.Duration(i) * fsync / 2)
				if name := fmt.Sprint("default/", i); c.Write(catalog.Verb_VERB_PUT, name, 0, nil) == nil {
					saved = append(saved, name)
				}
			})
		})
		return saved
	}
	for cutAfter := time.Duration(0); cutAfter < 3*fsync; cutAfter += fsync / 4 {
		rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
			putAndStatEmpty(c, "default/old")
			saved := writeTwo(c, func() {
				c.Sleep(cutAfter)
				forEachNode(allMetas, c.CutPower)
				forEachNode(allMetas, c.Start)
			})
			c.Until("health", time.Minute, c.Healthy)
			for _, name := range saved {
				c.Stat(name)
			}
		})
	}
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		putAndStatEmpty(c, "default/old")
		backup := quietBackup(c)
		c.Check(len(writeTwo(c, func() {})) == 2, "a write has failed")
		right := restart(c, allMetas, backup.folders)
		wantRefusal(c, "default/1")
		c.Check(says(c, "the identity of")(), "the status says %q", status(c).Problems)
		restart(c, allMetas, right)
		c.Until("health", time.Minute, c.Healthy)
		c.Stat("default/0")
		c.Stat("default/1")
	})
}
