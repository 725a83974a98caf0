package repair_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// Three stores each have one damaged place, each in another frame: a wrong bit in copies, an unreadable sector in stripes.
// So every frame has at most one damaged copy or fragment. In the controls the stores have room, and repair is quick.
func TestDamageInDifferentPlacesDoesNotAddUp(t *testing.T) {
	knownbug.Open(t, "damage-adds-up-within-a-read")
	for _, stores := range []int{3, 6} {
		for _, full := range []bool{false, true} {
			t.Run(fmt.Sprintf("stripes=%v/full=%v", stores > 3, full), func(t *testing.T) {
				rig.Play(t, rig.Shape{Stores: stores}, func(c *rig.Cluster) {
					const name = "default/file"
					ctx, content := context.Background(), noise(1<<20)
					c.Must(c.Append(name, content[:len(content)/2]))
					c.Must(c.Append(name, content[len(content)/2:]))
					if stores > 3 {
						_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: name, Tier: entry.Tier_TIER_COLD})
						c.Must(err)
					}
					c.Sleep(5 * time.Minute)
					all := records(c)
					c.Check(len(all) == 1 && len(all[0].Copies) == stores, "the file is not in one slab: %v", all)
					for _, held := range all[0].Copies {
						c.Disks[held.Store].NearlyFull = full
					}
					c.Sleep(10 * time.Second)
					for i, held := range all[0].Copies[:3] {
						one, at := []byte{0}, int64(i)*(64<<10)+1000
						if stores > 3 {
							c.RestartWithBadSector(held.Store, fileOf(all[0], i), at)
							c.Sleep(3 * time.Second)
							continue
						}
						file, err := c.Disks[held.Store].Mount(c.Processes["gateway-1"]).Open(fileOf(all[0], i))
						c.Must(err)
						_, err = file.ReadAt(one, at)
						c.Must(err)
						_, err = file.WriteAt([]byte{one[0] ^ 1}, at)
						c.Must(err)
					}
					read := func(part files.Range) ([]byte, error) {
						reader, err := c.Files.Open(ctx, name, part)
						if err != nil {
							return nil, err
						}
						defer reader.Close()
						var got bytes.Buffer
						_, err = reader.WriteTo(&got)
						return got.Bytes(), err
					}
					got, err := read(files.Whole)
					if err == nil && bytes.Equal(got, content) {
						return
					}
					t.Errorf("the first read: %v", err)
					c.Sleep(20 * time.Minute)
					if _, err = read(files.Whole); err != nil {
						t.Errorf("twenty minutes later: %v", err)
					}
					var pieced []byte
					for from := int64(0); from < int64(len(content)); from += 64 << 10 {
						piece, _ := read(files.Range{From: from, To: from + 64<<10})
						pieced = append(pieced, piece...)
					}
					t.Logf("in ranges of 64 KiB it is whole: %v", bytes.Equal(pieced, content))
				})
			})
		}
	}
}
