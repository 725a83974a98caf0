package restore

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/copying"
)

// A retained copy cannot be replaced. If the file has only grown since it was copied, the copy gets the rest.

func isRetained(version client.Info) bool {
	return time.Since(version.RetainedUntil) <= time.Minute // The cluster's clock may be a little behind.
}

// continues reports whether a version is retained, and the file is that with more bytes or none. The zero version is a free name.
// It first puts back what that version has lost.
func (c *cluster) continues(ctx context.Context, file *File, name string, found *client.Exported, old client.Info) (bool, error) {
	if !isRetained(old) {
		return false, nil
	}
	agrees, err := c.agrees(ctx, file, name, old)
	if errors.Is(err, client.ErrDataLost) {
		if err = c.refill(ctx, file, name); err == nil {
			agrees, err = c.agrees(ctx, file, name, old)
		}
	}
	isOther := func(name string) bool { return !slices.Contains(file.AllNames(), name) }
	return agrees && old.Size <= file.Size && !slices.ContainsFunc(found.AllNames(), isOther), err
}

func (c *cluster) sendRest(ctx context.Context, file *File, put client.Import, old client.Info) (fileID string, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	put.Replace, put.After = true, &old.Size
	rest := func() io.Reader { return file.section(ctx, old.Size, file.Size) }
	result, err := c.client.Import(ctx, put, rest, copying.Still(old)...)
	return result.FileID, err
}

// section yields a range of the file, with zeros for its holes, as a retained file can gain no gap.
func (f *File) section(ctx context.Context, from, to int64) io.Reader {
	content := &skipping{Reader: f.content(ctx)}
	var parts []io.Reader
	for part := range client.Between(f.Holes, 0, f.Size) {
		begin, end := max(part.Offset, from), min(part.Offset+part.Length, to)
		if len(parts) == 0 {
			content.left += min(begin-part.Offset, part.Length)
		}
		if begin < end {
			parts, from = append(parts, io.LimitReader(zeros{}, begin-from), io.LimitReader(content, end-begin)), end
		}
	}
	return io.MultiReader(append(parts, io.LimitReader(zeros{}, to-from))...)
}

type zeros struct{}

func (zeros) Read(into []byte) (int, error) {
	clear(into)
	return len(into), nil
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
