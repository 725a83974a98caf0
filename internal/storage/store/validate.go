package store

import (
	"cmp"
	"errors"
	"fmt"

	"fernhill.example/quarry/internal/storage/slab"
)

func (id *CopyID) parse() (slab.ID, error) {
	if id == nil {
		return slab.ID{}, errors.New("the request names no copy")
	}
	return slab.ID{Slab: id.Slab, Copy: id.Copy}, nil
}

func (l *CopyList) parse() ([]slab.ID, error) {
	if len(l.Ids) > MaxCopies {
		return nil, fmt.Errorf("%d copies are more than the %d allowed", len(l.Ids), MaxCopies)
	}
	ids := make([]slab.ID, len(l.Ids))
	for i, id := range l.Ids {
		ids[i] = slab.ID{Slab: id.GetSlab(), Copy: id.GetCopy()}
	}
	return ids, nil
}

// parseShaped requires a shape: taking none for an empty one would seal a
// copy to nothing.
func parseShaped(copyID *CopyID, shape *Shape) (slab.ID, slab.Shape, error) {
	id, err := copyID.parse()
	if err != nil {
		return id, slab.Shape{}, err
	}
	if shape == nil {
		return id, slab.Shape{}, errors.New("the request has no shape")
	}
	gaps := make([]slab.Span, len(shape.Gaps))
	for i, gap := range shape.Gaps {
		gaps[i] = slab.Span{Offset: gap.GetOffset(), Length: gap.GetLength()}
	}
	parsed, err := slab.NewShape(shape.Length, gaps)
	return id, parsed, err
}

func (d Durability) parse() (slab.Durability, error) {
	switch d {
	case Durability_DURABILITY_SYNCED:
		return slab.Synced, nil
	case Durability_DURABILITY_DEFERRED:
		return slab.Deferred, nil
	case Durability_DURABILITY_SYNCED_UNCACHED:
		return slab.SyncedUncached, nil
	default:
		return 0, fmt.Errorf("unknown durability %d", d)
	}
}

func (c SpaceClass) parse() (slab.SpaceClass, error) {
	switch c {
	case SpaceClass_SPACE_CLASS_NORMAL:
		return slab.SpaceNormal, nil
	case SpaceClass_SPACE_CLASS_STAGED:
		return slab.SpaceStaged, nil
	case SpaceClass_SPACE_CLASS_EMERGENCY:
		return slab.SpaceEmergency, nil
	default:
		return 0, fmt.Errorf("unknown room %d", c)
	}
}

// checkPage refuses an answer that is longer than was asked for, or whose ids do not rise.
func (r *ListRequest) checkPage(copies []*CopyInfo) error {
	if limit := cmp.Or(int(r.Limit), MaxCopies); len(copies) > limit {
		return fmt.Errorf("it lists %d copies for %d", len(copies), limit)
	}
	last := r.After
	for _, info := range copies {
		if info.Id == nil || last != nil && cmp.Or(cmp.Compare(info.Id.Slab, last.Slab), cmp.Compare(info.Id.Copy, last.Copy)) <= 0 {
			return errors.New("it lists a copy without an id, or out of order")
		}
		last = info.Id
	}
	return nil
}

// totalBytes checks a read's ranges, and sums them.
func (r *ReadRequest) totalBytes() (int64, error) {
	if len(r.Offsets) != len(r.Lengths) || len(r.Offsets) > MaxReadRanges {
		return 0, fmt.Errorf("a read has %d offsets and %d lengths; it may have up to %d pairs",
			len(r.Offsets), len(r.Lengths), MaxReadRanges)
	}
	var total int64
	for i, length := range r.Lengths {
		if err := (slab.Span{Offset: r.Offsets[i], Length: length}).Validate(); err != nil {
			return 0, err
		}
		total += length
	}
	if total > MaxReadBytes {
		return 0, fmt.Errorf("a read of %d bytes is larger than the %d allowed", total, MaxReadBytes)
	}
	return total, nil
}
