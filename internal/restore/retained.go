package restore

import (
	"context"
	"io"
	"slices"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/copying"
)

// A retained copy cannot be replaced. If the file has only grown since it was copied, the copy gets the rest.

// continues reports whether a version is retained, and the file is that with more bytes or none. The zero version is a free name.
func (c *cluster) continues(ctx context.Context, file *File, name string, found *client.Exported, old client.Info) (bool, error) {
	isOther := func(name string) bool { return !slices.Contains(file.AllNames(), name) }
	isNew := func(hole client.ByteRange) bool { return hole.Offset+hole.Length > old.Size }
	if time.Since(old.RetainedUntil) > time.Minute || // The cluster's clock may be a little behind.
		old.Size > file.Size || slices.ContainsFunc(file.Holes, isNew) || slices.ContainsFunc(found.AllNames(), isOther) {
		return false, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reader, err := copying.FileOf(c.client, name).Open(ctx)
	if err != nil {
		return false, err
	}
	defer reader.Close()
	if there := reader.Info(); there.FileID != old.FileID || there.Size != old.Size {
		return false, client.ErrChanged
	}
	return copying.Equal(old.Size, copying.Bytes{Reader: file.content(ctx), Holes: file.Holes}, copying.Bytes{Reader: reader})
}

func (c *cluster) sendRest(ctx context.Context, file *File, put client.Import, old client.Info) (fileID string, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	put.Replace, put.After = true, &old.Size
	rest := func() io.Reader { return &skipping{file.content(ctx), file.bytes() - put.BodySize()} }
	result, err := c.client.Import(ctx, put, rest, copying.Still(old)...)
	return result.FileID, err
}

// skipping leaves out the first bytes of a reader.
type skipping struct {
	io.Reader
	left int64
}

func (s *skipping) Read(into []byte) (int, error) {
	skipped, err := io.CopyN(io.Discard, s.Reader, s.left)
	if s.left -= skipped; err != nil {
		return 0, err
	}
	return s.Reader.Read(into)
}
