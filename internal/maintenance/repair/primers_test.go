package repair_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/test/rig"
)

// stagePrimed has another gateway append a primed record and a plain one, so that no reader has the primer cached.
func stagePrimed(c *rig.Cluster) (content []byte, record *catalog.Slab, primer *entry.Chunk) {
	c.Must(c.Repacker.Pause(context.Background()))
	c.AddGateway("gateway-2")
	writer, done := *c, false
	writer.Gateway = c.OtherGateway("gateway-2")
	c.Processes["gateway-2"].Go(func() {
		writer.Prime()
		content = writer.LogRecord(2050)
		c.Must(errors.Join(writer.Append(forgedName, content[:2000]), writer.Append(forgedName, content[2000:])))
		done = true
	})
	c.Until("the appends", time.Minute, func() bool { return done })
	c.Until("a sealed slab", 3*time.Minute, func() bool { return recordOfLastSlab(c, forgedName).Final() })
	needed, err := c.Inspector.Chunks.PrimerOf(context.Background(), c.Extents(forgedName)[0])
	c.Check(err == nil && needed != nil, "the record has no primer: %v", err)
	return content, recordOfLastSlab(c, forgedName), needed.Chunk
}

func TestALostPrimerLosesItsRecordsAndNoOthers(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 7, Shards: 1}, func(c *rig.Cluster) {
		content, record, primer := stagePrimed(c)
		rot := func(position int) {
			flip(c, record.Copies[position].Store, fileOf(record, position), primer.Offset+100)
		}
		for position := range record.Copies {
			rot(position)
		}
		ranges := wantLost(c, forgedName)
		c.Check(len(ranges) == 1 && ranges[0].Offset == 0 && ranges[0].Length == 2000, "the lost ranges are %v", ranges)
		found, err := c.Inspector.Fsck(context.Background())
		c.Check(err == nil && found.MissingChunks == 1, "fsck found %+v: %v", found, err)
		c.Check(readsAs(c, forgedName, content, 2000, len(content)), "the plain record cannot be read")

		c.Must(c.Repacker.Resume(context.Background()))
		c.Until("the repack of what is left", 5*time.Minute, func() bool { return !c.Extents(forgedName)[1].Chunk.Staged })
		c.Sleep(5 * time.Minute)
		wantLost(c, forgedName)
		rot(1)
		c.Check(bytes.Equal(c.Read(forgedName), content), "the mended file is wrong")
	})
}

// forgePrimer changes one, and gives it the right checksum.
func forgePrimer(c *rig.Cluster, record *catalog.Slab, position int, primer *entry.Chunk) {
	file, err := c.Disks[record.Copies[position].Store].Mount(c.Processes["gateway-1"]).Open(fileOf(record, position))
	c.Must(err)
	payload := make([]byte, primer.Length)
	_, err = file.ReadAt(payload, primer.Offset+slab.FrameHeaderBytes)
	c.Must(err)
	payload[len(payload)/2] ^= 1
	_, err = file.WriteAt(slab.AppendChunk(nil, record.Id, primer.Offset, payload), primer.Offset)
	c.Must(errors.Join(err, file.Sync()))
}

func TestACopyWithAForgedPrimerIsNeitherReadNorProved(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 7, Shards: 1}, func(c *rig.Cluster) {
		content, record, primer := stagePrimed(c)
		for _, position := range []int{0, 2, 1} {
			forgePrimer(c, record, position, primer)
		}
		c.Check(tryToRead(c, forgedName) != nil, "the file was read with a forged primer")
		proved, unreadable := c.Inspector.Chunks.TrueCopies(context.Background(), c.Extents(forgedName), record.Copies)
		c.Check(len(proved) == 0 && unreadable, "the true copies are %v", proved)

		forgePrimer(c, record, 1, primer)
		proved, unreadable = c.Inspector.Chunks.TrueCopies(context.Background(), c.Extents(forgedName), record.Copies)
		c.Check(slices.Equal(proved, record.Copies[1:2]) && !unreadable, "the true copies are %v", proved)
		c.Check(bytes.Equal(c.Read(forgedName), content), "the file is wrong")
	})
}
