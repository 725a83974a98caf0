package files

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/timeindex"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
)

// MaxRefillBytes has room for the longest extent.
const MaxRefillBytes = chunks.MaxLength

// Refill is a range of a file as a backup has it.
type Refill struct {
	Name   string
	Offset int64
	Data   []byte
	// Times are those of just these bytes.
	Times timeindex.Index
}

// refilling compares a refill with the extents that it covers.
type refilling struct {
	Refill
	given *timeindex.Cursor
	// checked is how far the file is known to have had these bytes, and lacks says that some of them cannot be read.
	checked int64
	lacks   bool
}

// Refill stores a range anew if the file cannot read all of it. Each byte must be shown to be the
// file's own, by a read or by its chunk's record. So no reader sees a change, and a retained file allows it.
func (s *Service) Refill(ctx context.Context, refill Refill) error {
	if err := s.needVersion("putting lost bytes back", protocol.Refills); err != nil {
		return err
	} else if err := s.checkName(ctx, refill.Name); err != nil {
		return err
	}
	request, err := restarting(func() (*Request, error) { return s.fetcher.checkRefill(ctx, refill) })
	if request != nil {
		_, err = s.Change(ctx, request)
	}
	return err
}

// checkRefill returns the change that carries a refill out, or nil if none is needed.
func (f *fetcher) checkRefill(ctx context.Context, refill Refill) (*Request, error) {
	part := Range{refill.Offset, refill.Offset + int64(len(refill.Data))}
	v, _, err := f.locate(ctx, &catalog.Target{Name: refill.Name}, part, f.finder.ask)
	if err != nil {
		return nil, err
	}
	defer v.close()
	r := &refilling{Refill: refill, given: refill.Times.Cursor(), checked: part.From}
	var times timeindex.Builder
	for nextPage := v.pages(); r.checked < part.To; {
		page, err := nextPage()
		if err != nil {
			return nil, err
		} else if len(page.GetExtents()) == 0 {
			return nil, r.mismatch()
		}
		var parts []chunks.Part
		var length int64
		for _, x := range page.Extents {
			if x = x.Clip(part.From, part.To); x != nil {
				parts, length = append(parts, chunks.Part{Extent: x, Into: make([]byte, x.Length)}), length+x.Length
			}
		}
		if err := r.compare(parts, f.fetch(ctx, slices.Clone(parts), int(length), 0), &times); err != nil {
			return nil, err
		}
	}
	if !r.lacks {
		return nil, nil
	}
	info := v.first.Result.Info
	return &Request{
		Verb: catalog.Verb_VERB_OVERWRITE, Name: refill.Name, Offset: part.From, Body: bytes.NewReader(refill.Data), Length: part.To - part.From, Arrived: true,
		Past: &entry.Past{}, Times: times.Index(), Conditions: &catalog.Conditions{File: &info.File, SameBytesAs: &info.RewriteVersion},
	}, nil
}

// compare takes the result of reading the next extents, and adds their times.
func (r *refilling) compare(parts []chunks.Part, readErr error, times *timeindex.Builder) error {
	unread, _ := errors.AsType[*chunks.ReadError](readErr)
	if readErr != nil && unread == nil {
		return readErr
	}
	for _, p := range parts {
		from, to := p.Offset-r.Offset, p.End()-r.Offset
		data, given := r.Data[from:to], r.given.Slice(from, to)
		switch isRead := unread == nil || unread.FilledAll(p.Extent); {
		case p.Offset != r.checked, isRead && !bytes.Equal(p.Into, data):
			return r.mismatch()
		case isRead:
		case chunks.Matches(p.Chunk, data, given):
			r.lacks = true
		case unread.MayReturn(p.Chunk):
			return readErr
		default:
			return r.mismatch()
		}
		times.AddAll(timesOfRefilled(p.Extent, given).Runs())
		r.checked = p.End()
	}
	return nil
}

// timesOfRefilled keeps what the metadata knows. The given times stand in for an index on the stores if they agree with that.
func timesOfRefilled(x *entry.Extent, given timeindex.Index) timeindex.Index {
	known, claimed := x.Hull(), given.Hull()
	switch {
	case len(x.Times) > 0:
		return x.Times
	case x.HasTimeIndex() && claimed.First == known.First && claimed.Last == known.Last:
		return given
	}
	return timeindex.Of(known)
}

func (r *refilling) mismatch() error {
	return fmt.Errorf("%w: these bytes cannot be shown to be those that the file has had from offset %d on", ErrInvalid, r.checked)
}
