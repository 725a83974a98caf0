package repair_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// chunksOfFile returns the chunk of each of a file's extents.
func chunksOfFile(c *rig.Cluster, name string) (chunks []*entry.Chunk) {
	_, err := c.Files.Layout(context.Background(), name, func(*catalog.Info, *entry.Entry) error { return nil }, func(piece files.PlacedExtent) error {
		chunks = append(chunks, piece.Chunk)
		return nil
	})
	c.Must(err)
	return chunks
}

// readsAs reports whether a range of a file can be read. Wrong bytes end the test.
func readsAs(c *rig.Cluster, name string, content []byte, from, to int) bool {
	reader, err := c.Files.Open(context.Background(), name, files.Range{From: int64(from), To: int64(to)})
	if err != nil {
		return false
	}
	defer reader.Close()
	var got bytes.Buffer
	_, err = reader.WriteTo(&got)
	c.Check(bytes.HasPrefix(content[from:to], got.Bytes()), "%s has wrong bytes behind %d", name, from)
	return err == nil && got.Len() == to-from
}

// loseFrameOf leaves the slab of a chunk with one copy, which has a wrong bit in the chunk's first frame. It returns that copy's store.
func loseFrameOf(c *rig.Cluster, chunk *entry.Chunk) string {
	all := records(c)
	record := all[slices.IndexFunc(all, func(s *catalog.Slab) bool { return s.Id == chunk.Slab })]
	for _, name := range record.Stores()[:2] {
		c.CutPower(name)
	}
	flip(c, record.Copies[2].Store, fileOf(record, 2), chunk.Offset+20)
	return record.Copies[2].Store
}

// The repacker would merge all of a log's appends, of which one is lost. In the end the last disk of their slab goes too.
func TestALostAppendKeepsNoOtherOfItsLogInItsSlab(t *testing.T) {
	t.Parallel()
	const name, line, lost = "default/log", 100, 4
	rig.Play(t, rig.Shape{Stores: 6}, func(c *rig.Cluster) {
		ctx, content := context.Background(), noise(20*line)
		c.Must(c.Repacker.Pause(ctx))
		for piece := range slices.Chunk(content[:10*line], line) {
			c.Must(c.Append(name, piece))
		}
		c.Sleep(30 * time.Second)
		last := loseFrameOf(c, chunksOfFile(c, name)[lost])
		c.Must(c.Repacker.Resume(ctx))
		c.Sleep(2 * time.Minute)
		for piece := range slices.Chunk(content[10*line:], line) {
			c.Must(c.Append(name, piece))
		}
		c.Sleep(8 * time.Minute)
		before := chunksOfFile(c, name)
		staged := slices.DeleteFunc(slices.Clone(before), func(chunk *entry.Chunk) bool { return !chunk.Staged })
		c.Check(len(staged) == 1, "%d appends are still staged", len(staged))
		c.Sleep(5 * time.Minute)
		c.Check(slices.EqualFunc(before, chunksOfFile(c, name), (*entry.Chunk).EqualVT), "the rest is rewritten again and again")
		c.CutPower(last)
		c.Check(readsAs(c, name, content, 0, lost*line) && readsAs(c, name, content, (lost+1)*line, len(content)), "sound appends were lost")
	})
}

// Each piece is asked for by itself once, and not in each of the read's twenty or so tries.
func TestAReadOfALostSlabCausesNoStormOfRequests(t *testing.T) {
	const name, pieces = "default/log", 200
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		c.Must(c.Repacker.Pause(context.Background()))
		c.Scatter(name, pieces)
		c.Sleep(30 * time.Second)
		for _, lost := range c.Stores(name) {
			c.CutPower(lost)
			c.Wipe(lost)
			c.Start(lost)
		}
		c.Sleep(10 * time.Second)
		calls := 0
		c.Overhear = func(from string, _, _ rpc.Message) {
			if from == "gateway-1" {
				calls++
			}
		}
		c.Check(!readsAs(c, name, make([]byte, pieces), 0, pieces), "nothing is lost")
		c.Check(calls < 8*pieces, "one read made %d calls", calls)
	})
}

// logText returns text that shrinks to about a quarter.
func logText(length int) (text []byte) {
	for random := range slices.Chunk(noise(length/4+16), 16) {
		text = fmt.Appendf(text, "level=info message=\"the request was served\" id=%x\n", random)
	}
	return text[:length]
}

// packCold writes files of the same content, and has them packed together as cold ones.
func packCold(c *rig.Cluster, content []byte, names ...string) {
	ctx := context.Background()
	c.Must(c.Repacker.Pause(ctx))
	for _, name := range names {
		c.Must(c.Append(name, content))
		_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: name, Tier: entry.Tier_TIER_COLD})
		c.Must(err)
	}
	c.Must(c.Repacker.Resume(ctx))
	c.Sleep(2 * time.Minute)
}

func TestCompressedFilesMoveAwayFromALostFrame(t *testing.T) {
	for _, shape := range []rig.Shape{{Stores: 5}, {Stores: 8, Racks: 1}} {
		rig.Play(t, shape, func(c *rig.Cluster) {
			content, names := logText(200<<10), []string{"default/a", "default/b", "default/c"}
			packCold(c, content, names...)
			chunk := chunksOfFile(c, names[1])[0]
			c.Check(chunk.Compression != nil && slabOf(c, names[0]) == chunk.Slab && slabOf(c, names[2]) == chunk.Slab, "the files are not compressed into one slab")
			last := loseFrameOf(c, chunk)
			c.Check(!readsAs(c, names[1], content, 0, len(content)), "nothing is lost")
			c.Until("the move", 10*time.Minute, func() bool { return slabOf(c, names[0]) != chunk.Slab && slabOf(c, names[2]) != chunk.Slab })
			c.CutPower(last)
			replaceDisk(c, last)
			c.Check(readsAs(c, names[0], content, 0, len(content)) && readsAs(c, names[2], content, 0, len(content)), "sound files were lost")
		})
	}
}

// scatterDamage fills the stores of a file's only slab, and gives three of them a bad sector, each in another frame.
func scatterDamage(c *rig.Cluster, name string) {
	all, chunk := records(c), chunksOfFile(c, name)[0]
	c.Check(len(all) == 1 && chunk.Compression != nil && all[0].Length > 3*66000, "the file is not compressed into one long slab: %v", all)
	for _, held := range all[0].Copies {
		c.Disks[held.Store].NearlyFull = true
	}
	c.Sleep(10 * time.Second)
	for i, held := range all[0].Copies[:3] {
		c.RestartWithBadSector(held.Store, fileOf(all[0], i), int64(i)*66000+100)
		c.Sleep(5 * time.Second)
	}
}

func TestScatteredDamageDoesNotAddUpInACompressedFile(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	for _, stores := range []int{3, 6} {
		rig.Play(t, rig.Shape{Stores: stores}, func(c *rig.Cluster) {
			const name = "default/file"
			content := logText(4<<20 + 13)
			packCold(c, content, name)
			scatterDamage(c, name)
			for _, part := range [][2]int{{0, len(content)}, {1, len(content) - 1}, {70001, 2100003}} {
				c.Check(readsAs(c, name, content, part[0], part[1]), "the bytes %v cannot be read", part)
			}
		})
	}
}

func TestTheSoundFramesOfADamagedExtentGetTheirCopiesBack(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	rig.Play(t, rig.Shape{Stores: 6}, func(c *rig.Cluster) {
		const name = "default/file"
		content := noise(1 << 20)
		c.Must(c.Append(name, content))
		c.Sleep(2 * time.Minute)
		last := loseFrameOf(c, chunksOfFile(c, name)[0])
		c.Sleep(15 * time.Minute)
		c.Check(readsAs(c, name, content, 64<<10, len(content)), "more than the first frame is damaged")
		c.CutPower(last)
		if !readsAs(c, name, content, 64<<10, len(content)) {
			t.Error("15 minutes after two disks were lost, sound frames were still on the third alone")
		}
	})
}

func TestScatteredDamageInAFullClusterIsNotCalledUnreadable(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const name = "default/file"
		content := logText(2 << 20)
		packCold(c, content, name)
		scatterDamage(c, name)
		c.Check(readsAs(c, name, content, 0, len(content)), "the file cannot be read")
		c.Sleep(2 * time.Minute)
		for _, problem := range c.Inspector.Status(context.Background()).Problems {
			if strings.Contains(problem.What, "no copy within reach") {
				t.Errorf("all can be read, but the status says: %s", problem.What)
			}
		}
	})
}

func TestFsckCountsOnlyTheChunksThatALostFrameIsIn(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		ctx, content := context.Background(), noise(1000)
		packCold(c, content, "default/a", "default/b", "default/c")
		c.Must(c.Repacker.Pause(ctx))
		record := records(c)[0]
		for i, held := range record.Copies {
			flip(c, held.Store, fileOf(record, i), offsetOf(c, "default/b")+20)
		}
		c.Check(!readsAs(c, "default/b", content, 0, len(content)), "nothing is lost")
		fsck, err := c.Inspector.Fsck(ctx)
		c.Must(err)
		if fsck.MissingChunks != 1 {
			t.Errorf("one chunk is lost, and fsck counts %d", fsck.MissingChunks)
		}
	})
}
