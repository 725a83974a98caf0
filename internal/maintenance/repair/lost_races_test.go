package repair_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// A copy or a search reports what its read meets, however far into the file.
func TestALongReadCallsOnlyThoseBytesLostThatTheFileStillNeeds(t *testing.T) {
	t.Parallel()
	for _, repacked := range []bool{false, true} {
		rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
			ctx := context.Background()
			c.Must(c.Repacker.Pause(ctx))
			c.Must(c.Write(catalog.Verb_VERB_PUT, forgedName, 0, noise(6<<20)))
			c.Must(c.Append(forgedName, noise(100)))
			staged := recordOfLastSlab(c, forgedName)
			reader, err := c.Files.Open(ctx, forgedName, files.Whole)
			c.Must(err)
			defer reader.Close()
			if repacked {
				c.Must(c.Repacker.File(ctx, c.Stat(forgedName)))
			}
			destroyCopies(c, staged, 0, 3)
			_, err = reader.WriteTo(io.Discard)
			c.Check(errors.Is(err, chunks.ErrLost) != repacked && errors.Is(err, chunks.ErrGone) == repacked, "repacked: %v, and the read ended with %v", repacked, err)
		})
	}
}

func TestFsckDoesNotNameAFileThatWasMendedWhileItAskedTheStores(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		const hurt = "default/hurt"
		content := noise(100)
		c.Must(errors.Join(c.Repacker.Pause(context.Background()), c.Append(forgedName, content), c.Append(hurt, content)))
		destroyCopies(c, recordOfLastSlab(c, hurt), 0, 3)
		c.Check(errors.Is(tryToRead(c, forgedName), chunks.ErrLost), "the file is not lost")
		c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
			if find, _ := message.(*store.FindRequest); find.GetConclusive() {
				c.Carry = nil
				c.Must(c.Write(catalog.Verb_VERB_PUT, forgedName, 0, content))
			}
			return nil
		}
		found := unreadableFiles(c)
		c.Check(bytes.Equal(c.Read(forgedName), content), "the mended file is wrong")
		c.Check(len(found.Files) == 1 && found.Files[0].Lost && slices.Equal(found.Files[0].Names, []string{hurt}), "fsck found %+v", found)
	})
}

// No store is left that could say that its copy is missing.
func TestAFileWhoseStoresWereAllGivenUpIsCalledLost(t *testing.T) {
	eachKindOfSlab(t, func(c *rig.Cluster, content []byte, record *catalog.Slab) {
		ctx, dead := context.Background(), record.Stores()[:record.Code.FailuresTolerated()+1]
		for _, name := range dead {
			c.CutPower(name)
		}
		c.Sleep(20 * time.Second)
		for _, name := range dead {
			c.Must(c.Operator().Drain(ctx, name))
			wantInDoubt(c, forgedName, name)
			c.Must(c.Operator().RemoveAcceptingLoss(ctx, name))
		}
		ranges, lost := wantLost(c, forgedName), len(content)
		if record.Code.Striped() && len(chunksOfFile(c, forgedName)) > 1 { // The data fragment that is left has been rescued.
			lost = len(content) / record.Code.Needed() * len(dead)
			c.Check(readsAs(c, forgedName, content, lost, len(content)), "the rescued bytes cannot be read")
		}
		c.Check(slices.Equal(ranges, []inspect.ByteRange{{Length: int64(lost)}}), "the ranges are %v", ranges)
		c.Must(c.Write(catalog.Verb_VERB_DELETE, forgedName, 0, nil))
		c.Until("health", 10*time.Minute, c.Healthy)
	})
}
