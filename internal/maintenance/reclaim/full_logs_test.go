package reclaim_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// Logs that grow side by side each have a piece in many slabs. The control writes the same
// bytes at the same times, and so the same slabs, but each piece is a file of its own.
func TestDeletingSomeLogsMakesRoomInAFullCluster(t *testing.T) {
	knownbug.Open(t, "full-cluster-of-logs-never-frees")
	// The repacker falls behind, as it is away for a minute while the files are deleted.
	pauseRepacking := func(c *rig.Cluster) (back func()) {
		c.Must(c.Repacker.Pause(context.Background()))
		return func() { c.Must(c.Repacker.Resume(context.Background())) }
	}
	restartRepacker := func(c *rig.Cluster) (back func()) {
		c.CutPower("repacker-1")
		return func() { c.Start("repacker-1") }
	}
	for name, of := range map[string]struct {
		piecesPerFile, ninths int
		away                  func(*rig.Cluster) func()
	}{
		"control, a third, the repacker restarts": {1, 3, restartRepacker}, "control, over half, the repacker restarts": {1, 5, restartRepacker},
		"logs, a third, the repacker restarts": {16, 3, restartRepacker}, "logs, over half, the repacker restarts": {16, 5, restartRepacker},
		"logs, a third, repacking pauses": {16, 3, pauseRepacking},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{}, func(c *rig.Cluster) { deleteSomeLogs(t, c, of.piecesPerFile, of.ninths, of.away) })
		})
	}
}

func deleteSomeLogs(t *testing.T, c *rig.Cluster, piecesPerFile, ninths int, away func(*rig.Cluster) func()) {
	const diskBytes, writers = 10 << 20, 64
	const emergencyBytes = diskBytes/8 - diskBytes/50
	ctx, content, random := context.Background(), make([]byte, 4<<10), rand.NewChaCha8([32]byte{})
	nameOf := func(writer, round int) string { return fmt.Sprint("default/", writer, "-", round/piecesPerFile) }
	for i := range 3 {
		c.Disks[fmt.Sprint("store-", i+1)].CapacityBytes = diskBytes
	}
	rounds := 0
	for full := false; !full; rounds++ {
		full = true
		for writer := range writers {
			_, _ = random.Read(content)
			if err := c.Append(nameOf(writer, rounds), content); err != nil {
				c.Check(errors.Is(err, chunks.ErrNoSpace), "%v", err)
				break
			}
			full = false
		}
		c.Sleep(45 * time.Second)
	}
	c.Until("an empty backlog", time.Minute, func() bool { return c.Inspector.Status(ctx).Repack.BacklogFiles == 0 })
	var longest int64
	c.Must(c.Inspector.EachPage(ctx, 1, func(slabs []*catalog.Slab) error {
		for _, slab := range slabs {
			longest = max(longest, slab.Length)
		}
		return nil
	}))
	c.Check(3*longest < emergencyBytes, "the test's slabs of %d bytes are too large for the emergency space", longest)
	t.Logf("the longest slab has %d bytes, and the emergency space %d", longest, emergencyBytes)
	report := func(when string) {
		status := c.Inspector.Status(ctx)
		t.Logf("%s: the files have %d bytes, each store has %d, and %d files await a repack", when, status.LogicalBytes, status.StoredBytes/3, status.Repack.BacklogFiles)
	}
	report("full")

	back := away(c)
	for round := 0; round < rounds; round += piecesPerFile {
		for writer := range writers {
			if writer%9 >= ninths {
				continue
			}
			_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: nameOf(writer, round)})
			c.Check(err == nil || errors.Is(err, files.ErrNotFound), "%v", err)
		}
	}
	accepted := 0
	for second := range 20 * 60 { // A writer keeps trying, as operations.md advises.
		if second == 60 {
			back()
		}
		if _, _ = random.Read(content); c.Append(fmt.Sprint("default/new-", second), content) == nil {
			accepted += len(content)
		}
		c.Sleep(time.Second)
	}
	report("20 minutes after the deletions")
	if accepted < diskBytes/10 {
		t.Errorf("%d ninths of every slab were deleted, and that made room for only %d bytes", ninths, accepted)
	}
}
