package files_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

func asNewKey(c *rig.Cluster) context.Context {
	_, key, err := c.Keys.Create(context.Background(), "", "test", keyring.Scope{Right: keyring.Write})
	c.Must(err)
	return keyring.With(context.Background(), key)
}

// wantPromptBeside has many clients of one key repeat a request, and meanwhile times
// another key's, by the simulated clock.
func wantPromptBeside(c *rig.Cluster, clients int, within time.Duration, hostile, other func(context.Context) error) {
	hog, modest, attacking := asNewKey(c), asNewKey(c), true
	task.All(c.Runtime, func() {
		task.Each(c.Runtime, clients, clients, func(int) {
			for attacking {
				if hostile(hog) != nil {
					c.Sleep(100 * time.Millisecond)
				}
			}
		})
	}, func() {
		for range 10 {
			c.Sleep(300 * time.Millisecond)
			began := c.Runtime.Elapsed()
			err := other(modest)
			took := c.Runtime.Elapsed() - began
			c.Check(err == nil && took < within, "the other key's request took %v: %v", took, err)
		}
		attacking = false
	})
}

func TestOneKeysListingsDoNotCrowdOutAnothers(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		c.Must(c.Append("default/log", []byte("a")))
		c.BeforeListing = func(rt task.Runtime) { task.Sleep(context.Background(), rt, 20*time.Millisecond) }
		list := func(ctx context.Context) error {
			_, _, err := c.Files.Browse(ctx, files.Listing{Bucket: "default", Limit: files.MaxListed})
			return err
		}
		wantPromptBeside(c, 200, 200*time.Millisecond, list, list)
	})
}

func TestOneKeysChangesOfExpiryDoNotCrowdOutAnothersAppends(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const targets = 2000
		target, turn := func(i int) string { return fmt.Sprint("default/target-", i%targets) }, 0
		task.Each(c.Runtime, targets, targets, func(i int) { c.Must(c.Append(target(i), []byte("a"))) })
		c.WriteCost = 500 * time.Microsecond
		wantPromptBeside(c, 2000, 200*time.Millisecond, func(ctx context.Context) error {
			turn++
			expiry := &entry.Expiry{At: c.Runtime.Now().Add(time.Hour).UnixNano()}
			_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_SET_EXPIRY, Name: target(turn), Expiry: expiry})
			return err
		}, func(ctx context.Context) error {
			_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_APPEND, Name: "default/log", Body: strings.NewReader("a"), Length: 1})
			return err
		})
	})
}

func TestFollowersOfAFileShareOneWatchAndAllGetItsAppends(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const followers = 100
		c.Must(c.Append("default/log", []byte("0")))
		followed := make([]bytes.Buffer, followers)
		task.All(c.Runtime, func() {
			task.Each(c.Runtime, followers, followers, func(i int) {
				end, err := c.Files.Follow(context.Background(), "default/log", 0, func(*catalog.Info) error { return nil }, &followed[i])
				c.Check(err == nil && end == files.Deleted && followed[i].String() == "0123", "got %q and then %q, %v", &followed[i], end, err)
			})
		}, func() {
			c.Sleep(time.Second)
			watches := 0
			c.Overhear = func(_ string, request, _ rpc.Message) {
				if _, ok := request.(*meta.WatchRequest); ok {
					watches++
				}
			}
			c.Sleep(20 * time.Second)
			c.Check(watches <= 11, "%d watches in 20 s", watches)
			for i := 1; i <= 3; i++ {
				c.Must(c.Append("default/log", fmt.Append(nil, i)))
			}
			c.Sleep(time.Second)
			_, err := c.Files.Change(context.Background(), &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: "default/log"})
			c.Must(err)
		})
	})
}
