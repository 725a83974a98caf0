package repack_test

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
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

func appendLines(c *rig.Cluster, name string, count int) {
	for _, result := range c.Files.AppendAll(context.Background(), slices.Repeat([]files.Append{{Name: name, Data: []byte("123456789\n")}}, count)) {
		c.Must(result.Err)
	}
}

func appendAWindow(c *rig.Cluster) {
	for range catalog.MaxPage / 1024 {
		appendLines(c, "default/log", 1024)
	}
}

func TestTheStatusShowsHowLateTheRestOfALongRepackIs(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		ctx := context.Background()
		c.Must(c.Repacker.Pause(ctx))
		for range 24 {
			appendAWindow(c)
		}
		c.Sleep(3 * time.Minute)
		c.CommitDelay = time.Second
		c.DelayFrom("repacker-1", 150*time.Millisecond) // So one claim follows over a dozen windows, but not all.
		claims := 0
		c.Overhear = func(_ string, request, _ rpc.Message) {
			if _, isClaim := request.(*meta.ClaimRequest); isClaim {
				claims++
			}
		}
		c.Must(c.Repacker.Resume(ctx))
		c.Until("the second claim", time.Minute, func() bool { return claims >= 2 })
		status := c.Inspector.Status(ctx).Repack
		c.Check(status.OverdueSeconds > 150 && status.OverdueSeconds < 200, "bytes of three minutes ago are staged, and the status is %+v", status)
		c.Until("the end", time.Minute, func() bool { return c.Inspector.Status(ctx).Repack.OverdueSeconds == 0 })
	})
}

// Commits are slow, so that few appends do. The writers share theirs, and the repacker makes its own one after another.
func TestARepackKeepsUpWithOneHotFile(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const windows = 24
		c.CommitDelay = 500 * time.Millisecond
		for range windows {
			c.Runtime.Go(func() { appendAWindow(c) })
			c.Sleep(250 * time.Millisecond)
		}
		c.Sleep(5 * time.Second)
		extents := len(c.Extents("default/log"))
		c.Check(extents < windows*catalog.MaxPage/4, "%d of %d appends are still extents of their own", extents, windows*catalog.MaxPage)
	})
}

// The model is the file's bytes. Some windows make large extents and some small ones, and a user writes into those under way.
func TestAFileWhoseWindowsAreRepackedTogetherKeepsItsBytesAndSettles(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		rig.Play(t, rig.Shape{Variation: seed}, func(c *rig.Cluster) {
			const name = "default/log"
			ctx, random := context.Background(), rand.New(rand.NewPCG(seed, 0))
			var model []byte
			anyLength := func() int { return []int{3, 40, 700}[random.IntN(3)] }
			grow := func(count, length int) {
				appends := make([]files.Append, count)
				for i := range appends {
					appends[i] = files.Append{Name: name, Data: bytes.Repeat([]byte{byte(random.Uint32())}, length)}
					model = append(model, appends[i].Data...)
				}
				for _, result := range c.Files.AppendAll(ctx, appends) {
					c.Must(result.Err)
				}
			}
			c.Must(c.Repacker.Pause(ctx))
			for range 20 {
				grow(1024, anyLength())
			}
			grow(1024, 3000) // Small extents may gather only behind the last large one.
			c.DelayFrom("repacker-1", 30*time.Millisecond)
			c.Must(c.Repacker.Resume(ctx))
			for range 12 {
				c.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
				if at := random.IntN(len(model)); random.IntN(4) < int(seed) {
					model[at]++
					c.Must(c.Write(catalog.Verb_VERB_OVERWRITE, name, int64(at), model[at:at+1]))
				}
				grow(1+random.IntN(1024), anyLength())
			}
			c.Until("an empty backlog", 3*time.Minute, func() bool { return c.Inspector.Status(ctx).Repack.BacklogFiles == 0 })
			extents := c.Extents(name)
			c.Check(bytes.Equal(c.Read(name), model), "seed %d: the bytes differ", seed)
			c.Check(!slices.ContainsFunc(extents, func(x *entry.Extent) bool { return x.Chunk.Staged }), "seed %d: an extent is still staged", seed)
			isLarge := func(x *entry.Extent) bool { return x.Length >= catalog.LargeExtent }
			for i := 1; slices.ContainsFunc(extents[i:], isLarge); i++ {
				c.Check(isLarge(extents[i-1]) || isLarge(extents[i]), "seed %d: extents %d and %d are both small", seed, i-1, i)
			}
			c.Check(len(extents) <= 21+len(model)>>20, "seed %d: %d extents for %d bytes", seed, len(extents), len(model))
		})
	}
}
