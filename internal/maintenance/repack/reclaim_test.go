package repack_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/maintenance/repack"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/test/rig"
)

// reclaiming holds the status to its word.
func (a *archive) reclaiming(secrets ...[]byte) repack.Reclaiming {
	progress, err := a.Repacker.Reclaiming(context.Background())
	a.Check(err == nil && progress.Done == (progress.WaitsFor == ""), "the status is %+v, %v", progress, err)
	a.Check(!progress.Done || !slices.ContainsFunc(secrets, a.onADisk), "it is done, and a secret is still on a disk")
	return progress
}

func (a *archive) awaitReclaim(within time.Duration, secrets ...[]byte) {
	a.Until("the end", within, func() bool { return a.reclaiming(secrets...).Done })
}

func (a *archive) awaitCause(cause string, secret []byte) {
	a.Until("it to wait for "+cause, 2*time.Minute, func() bool { return strings.Contains(a.reclaiming(secret).WaitsFor, cause) })
}

// putSecret returns some bytes of a new file.
func (a *archive) putSecret(name string, length int) []byte {
	a.put(name, randomBytes(len(a.contents)+1000, length), files.Request{})
	return slices.Clone(a.contents[name][100:132])
}

// download begins to read a file, and stalls. The hole makes it longer than what a gateway fetches ahead.
func (a *archive) download(name string) (end func()) {
	const far = 64 << 20
	a.Must(a.Write(catalog.Verb_VERB_OVERWRITE, name, far, []byte("end")))
	delete(a.contents, name)
	reader, err := a.Files.Open(context.Background(), name, files.Whole)
	a.Must(err)
	return reader.Close
}

// Each story ends some bytes, and asks for a reclaim.
func TestAReclaimIsDoneOnlyOnceNoDiskHasTheBytes(t *testing.T) {
	t.Parallel()
	ctx := context.Background()
	for name, story := range map[string]func(a *archive) (secret []byte){
		"a spare": func(a *archive) []byte {
			secret := a.putSecret("default/secret", 1000)
			a.Sleep(25 * time.Second)
			a.remove("default/secret")
			a.Must(a.Repacker.Reclaim(ctx))
			return secret
		},
		"a new rule": func(a *archive) []byte {
			secret := a.putSecret("default/secret", 1000)
			for i := range 8 {
				a.put(fmt.Sprint("default/", i), randomBytes(i, 10_000), files.Request{})
			}
			a.Sleep(2 * time.Minute)
			rules := []*entry.Rule{{Prefix: "secret", Expiry: &entry.Expiry{Ttl: int64(time.Second)}}}
			a.Must(a.Buckets.SetRules(ctx, buckets.Call{Bucket: "default", Existing: []string{"secret"}}, rules))
			a.Must(a.Repacker.Reclaim(ctx))
			return secret
		},
		"a staging slab that another shard comes to hold": func(a *archive) []byte {
			a.put(a.NameIn(2), randomBytes(1, 1000), files.Request{})
			a.Sleep(time.Minute)
			secret := a.putSecret(a.NameIn(1), 1000)
			a.remove(a.NameIn(1))
			a.Must(a.Repacker.Reclaim(ctx))
			a.Sleep(time.Second)
			defer a.download(a.NameIn(2))()
			a.awaitCause("long read through gateway-1", secret)
			return secret
		},
		"a slab that comes back to life": func(a *archive) []byte {
			secret := a.putSecret("default/secret", 1000)
			a.Must(a.Repacker.File(ctx, a.Stat("default/secret")))
			a.Sleep(5 * time.Second)
			slab, shard := a.Extents("default/secret")[0].Chunk.Slab, entry.ShardOf(a.Stat("default/secret").File)
			a.remove("default/secret")
			a.Must(a.Repacker.Reclaim(ctx))
			a.Sleep(10 * time.Second)
			other := a.NameIn(shard)
			a.put(other, randomBytes(1, 100_000), files.Request{})
			a.Must(a.Repacker.File(ctx, a.Stat(other)))
			a.Check(a.Extents(other)[0].Chunk.Slab == slab, "the files share no slab")
			return secret
		},
		"a download": func(a *archive) []byte {
			secret := a.putSecret("default/secret", 2<<20)
			defer a.download("default/secret")()
			a.remove("default/secret")
			a.Must(a.Repacker.Reclaim(ctx))
			a.awaitCause("long read through gateway-1", secret)
			return secret
		},
		"a repack that is refused": func(a *archive) []byte {
			secret, asked := a.putSecret("default/secret", 1000), false
			a.put(a.NameIn(entry.ShardOf(a.Stat("default/secret").File)), randomBytes(1, 100_000), files.Request{})
			a.Carry = func(_ context.Context, from string, message rpc.Message) error {
				if !asked && from == "repacker-1" && rig.Proposes(message, func(command *catalog.Command) bool { return command.GetCreateSlab() != nil }) {
					asked = true
					a.Runtime.Go(func() { a.remove("default/secret"); a.Must(a.Repacker.Reclaim(ctx)) })
					a.Sleep(time.Second)
				}
				return nil
			}
			a.Until("the repack", time.Minute, func() bool { return asked })
			a.Sleep(2 * time.Second)
			return secret
		},
		"a rename whose gateway fails to tidy up": func(a *archive) []byte {
			secret := a.putSecret(a.NameIn(1), 2<<20)
			a.put(a.NameIn(2), []byte("new"), files.Request{})
			a.Sleep(time.Minute)
			thawsFrom := a.Runtime.Elapsed() + 45*time.Second
			a.Carry = func(_ context.Context, _ string, message rpc.Message) error {
				if a.Runtime.Elapsed() < thawsFrom && rig.Proposes(message, func(command *catalog.Command) bool { return command.GetThaw() != nil }) {
					return errors.New("lost")
				}
				return nil
			}
			_, err := a.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: a.NameIn(2), Destination: a.NameIn(1)})
			a.Check(errors.Is(err, files.ErrUncertain), "the rename has ended with %v", err) // It is answered only after the thaw.
			a.Must(a.Repacker.Reclaim(ctx))
			return secret
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
				a := newArchive(c)
				secret := story(a)
				c.Check(a.onADisk(secret), "the secret has gone by itself")
				a.awaitReclaim(3*time.Minute, secret)
			})
		})
	}
}

// Writes, deletes and repacks go on all the while.
func TestAReclaimEndsInABusyCluster(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
		a, over := newArchive(c), false
		c.Runtime.Go(func() {
			for i := 0; !over; i++ {
				c.Must(c.Write(catalog.Verb_VERB_PUT, fmt.Sprint("default/busy/", i%200), 0, randomBytes(i, 300)))
				c.Sleep(300 * time.Millisecond)
			}
		})
		secret := a.putSecret("default/secret", 1000)
		c.Sleep(20 * time.Second)
		a.remove("default/secret")
		c.Must(c.Repacker.Reclaim(context.Background()))
		a.awaitReclaim(2*time.Minute, secret)
		over = true
	})
}

// Each stripe needs the full disk. With nine stores a narrower one does not. With six, only its emergency space keeps the file striped.
func TestAFullDiskHoldsUpNoReclaim(t *testing.T) {
	t.Parallel()
	for _, stores := range []int{6, 9} {
		rig.Play(t, rig.Shape{Stores: stores}, func(c *rig.Cluster) {
			a := newArchive(c)
			secret := a.putSecret("default/cold", 600<<10)
			_, err := c.Files.Change(context.Background(), &files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: "default/cold", Tier: entry.Tier_TIER_COLD})
			c.Must(err)
			c.Sleep(2 * time.Minute)
			fill(c, "store-6", 8<<20)
			c.Must(c.Write(catalog.Verb_VERB_OVERWRITE, "default/cold", 100, make([]byte, len(secret))))
			clear(a.contents["default/cold"][100:][:len(secret)])
			c.Check(a.onADisk(secret), "the secret has gone by itself")
			c.Must(c.Repacker.Reclaim(context.Background()))
			a.awaitReclaim(2*time.Minute, secret)
			extents := c.Extents("default/cold")
			c.Check(extents[len(extents)-1].Chunk.Code.Striped(), "with %d stores, the file is %v", stores, extents)
			a.verify()
		})
	}
}

// fill gives a store's disk a size, and has another program take all of it but the emergency space.
func fill(c *rig.Cluster, store string, diskBytes int64) {
	disk := c.Disks[store]
	disk.CapacityBytes, disk.OthersBytes = diskBytes, diskBytes*88/100-disk.UsedBytes()
	c.Sleep(5 * time.Second)
}

func TestADownloadKeepsNoClusterFull(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		a, ctx := newArchive(c), context.Background()
		for i := range 3 {
			c.Disks[fmt.Sprint("store-", i+1)].CapacityBytes = 8 << 20
		}
		c.Must(c.Repacker.Pause(ctx))
		for _, name := range []string{"video", "kept", "other"} {
			a.put("default/"+name, nil, files.Request{})
		}
		// Each slab has a part of a file that stays, and one that goes. Those of the video have less that lives.
		for i, stays := range []string{"video", "video", "video", "video", "video", "video", "kept", "other"} {
			length := 200 << 10
			if stays != "video" {
				length = 300 << 10
			}
			junk := fmt.Sprint("default/junk", i)
			c.Must(c.Write(catalog.Verb_VERB_PUT, junk, 0, randomBytes(i, 150<<10)))
			c.Must(c.Write(catalog.Verb_VERB_OVERWRITE, "default/"+stays, int64(i)<<22, randomBytes(100+i, length)))
			c.Must(errors.Join(c.Repacker.File(ctx, c.Stat(junk)), c.Repacker.File(ctx, c.Stat("default/"+stays))))
			c.Sleep(35 * time.Second)
		}
		for i := range 3 {
			fill(c, fmt.Sprint("store-", i+1), 8<<20)
		}
		write := func() error { return c.Write(catalog.Verb_VERB_PUT, "default/new", 0, randomBytes(0, 1000)) }
		c.Check(errors.Is(write(), chunks.ErrNoSpace), "the cluster is not full")
		reader, err := c.Files.Open(ctx, "default/video", files.Whole)
		c.Must(err)
		defer reader.Close()
		c.Must(c.Repacker.Resume(ctx))
		for i := range 8 {
			a.remove(fmt.Sprint("default/junk", i))
		}
		c.Until("room", 2*time.Minute, func() bool { return write() == nil })
	})
}
