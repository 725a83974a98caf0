package chunks_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

const coldName = "default/cold"

// coldFile is a file in 6+3, whose reads are weighed.
type coldFile struct {
	*rig.Cluster
	content []byte
}

// newColdFile draws each byte from so many values, which decides how it compresses.
func newColdFile(c *rig.Cluster, length, values int) coldFile {
	f, random := coldFile{c, make([]byte, length)}, rand.New(rand.NewPCG(1, 2))
	for i := range f.content {
		f.content[i] = byte(random.IntN(values))
	}
	c.Must(c.Append(coldName, f.content))
	_, err := c.Files.Change(context.Background(), &files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: coldName, Tier: entry.Tier_TIER_COLD})
	c.Must(err)
	c.Until("stripes", time.Minute, func() bool { return c.Inspector.Status(context.Background()).Repack.BacklogFiles == 0 })
	c.Check(len(c.Stores(coldName)) == 9, "the file is on %v", c.Stores(coldName))
	return f
}

// fetchedFor reads a range, and returns how much the gateway got from stores for it.
func (f coldFile) fetchedFor(from, length int) (fetched int) {
	f.Overhear = func(caller string, _, response rpc.Message) {
		if pooled, ok := response.(*store.PooledBuffer); ok && caller == f.Config.Name {
			fetched += len(pooled.Frames)
		}
	}
	reader, err := f.Files.Open(context.Background(), coldName, files.Range{From: int64(from), To: int64(from + length)})
	f.Must(err)
	defer reader.Close()
	var got bytes.Buffer
	_, err = reader.WriteTo(&got)
	f.Must(err)
	f.Check(bytes.Equal(got.Bytes(), f.content[from:][:length]), "%d bytes at %d are wrong", length, from)
	return fetched
}

func TestNoSmallReadOfAColdFileFetchesMuch(t *testing.T) {
	for name, values := range map[string]int{"random": 256, "barely compressible": 100, "compressible": 4} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Stores: 9}, func(c *rig.Cluster) {
				f, most := newColdFile(c, 9<<20, values), 0
				for from := 0; from < len(f.content)-64<<10; from += 63 << 10 {
					most = max(most, f.fetchedFor(from, 64<<10))
				}
				t.Logf("a read of 64 KiB fetched up to %d KiB", most>>10)
				c.Check(most >= 64<<10 && most <= 512<<10, "that is too much, or was not counted")
			})
		})
	}
}

// A scrub may add to some reads, so the median counts.
func TestASmallReadOfAColdFileTakesLittleFromTheDisks(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 9}, func(c *rig.Cluster) {
		f, stores := newColdFile(c, 9<<20, 256), c.Stores(coldName)
		readSoFar := func() (total int64) {
			for _, name := range stores {
				total += c.Disks[name].ReadBytes
			}
			return total
		}
		var read []int64
		for from := 1; from < len(f.content)-64<<10; from += 333_333 {
			before := readSoFar()
			f.fetchedFor(from, 64<<10)
			read = append(read, readSoFar()-before)
		}
		slices.Sort(read)
		c.Check(read[0] >= 64<<10 && read[len(read)/2] <= 512<<10, "reads of 64 KiB took %v from the disks", read)
	})
}

func TestReadsStopRebuildingOnceTheFragmentHasANewStore(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 10}, func(c *rig.Cluster) {
		f := newColdFile(c, 6<<20, 256)
		cost := func() float64 { return float64(f.fetchedFor(0, len(f.content))) / float64(len(f.content)) }
		c.Check(cost() < 1.1, "a read of healthy stores fetches %.2f times its bytes", cost())
		lost := c.Stores(coldName)[0]
		c.Processes[lost].Kill()
		c.Check(cost() > 1.5 && cost() < 2, "a read without a store fetches %.2f times its bytes", cost())
		c.Until("repair", 5*time.Minute, func() bool { return c.Stores(coldName)[0] != lost })
		c.Until("plain reads", time.Minute, func() bool { return cost() < 1.1 })
	})
}

// Each piece between two overwrites is a part of its own, and all lie in the same two frames.
func TestASmallReadOfAPatchedFileFetchesLittle(t *testing.T) {
	for name, prepare := range map[string]func(c *rig.Cluster) coldFile{
		"in stripes": func(c *rig.Cluster) coldFile { return newColdFile(c, 4<<20, 256) },
		"in copies": func(c *rig.Cluster) coldFile {
			f := coldFile{c, make([]byte, 4<<20)}
			_, _ = rand.NewChaCha8([32]byte{}).Read(f.content)
			c.Must(c.Append(coldName, f.content))
			return f
		},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Stores: 9}, func(c *rig.Cluster) {
				const from, length = 100 << 10, 64 << 10
				f := prepare(c)
				for at := from; at < from+length; at += 320 {
					f.content[at]++
					c.Must(c.Write(catalog.Verb_VERB_OVERWRITE, coldName, int64(at), f.content[at:at+1]))
				}
				fetched := f.fetchedFor(from, length)
				c.Check(fetched >= length && fetched <= 512<<10, "a read of 64 KiB fetched %d bytes", fetched)
			})
		})
	}
}
