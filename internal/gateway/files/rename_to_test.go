package files_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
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
