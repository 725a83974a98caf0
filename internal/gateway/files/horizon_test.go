package files_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// Such a file has too many pieces for one commit to raise their holds.
func TestTheExpiryOfALongFileMoves(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const name, pieces = "default/log", catalog.MaxPage + 100
		ctx := context.Background()
		_, err := c.Meta.Do(ctx, 1, &catalog.Command{Kind: &catalog.Command_PauseRepack{PauseRepack: true}})
		c.Must(err)
		_, err = c.Files.Change(ctx, &files.Request{
			Verb: catalog.Verb_VERB_PUT, Name: name, Body: bytes.NewReader(nil),
			Expiry: &entry.Expiry{Ttl: int64(8 * time.Minute), Anchor: entry.Anchor_ANCHOR_MODIFIED},
		})
		c.Must(err)
		c.Scatter(name, pieces)
		c.Sleep(4 * time.Minute)

		results, err := c.Files.AppendBatch(ctx, bytes.NewReader([]byte("abc")), 3, func(body []byte) (appends []files.Append, _ error) {
			for i := range body {
				appends = append(appends, files.Append{Name: name, Data: body[i : i+1]})
			}
			return appends, nil
		})
		c.Must(err)
		for _, result := range results {
			c.Must(result.Err)
		}
		c.Check(string(c.Read(name)[pieces:]) == "abc", "the batch is out of order")

		_, err = c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_SET_EXPIRY, Name: name, Expiry: entry.Permanent()})
		c.Must(err)
		_, err = c.Files.Layout(ctx, name, func(*catalog.Info, *entry.Entry) error { return nil }, func(piece files.PlacedExtent) error {
			c.Check(piece.Until == entry.Never, "a piece of a permanent file lasts until %d", piece.Until)
			return nil
		})
		c.Must(err)
	})
}
