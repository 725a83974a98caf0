package files_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

func TestATokenThatWasOnceRefusedStaysWithItsSource(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		rename := func(source string, want error) {
			_, err := c.Files.RenameTo(context.Background(), &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: source, Destination: "default/d", IdempotencyKey: "token"})
			c.Check(errors.Is(err, want), "renaming %s got %v, want %v", source, err, want)
		}
		rename("default/a", files.ErrNotFound)
		c.Sleep(8 * time.Minute)
		putText(c, "default/a", "a")
		putText(c, "default/b", "b")
		rename("default/a", nil)
		c.Sleep(8 * time.Minute)
		putText(c, "default/c", "moves the shard's time on")
		rename("default/b", files.ErrKeyReused)
		rename("default/a", nil)
	})
}

func TestATokenWhoseFirstTryFailedStaysWithItsSource(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		rename := func(ctx context.Context, source string) error {
			_, err := c.Files.RenameTo(ctx, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: source, Destination: "default/d", IdempotencyKey: "token"})
			return err
		}
		abandoned := c.Abandoned()
		putText(c, "default/a", "a")
		c.Check(rename(abandoned, "default/a") != nil, "the first try was not dropped")
		c.Sleep(8 * time.Minute)
		c.Must(rename(context.Background(), "default/a"))
		c.Sleep(8 * time.Minute)
		putText(c, "default/b", "b")
		err := rename(context.Background(), "default/b")
		c.Check(errors.Is(err, files.ErrKeyReused), "renaming another source got %v", err)
		c.Must(rename(context.Background(), "default/a"))
	})
}

// An overload, for one, would promise that nothing has changed.
func TestARenameWhoseSuccessCannotBeNotedIsUncertain(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		rename := func() error {
			_, err := c.Files.RenameTo(context.Background(), &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: "default/a", Destination: "default/d", IdempotencyKey: "token"})
			return err
		}
		putText(c, "default/a", "a")
		c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
			var batch catalog.Batch
			if proposal, ok := message.(*meta.ProposeRequest); ok && proposal.Group == 1 {
				c.Must(batch.Decode(proposal.Command))
			}
			if slices.ContainsFunc(batch.Commands, func(command *catalog.Command) bool { return command.GetRemember().GetNote() == "default/a" }) {
				return rpc.ErrNotSent
			}
			return nil
		}
		err := rename()
		c.Check(errors.Is(err, files.ErrUncertain), "the rename got %v", err)
		c.Carry = nil
		c.Must(rename())
	})
}

func renameWithToken(c *rig.Cluster, source string) error {
	_, err := c.Files.RenameTo(context.Background(), &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: source, Destination: "default/d", IdempotencyKey: "token"})
	return err
}

func TestARefusalFreesNoTokenWhileADuplicateIsUnderWay(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		putText(c, "default/b", "b")
		c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
			if rig.Proposes(message, func(command *catalog.Command) bool { return command.GetChange() != nil }) {
				c.Carry = nil
				c.Check(errors.Is(renameWithToken(c, "default/a"), files.ErrNotFound), "the duplicate was not refused")
				err := renameWithToken(c, "default/b")
				c.Check(errors.Is(err, files.ErrKeyReused), "renaming another source got %v", err)
				putText(c, "default/a", "a")
			}
			return nil
		}
		err := renameWithToken(c, "default/a")
		c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, "default/d") == "", "after its duplicate's refusal it got %v", err)
		c.Must(renameWithToken(c, "default/a"))
	})
}

func TestATokenIsFreeOnceAllItsAttemptsAreRefused(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		putText(c, "default/b", "b")
		task.Each(c.Runtime, 16, 4, func(int) {
			err := renameWithToken(c, "default/a")
			c.Check(errors.Is(err, files.ErrNotFound), "renaming a missing file got %v", err)
		})
		for range 3 {
			c.Must(renameWithToken(c, "default/b"))
		}
	})
}
