package files

import (
	"context"
	"errors"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/timeindex"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// eachDated visits a version's extents in order, with the time indexes of those that are wanted exactly.
func (f *fetcher) eachDated(ctx context.Context, v *version, wanted func(*entry.Extent) bool, visit func(*entry.Extent, entry.TimeIndexes)) error {
	const indexBytesAtOnce = 1 << 20
	for nextPage := v.pages(); ; {
		page, err := nextPage()
		if page == nil || err != nil {
			return err
		}
		for extents := page.Extents; len(extents) > 0; {
			var indexed []*entry.Extent
			count, bytes := 0, int64(0)
			for ; count < len(extents) && bytes < indexBytesAtOnce; count++ {
				if x := extents[count]; x.HasTimeIndex() && wanted(x) && (indexed == nil || indexed[len(indexed)-1].Chunk.Place() != x.Chunk.Place()) {
					indexed, bytes = append(indexed, x), bytes+int64(x.Chunk.Times.IndexLength)
				}
			}
			if err := f.withIndexes(ctx, v, indexed, bytes, func(indexes entry.TimeIndexes) {
				for _, x := range extents[:count] {
					visit(x, indexes)
				}
			}); err != nil {
				return err
			}
			extents = extents[count:]
		}
	}
}

// withIndexes lends the time indexes of some extents, which take so many bytes, to use.
func (f *fetcher) withIndexes(ctx context.Context, v *version, extents []*entry.Extent, bytes int64, use func(entry.TimeIndexes)) error {
	if len(extents) == 0 || v.indexes != nil {
		use(v.indexes)
		return nil
	}
	if err := v.memory.Grow(ctx, bytes); err != nil {
		return err
	}
	defer v.memory.Shrink(bytes)
	permit, err := f.awaitTurn(ctx, len(extents), int(bytes))
	if err != nil {
		return err
	}
	indexes, err := f.chunks.ReadTimeIndexes(ctx, extents)
	if permit.Release(); err == nil {
		use(indexes)
	}
	return f.judgeLoss(ctx, v.first.Result.Info.File, Range{extents[0].Offset, extents[len(extents)-1].End()}, err)
}

// timesOf returns the times of a version's range, as far as extents reach.
func (f *fetcher) timesOf(ctx context.Context, v *version, part Range) (*timeindex.Builder, error) {
	times := new(timeindex.Builder)
	return times, f.eachDated(ctx, v, func(*entry.Extent) bool { return true }, func(x *entry.Extent, indexes entry.TimeIndexes) {
		indexes.Extend(times, part.From, x.Clip(part.From, part.To))
	})
}

// askUnconfined is for what goes only to the shard, which judges the write's rights.
func (f *fetcher) askUnconfined(ctx context.Context, shard uint32, query *catalog.FileQuery) (*catalog.Answer, error) {
	query.ConfinedTo = ""
	return f.finder.ask(ctx, shard, query)
}

// lookUpTimes returns the times that a write is to keep. They are empty if the file has gone.
func (f *fetcher) lookUpTimes(ctx context.Context, file uint64, part Range) (*catalog.Times, error) {
	return restarting(func() (*catalog.Times, error) {
		v, located, err := f.locate(ctx, &catalog.Target{Pointer: &catalog.Pointer{File: file}}, part, f.askUnconfined)
		if errors.Is(err, ErrNotFound) {
			return &catalog.Times{}, nil
		} else if err != nil {
			return nil, err
		}
		defer v.close()
		times, err := f.timesOf(ctx, v, located)
		return &catalog.Times{Index: times.Index(), File: file, Version: v.first.Result.Info.Version}, err
	})
}

// bringTimes meets a shard's demand for the times of the bytes that an overwrite replaces, or that a truncation leaves at the end.
func (c *committer) bringTimes(ctx context.Context, w *write, demand *catalog.Result) (err error) {
	if w.request.Verb == catalog.Verb_VERB_TRUNCATE {
		w.times, err = c.fetcher.lookUpFilledGap(ctx, demand.TimesFile, demand.TimesTo)
		return err
	}
	w.times, err = c.fetcher.lookUpTimes(ctx, demand.TimesFile, Range{w.request.Offset, demand.TimesTo})
	return err
}

// timesToSend is nil for a write whose bytes are all new.
func (w *write) timesToSend() *catalog.Times {
	switch r := w.request; {
	case w.times != nil:
		return w.times
	case r.Verb == catalog.Verb_VERB_OVERWRITE || r.Times != nil:
		return &catalog.Times{Index: r.Times}
	}
	return nil
}

// date adds its times to a file that an export has opened, or closes it.
func (f *fetcher) date(file Exported, w Wanted) (_ Exported, err error) {
	times, part := new(timeindex.Builder), file.Range
	if w.AllTimes && part.From > 0 {
		var all *catalog.Times
		part = Range{0, file.Info.Size}
		all, err = f.lookUpTimes(file.ctx, file.Info.File, part)
		times.AddAll(timeindex.Index(all.GetIndex()).Runs())
	} else {
		times, err = f.timesOf(file.ctx, file.version, part)
	}
	if err != nil {
		file.Close()
		return Exported{}, err
	}
	last := timeindex.Second(file.Info.ModifiedAt)
	times.Add(timeindex.Run{Length: part.To - part.From - times.Length(), First: last, Last: last, Hole: true})
	file.Times = times.Index()
	return file, nil
}

// indexBytes counts a time index for each extent that has one.
func indexBytes(extents []*entry.Extent) (bytes int64) {
	for _, x := range extents {
		bytes += int64(x.Chunk.Times.GetIndexLength())
	}
	return bytes
}
