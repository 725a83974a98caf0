package files_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// The name has lately led to a file of the stopped shard, which may have the receipt of a write with a key.
func TestAWriteWithoutAKeyDoesNotWaitForItsNamesPreviousShard(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2}, func(c *rig.Cluster) {
		ctx, born, name := context.Background(), c.NameIn(2), c.NameIn(1)
		keyed := func() error {
			_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_APPEND, Name: name, IdempotencyKey: "k", Body: strings.NewReader("y"), Length: 1})
			return err
		}
		c.Must(c.Append(born, []byte("x")))
		_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: born, Destination: name})
		c.Must(err)
		c.Must(keyed())
		c.Must(c.Write(catalog.Verb_VERB_DELETE, name, 0, nil))
		c.Sleep(5 * time.Second)
		cutPowerOfShard(c, 2)
		c.Check(errors.Is(keyed(), meta.ErrUnavailable), "a repeat was carried out without its receipt")
		c.Must(c.Append(name, []byte("z")))
		c.Check(string(c.Read(name)) == "z", "the file is wrong")
	})
}

func TestUnknownBucketsDoNotUseUpABatchsTime(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2}, func(c *rig.Cluster) {
		ctx, born, name := context.Background(), c.NameIn(2), c.NameIn(1)
		c.Must(c.Append(born, []byte("x")))
		_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: born, Destination: name})
		c.Must(err)
		cutPowerOfShard(c, 0) // The root group.
		appends := []files.Append{{Name: name, Data: []byte("y")}}
		for i := range 10 {
			appends = append(appends, files.Append{Name: fmt.Sprint("unknown-", i, "/log"), Data: []byte("y")})
		}
		results, err := c.Files.AppendBatch(ctx, strings.NewReader("x"), 1, func([]byte) ([]files.Append, error) { return appends, nil })
		c.Must(err)
		c.Must(results[0].Err)
		for _, result := range results[1:] {
			c.Check(result.Err != nil && !errors.Is(result.Err, files.ErrNoSuchBucket), "an unknown bucket gave %v", result.Err)
		}
	})
}
