package files

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/timeindex"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// Period selects the bytes that were first written from Since up to Until, in nanoseconds since 1970. It takes in
// every second that it touches, whole. So it never cuts an append in two, and a repack does not change what it selects.
type Period struct{ Since, Until int64 }

// Always leaves nothing out.
var Always = Period{0, math.MaxInt64}

// Check refuses a period that ends before it begins.
func (p Period) Check() error {
	if p.Since > p.Until {
		return fmt.Errorf("%w: since is later than until", ErrInvalid)
	}
	return nil
}

func (p Period) query() *catalog.FileQuery {
	query := Whole.query()
	query.Period = p.seconds()
	return query
}

func (p Period) seconds() *catalog.Period {
	if p == Always {
		return nil
	}
	first := timeindex.Second(p.Since)
	return &catalog.Period{FirstSecond: first, LastSecond: max(timeindex.Second(p.Until-1), first)}
}

// periodInWhole is a period whose version has the layout of the whole file.
type periodInWhole struct{ Period }

func (periodInWhole) query() *catalog.FileQuery { return Whole.query() }

// Locate describes a file's current version, and says where a period lies in it.
func (s *Service) Locate(ctx context.Context, name string, period Period) (info *catalog.Info, _ Range, _ error) {
	if err := s.checkName(ctx, name); err != nil {
		return nil, Range{}, err
	}
	located, err := restarting(func() (Range, error) {
		v, located, err := s.fetcher.locate(ctx, &catalog.Target{Name: name}, period, s.finder.ask)
		if err == nil {
			info = v.first.Result.Info
			v.close()
		}
		return located, err
	})
	return info, located, err
}

// locate finds a version, and the range of it that a selection means.
func (f *fetcher) locate(ctx context.Context, target *catalog.Target, part Selection, ask asker) (*version, Range, error) {
	query := part.query()
	query.Target = target
	v, err := f.finder.find(ctx, query, ask)
	if err != nil {
		return nil, Range{}, err
	}
	located := Range{v.first.From, max(v.first.To, v.first.From)}
	if seconds := part.seconds(); seconds != nil {
		if located, err = f.narrow(ctx, v, seconds, located); err != nil {
			v.close()
			return nil, Range{}, err
		}
	}
	return v, located, nil
}

// narrow cuts the range that a shard has found down to a period. It reads the time indexes of only those chunks in which that begins or ends.
func (f *fetcher) narrow(ctx context.Context, v *version, p *catalog.Period, about Range) (Range, error) {
	hasAnEnd := func(x *entry.Extent) bool {
		hull := x.Hull()
		return hull.First < p.FirstSecond && p.FirstSecond <= hull.Last || hull.First <= p.LastSecond && p.LastSecond < hull.Last
	}
	exact, certain := Range{about.To, about.From}, false
	widen := func(x *entry.Extent, indexes entry.TimeIndexes) {
		offset := x.Offset
		for r := range indexes.Runs(x) {
			if !r.Hole && r.Last >= p.FirstSecond {
				exact.From, certain = min(exact.From, offset), certain || r.First >= p.FirstSecond
			} else if !r.Hole && !certain { // The bytes before it are older still, though their own time was in doubt.
				exact.From = about.To
			}
			if offset += r.Length; !r.Hole && r.First <= p.LastSecond {
				exact.To = offset
			}
		}
	}
	var gapErr error
	err := f.eachDated(ctx, v, hasAnEnd, func(x *entry.Extent, indexes entry.TimeIndexes) {
		mayBeFirst := p.FirstSecond > 0 && x.Offset < exact.From && x.Hull().First >= p.FirstSecond
		if !mayBeFirst || !x.HasTimeIndex() || hasAnEnd(x) {
			widen(x, indexes)
		} else if gapErr == nil { // Only its index shows whether it begins with the zeros of a gap.
			gapErr = f.withIndexes(ctx, v, []*entry.Extent{x}, int64(x.Chunk.Times.IndexLength), func(own entry.TimeIndexes) { widen(x, own) })
		}
	})
	err = cmp.Or(err, gapErr)
	if p.FirstSecond == 0 { // A hole at either end belongs to no second.
		exact.From = 0
	}
	if p.LastSecond >= timeindex.Second(v.first.Result.Info.ModifiedAt) {
		exact.To = about.To
	}
	return Range{exact.From, max(exact.From, min(exact.To, v.first.Result.Info.Size))}, err // The last extent may have later bytes too.
}
