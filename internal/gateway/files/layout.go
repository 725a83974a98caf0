package files

import (
	"context"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// PlacedExtent is an extent, with where its chunk is and how long it is held.
type PlacedExtent struct {
	*entry.Extent
	Stores []string
	Until  int64
}

// Layout shows how one version of a file is stored. It calls begin once the file
// is found, then visit for each extent, and returns the digest of the whole.
func (s *Service) Layout(ctx context.Context, name string, begin func(*catalog.Info, *entry.Entry) error, visit func(PlacedExtent) error) (entry.Digest, error) {
	if err := s.checkName(ctx, name); err != nil {
		return nil, err
	}
	permit, err := s.layouts.Acquire(ctx, flowKeyOf(ctx), 1)
	if err != nil {
		return nil, err
	}
	defer permit.Release()
	v, err := s.finder.find(ctx, &catalog.FileQuery{Target: &catalog.Target{Name: name}, Limit: catalog.MaxPage, To: entry.MaxSize, Detail: true}, s.finder.ask)
	if err != nil {
		return nil, err
	}
	defer v.close()
	digester := entry.NewDigester()
	for nextPage := v.pages(); ; {
		page, err := nextPage()
		if err != nil || page == nil {
			return digester.Sum(v.first.Entry, entry.MaxSize), err
		}
		records, err := s.meta.Slabs(ctx, entry.Slabs(page.Extents))
		if err != nil {
			return nil, err
		}
		if page == v.first {
			if err := begin(page.Result.Info, page.Entry); err != nil {
				return nil, err
			}
		}
		slabs := map[uint64]PlacedExtent{}
		for _, hold := range page.Holds {
			placed := PlacedExtent{Until: hold.Until, Stores: []string{}}
			for _, place := range records.Found[hold.Slab].GetCopies() {
				placed.Stores = append(placed.Stores, place.Store)
			}
			slabs[hold.Slab] = placed
		}
		digester.Add(page.Extents)
		for _, x := range page.Extents {
			placed := slabs[x.Chunk.Slab]
			placed.Extent = x
			if err := visit(placed); err != nil {
				return nil, err
			}
		}
	}
}
