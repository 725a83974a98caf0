package repair_test

import (
	"bytes"
	"context"
	"slices"
	"syscall"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

func TestAStarvedStoreKeepsItsCopies(t *testing.T) {
	slowDisk := func(operations []string, each time.Duration) func(*rig.Cluster, *rig.FaultyDisk) {
		return func(c *rig.Cluster, faulty *rig.FaultyDisk) {
			faulty.Fault = func(rt task.Runtime, operation, _ string) error {
				if slices.Contains(operations, operation) {
					task.Sleep(context.Background(), rt, each)
				}
				return nil
			}
			c.Sleep(4 * time.Minute)
			faulty.Fault = nil
		}
	}
	pauses := func(each time.Duration, names ...string) func(*rig.Cluster, *rig.FaultyDisk) {
		return func(c *rig.Cluster, _ *rig.FaultyDisk) {
			for range 4 * time.Minute / each {
				for _, name := range names {
					c.Processes[name].Pause()
				}
				c.Sleep(each)
				for _, name := range names {
					c.Processes[name].Resume()
				}
				c.Sleep(700 * time.Millisecond)
			}
		}
	}
	for name, starve := range map[string]func(*rig.Cluster, *rig.FaultyDisk){
		"each fsync takes 20 s":              slowDisk([]string{"sync", "syncdir"}, 20*time.Second),
		"each call takes 2 s":                slowDisk([]string{"create", "open", "remove", "stat", "read", "write", "sync", "syncdir"}, 2*time.Second),
		"the store runs every 4 s":           pauses(4*time.Second, "store-1"),
		"the store runs every 40 s":          pauses(40*time.Second, "store-1"),
		"the meta node runs every 4 s":       pauses(4*time.Second, "meta-1"),
		"all stand still for 70 s at a time": pauses(70*time.Second, "meta-1", "store-1", "store-2", "store-3", "store-4"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
				c.PlantSlabs(8, "store-1", "store-2", "store-3")
				c.PlantSlabs(8, "store-1", "store-2", "store-4")
				faulty := c.RestartOnFaultyDisk("store-1")
				c.Until("health", time.Minute, c.Healthy)
				fetches := 0
				c.Overhear = func(_ string, request, _ rpc.Message) {
					if _, ok := request.(*store.FetchRequest); ok {
						fetches++
					}
				}
				starve(c, faulty)
				c.Until("health", time.Minute, c.Healthy)
				c.Check(fetches == 0, "%d sound copies were replaced", fetches)
			})
		})
	}
}

func TestAReadOnlyDiskWithTheLastCopyIsASource(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
		c.PlantSlabs(1, "store-1", "store-2", "store-3")
		c.RestartOnFaultyDisk("store-1").Fault = func(_ task.Runtime, operation, _ string) error {
			if slices.Contains([]string{"open", "stat", "list", "read"}, operation) {
				return nil
			}
			return syscall.EROFS
		}
		c.Sleep(10 * time.Second)
		for _, name := range []string{"store-2", "store-3"} {
			c.CutPower(name)
			c.Wipe(name)
			c.Start(name)
		}
		c.Until("three sound copies", 5*time.Minute, func() bool { return countOn(c, "store-1") == 0 && isSound(c, records(c)[0]) })
	})
}

func TestALongUploadsEndOutlastsSlowStores(t *testing.T) {
	t.Parallel()
	for name, atTheEnd := range map[string]func(c *rig.Cluster){
		"one of three is paused": func(c *rig.Cluster) {
			c.Processes["store-1"].Pause()
			c.Runtime.AfterFunc(8*time.Second, c.Processes["store-1"].Resume)
		},
		"all are paused": func(c *rig.Cluster) {
			for _, name := range []string{"store-1", "store-2", "store-3"} {
				c.Processes[name].Pause()
				c.Runtime.AfterFunc(8*time.Second, c.Processes[name].Resume)
			}
		},
		"stats take four seconds": func(c *rig.Cluster) {
			faulty := c.RestartOnFaultyDisk("store-1")
			c.Sleep(3 * time.Second)
			faulty.Fault = func(rt task.Runtime, operation, _ string) error {
				if operation == "stat" {
					task.Sleep(context.Background(), rt, 4*time.Second)
				}
				return nil
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
				ctx, body := context.Background(), &trickle{c: c, quick: noise(20 << 20)}
				put := task.Start(c.Runtime, func() (*catalog.Info, error) {
					return c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_PUT, Name: "default/archive", Body: body, Length: -1, IdempotencyKey: "k"})
				})
				c.Sleep(time.Minute)
				atTheEnd(c)
				body.end = true
				_, err := put.Result()
				c.Must(err)
				c.Check(bytes.Equal(c.Read("default/archive"), body.sent.Bytes()), "the file is wrong")
			})
		})
	}
}
