package restore

import (
	"context"
	"errors"
	"fmt"
	"io"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/timeindex"
	"fernhill.example/quarry/internal/copying"
)

// A file that has lost bytes is usually replaced. One that is retained cannot be, and one of the audit trail may have newer lines.

// agrees reports whether what has a name and a file have the same bytes, as far as both reach.
func (c *cluster) agrees(ctx context.Context, file *File, name string, judged client.Info) (bool, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reader, err := copying.FileOf(c.client, name).Open(ctx)
	if errors.Is(err, client.ErrNotFound) {
		return false, client.ErrChanged
	} else if err != nil {
		return false, err
	}
	defer reader.Close()
	if there := reader.Info(); there.FileID != judged.FileID || there.Size < judged.Size {
		return false, client.ErrChanged
	}
	size := min(judged.Size, file.Size)
	return copying.Equal(size, copying.Bytes{Reader: file.content(ctx), Holes: file.Holes}, copying.Bytes{Reader: io.LimitReader(reader, size)})
}

// refill offers the cluster all extents that the file has the bytes of. That takes the lost ones which match its records.
func (c *cluster) refill(ctx context.Context, file *File, name string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	layout, err := copying.FileOf(c.client, name).Layout(ctx)
	if err != nil {
		return err
	}
	index := timeindex.Index(file.Times)
	if len(index) == 0 {
		index = timeindex.Of(timeindex.Between(file.Size, file.Created.UnixNano(), file.Modified.UnixNano()))
	}
	content, times, reached := &skipping{Reader: file.section(ctx, 0, file.Size)}, index.Cursor(), int64(0)
	var refusal error
	for _, part := range refillRanges(layout.Extents, file.Size) {
		data := make([]byte, part.Length)
		content.left, reached = part.Offset-reached, part.Offset+part.Length
		if _, err := io.ReadFull(content, data); err != nil {
			return err
		}
		if err := c.client.ImportLost(ctx, name, part.Offset, data, times.Slice(part.Offset, reached)); errors.Is(err, client.ErrBadRequest) {
			refusal = fmt.Errorf("it is retained, and has lost bytes that could not be put back: %w", err)
		} else if err != nil {
			return err
		}
	}
	return refusal
}

// refillRanges joins only small writes, as a range is taken whole or not at all.
func refillRanges(extents []client.Extent, size int64) (ranges []client.ByteRange) {
	for i, x := range extents {
		length, last := min(x.Length, size-x.Offset), len(ranges)-1
		switch {
		case length <= 0:
		case i > 0 && x.Staged && extents[i-1].Staged && ranges[last].Offset+ranges[last].Length == x.Offset && ranges[last].Length+length <= client.MaxLostImport:
			ranges[last].Length += length
		default:
			ranges = append(ranges, client.ByteRange{Offset: x.Offset, Length: length})
		}
	}
	return ranges
}

// judgeTrail is judge for a file of the audit trail that is no shorter than the source's. To replace it would erase the lines
// that have come since. It returns nothing if the file is to be judged as any other.
func (c *cluster) judgeTrail(ctx context.Context, file *File, name string, found *client.Exported) (Result, error) {
	there, err := copying.PinGrowing(ctx, copying.FileOf(c.client, name), found.Content)
	if err != nil {
		return "", err
	}
	switch agrees, err := c.agrees(ctx, file, name, there); {
	case agrees:
		return Present, nil
	case !errors.Is(err, client.ErrDataLost):
		return "", err
	case c.Spare(file, found) != "" || there.Size == file.Size:
		return "", nil
	case isRetained(there):
		return Restored, c.refill(ctx, file, name)
	}
	return Restored, c.writeAround(ctx, name, file, client.IfFileID(there.FileID))
}
