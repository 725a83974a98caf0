package repair_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/test/rig"
)

const oldFiles = 24

// mounts is a cluster with some old files, whose disks an operator takes away and puts back.
type mounts struct {
	*rig.Cluster
	// hidden holds the real disks that are not mounted, and the wrong folders that lie under those that are.
	hidden    map[string]rig.Folder
	unmounted map[string]bool
}

// playWithMounts ends by putting all disks back at once. Every old file must then be whole.
func playWithMounts(t *testing.T, shape rig.Shape, script func(m mounts)) {
	rig.Play(t, shape, func(c *rig.Cluster) {
		m, content := mounts{c, map[string]rig.Folder{}, map[string]bool{}}, bytes.Repeat([]byte("a line of a log\n"), 80_000)
		c.Must(c.Repacker.Pause(context.Background()))
		for i := range oldFiles {
			c.Must(c.Write(catalog.Verb_VERB_PUT, fmt.Sprint("default/", i), 0, content))
		}
		c.Sleep(10 * time.Second)
		script(m)
		m.mountUpTo(shape.Stores)
		c.Sleep(time.Minute)
		for i := range oldFiles {
			c.Check(bytes.Equal(c.Read(fmt.Sprint("default/", i)), content), "file %d has changed", i)
		}
	})
}

func (m mounts) unmountUpTo(last int) { m.restartUpTo(last, true) }
func (m mounts) mountUpTo(last int)   { m.restartUpTo(last, false) }

func (m mounts) restartUpTo(last int, unmounted bool) {
	for i := range last {
		name := fmt.Sprint("store-", i+1)
		if m.unmounted[name] == unmounted {
			continue
		}
		m.CutPower(name)
		other, exists := m.hidden[name]
		m.hidden[name], m.unmounted[name] = m.Copy(name), unmounted
		if m.Wipe(name); exists {
			m.Restore(name, other)
		}
		m.Start(name)
	}
}

func (m mounts) goCold() {
	for i := range oldFiles {
		_, err := m.Files.Change(context.Background(), &files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: fmt.Sprint("default/", i), Tier: entry.Tier_TIER_COLD})
		m.Must(err)
	}
}

// cutOff ends a store's heartbeats. It still answers.
func (m mounts) cutOff(store string) {
	for _, n := range m.Meta.Roster().Nodes {
		m.Cut(store, n.Name)
	}
}

// repack tries each file that has a copy on the given store, as the others may be out of reach.
func (m mounts) repack(store string) {
	for i := range oldFiles {
		name := fmt.Sprint("default/", i)
		if slices.Contains(m.Stores(name), store) {
			ctx, cancel := m.Runtime.WithTimeout(context.Background(), 2*time.Second)
			_ = m.Repacker.File(ctx, m.Stat(name)) // It may have to wait.
			cancel()
		}
	}
}

// repackOntoLastRealDisk returns once the slabs that the files came from are deleted.
func (m mounts) repackOntoLastRealDisk() {
	m.unmountUpTo(7)
	m.Sleep(time.Minute)
	m.repack("store-8")
	m.Sleep(time.Minute)
}

func TestNoOldFileComesToRestOnWrongFolders(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	for name, script := range map[string]func(m mounts){
		"the files go cold": func(m mounts) {
			m.unmountUpTo(6)
			m.Sleep(10 * time.Second)
			m.goCold()
			m.repack("store-8")
		},
		"the last real disk is away for a moment": func(m mounts) {
			m.unmountUpTo(7)
			m.Sleep(time.Minute)
			m.cutOff("store-8")
			m.Sleep(10 * time.Second)
			m.repack("store-8")
			m.Heal()
		},
		"the last real disk is drained": func(m mounts) {
			m.unmountUpTo(7)
			m.Sleep(time.Minute)
			m.repack("store-8")
			m.Must(m.Operator().Drain(context.Background(), "store-8"))
		},
		"the last real disk is away until it is given up": func(m mounts) {
			m.repackOntoLastRealDisk()
			m.CutPower("store-8")
			m.Sleep(2 * time.Minute)
			m.Start("store-8")
		},
		"the last real disk is drained, and restarts": func(m mounts) {
			m.repackOntoLastRealDisk()
			m.Must(m.Operator().Drain(context.Background(), "store-8"))
			m.CutPower("store-8")
			m.Sleep(2 * time.Minute)
			m.Check(m.Operator().Remove(context.Background(), "store-8") != nil, "the last real disk was removed")
			m.Start("store-8")
		},
		"one disk is mounted before the others": func(m mounts) {
			m.unmountUpTo(8)
			m.Sleep(10 * time.Second)
			m.mountUpTo(1)
			m.Sleep(10 * time.Second)
			m.repack("store-1")
		},
		"the repacker's roster is behind": func(m mounts) {
			m.Overhear = func(from string, request, _ rpc.Message) {
				if _, ok := request.(*meta.RosterRequest); ok && from == "repacker-1" {
					task.Sleep(context.Background(), m.Processes[from], 5*time.Second)
				}
			}
			m.unmountUpTo(7)
			m.repack("store-8")
			m.Overhear = nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playWithMounts(t, rig.Shape{Stores: 8, Shards: 4}, func(m mounts) {
				script(m)
				m.Sleep(2 * time.Minute)
			})
		})
	}
}

func TestOldFilesOutliveAnHourWithoutTheStoresDisks(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	playWithMounts(t, rig.Shape{Stores: 6, Lasts: 2 * time.Hour}, func(m mounts) {
		m.unmountUpTo(3)
		m.Sleep(61 * time.Minute)
		m.Check(len(askedAboutFolders(m.Cluster)) == 3, "the status asks about the folders of %v", askedAboutFolders(m.Cluster))
		m.goCold()
		m.repack("store-6")
		m.Sleep(2 * time.Minute)
	})
}

func TestAFolderCountsInFullOnceTheOperatorHasVouchedForIt(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Lasts: 2 * time.Hour}, func(c *rig.Cluster) {
		m := mounts{c, map[string]rig.Folder{}, map[string]bool{}}
		marked := func(after time.Duration) []string {
			c.Sleep(after)
			return placement.Emptied(c.Meta.Roster())
		}
		m.unmountUpTo(2)
		c.Sleep(10 * time.Second)
		m.mountUpTo(1)
		c.Check(slices.Equal(marked(59*time.Minute), []string{"store-2"}), "the mark is not with the new folder")
		c.Check(slices.Equal(marked(2*time.Minute), []string{"store-2"}), "an hour has ended the mark")
		m.vouchFor("store-2")
		c.Check(marked(20*time.Second) == nil, "the mark has not ended")
		c.CutPower("store-2")
		c.Start("store-2")
		m.unmountUpTo(1) // The wrong folder still lies under the mount.
		c.Check(slices.Equal(marked(10*time.Second), []string{"store-1"}), "a restart has changed the marks")
	})
}

func TestColdFilesAreRepackedAsCopiesWhileNoStripeCanDoWithoutEmptiedStores(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 6, Shards: 1}, func(c *rig.Cluster) {
		m, name := mounts{c, map[string]rig.Folder{}, map[string]bool{}}, "default/cold"
		m.unmountUpTo(3)
		c.Sleep(10 * time.Second)
		for range 3 {
			c.Must(c.Append(name, noise(500_000)))
		}
		_, err := c.Files.Change(context.Background(), &files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: name, Tier: entry.Tier_TIER_COLD})
		c.Must(err)
		c.Must(c.Repacker.File(context.Background(), c.Stat(name)))
		c.Check(len(c.Stores(name)) == placement.Copies, "it lies on %v", c.Stores(name))

		m.mountUpTo(3)
		c.Until("a stripe", 5*time.Minute, func() bool { return len(c.Stores(name)) == entry.Code_CODE_4_2.Width() })
	})
}
