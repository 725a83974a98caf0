package backup

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sort"

	"fernhill.example/quarry/client"
)

// extent is a piece whose block has been looked up.
type extent struct {
	offset, length, skip int64
	block                *block
}

// content is the bytes of one rewrite version, which only ever grow.
type content struct {
	rewrite uint64
	// size is how much of it there is without a gap. Only the loss of an index leaves one.
	size    int64
	extents []extent
	times   []times
}

// file is what a backup has of a file.
type file struct {
	// version is the last that was stored whole, and has no description before there is one.
	version
	content
	// draft is a later content that is still being stored.
	draft *content
	// seen says how late its version was stored.
	seen int64
}

// state is what a chain of indexes adds up to.
type state struct {
	header
	files map[uint64]*file
	lines int64
	// brief keeps only what the next round needs, and so does not grow with the history.
	brief bool
	// damage has the indexes that are lost. The files may then be older, fewer or more than they should.
	damage []error
	// departing, if set, sees each file that is about to be dropped, while the header is still that of the point before.
	departing func(id uint64, f *file)
}

func newState() *state { return &state{files: map[uint64]*file{}} }

func (s *state) apply(l *line, blocks []*block) {
	if l.Block != nil {
		return
	} else if l.Gone {
		if s.departing != nil {
			s.departing(l.File, s.files[l.File])
		}
		delete(s.files, l.File)
		return
	}
	f := s.files[l.File]
	if f == nil {
		f = new(file)
		s.files[l.File] = f
	}
	c := f.contentOf(l.Rewrite)
	if c == nil {
		c = &content{rewrite: l.Rewrite}
		f.draft = c
	}
	if !s.brief {
		c.times = append(c.times, l.Times...)
	}
	for _, p := range l.Pieces {
		if p.Offset != c.size || p.Earlier != nil && (*p.Earlier != f.rewrite || p.Length > f.size-p.Offset) {
			continue
		}
		if c.size += p.Length; s.brief {
			continue
		} else if p.Earlier != nil {
			c.extents = append(c.extents, f.clipped(p.Offset, c.size)...)
			continue
		}
		x := extent{offset: p.Offset, length: p.Length, skip: p.Skip}
		if p.Block != 0 {
			x.block = blocks[p.Block-1]
		}
		c.extents = append(c.extents, x)
	}
	if l.Version == nil {
		return
	}
	if d := l.Version.Description; d != nil && s.brief {
		f.Stamp, f.Description = l.Version.Stamp, &client.Description{Names: d.AllNames()}
	} else if d != nil {
		f.Stamp, f.Description = l.Version.Stamp, d
	}
	s.lines++
	f.Size, f.Modified, f.AsOf = l.Version.Size, l.Version.Modified, l.Version.AsOf
	f.content, f.draft, f.seen = *c, nil, s.lines
}

// clipped returns the parts of the extents that lie in [from, to).
func (c *content) clipped(from, to int64) (parts []extent) {
	first := sort.Search(len(c.extents), func(i int) bool { return c.extents[i].offset+c.extents[i].length > from })
	for _, x := range c.extents[first:] {
		if x.offset >= to {
			break
		}
		offset := max(x.offset, from)
		parts = append(parts, extent{offset, min(x.offset+x.length, to) - offset, x.skip + offset - x.offset, x.block})
	}
	return parts
}

// earlier names the last version that the backup has whole, unless that is too short to save much. The file may be nil.
func (f *file) earlier() *client.Earlier {
	if f.names() == nil || f.size < f.Size || f.AsOf == 0 {
		return nil
	}
	return &client.Earlier{RewriteVersion: f.rewrite, AsOf: f.AsOf}
}

// contentOf returns nil if the backup has nothing of that content. The file may be nil.
func (f *file) contentOf(rewrite uint64) *content {
	switch {
	case f == nil:
		return nil
	case f.rewrite == rewrite:
		return &f.content
	case f.draft != nil && f.draft.rewrite == rewrite:
		return f.draft
	}
	return nil
}

// names is empty for a file that is nil, or has no version yet.
func (f *file) names() []string {
	if f == nil || f.Description == nil {
		return nil
	}
	return f.Description.AllNames()
}

// needed leaves out the extents of a version that is still being stored.
func (f *file) needed() []extent {
	return f.extents[:sort.Search(len(f.extents), func(i int) bool { return f.extents[i].offset >= f.Size })]
}

// replay adds up an index and its ancestors. It goes on past lost ones, with the latest index before the gap.
// That may be of another fork, but bytes that have the same cluster, file and rewrite version are the same.
func (a *Archive) replay(ctx context.Context, h *history, last id, s *state) error {
	chain, missing := h.ancestry(last)
	for missing != "" {
		s.damage = append(s.damage, missingIndex(missing))
		before, _ := slices.BinarySearch(h.ids, missing)
		if before == 0 {
			break
		}
		var earlier []indexName
		earlier, missing = h.ancestry(h.ids[before-1])
		chain = append(earlier, chain...)
	}
	for x, err := range a.readIndexes(ctx, chain) {
		if errors.Is(err, ErrDamaged) {
			s.damage = append(s.damage, err)
			continue
		} else if err != nil {
			return err
		}
		if x.Protocol > s.Protocol {
			s.outdate()
		}
		s.Protocol = x.Protocol
		if x.Cluster != s.Cluster {
			clear(s.files)
			s.header = x.header
		}
		for _, l := range x.files {
			s.apply(l, x.blocks)
		}
		if x.name.kind != stepKind && x.Buckets != nil {
			s.header = x.header
		}
	}
	return nil
}

func (a *Archive) readIndexes(ctx context.Context, names []indexName) iter.Seq2[*index, error] {
	return func(yield func(*index, error) bool) {
		next := readAhead(len(names), func(i int) (*index, error) { return a.readIndex(ctx, names[i]) })
		for range names {
			if !yield(next()) {
				return
			}
		}
	}
}

// readAhead returns a function that returns the results of read in order, a few of which it has begun before. It needs no closing.
func readAhead[T any](count int, read func(i int) (T, error)) (next func() (T, error)) {
	const ahead = 8
	type result struct {
		value T
		err   error
	}
	var reading []chan result
	begun := 0
	return func() (T, error) {
		if count == 1 {
			return read(0)
		}
		for ; begun < count && len(reading) < ahead; begun++ {
			done := make(chan result, 1)
			go func(i int) {
				value, err := read(i)
				done <- result{value, err}
			}(begun)
			reading = append(reading, done)
		}
		first := <-reading[0]
		reading = reading[1:]
		return first.value, first.err
	}
}
