package files_test

import (
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

func TestAPieceIsNotRepeatedOnceItsReceiptMayHaveGone(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		c.Must(c.Append("default/log", []byte("first\n")))
		ctx := sender.With(t.Context(), c.Files.NewPiece(t.Context()))
		attempt := func() error {
			_, err := c.Files.Change(ctx, &files.Request{
				Verb: catalog.Verb_VERB_APPEND, Name: "default/log", IdempotencyKey: "piece", Body: strings.NewReader("once\n"), Length: 5,
			})
			return err
		}
		c.Must(attempt())
		c.Sleep(4 * time.Minute)
		c.Must(attempt())
		c.Sleep(16 * time.Minute)
		err := attempt()
		got := string(c.Read("default/log"))
		c.Check(got == "first\nonce\n", "the last attempt got %v, and the file has %q", err, got)
	})
}
