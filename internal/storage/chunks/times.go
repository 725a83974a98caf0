package chunks

import (
	"context"
	"errors"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/timeindex"
)

// TimeIndexParts returns the time indexes that some extents need, and the parts that a Read must fill before they are used.
func TimeIndexParts(extents []*entry.Extent) (indexes entry.TimeIndexes, parts []Part) {
	for _, x := range extents {
		if !x.HasTimeIndex() || indexes[x.Chunk.Place()] != nil {
			continue
		} else if indexes == nil {
			indexes = entry.TimeIndexes{}
		}
		stored, index := x.Chunk.CloneVT(), make(timeindex.Index, x.Chunk.Times.IndexLength)
		stored.Compression = nil // The index lies behind the blocks, as it is.
		parts = append(parts, Part{&entry.Extent{Chunk: stored, Skip: stored.TimeIndexFrom(), Length: int64(len(index))}, index})
		indexes[x.Chunk.Place()] = index.Cursor()
	}
	return indexes, parts
}

// DropMissed removes the time indexes of some extents that a read has not filled. It reports whether
// all of those are lost for good. Nobody need then wait for them, and their chunks' first and last seconds have to do.
func (e *ReadError) DropMissed(indexes entry.TimeIndexes, extents []*entry.Extent) (final bool) {
	final = true
	for _, x := range extents {
		if x.HasTimeIndex() && e.missedStored(x.Chunk, x.Chunk.TimeIndexFrom(), x.Chunk.Length) {
			delete(indexes, x.Chunk.Place())
			final = final && !e.MayReturn(x.Chunk)
		}
	}
	return final
}

// ReadTimeIndexes returns those that some extents need, but for any that are lost.
func (c *Client) ReadTimeIndexes(ctx context.Context, extents []*entry.Extent) (entry.TimeIndexes, error) {
	indexes, parts := TimeIndexParts(extents)
	err := c.Read(ctx, parts)
	if unread, ok := errors.AsType[*ReadError](err); ok && unread.DropMissed(indexes, extents) {
		err = nil
	}
	return indexes, err
}
