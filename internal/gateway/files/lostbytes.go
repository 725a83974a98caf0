package files

import (
	"context"
	"errors"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
)

// judgeLoss takes the result of fetching a window. Bytes that no store has are lost only if the file is then seen
// to need them still. Otherwise a repack or a write has replaced them, and only the reader's version is gone.
func (f *fetcher) judgeLoss(ctx context.Context, id uint64, part Range, err error) error {
	unread, _ := errors.AsType[*chunks.ReadError](err)
	if unread == nil {
		return err
	}
	slab, finder := unread.Slabs[0], f.finder
	if !errors.Is(err, chunks.ErrLost) && (!errors.Is(err, chunks.ErrGone) || !f.chunks.Inquire(ctx, slab).Vanished()) {
		return err
	}
	file := &catalog.Target{Pointer: &catalog.Pointer{File: id}}
	query := &catalog.FileQuery{Target: file, Reader: finder.session.Holder(), Limit: catalog.MaxPage, From: part.From, To: part.To}
	needs := func(x *entry.Extent) bool { return x.Chunk.Slab == slab && unread.Missed(x.Chunk) }
	for {
		switch now, err := finder.ask(ctx, entry.ShardOf(id), query); {
		case err != nil:
			return err
		case slices.ContainsFunc(now.Extents, needs):
			return chunks.LostIn(slab)
		case !now.More:
			return chunks.ErrGone
		default:
			query.From = now.Extents[len(now.Extents)-1].End()
		}
	}
}
