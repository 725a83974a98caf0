package files_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/test/rig"
)

func TestUploadsAndReadsAreTheSameWhateverTheyCanBorrow(t *testing.T) {
	content := make([]byte, 2*chunks.MaxLength+12345)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for _, room := range []int64{0, 2 << 20, 2 * chunks.MaxLength} {
		rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
			c.Files.LimitBorrowing(room)
			put := func(body io.Reader, length int64) error {
				_, err := c.Files.Change(context.Background(), &files.Request{Verb: catalog.Verb_VERB_PUT, Name: "default/f", Body: body, Length: length})
				return err
			}
			for _, size := range []int{1<<20 + 1, chunks.MaxLength, len(content)} {
				for _, length := range []int64{int64(size), -1} {
					c.Must(put(bytes.NewReader(content[:size]), length))
					c.Check(bytes.Equal(c.Read("default/f"), content[:size]), "%d bytes came back as others", size)
				}
			}
			for _, size := range []int{chunks.MaxLength, chunks.MaxLength + 1} {
				broken := io.MultiReader(bytes.NewReader(content[:size]), iotest.ErrReader(io.ErrUnexpectedEOF))
				c.Check(errors.Is(put(broken, -1), files.ErrInvalid), "a body that broke off was taken")
				c.Check(errors.Is(put(bytes.NewReader(content[:size]), int64(size+1)), files.ErrInvalid), "a short body was taken")
			}
			abandoned, err := c.Files.Open(context.Background(), "default/f", files.Whole)
			c.Must(err)
			abandoned.Close()
			left, err := c.Files.ScratchFiles()
			c.Check(c.Files.Reserved() == 0 && len(left) == 0 && err == nil, "%d bytes and %v were not given back: %v", c.Files.Reserved(), left, err)
		})
	}
}
