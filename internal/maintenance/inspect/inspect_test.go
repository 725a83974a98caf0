package inspect_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/test/rig"
)

const (
	name      = "default/file"
	fileBytes = 3 << 20
)

// upload makes a file of one chunk in a slab of its own, and returns that once it is sealed.
func upload(c *rig.Cluster) (slab uint64) {
	content := make([]byte, fileBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It cannot fail.
	c.Must(c.Write(catalog.Verb_VERB_PUT, name, 0, content))
	c.Sleep(time.Minute)
	_, err := c.Files.Layout(context.Background(), name, func(*catalog.Info, *entry.Entry) error { return nil }, func(piece files.PlacedExtent) error {
		slab = piece.Chunk.Slab
		return nil
	})
	c.Must(err)
	return slab
}

func status(c *rig.Cluster) inspect.Status { return c.Inspector.Status(context.Background()) }

func fsck(c *rig.Cluster) inspect.Fsck {
	found, err := c.Inspector.Fsck(context.Background())
	c.Must(err)
	return found
}

func says(status inspect.Status, words string) bool {
	return !status.Healthy && slices.ContainsFunc(status.Problems, func(p inspect.Problem) bool { return strings.Contains(p.What, words) })
}

func TestStatusAndFsckFollowACopyCount(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
		upload(c)
		whole := status(c)
		c.Check(whole.Healthy && whole.Files == 1 && whole.LogicalBytes == fileBytes && whole.StoredBytes >= 3*fileBytes, "%+v", whole)
		c.Check(fsck(c) == inspect.Fsck{Files: 1}, "%+v", fsck(c))

		c.CutPower("store-1")
		c.Until("a missed copy", time.Minute, func() bool { return says(status(c), "1 slabs have fewer than three good copies") })
		c.Check(says(status(c), "store-1 does not answer"), "%+v", status(c))
		c.Check(fsck(c) == inspect.Fsck{Files: 1, UnderReplicatedChunks: 1}, "%+v", fsck(c))

		c.CutPower("store-2")
		c.CutPower("store-3")
		c.Until("a missed panel", time.Minute, func() bool { return says(status(c), "no majority of the stores answers") })
		c.AddStore("store-4", "store-4")
		c.NameNewPanels()
		c.Until("a missed slab", time.Minute, func() bool { return says(status(c), "1 slabs have no copy within reach") })
		found := fsck(c)
		c.Check(found == inspect.Fsck{Files: 1, MissingChunks: 1, Unreadable: found.Unreadable} && len(found.Unreadable.Files) == 1, "%+v", found)

		for i := range 3 {
			c.Start(fmt.Sprint("store-", i+1))
		}
		c.Until("health", time.Minute, func() bool { return status(c).Healthy })
	})
}

func TestStatusIsPromptWithoutAShardAndSaysWhatItLeavesOut(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 2, Shards: 2}, func(c *rig.Cluster) {
		c.Must(c.Append(c.NameIn(1), []byte("1")))
		c.Must(c.Append(c.NameIn(2), []byte("2")))
		c.Processes["meta-2"].Pause()
		began := c.Runtime.Elapsed()
		seen := status(c)
		c.Check(c.Runtime.Elapsed()-began < 4*time.Second, "it took %v", c.Runtime.Elapsed()-began)
		c.Check(seen.Files == 1 && seen.SilentShards == 1 && says(seen, "take no requests (1 of 3)") && says(seen, "meta-2 does not answer"), "%+v", seen)
		_, err := c.Inspector.Fsck(context.Background())
		c.Check(err != nil, "fsck passed a shard that it could not ask")
	})
}

func TestStatusTellsOfALostSlabOnceAnyoneHasMissedIt(t *testing.T) {
	for who, miss := range map[string]func(c *rig.Cluster){
		"fsck": func(c *rig.Cluster) {
			found := fsck(c)
			c.Check(found.MissingChunks == 1 && found.Unreadable.Files[0].Lost && found.Unreadable.Files[0].Names[0] == name, "%+v", found.Unreadable)
		},
		"a reader": func(c *rig.Cluster) {
			reader, err := c.Files.Open(context.Background(), name, files.Whole)
			if err == nil {
				defer reader.Close()
				_, err = reader.WriteTo(io.Discard)
			}
			c.Check(errors.Is(err, chunks.ErrLost), "the read ended with %v", err)
		},
	} {
		t.Run(who, func(t *testing.T) {
			rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
				// A release that the shard never made stands for one that it has forgotten.
				release := &catalog.Released{Slab: upload(c), Shard: 1}
				_, err := c.Meta.Do(context.Background(), 1, &catalog.Command{Kind: &catalog.Command_Released{Released: release}})
				c.Must(err)
				c.Until("the deletion", time.Minute, func() bool { return status(c).StoredBytes < fileBytes })
				miss(c)
				c.Check(says(status(c), "1 slabs are gone"), "%+v", status(c))
				c.Check(c.Inspector.CountLost(context.Background(), []uint64{release.Slab, release.Slab + 1}) == 1, "the metric would not count it")

				_, err = c.Files.Change(context.Background(), &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: name})
				c.Must(err)
				c.Until("health", time.Minute, func() bool { return status(c).Healthy })
			})
		})
	}
}

// Sixty-five nodes can report more slabs that were only wanted too late than fit in one question.
func TestHarmlessReportsNeitherHideALostSlabNorAreCheckedAtEachCall(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		release := &catalog.Released{Slab: upload(c), Shard: 1}
		_, err := c.Meta.Do(context.Background(), 1, &catalog.Command{Kind: &catalog.Command_Released{Released: release}})
		c.Must(err)
		asked := 0
		c.Overhear = func(_ string, request, response rpc.Message) {
			if report, ok := response.(*inspect.Report); ok {
				for id := range uint64(5000) {
					report.GoneSlabs = append(report.GoneSlabs, id+1)
				}
				report.GoneSlabs = append(report.GoneSlabs, release.Slab)
			}
			ask, _ := request.(*meta.AskRequest)
			for _, query := range ask.GetQueries() {
				asked += len(query.GetHolds().GetIds())
			}
		}
		for range 5 {
			c.Check(says(status(c), "1 slabs are gone"), "%+v", status(c).Problems)
		}
		c.Check(asked < 2*5000, "the shard was asked about %d slabs", asked)
	})
}
