package meta_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// A deletion is committed, and the stores hear of it only later. Each of the other requests would show it.
func TestNoRefusalListingOrReceiptShowsAChangeBeforeThePanelHasIt(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		const name = "default/file"
		ctx := context.Background()
		remove := func() error {
			_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: name, IdempotencyKey: "key"})
			return err
		}
		putAndStatEmpty(c, name)
		dropUpdates(c)
		c.Runtime.AfterFunc(2*time.Second, func() { c.Carry = nil })
		c.Runtime.Go(func() { c.Must(remove()) })
		c.Sleep(200 * time.Millisecond)

		answered := func(what string, got, want error) {
			c.Check(errors.Is(got, want), "%s got %v", what, got)
			c.Check(c.Carry == nil, "%s was answered before the stores knew", what)
		}
		task.All(c.Runtime, func() {
			answered("the repeat", remove(), nil)
		}, func() {
			answered("another deletion", giveName(c, catalog.Verb_VERB_DELETE, name, ""), files.ErrNotFound)
		}, func() {
			answered("a rename", giveName(c, catalog.Verb_VERB_RENAME, name, "default/other"), files.ErrNotFound)
		}, func() {
			_, err := c.Files.Stat(ctx, name)
			answered("a read", err, files.ErrNotFound)
		}, func() {
			listed, _, err := c.Files.Browse(ctx, files.Listing{Bucket: "default", Limit: 10})
			answered("a listing", err, nil)
			c.Check(len(listed) == 0, "the listing has %v", listed)
		})
	})
}

// The only store in reach has missed the change too, and has one of the copies.
func TestOldMemoryExpiresNoFileThatWasMadePermanent(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		const name = "default/reprieved"
		ctx := context.Background()
		c.Must(c.Repacker.Pause(ctx))
		_, err := c.Files.Change(ctx, &files.Request{
			Verb: catalog.Verb_VERB_PUT, Name: name, Body: strings.NewReader("bytes"), Length: 5, Expiry: &entry.Expiry{Ttl: int64(5 * time.Minute)},
		})
		c.Must(err)
		c.Sleep(3 * time.Minute)
		c.CutPower("store-1")
		revert := snapshotAllMetas(c)
		_, err = c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_SET_EXPIRY, Name: name, Expiry: entry.Permanent()})
		c.Must(err)
		c.Sleep(15 * time.Minute)

		forEachNode(allStores[1:], c.CutPower)
		right := backUpMachines(c, allMetas)
		revert()
		c.Start("store-1")
		wantRefusal(c, name)
		c.Sleep(20 * time.Minute)

		restartMachines(c, allMetas, right)
		c.NameNewPanels()
		c.Check(string(c.Read(name)) == "bytes", "the file is damaged")
	})
}
