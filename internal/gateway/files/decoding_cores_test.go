package files_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"testing"
	"testing/iotest"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func TestABodyIsDecodedOnACoreThatItGivesUpToWaitForItsClient(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		var cores *flow.Limit
		c.Files.Limits(func(name string, limit *flow.Limit) {
			if name == "decoding_cores" {
				cores = limit
			}
		})
		var encoded bytes.Buffer
		plain := make([]byte, 256<<10)
		w, _ := gzip.NewWriterLevel(&encoded, gzip.NoCompression) // The level is valid.
		_, err := w.Write(plain)
		c.Must(errors.Join(err, w.Close()))
		put := func() error {
			body := iotest.HalfReader(bytes.NewReader(encoded.Bytes()))
			held := cores.Usage().Held
			decoded, err := c.Files.Decode(context.Background(), "gzip", readerFunc(func(buffer []byte) (int, error) {
				c.Check(cores.Usage().Held == held, "a core is held while the client is awaited")
				return body.Read(buffer)
			}))
			c.Must(err)
			defer decoded.Close()
			_, err = c.Files.Change(context.Background(), &files.Request{Verb: catalog.Verb_VERB_PUT, Name: "default/f", Body: decoded, Length: -1})
			return err
		}
		all, _ := cores.TryAcquire(flow.NoKey, cores.Usage().Capacity)
		err = put()
		c.Check(errors.Is(err, files.ErrOverloaded), "without a core it got %v", err)
		all.Release()
		c.Must(put())
		c.Check(bytes.Equal(c.Read("default/f"), plain) && cores.Usage().Held == 0, "it has stored other bytes, or kept its core")
	})
}
