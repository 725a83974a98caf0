package files

import (
	"cmp"
	"context"
	"io"
	"sort"
	"sync"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// Snapshot is one version of a file, of which many sections can be read at once. It must be closed.
type Snapshot struct {
	Info *catalog.Info
	// Origin tells the name that it was found under from its others. A rename keeps it.
	Origin uint64
	// Span is the bytes of the period that was asked for.
	Span Range

	fetcher *fetcher
	version *version
	// pageEnds has the offset at which each page of the layout ends. mu guards the reading of pages.
	pageEnds []int64
	mu       sync.Mutex
}

// Snapshot fetches the whole layout of a file's current version, as a line may reach beyond the period.
func (s *Service) Snapshot(ctx context.Context, name string, period Period) (*Snapshot, error) {
	if err := s.checkName(ctx, name); err != nil {
		return nil, err
	}
	return s.snapshot(ctx, &catalog.Target{Name: name}, period, s.finder.ask)
}

func (s *Service) snapshot(ctx context.Context, target *catalog.Target, period Period, ask asker) (*Snapshot, error) {
	return restarting(func() (*Snapshot, error) {
		v, span, err := s.fetcher.locate(ctx, target, periodInWhole{period}, ask)
		if err != nil {
			return nil, err
		}
		snapshot := &Snapshot{Info: v.first.Result.Info, Origin: cmp.Or(target.Origin, v.first.Origin), Span: span, fetcher: s.fetcher, version: v}
		for nextPage := v.pages(); ; {
			page, err := nextPage()
			if err != nil {
				v.close()
				return nil, err
			} else if len(page.GetExtents()) == 0 {
				return snapshot, nil
			}
			snapshot.pageEnds = append(snapshot.pageEnds, page.Extents[len(page.Extents)-1].End())
		}
	})
}

// Close lets the version's slabs go.
func (s *Snapshot) Close() { s.version.close() }

// Section reads a range straight into its caller's buffers, with no read-ahead. It yields to small writes, as any long read does.
func (s *Snapshot) Section(ctx context.Context, part Range) io.Reader {
	next := sort.Search(len(s.pageEnds), func(i int) bool { return s.pageEnds[i] > part.From })
	return section{&Reader{Range: part.Within(s.Info.Size), fetcher: s.fetcher, ctx: ctx, offset: part.From, nextPage: func() (*catalog.Answer, error) {
		extents, err := s.page(next)
		next++
		passed := sort.Search(len(extents), func(i int) bool { return extents[i].End() > part.From })
		return &catalog.Answer{Extents: extents[passed:]}, err
	}}}
}

func (s *Snapshot) page(index int) ([]*entry.Extent, error) {
	if index == 0 {
		return s.version.first.Extents, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	page, err := s.version.rest.page(index - 1)
	return page.GetExtents(), err
}

type section struct{ reader *Reader }

func (s section) Read(buffer []byte) (int, error) {
	r, f := s.reader, s.reader.fetcher
	if r.offset >= r.Range.To {
		return 0, io.EOF
	}
	if err := keyring.From(r.ctx).Check(r.ctx); err != nil {
		return 0, err
	}
	data, parts, err := r.nextWindow(buffer[:min(int64(len(buffer)), windowBytes, r.Range.To-r.offset)])
	if err == nil {
		err = f.fetch(r.ctx, parts, len(data), f.throttle.reserve(f.rt.Elapsed(), len(data)))
	}
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

// WritesPerSecond is how many small writes the gateway is taking. Work that can wait yields to them.
func (s *Service) WritesPerSecond() int { return s.fetcher.throttle.writes(s.rt.Elapsed()) }
