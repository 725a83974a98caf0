package repack_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/test/rig"
)

// beforeEachSwap has a user get ahead of whatever the repacker proposes, until the result is called.
func beforeEachSwap(c *rig.Cluster, change func(round int, swap *catalog.Swap)) (end func()) {
	round := 0
	c.Carry = func(_ context.Context, from string, message rpc.Message) error {
		var swaps []*catalog.Swap
		rig.Proposes(message, func(command *catalog.Command) bool {
			if command.GetSwap() != nil && from == "repacker-1" {
				swaps = append(swaps, command.GetSwap())
			}
			return false
		})
		for _, swap := range swaps {
			round++
			change(round, swap)
		}
		return nil
	}
	return func() { c.Carry = nil }
}

func renewal(c *rig.Cluster, round int) files.Request {
	at := c.Runtime.Now().Add(time.Duration(round) * time.Hour)
	return files.Request{Verb: catalog.Verb_VERB_SET_EXPIRY, Name: "default/log", Expiry: &entry.Expiry{At: at.UnixNano()}}
}

func TestSettingsThatKeepChangingRefuseARepackOnce(t *testing.T) {
	t.Parallel()
	for cause, request := range map[string]func(*rig.Cluster, int) files.Request{
		"expiry": renewal,
		"links": func(_ *rig.Cluster, round int) files.Request {
			return files.Request{Verb: catalog.Verb_VERB_LINK, Name: "default/log", Destination: fmt.Sprint("default/link", round)}
		},
		"tier": func(_ *rig.Cluster, round int) files.Request {
			return files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: "default/log", Tier: []entry.Tier{entry.Tier_TIER_HOT, entry.Tier_TIER_COLD}[round%2]}
		},
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Stores: 6}, func(c *rig.Cluster) {
				ctx, a := context.Background(), newArchive(c)
				a.put("default/log", randomBytes(1, 1000), files.Request{Expiry: &entry.Expiry{Ttl: int64(10 * time.Minute)}})
				end := beforeEachSwap(c, func(round int, _ *catalog.Swap) {
					_, err := c.Files.Change(ctx, new(request(c, round)))
					c.Must(err)
				})
				c.Until("the repack", time.Minute, func() bool { return !c.Extents("default/log")[0].Chunk.Staged })
				end()
				refused := c.Inspector.Status(ctx).Repack.RefusedByCause
				c.Check(refused[cause] > 0, "the refusals are %v", refused)
				c.Sleep(2 * time.Minute)
				a.verify() // No hold ends before its file.
				striped := c.Extents("default/log")[0].Chunk.Code.Striped()
				c.Check(striped == (c.Stat("default/log").Tier == entry.Tier_TIER_COLD), "the file is %v", c.Stat("default/log"))
			})
		})
	}
}

// A log has a little in each slab of a full cluster. Its renewals hold up nothing, and other refusals nothing for longer than they last.
func TestABusyFileWedgesNoFullCluster(t *testing.T) {
	t.Parallel()
	for _, spoilt := range []bool{false, true} {
		rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
			ctx, a := context.Background(), newArchive(c)
			for i := range 3 {
				c.Disks[fmt.Sprint("store-", i+1)].CapacityBytes = 8 << 20
			}
			c.Must(c.Repacker.Pause(ctx))
			a.put("default/log", nil, files.Request{})
			for i := range 8 {
				kept, junk := fmt.Sprint("default/kept", i), fmt.Sprint("default/junk", i)
				c.Must(c.Write(catalog.Verb_VERB_OVERWRITE, "default/log", int64(i)<<22, randomBytes(i, 5000)))
				a.put(kept, randomBytes(100+i, 200<<10), files.Request{})
				a.put(junk, randomBytes(200+i, 100<<10), files.Request{})
				for _, name := range []string{"default/log", kept, junk} {
					c.Must(c.Repacker.File(ctx, c.Stat(name)))
				}
				c.Sleep(35 * time.Second)
			}
			for i := range 3 {
				fill(c, fmt.Sprint("store-", i+1), 8<<20)
			}
			write := func() error { return c.Write(catalog.Verb_VERB_PUT, "default/new", 0, randomBytes(0, 1000)) }
			c.Check(errors.Is(write(), chunks.ErrNoSpace), "the cluster is not full")
			log, content := c.Stat("default/log").File, c.Read("default/log")
			end := beforeEachSwap(c, func(round int, swap *catalog.Swap) {
				if swap.File == log && spoilt {
					swap.Digest = slices.Clone(swap.Digest)
					swap.Digest[len(swap.Digest)-1]++
				} else if swap.File == log {
					_, err := c.Files.Change(ctx, new(renewal(c, round)))
					c.Must(err)
				}
			})
			c.Must(c.Repacker.Resume(ctx))
			for i := range 8 {
				a.remove(fmt.Sprint("default/junk", i))
			}
			if spoilt {
				c.Sleep(time.Minute)
				end()
			}
			c.Until("room", 2*time.Minute, func() bool { return write() == nil })
			c.Check(bytes.Equal(c.Read("default/log"), content), "the log has changed")
		})
	}
}
