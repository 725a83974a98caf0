package files_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

func appendIfSize(c *rig.Cluster, name string, size int64, body io.Reader) error {
	_, err := c.Files.Change(context.Background(), &files.Request{
		Verb: catalog.Verb_VERB_APPEND, Name: name, IdempotencyKey: "key", Conditions: &catalog.Conditions{Size: &size}, Body: body, Length: -1,
	})
	return err
}

func TestARefusalBindsOnceItsNameLeadsToAnotherShard(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 3}, func(c *rig.Cluster) {
		name := c.NameIn(1)
		for shard, text := range []string{"ab", "abcd"} {
			source := c.NameIn(uint32(shard + 2))
			putText(c, source, text)
			_, err := c.Files.Change(context.Background(), &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: source, Destination: name})
			c.Must(err)
			err = appendIfSize(c, name, 4, strings.NewReader("late"))
			c.Check(errors.Is(err, files.ErrConditionFailed), "with %q, the append got %v", text, err)
		}
	})
}

// pausing calls itself in the middle of a body.
type pausing func()

func (p pausing) Read([]byte) (int, error) {
	p()
	return 0, io.EOF
}

func TestARefusalBindsAnAttemptWhoseBodyOutlastsIt(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		putText(c, "default/a", "ab")
		err := appendIfSize(c, "default/a", 4, io.MultiReader(strings.NewReader("la"), pausing(func() {
			err := appendIfSize(c, "default/a", 4, strings.NewReader("late"))
			c.Check(errors.Is(err, files.ErrConditionFailed), "the repeat got %v", err)
			c.Sleep(16 * time.Minute)
			putText(c, "default/a", "abcd")
		}), strings.NewReader("te")))
		c.Check(errors.Is(err, files.ErrConditionFailed), "the first attempt got %v", err)
	})
}
