package files

import (
	"context"
	"sort"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/timeindex"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
)

// Borrow returns a Snapshot of some extents that another gateway keeps alive. It need not be closed.
func (s *Service) Borrow(extents []*entry.Extent, size int64, span Range) *Snapshot {
	return &Snapshot{Info: &catalog.Info{Size: size}, Span: span, fetcher: s.fetcher, version: &version{first: &catalog.Answer{Extents: extents}}, pageEnds: []int64{size}}
}

// EachExtents visits the extents that have a byte in a range, some at a time and in order.
func (s *Snapshot) EachExtents(part Range, visit func([]*entry.Extent) error) error {
	for next := sort.Search(len(s.pageEnds), func(i int) bool { return s.pageEnds[i] > part.From }); next < len(s.pageEnds); next++ {
		extents, err := s.page(next)
		if err != nil {
			return err
		}
		extents = extents[sort.Search(len(extents), func(i int) bool { return extents[i].End() > part.From }):]
		extents = extents[:sort.Search(len(extents), func(i int) bool { return extents[i].Offset >= part.To })]
		if err := visit(extents); err != nil || s.pageEnds[next] >= part.To {
			return err
		}
	}
	return nil
}

// ProbeLines answers those probes of the version's chunks whose indexes can be read.
func (s *Snapshot) ProbeLines(ctx context.Context, probes []*chunks.LineProbe) error {
	bytes := 0
	for _, p := range probes {
		bytes += p.Bytes()
	}
	permit, err := s.fetcher.awaitTurn(ctx, len(probes), bytes)
	if err != nil {
		return err
	}
	defer permit.Release()
	s.fetcher.chunks.ProbeLines(ctx, probes)
	return ctx.Err()
}

// SecondsAt returns when the bytes at some rising offsets were first written. A hole has the time of the file's last write.
func (s *Snapshot) SecondsAt(ctx context.Context, offsets []int64) ([]int64, error) {
	if len(offsets) == 0 {
		return nil, nil
	}
	seconds := make([]int64, len(offsets))
	for i := range seconds {
		seconds[i] = timeindex.Second(s.Info.ModifiedAt)
	}
	next := 0
	return seconds, s.EachExtents(Range{offsets[0], offsets[len(offsets)-1] + 1}, func(extents []*entry.Extent) error {
		indexes, err := s.fetcher.chunks.ReadTimeIndexes(ctx, extents)
		for _, x := range extents {
			end := x.Offset
			for run := range indexes.Runs(x) {
				for end += run.Length; next < len(offsets) && offsets[next] < end; next++ {
					if offsets[next] >= x.Offset {
						seconds[next] = run.Last
					}
				}
			}
		}
		return err
	})
}
