package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/backup/scratch"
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
	size int64
	// extents and times follow those that have been spilled to a segment, if that is not 0: see [state.whole].
	segment uint64
	extents []extent
	times   []times
	// weight is about their memory.
	weight int
}

func (c *content) addExtents(extents ...extent) {
	c.extents = append(c.extents, extents...)
	for _, x := range extents {
		if c.weight += 48; x.block != nil {
			c.weight += int(blockWeight * x.length / x.block.Size)
		}
	}
}

func (c *content) addTimes(more ...times) {
	c.times = append(c.times, more...)
	for _, t := range more {
		c.weight += 56 + len(t.Runs)
	}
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

// state is what a chain of indexes adds up to. It must be closed, and nothing that it says counts unless its space is without an error afterwards.
type state struct {
	header
	space      *scratch.Space
	tableBytes int
	// files has count files, by [fileKey]. claims has the [nameKey] of each name of theirs, followed by the file's key.
	files  *scratch.Table[*file]
	count  int64
	claims *scratch.Set
	blocks *blockTable
	// segments has the encoded extents and times of long files.
	segments    *scratch.Table[string]
	lastSegment uint64

	// since is the last Since, or a point's Cursor if its version has none.
	since string

	lines int64
	// brief keeps only what the next round needs, and so does not grow with the history.
	brief bool
	// damage has the indexes that are lost. The files may then be older, fewer or more than they should.
	damage []error
	// departing, if set, sees each file that is about to be dropped, while the header is still that of the point before.
	departing func(id uint64, f *file)
}

func (a *Archive) newState() *state {
	s := &state{space: new(scratch.Space), tableBytes: a.tableBytes}
	s.files = scratch.NewTable(s.space, filesShare*a.tableBytes, scratch.Codec[*file]{Weigh: (*file).weigh, Append: s.appendFile, Decode: s.decodeFile})
	s.claims, s.blocks, s.segments = s.newSet(), a.newBlockTable(s.space), newTable(s, segmentCodec)
	return s
}

func newTable[V any](s *state, codec scratch.Codec[V]) *scratch.Table[V] {
	return scratch.NewTable(s.space, s.tableBytes, codec)
}

func (s *state) newSet() *scratch.Set { return scratch.NewSet(s.space, s.tableBytes) }

func (s *state) close() { s.space.Close() }

// file returns nil if there is none.
func (s *state) file(id uint64) *file {
	f, _ := s.files.Get(fileKey(id))
	return f
}

func (s *state) apply(l *line) {
	if l.Block != nil {
		return
	}
	f := s.file(l.File)
	switch {
	case l.Gone && f == nil:
	case l.Gone:
		if s.departing != nil {
			s.departing(l.File, f)
		}
		s.rename(l.File, f.names(), nil)
		s.files.Delete(fileKey(l.File))
		s.count--
	default:
		if f == nil {
			f = new(file)
			s.count++
		}
		s.update(f, l)
		s.files.Put(fileKey(l.File), f)
	}
}

func (s *state) update(f *file, l *line) {
	c := f.contentOf(l.Rewrite)
	if c == nil {
		c = &content{rewrite: l.Rewrite}
		f.draft = c
	}
	if !s.brief {
		c.addTimes(l.Times...)
	}
	for _, p := range l.Pieces {
		if p.Offset != c.size || p.Earlier != nil && (*p.Earlier != f.rewrite || p.Length > f.size-p.Offset) {
			continue
		}
		if c.size += p.Length; s.brief {
			continue
		} else if p.Earlier != nil {
			f.content = s.joined(f.content)
			c.addExtents(f.clipped(p.Offset, c.size)...)
			continue
		}
		c.addExtents(extent{p.Offset, p.Length, p.Skip, p.found})
	}
	if l.Version == nil {
		return
	}
	if d := l.Version.Description; d != nil {
		if s.rename(l.File, f.names(), d.AllNames()); s.brief {
			d = &client.Description{Names: d.AllNames()}
		}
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

// readState is replay into a new state.
func (a *Archive) readState(ctx context.Context, h *history, last id) (*state, error) {
	s := a.newState()
	if err := a.replay(ctx, h, last, s); err != nil {
		s.close()
		return nil, err
	}
	s.files.Settle()
	s.claims.Settle()
	return s, nil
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
			s.files.Clear()
			s.claims.Clear()
			s.header, s.count, s.since = x.header, 0, ""
		}
		if err := x.eachBatch(s.blocks, func(lines []*line) error {
			for _, l := range lines {
				s.apply(l)
			}
			return nil
		}); err != nil {
			return err
		}
		if s.brief {
			s.blocks.Clear()
		}
		if x.name.kind != stepKind && x.Buckets != nil {
			s.header = x.header
		}
		s.since = cmp.Or(x.Since, x.Cursor, s.since)
	}
	return s.space.Err()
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
