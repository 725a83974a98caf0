package files_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

func TestAReadOutlastsAPauseThatItsLeaseOutlasts(t *testing.T) {
	for _, pause := range []time.Duration{19990 * time.Millisecond, 35 * time.Second} {
		rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
			content := bytes.Repeat([]byte("12345678"), 1<<20)
			c.Must(c.Write(catalog.Verb_VERB_PUT, "default/f", 0, content))
			reader, err := c.Files.Open(t.Context(), "default/f", files.Whole)
			c.Must(err)
			defer reader.Close()
			c.Carry = func(_ context.Context, from string, message rpc.Message) error {
				if _, fetches := message.(*store.ReadRequest); fetches && from == "gateway-1" {
					c.Carry = nil
					c.Freeze(pause)
				}
				return nil
			}
			var got bytes.Buffer
			_, err = reader.WriteTo(&got)
			c.Check(c.Carry == nil, "the gateway was not paused")
			c.Check(err == nil && bytes.Equal(got.Bytes(), content), "after a pause of %v the read got %d bytes, and %v", pause, got.Len(), err)
		})
	}
}
