package files

import (
	"context"
	"iter"
	"slices"
	"sync/atomic"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/storage/chunks"
)

// The new bytes of many logs lie mixed in the same few staging slabs. File by file they would take a call to a store
// for each append. So an export reads the short ranges of a group of files together, with a call for each slab.
const (
	exportGroupFiles, exportGroupBytes = 256, 8 << 20
	exportLookups                      = 64
	// exportsAhead is how many of the other files are opened before their turn, so that their lookups and first reads overlap.
	exportsAhead = 32
	// Beside small writes, a file's lookup and the read of an extent take their turns as if they were so many bytes.
	lookupCostBytes, extentCostBytes = 16 << 10, 1 << 10
)

// ExportAll yields each wanted file in turn, or why it cannot be read. It closes a file when the next is due.
func (s *Service) ExportAll(ctx context.Context, wanted []Wanted) iter.Seq2[Exported, error] {
	return func(yield func(Exported, error) bool) {
		for group := range slices.Chunk(wanted, exportGroupFiles) {
			if !s.exportGroup(ctx, group, yield) {
				return
			}
		}
	}
}

func (s *Service) exportGroup(ctx context.Context, wanted []Wanted, yield func(Exported, error) bool) bool {
	ctx, cancel := context.WithCancel(ctx)
	files := s.exportShort(ctx, wanted)
	closeFile := func(i int) {
		if files[i] == nil {
			return
		}
		if file, err := files[i].Result(); err == nil {
			file.Close()
		}
		files[i] = nil
	}
	defer func() {
		cancel()
		for i := range files {
			closeFile(i)
		}
	}()
	for turn, opened := 0, 0; turn < len(files); turn++ {
		for ; opened < min(turn+exportsAhead, len(files)); opened++ {
			if w := wanted[opened]; files[opened] == nil {
				files[opened] = task.Start(s.rt, func() (Exported, error) { return s.exportAlone(ctx, w) })
			}
		}
		if !yield(files[turn].Result()) {
			return false
		}
		closeFile(turn)
	}
	return true
}

func (s *Service) exportAlone(ctx context.Context, w Wanted) (Exported, error) {
	return restarting(func() (Exported, error) {
		file, err := s.export(ctx, w, entry.MaxSize, s.fetcher.open)
		if err != nil {
			return file, err
		}
		return s.fetcher.date(file, w)
	})
}

// exportShort returns the files whose ranges are short with all their bytes at hand, and those that cannot be found. The others are nil.
// If a read fails, so are the short ones: each then finds out by itself whether its bytes are lost, or have only moved.
func (s *Service) exportShort(ctx context.Context, wanted []Wanted) []*task.Future[Exported] {
	files, found := make([]*task.Future[Exported], len(wanted)), make([]Exported, len(wanted))
	var bytes atomic.Int64
	task.Each(s.rt, len(wanted), exportLookups, func(i int) {
		file, err := s.export(ctx, wanted[i], ownWindowBytes, s.fetcher.find)
		if err != nil {
			files[i] = task.Finished(s.rt, file, err)
			return
		}
		length := file.Range.To - file.Range.From + indexBytes(file.version.first.Extents)
		short := file.Range.To >= file.Info.Size && !wanted[i].AllTimes && file.version.rest == nil
		if short && bytes.Add(length) <= exportGroupBytes && file.version.memory.TryGrow(length) {
			found[i] = file
		} else {
			file.Close()
		}
	})
	err := s.fetcher.startTogether(ctx, found)
	for i, file := range found {
		if file.Reader != nil && err != nil {
			file.Close()
		} else if file.Reader != nil {
			dated, err := s.fetcher.date(file, wanted[i])
			files[i] = task.Finished(s.rt, dated, err)
		}
	}
	return files
}

// startTogether fetches the first windows of some files, whose memory has been claimed. It skips those without a reader.
func (f *fetcher) startTogether(ctx context.Context, files []Exported) error {
	var all []chunks.Part
	bytes, lookups := 0, 0
	for _, r := range files {
		if r.Reader == nil || r.offset >= r.Range.To {
			continue
		}
		buffer := f.buffers.Get(int(r.Range.To - r.offset))
		data, parts, err := r.nextWindow(*buffer)
		if err != nil {
			return err
		}
		r.windows, r.ownInUse = []window{{buffer: buffer, Future: task.Finished(f.rt, data, nil)}}, true
		all, bytes, lookups = append(all, parts...), bytes+len(data), lookups+1
		r.version.indexes, parts = chunks.TimeIndexParts(r.version.first.Extents)
		all = append(all, parts...)
	}
	wait := f.throttle.reserve(f.rt.Elapsed(), bytes+lookups*lookupCostBytes+len(all)*extentCostBytes)
	return f.fetch(ctx, all, bytes, wait)
}
