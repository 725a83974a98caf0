package inspect

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
)

const (
	// A page of unreadable files ends with the file that brings it to so many files, or bytes of names.
	unreadablePageFiles     = 10_000
	unreadablePageNameBytes = 1 << 20
	// mostRanges bounds the ranges of one file. The last one then covers all further ones.
	mostRanges = 8
)

// Unreadable is a page of the files of which some bytes cannot be read.
type Unreadable struct {
	Files []UnreadableFile `json:"files"`
	// Next is the file after which the next page begins, if there is one.
	Next string `json:"next,omitempty"`
	// DoubtfulStores may yet have those bytes. While there are any, no file counts as lost.
	DoubtfulStores []string `json:"doubtful_stores"`
}

// UnreadableFile is one of them.
type UnreadableFile struct {
	FileID string   `json:"file_id"`
	Names  []string `json:"names"`
	// Trashed says that it is in the trash, under its FileID, and that its name may be another file's by now.
	Trashed bool `json:"trashed,omitempty"`
	// Lost says that some of its bytes are on no store for certain, and not merely out of reach.
	Lost bool `json:"lost"`
	// Ranges cover all of its bytes that were found unreadable.
	Ranges []ByteRange `json:"ranges"`
}

// ByteRange is a part of a file.
type ByteRange struct {
	Offset int64 `json:"offset"`
	Length int64 `json:"length"`
}

func (f *UnreadableFile) add(x *entry.Extent) {
	if n := len(f.Ranges); n == mostRanges || n > 0 && f.Ranges[n-1].Offset+f.Ranges[n-1].Length >= x.Offset {
		f.Ranges[n-1].Length = x.End() - f.Ranges[n-1].Offset
	} else {
		f.Ranges = append(f.Ranges, ByteRange{x.Offset, x.Length})
	}
}

// naming is a second walk over the extents, which finds the files of the troubled slabs.
type naming struct {
	*check
	page      Unreadable
	nameBytes int
	// troubles has those of the page in hand.
	troubles map[uint64]trouble
	inquests map[uint64]*chunks.Inquest
}

// nameUnreadable goes through the files after one, shard by shard. It returns nil if all of them can be read.
func (c *check) nameUnreadable(ctx context.Context, after uint64) (*Unreadable, error) {
	if !c.troubled {
		return nil, nil
	}
	n := &naming{check: c, inquests: map[uint64]*chunks.Inquest{}}
	for shard := max(entry.ShardOf(after), 1); int(shard) <= c.Meta.Shards(); shard, after = shard+1, 0 {
		for cursor := (&catalog.Audit{File: after + 1}); cursor != nil && n.page.Next == ""; {
			var err error
			if cursor, err = n.visitPage(ctx, shard, cursor); err != nil {
				return nil, err
			}
		}
	}
	if len(n.page.Files) == 0 {
		return nil, ctx.Err()
	}
	n.page.DoubtfulStores = c.Chunks.DoubtfulStores(ctx)
	return &n.page, ctx.Err()
}

// visitPage asks again for a page that uses troubled slabs, as all of those may be too many for one query.
func (n *naming) visitPage(ctx context.Context, shard uint32, cursor *catalog.Audit) (next *catalog.Audit, _ error) {
	answer, err := n.Meta.Ask(ctx, shard, &catalog.Query{Kind: &catalog.Query_Audit{Audit: cursor}})
	if err == nil {
		n.troubles, err = n.troublesOf(ctx, answer.Uses)
	}
	if err != nil {
		return nil, err
	}
	if len(n.inquests) > inventoryPage {
		clear(n.inquests)
	}
	again := &catalog.Audit{File: cursor.File, Offset: cursor.Offset, WithOwners: true}
	for _, use := range answer.GetUses() {
		if n.reported[use.Slab] {
			n.troubles[use.Slab] = max(n.troubles[use.Slab], reported)
		}
		if n.troubles[use.Slab] >= reported {
			again.Slabs = append(again.Slabs, use.Slab)
		}
	}
	if slices.Sort(again.Slabs); len(again.Slabs) == 0 {
		return answer.GetNextAudit(), nil
	}
	owners := &catalog.Query{Kind: &catalog.Query_Audit{Audit: again}}
	answer, err = n.Meta.Ask(ctx, shard, owners)
	fates, hurt := map[chunks.Place]chunks.Fate{}, false
	fateOf := func(x *entry.Extent) chunks.Fate {
		fate, known := fates[chunks.PlaceOf(x)]
		if !known {
			fate = n.fateOf(ctx, x)
			fates[chunks.PlaceOf(x)] = fate
		}
		return fate
	}
	for _, owner := range answer.GetOwners() {
		for _, x := range owner.Extents {
			hurt = fateOf(x) != chunks.Intact || hurt
		}
	}
	if hurt { // Only the files that need those bytes still are named.
		answer, err = n.Meta.Ask(ctx, shard, owners)
	}
	for _, owner := range answer.GetOwners() {
		for _, x := range owner.Extents {
			if fate := fateOf(x); fate != chunks.Intact && n.page.Next == "" {
				n.name(owner, x, fate)
			}
		}
	}
	return answer.GetNextAudit(), err
}

func (n *naming) name(owner *catalog.Owner, x *entry.Extent, fate chunks.Fate) {
	last := &UnreadableFile{}
	if len(n.page.Files) > 0 {
		last = &n.page.Files[len(n.page.Files)-1]
	}
	if id := strconv.FormatUint(owner.File, 10); last.FileID != id {
		if len(n.page.Files) == unreadablePageFiles || n.nameBytes >= unreadablePageNameBytes {
			n.page.Next = last.FileID
			return
		}
		n.page.Files = append(n.page.Files, UnreadableFile{FileID: id, Names: []string{}, Trashed: owner.Trashed})
		last = &n.page.Files[len(n.page.Files)-1]
		for _, name := range owner.Names {
			last.Names, n.nameBytes = append(last.Names, strings.Clone(name)), n.nameBytes+len(name)
		}
	}
	last.Lost = last.Lost || fate == chunks.Lost
	last.add(x)
}

func (n *naming) fateOf(ctx context.Context, x *entry.Extent) chunks.Fate {
	id := x.GetChunk().GetSlab()
	why := n.troubles[id]
	if why < reported {
		return chunks.Intact
	}
	inquest, held := n.inquests[id]
	if !held {
		inquest = n.Chunks.Inquire(ctx, id)
		n.inquests[id] = inquest
	}
	switch fate := inquest.FateOf(ctx, x); {
	case inquest.Vanished() && why == unrecorded:
		return chunks.Lost
	case inquest.Vanished(): // Its files have just been repacked or deleted.
		return chunks.Intact
	case fate == chunks.Unknown && (why == reported || n.isReadable(ctx, x)):
		return chunks.Intact
	default:
		return fate
	}
}
