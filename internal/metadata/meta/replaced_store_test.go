package meta_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/test/rig"
)

// replaceFirstStoresDisk returns the former disk, once the cluster has healed.
func replaceFirstStoresDisk(c *rig.Cluster) folders {
	putInEachShard(c)
	former := restartEmpty(c, []string{"store-1"})
	c.Sleep(10 * time.Second)
	c.Until("health", time.Minute, c.Healthy)
	return former
}

func TestAReplacedStoreDiskCountsAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for name, use := range map[string]func(*rig.Cluster){"idle": func(*rig.Cluster) {}, "written": func(c *rig.Cluster) { putInEachShard(c) }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, replicated, func(c *rig.Cluster) {
				replaceFirstStoresDisk(c)
				use(c)
				c.Sleep(5 * time.Second)
				returning := []string{"meta-1", "meta-2", "store-1", "store-2", "store-3"}
				c.CutPower("meta-3")
				forEachNode(returning, c.CutPower)
				forEachNode(returning, c.Start)
				wantServiceWithin(c, 20*time.Second)
			})
		})
	}
}

func TestAMarkedFolderIsDoubtedAgainIfTheStoreHasRunOnAnother(t *testing.T) {
	t.Parallel()
	store := []string{"store-1"}
	for name, moveOn := range map[string]func(*rig.Cluster, folders){
		"its former disk": func(c *rig.Cluster, former folders) { restart(c, store, former); c.Sleep(10 * time.Second) },
		"a later state":   func(c *rig.Cluster, _ folders) { c.Sleep(3 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, replicated, func(c *rig.Cluster) {
				former := replaceFirstStoresDisk(c)
				marked := backUp(c, store)
				moveOn(c, former)
				leaveAWriteToTheFirstMachine(c, allMetas)
				restart(c, store, marked)
				for range 2 { // A restart must not end the doubt.
					c.Sleep(20 * time.Second)
					wantRefusal(c, "default/saved")
					c.CutPower("store-1")
					c.Start("store-1")
				}
			})
		})
	}
}

func TestTheStatusNamesAMarkedStoreThatARestartWaitsFor(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		replaceFirstStoresDisk(c)
		forEachNode(allMetas, c.CutPower)
		restartEmpty(c, []string{"store-1"})
		forEachNode(allMetas[:2], c.Start)
		c.Until("the advice", time.Minute, func() bool {
			return slices.ContainsFunc(status(c).Problems, func(p inspect.Problem) bool { return strings.Contains(p.Advice, "marked folders: store-1.") })
		})
	})
}
