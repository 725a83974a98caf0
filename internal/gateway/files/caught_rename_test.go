package files_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// Shard 2 stops just before it would decide a rename over a file of shard 3, which has a second name.
func TestTheNamesOfARenameUnderWayWaitForItsDecidingShard(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 4, Shards: 4}, func(c *rig.Cluster) {
		ctx, from, to, link := context.Background(), c.NameIn(2), c.NameIn(3), c.NameIn(4)
		c.Must(c.Append(from, []byte("new")))
		c.Must(c.Append(to, []byte("old")))
		_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_LINK, Name: to, Destination: link})
		c.Must(err)
		c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
			decides := func(command *catalog.Command) bool { return command.GetDecide() != nil }
			if rig.Proposes(message, decides) {
				c.Carry = nil
				c.CutPower("meta-3") // It has the only replica of shard 2.
			}
			return nil
		}
		_, err = c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: from, Destination: to})
		c.Check(err != nil, "the rename was not caught")
		c.Sleep(time.Minute)
		for _, name := range []string{to, link} {
			_, err := c.Files.Stat(ctx, name)
			if appendErr := c.Append(name, []byte("x")); !errors.Is(err, meta.ErrUnavailable) || appendErr == nil {
				t.Errorf("%s: a read: %v; an append: %v", name, err, appendErr)
			}
		}
		c.Must(c.Append(c.NameIn(1), []byte("another name")))
		c.Start("meta-3")
		c.Sleep(time.Minute)
		for name, want := range map[string]string{from: "new", to: "old", link: "old"} {
			c.Check(string(c.Read(name)) == want, "the undecided rename has changed %s", name)
		}
	})
}
