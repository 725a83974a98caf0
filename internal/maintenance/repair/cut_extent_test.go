package repair_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// Two frames in the middle of a cold file are lost in all copies or fragments. In the end their whole slab is lost.
func TestOnlyTheLostFramesOfAnExtentStayInTheirSlab(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	const name, step = "default/file", 32 << 10
	for title, setup := range map[string]struct {
		stores  int
		content []byte
	}{"striped": {6, noise(3<<19 + 5)}, "compressed": {4, logText(2<<20 + 5)}} {
		t.Run(title, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Stores: setup.stores}, func(c *rig.Cluster) {
				content := setup.content
				packCold(c, content, name)
				chunk, all := chunksOfFile(c, name)[0], records(c)
				record := all[slices.IndexFunc(all, func(s *catalog.Slab) bool { return s.Id == chunk.Slab })]
				for i, held := range record.Copies {
					flip(c, held.Store, fileOf(record, i), chunk.Offset+70_000)
					flip(c, held.Store, fileOf(record, i), chunk.Offset+300_000)
				}
				suspect(c, []*catalog.Slab{record})
				c.Sleep(20 * time.Minute)
				before := chunksOfFile(c, name)
				c.Sleep(5 * time.Minute)
				c.Check(slices.EqualFunc(before, chunksOfFile(c, name), (*entry.Chunk).EqualVT), "the file is rewritten again and again")
				readable := func() (steps []int) {
					for from := 0; from < len(content); from += 3 * step {
						if readsAs(c, name, content, from, min(from+step, len(content))) {
							steps = append(steps, from)
						}
					}
					return steps
				}
				want := readable()
				for i, held := range record.Copies {
					dir := c.Disks[held.Store].Mount(c.Processes["gateway-1"])
					c.Must(errors.Join(dir.Remove(fileOf(record, i)), dir.Sync()))
					c.CutPower(held.Store)
					c.Start(held.Store)
				}
				got := readable()
				c.Check(len(want) > 3 && slices.Equal(got, want), "%v could be read with the damaged slab, and %v without it", want, got)
			})
		})
	}
}
