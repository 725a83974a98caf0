package files_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// lockName leaves a name locked, as a gateway does that dies in a rename onto it.
func lockName(c *rig.Cluster, name string) {
	ctx, source := context.Background(), name+".tmp"
	putText(c, source, "other")
	rename := &catalog.Change{Verb: catalog.Verb_VERB_RENAME, Target: &catalog.Target{Name: source}, Destination: name, Key: fmt.Appendf(nil, "%016x", c.Runtime.Random())}
	begun, err := c.Meta.Do(ctx, entry.ShardOfName(source, c.Meta.Shards()), &catalog.Command{Kind: &catalog.Command_Change{Change: rename}})
	c.Must(err)
	lock := &catalog.Lock{Transaction: begun.Transaction.Id, Name: name, Roster: c.Meta.Roster().Version}
	_, err = c.Meta.Do(ctx, entry.ShardOfName(name, c.Meta.Shards()), &catalog.Command{Kind: &catalog.Command_Lock{Lock: lock}})
	c.Must(err)
}

// The model: whichever of the two gets the name first, the line stays.
func TestAWriteThatHasWaitedForALockUndoesNoLaterAppend(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 3}, func(c *rig.Cluster) {
		random, refused := rand.New(rand.NewPCG(1, 0)), 0
		for turn := range 24 {
			name := fmt.Sprint("default/log-", turn)
			late := []*files.Request{
				textRequest(catalog.Verb_VERB_DELETE, name, "", "key"), textRequest(catalog.Verb_VERB_PUT, name, "late", ""), textRequest(catalog.Verb_VERB_TRUNCATE, name, "", ""),
			}[turn%3]
			putText(c, name, "old")
			lockName(c, name)
			task.All(c.Runtime, func() {
				if errors.Is(changeIn(c.BehindAProxy(), c, late), meta.ErrSuperseded) {
					refused++
				}
			}, func() {
				c.Sleep(time.Second + time.Duration(random.IntN(900))*time.Millisecond)
				c.Must(c.Append(name, []byte("fresh")))
			})
			c.Check(strings.HasSuffix(textOf(c, name), "fresh"), "turn %d: after a %v the file has %q", turn, late.Verb, textOf(c, name))
		}
		c.Check(refused > 0, "no append has got ahead")
	})
}

// So it goes for the last object of a long DeleteObjects.
func TestShortStepsDoNotKeepARequestYoung(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		ctx := c.BehindAProxy()
		for range 20 {
			c.Sleep(sender.LongestStep / 10)
			sender.From(ctx).Progress()
		}
		putText(c, yieldingName, "newer")
		err := changeIn(ctx, c, textRequest(catalog.Verb_VERB_DELETE, yieldingName, "", ""))
		c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, yieldingName) == "newer", "the delete got %v", err)
	})
}

func TestAKeyThatEndsWhileItsWriteWaitsChangesNothing(t *testing.T) {
	const name = "default/log"
	writes := map[string]func(context.Context, *rig.Cluster) error{
		"delete": func(ctx context.Context, c *rig.Cluster) error {
			return changeIn(ctx, c, textRequest(catalog.Verb_VERB_DELETE, name, "", ""))
		},
		"rename": func(ctx context.Context, c *rig.Cluster) error {
			return changeIn(ctx, c, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: name + ".tmp", Destination: name})
		},
		"put": func(ctx context.Context, c *rig.Cluster) error {
			return changeIn(ctx, c, textRequest(catalog.Verb_VERB_PUT, name, "late", ""))
		},
		"batch": func(ctx context.Context, c *rig.Cluster) error {
			return c.Files.AppendAll(ctx, []files.Append{{Name: name, Data: []byte("late")}})[0].Err
		},
	}
	for _, wait := range [][2]string{{"delete", "a lock"}, {"rename", "a lock"}, {"put", "a lock"}, {"batch", "a lock"}, {"put", "the stores"}, {"batch", "the stores"}} {
		t.Run(wait[0]+" for "+wait[1], func(t *testing.T) {
			rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
				_, key, err := c.Keys.Create(context.Background(), "", "test", keyring.Scope{Right: keyring.Write})
				c.Must(err)
				if putText(c, name, "old"); wait[1] == "a lock" {
					lockName(c, name)
				} else {
					c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
						if _, stores := message.(*store.AppendRequest); stores {
							c.Sleep(time.Second)
						}
						return nil
					}
				}
				task.All(c.Runtime, func() { err = writes[wait[0]](keyring.With(context.Background(), key), c) }, func() {
					c.Sleep(time.Second / 2)
					c.Must(c.Keys.Revoke(context.Background(), "", key.ID()))
				})
				c.Check(errors.Is(err, keyring.ErrUnknown) && textOf(c, name) == "old", "it got %v, and the file has %q", err, textOf(c, name))
			})
		})
	}
}
