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
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

var threeStores = []string{"store-1", "store-2", "store-3"}

// swapDisks restarts stores on backups, or without one on empty disks. It goes on only when the status
// finds nothing wrong with the slabs: a paused writer keeps it from being healthy.
func swapDisks(c *rig.Cluster, stores []string, backups map[string]rig.Folder) {
	for _, name := range stores {
		c.CutPower(name)
		if backup, ok := backups[name]; ok {
			c.Restore(name, backup)
		} else {
			c.Wipe(name)
		}
		c.Start(name)
		c.Sleep(time.Second)
		c.Until("whole slabs", time.Minute, func() bool {
			return !slices.ContainsFunc(c.Inspector.Status(context.Background()).Problems, func(p inspect.Problem) bool {
				return strings.Contains(p.What, "slabs") || strings.Contains(p.What, "store-")
			})
		})
	}
}

func backUpStores(c *rig.Cluster) map[string]rig.Folder {
	backups := map[string]rig.Folder{}
	for _, name := range threeStores {
		backups[name] = c.Copy(name)
	}
	return backups
}

// pauseAtCommit stops a writer as it sends its next new chunks to the only shard, and returns a function that delivers those.
func pauseAtCommit(c *rig.Cluster, writer string, begin func()) (deliver func()) {
	var held []*catalog.Command
	hasChunks := func(command *catalog.Command) bool {
		return len(command.GetChange().GetChunks())+len(command.GetSwap().GetChunks()) > 0
	}
	c.Carry = func(_ context.Context, from string, message rpc.Message) error {
		var proposals []*meta.ProposeRequest
		switch request := message.(type) {
		case *meta.ProposeRequest:
			proposals = append(proposals, request)
		case *meta.ProposeAllRequest:
			proposals = request.Proposals
		}
		for _, proposal := range proposals {
			var batch catalog.Batch
			if from == writer && proposal.Group == 1 && batch.Decode(proposal.Command) == nil && slices.ContainsFunc(batch.Commands, hasChunks) {
				held = batch.Commands
				c.Processes[writer].Pause()
				task.Sleep(context.Background(), c.Processes[writer], time.Nanosecond)
			}
		}
		return nil
	}
	begin()
	c.Until("the commit", time.Minute, func() bool { return held != nil })
	c.Carry = nil
	return func() {
		_, err := c.Meta.DoAll(context.Background(), 1, held)
		c.Must(err)
	}
}

func TestALateSwapDoesNotReplaceAFileByLostCopies(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const name, pieces = "default/log", 600
		c.Must(c.Repacker.Pause(context.Background()))
		c.Scatter(name, pieces)
		c.Sleep(20 * time.Second)
		deliver := pauseAtCommit(c, "repacker-1", func() { c.Must(c.Repacker.Resume(context.Background())) })
		swapDisks(c, threeStores, nil)
		deliver()
		c.Processes["repacker-1"].Resume()
		c.Sleep(time.Minute)
		c.Check(bytes.Equal(c.Read(name), bytes.Repeat([]byte{1}, pieces)), "the file is wrong")
	})
}

// With old disks, the slab is held for the first line, and each copy still has all that was committed.
func TestALateAppendIsNotCommittedWithoutCopies(t *testing.T) {
	for _, disks := range []string{"empty", "old"} {
		t.Run(disks, func(t *testing.T) {
			rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
				const name = "default/log"
				c.Must(c.Repacker.Pause(context.Background()))
				c.AddGateway("gateway-2")
				add := func(line string) *task.Future[*catalog.Info] {
					return task.Start(c.Processes["gateway-2"], func() (*catalog.Info, error) {
						request := &files.Request{Verb: catalog.Verb_VERB_APPEND, Name: name, Body: bytes.NewReader([]byte(line)), Length: int64(len(line))}
						return c.OtherGateway("gateway-2").Files.Change(context.Background(), request)
					})
				}
				add("one\n")
				c.Sleep(3 * time.Second)
				backups := backUpStores(c)
				if disks == "empty" {
					backups = nil
					c.Sleep(20 * time.Second)
				}
				deliver := pauseAtCommit(c, "gateway-2", func() { add("two\n") })
				swapDisks(c, threeStores, backups)
				deliver()
				c.Processes["gateway-2"].Resume()
				c.Sleep(time.Minute)
				got := string(c.Read(name))
				c.Check(got == "one\n" || got == "one\ntwo\n", "the file has %q", got)
			})
		})
	}
}

// The gateway stands still after it has found all copies of the body. If any is left, the upload must succeed.
func TestALongBodyIsCheckedAgainIfDisksChangeBeforeItsCommit(t *testing.T) {
	for _, disks := range []string{"empty", "old"} {
		for count := 2; count <= len(threeStores); count++ {
			t.Run(fmt.Sprint(count, " ", disks), func(t *testing.T) {
				rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
					ctx, name, before, body := context.Background(), "default/archive", []byte("before"), noise(2<<20)
					c.Must(c.Repacker.Pause(ctx))
					c.Must(c.Write(catalog.Verb_VERB_PUT, name, 0, before))
					c.Sleep(20 * time.Second)
					var backups map[string]rig.Folder
					if disks == "old" {
						backups = backUpStores(c)
					}
					_, err := c.Files.Change(ctx, &files.Request{
						Verb: catalog.Verb_VERB_PUT, Name: name, Body: bytes.NewReader(body), Length: int64(len(body)),
						Verify: func() (*entry.Attributes, error) {
							swapDisks(c, threeStores[:count], backups)
							return nil, nil
						},
					})
					if count == len(threeStores) {
						c.Check(err != nil, "the upload was acknowledged")
						body = before
					} else {
						c.Must(err)
					}
					fsck, err := c.Inspector.Fsck(ctx)
					c.Must(err)
					c.Check(fsck.MissingChunks+fsck.UnderReplicatedChunks == 0, "at the answer, fsck finds %+v", fsck)
					c.Check(bytes.Equal(c.Read(name), body), "the file is wrong")
				})
			})
		}
	}
}

// The emptied store sends heartbeats, but does not say what it has. A healthy status would have the next disk replaced.
func TestTheStatusWaitsForAStoresWordOnAnUncommittedBody(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		body := noise(2 << 20)
		_, err := c.Files.Change(context.Background(), &files.Request{
			Verb: catalog.Verb_VERB_PUT, Name: "default/archive", Body: bytes.NewReader(body), Length: int64(len(body)),
			Verify: func() (*entry.Attributes, error) {
				c.Carry = func(_ context.Context, from string, message rpc.Message) error {
					if _, ok := message.(*store.CopyInfoList); ok && from == "meta-1" {
						return context.DeadlineExceeded
					}
					return nil
				}
				c.CutPower("store-1")
				c.Wipe("store-1")
				c.Start("store-1")
				c.Sleep(10 * time.Second)
				c.Check(!c.Healthy(), "the status is healthy")
				c.Carry = nil
				c.Until("health", time.Minute, c.Healthy)
				return nil, nil
			},
		})
		c.Must(err)
	})
}
