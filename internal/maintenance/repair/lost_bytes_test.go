package repair_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

func tryToRead(c *rig.Cluster, name string) error {
	reader, err := c.Files.Open(context.Background(), name, files.Whole)
	if err == nil {
		defer reader.Close()
		_, err = reader.WriteTo(io.Discard)
	}
	return err
}

func unreadableFiles(c *rig.Cluster) inspect.Unreadable {
	found, err := c.Inspector.Fsck(context.Background())
	if c.Must(err); found.Unreadable == nil {
		return inspect.Unreadable{}
	}
	return *found.Unreadable
}

// wantLost demands the verdict of a read at once, and the same of fsck.
func wantLost(c *rig.Cluster, name string) []inspect.ByteRange {
	began := c.Runtime.Elapsed()
	err := tryToRead(c, name)
	c.Check(errors.Is(err, chunks.ErrLost) && c.Runtime.Elapsed()-began < time.Second, "after %v the read ended with %v", c.Runtime.Elapsed()-began, err)
	found := unreadableFiles(c)
	c.Check(len(found.Files) == 1 && found.Files[0].Lost && slices.Equal(found.Files[0].Names, []string{name}) && len(found.DoubtfulStores) == 0, "fsck found %+v", found)
	return found.Files[0].Ranges
}

func wantInDoubt(c *rig.Cluster, name, doubtful string) {
	err := tryToRead(c, name)
	c.Check(errors.Is(err, chunks.ErrUnavailable) && !errors.Is(err, chunks.ErrLost), "the read ended with %v", err)
	found := unreadableFiles(c)
	c.Check(len(found.Files) == 1 && !found.Files[0].Lost && (doubtful == "" || slices.Contains(found.DoubtfulStores, doubtful)), "fsck found %+v", found)
}

// destroyCopies deletes some of a slab's copies while all of their stores are stopped.
func destroyCopies(c *rig.Cluster, record *catalog.Slab, from, to int) {
	for i := from; i < to; i++ {
		c.CutPower(record.Copies[i].Store)
		folder := c.Disks[record.Copies[i].Store].Mount(c.Processes["gateway-1"])
		c.Must(errors.Join(folder.Remove(fileOf(record, i)), folder.Sync()))
	}
	for _, name := range record.Stores()[from:to] {
		c.Start(name)
	}
	c.Sleep(5 * time.Second)
}

// eachKindOfSlab plays a script on a file that begins in the given slab.
func eachKindOfSlab(t *testing.T, script func(c *rig.Cluster, content []byte, record *catalog.Slab)) {
	for kind, write := range map[string]func(c *rig.Cluster) ([]byte, *catalog.Slab){
		"staged": func(c *rig.Cluster) ([]byte, *catalog.Slab) {
			c.Must(c.Append(forgedName, noise(200_000)))
			return c.Read(forgedName), recordOfLastSlab(c, forgedName)
		},
		"packed":  func(c *rig.Cluster) ([]byte, *catalog.Slab) { return forgeable(c, entry.Tier_TIER_HOT) },
		"striped": func(c *rig.Cluster) ([]byte, *catalog.Slab) { return forgeable(c, entry.Tier_TIER_COLD) },
		"compressed": func(c *rig.Cluster) ([]byte, *catalog.Slab) {
			content := bytes.ReplaceAll(fmt.Appendf(nil, "%d", noise(200_000)), []byte(" "), []byte(" is a number\n"))
			mounts{Cluster: c}.pack(forgedName, content)
			c.Sleep(3 * time.Minute)
			c.Check(chunksOfFile(c, forgedName)[0].Compression != nil, "the file is not compressed")
			return content, recordOfLastSlab(c, forgedName)
		},
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Stores: 7, Shards: 1}, func(c *rig.Cluster) {
				content, record := write(c)
				script(c, content, record)
			})
		})
	}
}

func TestAFileWithoutCopiesIsCalledLost(t *testing.T) {
	eachKindOfSlab(t, func(c *rig.Cluster, content []byte, record *catalog.Slab) {
		destroyCopies(c, record, 0, len(record.Copies)) // The repacker would save a stripe's remaining data fragments.
		longer := append(bytes.Clone(content), "a later line"...)
		c.Must(c.Append(forgedName, longer[len(content):]))
		c.Must(c.Append("default/sound", content))
		ranges := wantLost(c, forgedName)
		c.Check(slices.Equal(ranges, []inspect.ByteRange{{Length: int64(len(content))}}), "the ranges are %v", ranges)
		c.Check(readsAs(c, forgedName, longer, len(content), len(longer)), "the later line cannot be read")
		c.Must(c.Write(catalog.Verb_VERB_PUT, forgedName, 0, content))
		c.Check(bytes.Equal(c.Read(forgedName), content), "the new file is wrong")
		c.Until("health", 10*time.Minute, func() bool { return c.Healthy() && unreadableFiles(c).Files == nil })
	})
}

func TestOnlyTheFrameThatIsBadInEveryCopyIsLost(t *testing.T) {
	const inSecondFrame = slab.FramePayloadBytes + 100
	eachKindOfSlab(t, func(c *rig.Cluster, content []byte, record *catalog.Slab) {
		for i := range record.Code.FailuresTolerated() + 1 {
			flip(c, record.Copies[i].Store, fileOf(record, i), inSecondFrame)
		}
		wantLost(c, forgedName)
		c.Check(readsAs(c, forgedName, content, len(content)-slab.FramePayloadBytes, len(content)), "the file's end cannot be read")
		flip(c, record.Copies[0].Store, fileOf(record, 0), inSecondFrame)
		c.Check(bytes.Equal(c.Read(forgedName), content), "the mended file is wrong")
	})
}

// One copy more than the code tolerates is out of reach. All but that one are destroyed.
func TestNothingIsCalledLostWhileACopyMayReturn(t *testing.T) {
	t.Parallel()
	for name, hide := range map[string]func(c *rig.Cluster, store string) (back func()){
		"down": func(c *rig.Cluster, store string) func() {
			c.CutPower(store)
			return func() { c.Start(store) }
		},
		"paused": func(c *rig.Cluster, store string) func() {
			c.Processes[store].Pause()
			return c.Processes[store].Resume
		},
		"failing": func(c *rig.Cluster, store string) func() {
			c.Disks[store].Dead = true
			return func() { c.CutPower(store); c.Disks[store].Dead = false; c.Start(store) }
		},
		"unmounted": func(c *rig.Cluster, store string) func() {
			c.CutPower(store)
			own := c.Copy(store)
			c.Wipe(store)
			c.Start(store)
			return func() { c.CutPower(store); c.Restore(store, own); c.Start(store) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachKindOfSlab(t, func(c *rig.Cluster, content []byte, record *catalog.Slab) {
				back := hide(c, record.Copies[0].Store)
				destroyCopies(c, record, 1, record.Code.FailuresTolerated()+1)
				c.Check(!errors.Is(tryToRead(c, forgedName), chunks.ErrLost), "the file was called lost")
				c.Sleep(2 * time.Minute)
				wantInDoubt(c, forgedName, record.Copies[0].Store)
				back()
				c.Sleep(time.Minute)
				c.Check(bytes.Equal(c.Read(forgedName), content), "the file is wrong")
			})
		})
	}
}

func TestNothingIsCalledLostBeforeTheRosterKnowsOfAnEmptyFolder(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		_, record := forgeable(c, entry.Tier_TIER_HOT)
		destroyCopies(c, record, 0, 3)
		wantLost(c, forgedName)
		m := mounts{c, map[string]rig.Folder{}, map[string]bool{}}
		c.Carry = func(_ context.Context, from string, _ rpc.Message) error {
			if from == "store-1" {
				return context.DeadlineExceeded
			}
			return nil
		}
		m.unmountUpTo(1)
		c.Sleep(100 * time.Millisecond)
		known := c.Meta.Roster().Node("store-1")
		c.Check(known.Serving() && !known.Emptied, "the roster has %v", known)
		wantInDoubt(c, forgedName, "store-1")
	})
}

// The repair that would fetch it makes no headway.
func TestNothingIsCalledLostWhileAStoreHasAnUnlistedCopy(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 4, Shards: 1}, func(c *rig.Cluster) {
		_, first := forgeable(c, entry.Tier_TIER_HOT)
		replaced := first.Copies[0].Store
		c.CutPower(replaced)
		c.Until("a repair", 5*time.Minute, func() bool { return !slices.Contains(c.Stores(forgedName), replaced) })
		destroyCopies(c, recordOfLastSlab(c, forgedName), 0, 3)
		wantInDoubt(c, forgedName, replaced)
		failFetches(c)
		c.Start(replaced)
		c.Sleep(10 * time.Second)
		wantInDoubt(c, forgedName, "")
		c.Carry = nil
		c.Until("a rescue", 5*time.Minute, func() bool { return tryToRead(c, forgedName) == nil })
	})
}

func TestTheOperatorsWordMakesALossCertain(t *testing.T) {
	stores := []string{"store-1", "store-2", "store-3"}
	for name, lose := range map[string]func(m mounts) (word func(store string)){
		"new disks": func(m mounts) func(string) {
			m.unmountUpTo(3)
			return m.vouchFor
		},
		"new disks, vouched for while stopped": func(m mounts) func(string) {
			m.unmountUpTo(3)
			return func(store string) { m.CutPower(store); m.vouchFor(store); m.Start(store) }
		},
		"written to wrong folders": func(m mounts) func(string) {
			m.unmountUpTo(3)
			m.Sleep(10 * time.Second)
			m.Must(m.Write(catalog.Verb_VERB_PUT, forgedName, 0, noise(1000)))
			m.mountUpTo(3)
			return func(store string) { m.Must(m.IdentityDisk(store).Mount(m.Processes["gateway-1"]).Remove("strayed")) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
				forgeable(c, entry.Tier_TIER_HOT)
				word := lose(mounts{c, map[string]rig.Folder{}, map[string]bool{}})
				for _, store := range stores {
					wantInDoubt(c, forgedName, store)
					word(store)
					c.Sleep(15 * time.Second)
				}
				wantLost(c, forgedName)
			})
		})
	}
}

func TestAcceptingTheLossOfADeadStoreMakesItCertain(t *testing.T) {
	eachKindOfSlab(t, func(c *rig.Cluster, _ []byte, record *catalog.Slab) {
		ctx, dead := context.Background(), record.Copies[0].Store
		c.CutPower(dead)
		destroyCopies(c, record, 1, record.Code.FailuresTolerated()+1)
		c.Must(c.Operator().Drain(ctx, dead))
		wantInDoubt(c, forgedName, dead)
		c.Check(c.Operator().Remove(ctx, dead) != nil, "the store with the last copy was removed")
		c.Must(c.Operator().RemoveAcceptingLoss(ctx, dead))
		c.Sleep(10 * time.Second)
		wantLost(c, forgedName)
		c.Check(!c.Healthy(), "the status overlooks the loss")
		c.Must(c.Write(catalog.Verb_VERB_DELETE, forgedName, 0, nil))
		c.Until("health", 10*time.Minute, c.Healthy)
	})
}

func TestTheRepackerRestsOnALostFileAndStillMergesItsAppends(t *testing.T) {
	t.Parallel()
	for _, pieces := range []int{20, 600, catalog.MaxPage + 100} {
		t.Run(fmt.Sprint(pieces), func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Shards: 1, Lasts: 2 * time.Hour}, func(c *rig.Cluster) {
				c.Must(c.Repacker.Pause(context.Background()))
				c.Scatter(forgedName, pieces)
				destroyCopies(c, recordOfLastSlab(c, forgedName), 0, 3)
				c.Must(c.Repacker.Resume(context.Background()))
				c.Sleep(2 * time.Minute)
				busyMinutes, proposals := map[time.Duration]bool{}, 0
				c.Overhear = func(from string, request, _ rpc.Message) {
					if _, reads := request.(*store.ReadRequest); reads && from == "repacker-1" {
						busyMinutes[c.Runtime.Elapsed()/time.Minute] = true
					} else if _, proposes := request.(*meta.ProposeRequest); proposes && from == "repacker-1" {
						proposals++
					}
				}
				c.Sleep(10 * time.Minute)
				c.Check(len(busyMinutes) <= 2 && proposals < 300, "the repacker read in %d of ten minutes, and made %d proposals", len(busyMinutes), proposals)
				before := c.Stat(forgedName).Extents
				for range 30 {
					c.Must(c.Append(forgedName, noise(100)))
				}
				c.Until("a repack of the appends", 2*time.Minute, func() bool { return c.Stat(forgedName).Extents <= before+2 })
				err := c.Repacker.File(context.Background(), c.Stat(forgedName))
				c.Check(errors.Is(err, chunks.ErrLost) && !errors.Is(err, meta.ErrUnavailable), "a requested repack ended with %v", err)
			})
		})
	}
}

func TestFsckNamesEachOfManyLostFilesOnce(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
		c.Must(c.Repacker.Pause(context.Background()))
		var written, named []string
		for i := range 2500 {
			written = append(written, fmt.Sprintf("default/%04d%s", i, strings.Repeat("x", 1000)))
		}
		task.Each(c.Runtime, len(written), 100, func(i int) { c.Must(c.Append(written[i], []byte("a line"))) })
		m := mounts{c, map[string]rig.Folder{}, map[string]bool{}}
		m.unmountUpTo(3)
		c.Sleep(10 * time.Second)
		c.Must(c.Append("default/sound", []byte("a line")))
		pages := 0
		for after, more := uint64(0), true; more; pages++ {
			found, err := c.Inspector.FsckAfter(context.Background(), after)
			c.Must(err)
			for _, file := range found.Unreadable.Files {
				named = append(named, file.Names...)
			}
			_, err = fmt.Sscan(found.Unreadable.Next, &after)
			more = err == nil
		}
		slices.Sort(named)
		c.Check(pages == 3 && slices.Equal(named, written), "%d pages named %d files", pages, len(named))
	})
}
