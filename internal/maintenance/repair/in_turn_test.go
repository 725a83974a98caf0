package repair_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// unmountInTurn has all stores start on empty folders, each once the one before has been refilled.
func unmountInTurn(c *rig.Cluster, stores int) mounts {
	m := mounts{c, map[string]rig.Folder{}, map[string]bool{}}
	c.Sleep(40 * time.Second) // The slabs are sealed.
	for i := range stores {
		m.unmountUpTo(i + 1)
		c.Sleep(10 * time.Second)
		c.Until("a repair", 5*time.Minute, c.Healthy)
	}
	return m
}

func (m mounts) pack(name string, content []byte) {
	m.Must(m.Append(name, content))
	m.Must(m.Repacker.File(context.Background(), m.Stat(name)))
}

func (m mounts) vouchFor(store string) {
	folder := m.Disks[store].Mount(m.Processes["gateway-1"])
	m.Must(errors.Join(folder.Remove("WITNESS.emptied"), folder.Sync()))
}

func TestOldFilesOutliveARollingRestartWithoutTheStoresDisks(t *testing.T) {
	const old, other = "default/old", "default/other"
	for name, script := range map[string]func(c *rig.Cluster){
		"its slab is compacted": func(c *rig.Cluster) { c.Must(c.Write(catalog.Verb_VERB_DELETE, other, 0, nil)) },
		"it goes cold": func(c *rig.Cluster) {
			_, err := c.Files.Change(context.Background(), &files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: old, Tier: entry.Tier_TIER_COLD})
			c.Must(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Stores: 4, Shards: 1}, func(c *rig.Cluster) {
				content := noise(10_000)
				mounts{Cluster: c}.pack(old, content)
				mounts{Cluster: c}.pack(other, noise(200_000))
				m := unmountInTurn(c, 4)
				script(c)
				c.Sleep(4 * time.Minute)
				m.mountUpTo(4)
				c.Sleep(time.Minute)
				c.Check(bytes.Equal(c.Read(old), content), "the file has changed")
			})
		})
	}
}

func TestALogIsMergedBehindItsOldBytesWhileAllStoresAreEmptied(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 3, Shards: 1}, func(c *rig.Cluster) {
		const name = "default/log"
		mounts{Cluster: c}.pack(name, noise(1000))
		m := unmountInTurn(c, 3)
		for range 3 { // The later rounds merge what the earlier ones have packed.
			for range 5 {
				c.Must(c.Append(name, noise(1000)))
			}
			err := c.Repacker.File(context.Background(), c.Stat(name))
			c.Check(errors.Is(err, meta.ErrUnavailable) && c.Stat(name).Extents == 2, "%d extents after %v", c.Stat(name).Extents, err)
		}
		for range 30 {
			c.Must(c.Append(name, noise(1000)))
		}
		c.Until("a background repack", 2*time.Minute, func() bool { return c.Stat(name).Extents == 3 })
		m.vouchFor("store-1")
		c.Sleep(20 * time.Second)
		c.Must(c.Repacker.File(context.Background(), c.Stat(name)))
		c.Check(c.Stat(name).Extents == 1, "%d extents after the operator's word", c.Stat(name).Extents)
	})
}

// The repacker still has a slab open on the wrong folders when the first real disk returns.
func TestNoOldFileJoinsAnOpenSlabOnWrongFolders(t *testing.T) {
	for first := range 4 {
		rig.Play(t, rig.Shape{Stores: 4, Shards: 1}, func(c *rig.Cluster) {
			const name = "default/old"
			mounts{Cluster: c}.pack(name, noise(1000))
			m, trusted := unmountInTurn(c, 4), fmt.Sprint("store-", first+1)
			m.pack("default/new", noise(1000))
			m.vouchFor(trusted)
			c.Sleep(15 * time.Second)
			m.pack(name, noise(1000))
			c.Check(slices.Contains(c.Stores(name), trusted), "it lies on %v, without %s", c.Stores(name), trusted)
		})
	}
}

// The slab is listed on three wrong folders. One of those stores gets its real disk back, and stops before it is refilled.
func TestAKeptCopyStaysUntilATrustedStoreHasItsSuccessor(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 4, Shards: 1}, func(c *rig.Cluster) {
		const name = "default/old"
		m := unmountInTurn(c, 3)
		m.pack(name, noise(1000))
		c.Sleep(40 * time.Second)
		c.CutPower("store-4")
		c.Until("a kept copy", 5*time.Minute, func() bool { return len(recordOfLastSlab(c, name).Kept) > 0 })
		m.mountUpTo(1)
		for c.Meta.Roster().Node("store-1").Emptied {
			c.Sleep(time.Millisecond)
		}
		c.CutPower("store-1")
		c.Start("store-4")
		c.Sleep(35 * time.Second)
		record := recordOfLastSlab(c, name)
		c.Check(len(record.Kept) > 0 || slices.Contains(record.Stores(), "store-4"), "the slab is %v", record)
	})
}

func TestStagedBytesOutliveARollingRestartWithoutTheStoresDisks(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 3, Shards: 1}, func(c *rig.Cluster) {
		const name = "default/old"
		content := noise(1000)
		c.Must(c.Repacker.Pause(context.Background()))
		c.Must(c.Append(name, content))
		m := unmountInTurn(c, 3)
		c.Must(c.Repacker.Resume(context.Background()))
		c.Sleep(4 * time.Minute)
		m.mountUpTo(3)
		c.Sleep(time.Minute)
		c.Check(bytes.Equal(c.Read(name), content), "the file has changed")
	})
}

// So many staged pieces make the file urgent, and they must stay. The repacker must neither spin on it, nor forget it.
func TestAFileRestsWhileItsOldStagedBytesMustStay(t *testing.T) {
	for _, pieces := range []int{catalog.MaxPage - 100, 2*catalog.MaxPage + 1} {
		t.Run(fmt.Sprint(pieces), func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Stores: 3, Shards: 1}, func(c *rig.Cluster) {
				const name = "default/log"
				c.Must(c.Repacker.Pause(context.Background()))
				c.Scatter(name, pieces)
				m, proposals := unmountInTurn(c, 3), 0
				c.Scatter(name, 100)
				c.Must(c.Repacker.Resume(context.Background()))
				c.Until("the new pieces to be merged", 2*time.Minute, func() bool { return int(c.Stat(name).Extents) < pieces+10 })
				c.Overhear = func(from string, request, _ rpc.Message) {
					if _, proposes := request.(*meta.ProposeRequest); proposes && from == "repacker-1" {
						proposals++
					}
				}
				c.Sleep(time.Minute)
				c.Check(proposals < 100 && int(c.Stat(name).Extents) > pieces, "%d proposals in a minute, and %d extents", proposals, c.Stat(name).Extents)
				m.vouchFor("store-1")
				c.Until("all pieces to be merged", 2*time.Minute, func() bool { return c.Stat(name).Extents <= 32 })
			})
		})
	}
}

// All disks have lately been replaced, and it is the new ones that then go missing.
func TestOldFilesOutliveASecondRoundOfEmptyFolders(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 3, Shards: 1}, func(c *rig.Cluster) {
		const old, other = "default/old", "default/other"
		content, replaced := noise(10_000), unmountInTurn(c, 3)
		replaced.pack(old, content)
		replaced.pack(other, noise(200_000))
		m := unmountInTurn(c, 3)
		c.Must(c.Write(catalog.Verb_VERB_DELETE, other, 0, nil))
		c.Sleep(4 * time.Minute)
		m.mountUpTo(3)
		c.Sleep(time.Minute)
		c.Check(bytes.Equal(c.Read(old), content), "the file has changed")
	})
}

func TestOldFilesOutliveANewStoreOnAWrongFolder(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 3, Shards: 1}, func(c *rig.Cluster) {
		const old, other = "default/old", "default/other"
		content := noise(10_000)
		mounts{Cluster: c}.pack(old, content)
		mounts{Cluster: c}.pack(other, noise(200_000))
		m := unmountInTurn(c, 3)
		c.AddStore("store-4", "rack-4")
		c.Must(c.Write(catalog.Verb_VERB_DELETE, other, 0, nil))
		c.Sleep(4 * time.Minute)
		m.unmountUpTo(4) // Its real disk is empty.
		m.mountUpTo(3)
		c.Sleep(time.Minute)
		c.Check(bytes.Equal(c.Read(old), content), "the file has changed")
	})
}

func TestOldFilesOutliveTheRemovalOfTheirEmptiedAnchor(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 4, Shards: 1}, func(c *rig.Cluster) {
		const name = "default/old"
		content := noise(10_000)
		c.Must(c.Repacker.Pause(context.Background()))
		c.Must(c.Append(name, content))
		m := unmountInTurn(c, 3)
		c.Must(c.Repacker.File(context.Background(), c.Stat(name))) // Of the real disks, only that of store-4 has it now.
		c.Sleep(2 * time.Minute)
		m.unmountUpTo(4)
		c.Sleep(time.Minute)
		c.Must(c.Operator().Drain(context.Background(), "store-4"))
		c.Sleep(2 * time.Minute)
		if c.CutPower("store-4"); c.Operator().Remove(context.Background(), "store-4") == nil {
			m.mountUpTo(3)
		} else {
			m.mountUpTo(4)
		}
		c.Sleep(time.Minute)
		c.Check(bytes.Equal(c.Read(name), content), "the file has changed")
	})
}

// Its copy is kept, as the listed ones are all on emptied stores. The operator vouches for a new store to move the files to.
func TestADeadStoreCanBeRemovedWhileOthersAreEmptied(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 4, Shards: 1}, func(c *rig.Cluster) {
		const name = "default/old"
		content, m := noise(1000), unmountInTurn(c, 3)
		m.pack(name, content)
		c.Sleep(40 * time.Second)
		c.CutPower("store-4")
		c.Until("a kept copy", 5*time.Minute, func() bool { return len(recordOfLastSlab(c, name).Kept) > 0 })
		c.AddStore("store-5", "rack-4")
		c.Sleep(10 * time.Second)
		c.Must(c.Operator().Drain(context.Background(), "store-4"))
		m.vouchFor("store-5")
		m.awaitDrained("store-4")
		m.mustNotRemove("store-4", "WITNESS.emptied")
		c.Must(c.Operator().RemoveAcceptingLoss(context.Background(), "store-4"))
		m.mountUpTo(3)
		c.Sleep(time.Minute)
		c.Check(bytes.Equal(c.Read(name), content), "the file has changed")
	})
}

// The real disks return just after a gateway has verified the copies on the wrong folders.
func TestNoKeptCopyIsWaivedOnTheWordOfFoldersThatAreGone(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 4, Shards: 1}, func(c *rig.Cluster) {
		const name = "default/old"
		m := unmountInTurn(c, 3)
		m.pack(name, noise(1000))
		c.Sleep(40 * time.Second)
		c.CutPower("store-4")
		c.Until("a kept copy", 5*time.Minute, func() bool { return len(recordOfLastSlab(c, name).Kept) > 0 })
		c.Must(c.Operator().Drain(context.Background(), "store-4"))
		reads := 0
		c.Carry = func(ctx context.Context, from string, message rpc.Message) error {
			if _, isRead := message.(*store.ReadRequest); isRead && from == "gateway-1" {
				reads++
			} else if _, isAnswer := message.(*meta.Response); isAnswer && from == "gateway-1" && reads >= 3 {
				c.Carry = nil
				c.Sleep(50 * time.Millisecond)
				m.mountUpTo(3)
				c.Sleep(1500 * time.Millisecond)
			}
			return nil
		}
		c.Sleep(time.Minute)
		c.Check(c.Carry == nil && len(recordOfLastSlab(c, name).Kept) > 0, "the only real copy is no longer kept")
	})
}

// remountAndStop gives store-1 its real disk back, and stops it before it is refilled.
func (m mounts) remountAndStop() {
	m.mountUpTo(1)
	for m.Meta.Roster().Node("store-1").Emptied {
		m.Sleep(time.Millisecond)
	}
	m.CutPower("store-1")
}

func TestNoKeptCopyIsWaivedForATrustedStoreThatIsDown(t *testing.T) {
	for _, wayOut := range []string{"the real disks return", "a store is added"} {
		t.Run(wayOut, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Stores: 4, Shards: 1}, func(c *rig.Cluster) {
				const name = "default/old"
				ctx, content, m := context.Background(), noise(1000), unmountInTurn(c, 3)
				m.pack(name, content)
				c.Sleep(40 * time.Second)
				c.CutPower("store-4")
				c.Until("a kept copy", 5*time.Minute, func() bool { return len(recordOfLastSlab(c, name).Kept) > 0 })
				c.Must(c.Operator().Drain(ctx, "store-4"))
				m.remountAndStop()
				c.Sleep(3 * time.Minute)
				c.Check(c.Operator().Remove(ctx, "store-4") != nil, "the store with the only real copy was removed")
				if wayOut == "a store is added" {
					c.AddStore("store-5", "rack-4")
					c.Until("its removal", 5*time.Minute, func() bool { return c.Operator().Remove(ctx, "store-4") == nil })
				} else {
					c.Start("store-4")
				}
				m.mountUpTo(3)
				c.Start("store-1")
				c.Sleep(2 * time.Minute)
				c.Check(bytes.Equal(c.Read(name), content), "the file has changed")
			})
		})
	}
}

// Either of the two dead stores may have just got its real disk back, and lack its fragment. The other's is then needed.
func TestARepairOntoAWrongFolderCountsNoTrustedStoreThatIsDown(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 11, Shards: 1}, func(c *rig.Cluster) {
		const name = "default/old"
		c.Must(c.Append(name, noise(2<<20)))
		_, err := c.Files.Change(context.Background(), &files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: name, Tier: entry.Tier_TIER_COLD})
		c.Must(err)
		c.Until("a sealed stripe", 10*time.Minute, func() bool {
			record := recordOfLastSlab(c, name)
			return record.Code == entry.Code_CODE_6_3 && record.Final()
		})
		c.Must(c.Repacker.Pause(context.Background()))
		listed := recordOfLastSlab(c, name).Stores()
		for i := range 11 {
			if store := fmt.Sprint("store-", i+1); !slices.Contains(listed[:7], store) {
				c.CutPower(store)
				c.Wipe(store)
				c.Start(store)
				c.Sleep(10 * time.Second)
				c.Until("a repair", 5*time.Minute, c.Healthy)
			}
		}
		c.CutPower(listed[0])
		c.CutPower(listed[1])
		c.Sleep(5 * time.Minute)
		record := recordOfLastSlab(c, name)
		c.Check(len(record.Kept) == 2, "the slab is %v", record)
	})
}
