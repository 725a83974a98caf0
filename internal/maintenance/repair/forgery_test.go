package repair_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/test/rig"
)

const forgedName = "default/ledger"

// forgeable writes a file of one chunk and several frames, and returns its content and its slab.
func forgeable(c *rig.Cluster, tier entry.Tier) ([]byte, *catalog.Slab) {
	content := noise(2 << 20)
	c.Must(c.Append(forgedName, content))
	_, err := c.Files.Change(context.Background(), &files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: forgedName, Tier: tier})
	c.Must(err)
	c.Sleep(3 * time.Minute)
	id, all := chunksOfFile(c, forgedName)[0].Slab, records(c)
	record := all[slices.IndexFunc(all, func(s *catalog.Slab) bool { return s.Id == id })]
	c.Check(record.Final() && record.Code.Striped() == (tier == entry.Tier_TIER_COLD), "the slab is %v", record)
	return content, record
}

// forge changes the second frame of a copy, and gives it the right checksum. Doing it again undoes it.
func forge(c *rig.Cluster, record *catalog.Slab, position int) {
	held, offset := record.Copies[position], int64(slab.FrameHeaderBytes+slab.FramePayloadBytes)
	file, err := c.Disks[held.Store].Mount(c.Processes["gateway-1"]).Open(fileOf(record, position))
	c.Must(err)
	payload := make([]byte, slab.FramePayloadBytes)
	_, err = file.ReadAt(payload, offset+slab.FrameHeaderBytes)
	c.Must(err)
	payload[10] ^= 1
	_, err = file.WriteAt(slab.AppendChunk(nil, slab.ID{Slab: record.Id, Copy: held.Id}.Salt(), offset, payload), offset)
	c.Must(err)
	c.Must(file.Sync())
}

func wantEveryRange(c *rig.Cluster, content []byte) {
	c.Check(bytes.Equal(c.Read(forgedName), content), "the whole file is wrong")
	for from := 0; from < len(content); from += 50_000 {
		c.Check(readsAs(c, forgedName, content, from, min(from+50_000, len(content))), "the range at %d cannot be read", from)
	}
}

func TestNoReadServesWhatOneStoreHasForged(t *testing.T) {
	t.Parallel()
	for _, tier := range []entry.Tier{entry.Tier_TIER_HOT, entry.Tier_TIER_COLD} {
		t.Run(tier.String(), func(t *testing.T) {
			rig.Play(t, rig.Shape{Shards: 1, Stores: 9}, func(c *rig.Cluster) {
				content, record := forgeable(c, tier)
				for range 2 { // The second time, reads go around a dead store too.
					for position := 1; position < len(record.Copies); position++ {
						forge(c, record, position)
						wantEveryRange(c, content)
						forge(c, record, position)
					}
					c.CutPower(record.Copies[0].Store)
				}
			})
		})
	}
}

// The forger's store goes last, after two honest ones that had the slab.
func TestRepairSpreadsNoForgery(t *testing.T) {
	t.Parallel()
	for _, tier := range []entry.Tier{entry.Tier_TIER_HOT, entry.Tier_TIER_COLD} {
		for _, forger := range []int{1, 2} {
			t.Run(fmt.Sprint(tier, forger), func(t *testing.T) {
				rig.Play(t, rig.Shape{Shards: 1, Stores: 12, Lasts: 2 * time.Hour}, func(c *rig.Cluster) {
					content, record := forgeable(c, tier)
					forge(c, record, forger)
					for _, lost := range []int{0, 3 - forger, forger} {
						name := record.Copies[lost].Store
						c.CutPower(name)
						c.Until("a file without "+name, 30*time.Minute, func() bool {
							c.Sleep(10 * time.Second)
							return !slices.Contains(c.Stores(forgedName), name)
						})
						wantEveryRange(c, content)
					}
				})
			})
		}
	}
}
