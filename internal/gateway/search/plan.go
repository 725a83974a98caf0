package search

import (
	"bytes"
	"cmp"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/lineindex"
	"fernhill.example/quarry/internal/base/timeindex"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/storage/chunks"
)

// A plan leaves out the lines that an index rules out. An index speaks of a chunk, and a file may have any part of that beside
// any other bytes. So a band counts only if one extent has all of it, and if a line is known to begin where it does.
// Everything between such bands is scanned: staged tails, overwrites, holes, chunks without an index or with a damaged one.

// probedBytes bounds the pieces of indexes that one plan has in memory.
const probedBytes = 1 << 20

// span is the lines that begin in a range, as one does at its start.
type span struct {
	files.Range
	// limit is at or behind the end of the last.
	limit int64
	times lineindex.Times
	// written is when their ends were committed, if their times are known.
	written timeindex.Run
}

// grain is how much a plan is to know.
type grain int

const (
	// joinedBands probes for all that the filter asks, and joins neighbouring spans.
	joinedBands grain = iota
	// singleBands keeps each band's times.
	singleBands
	// wholeChunks has only times, and takes those from the metadata where it can.
	wholeChunks
)

type planner struct {
	sieve
	search *search
	core   core
	source *source
	grain  grain
	whole  span
	spans  []span
	// A line begins at open, and all before it are planned. If tailEnd is behind it, tail is the bytes between.
	open, tailEnd int64
	tail          []byte
	// closedAt is the end of the last extent that the metadata shows to end with a newline.
	closedAt int64
	// err is why a line could not be judged.
	err error
}

// plan returns what is to be scanned of a span.
func (r *search) plan(s *source, whole span, g grain) ([]span, error) {
	if whole.From >= whole.To {
		return nil, nil
	} else if s.format != nil || !r.usesIndex() && g == joinedBands {
		return []span{whole}, nil
	}
	p := &planner{search: r, source: s, grain: g, whole: whole, open: whole.From, closedAt: whole.From}
	p.sieve = r.sieveFor(s, &p.core)
	err := s.EachExtents(whole.Range, func(extents []*entry.Extent) (err error) {
		for len(extents) > 0 && err == nil {
			extents, err = p.takeSome(extents)
		}
		return err
	})
	p.add(whole.limit, lineindex.AnyTimes, timeindex.Run{})
	return p.spans, err
}

// takeSome plans the first of some extents, and returns the others.
func (p *planner) takeSome(extents []*entry.Extent) ([]*entry.Extent, error) {
	count, bytes := 0, int64(0)
	for ; count < len(extents) && bytes < probedBytes; count++ {
		if lines := extents[count].Chunk.Lines; lineindex.Exists(lines) {
			bytes += lineindex.MostProbeBytes(lines, p.need)
		}
	}
	memory, err := p.search.borrow(forPlan, bytes)
	if err != nil {
		return nil, err
	}
	defer memory.Release()
	var all, probes []*chunks.LineProbe
	for _, x := range extents[:count] {
		probe := p.probeFor(x)
		if all = append(all, probe); probe != nil && probe.Table == nil {
			probes = append(probes, probe)
		}
	}
	if len(probes) > 0 {
		if err := p.source.ProbeLines(p.source.ctx, probes); err != nil {
			return nil, err
		}
	}
	defer p.core.leave(p.search)
	for i, probe := range all {
		if probe != nil && probe.Table != nil {
			p.take(extents[i], probe.Table)
		}
	}
	return extents[count:], cmp.Or(p.err, p.pattern.Err())
}

// probeFor returns nil if no index can help, and a probe with its table if the metadata says enough.
func (p *planner) probeFor(x *entry.Extent) *chunks.LineProbe {
	lines, length, beginsLine := x.Chunk.Lines, x.Chunk.PlainLength(), p.closedAt >= x.Offset
	if !lineindex.Exists(lines) || x.Length < min(length, lineindex.LeastBytes) {
		return nil
	}
	if lines.Closed && x.Skip+x.Length == length {
		p.closedAt = x.End()
	}
	probe, times, need := &chunks.LineProbe{Chunk: x.Chunk}, lineindex.TimesOf(lines), p.need
	if p.grain == wholeChunks {
		need = lineindex.Need{Times: true}
	}
	decided := p.grain == wholeChunks && lines.Edition >= lineindex.Edition || !p.inPeriod(times, files.Range{From: x.Offset, To: x.End()})
	if decided && beginsLine && lines.Closed && x.Length == length && x.End() <= p.whole.limit {
		probe.Table = &lineindex.Table{Bands: []lineindex.Band{{To: length, Times: times}}, HeadLength: length}
	} else {
		probe.Probe = lineindex.NewProbe(lines, need)
	}
	return probe
}

// take plans the bands that an extent has, and the lines before them.
func (p *planner) take(x *entry.Extent, t *lineindex.Table) {
	origin, end, written := x.Offset-x.Skip, min(x.End(), p.whole.limit), x.Hull()
	for _, z := range t.Bands {
		from, to := origin+z.From, origin+z.To
		switch {
		case from < x.Offset || to > end || to <= p.open:
			continue
		case from > x.Offset:
			p.add(from, lineindex.AnyTimes, written)
		case z.From == 0 && p.open < from:
			p.takeCrossingLine(x, t)
		case p.open < from || from == 0 && z.From > 0: // The second may be a file's first bytes, which tell its format.
			continue
		}
		if z.RuledOut {
			p.open = to
		}
		p.add(to, z.Times, written)
	}
	if int64(len(t.Tail)) == x.End()-p.open && origin+x.Chunk.PlainLength() == x.End() {
		p.tail, p.tailEnd = bytes.Clone(t.Tail), x.End()
	}
}

// takeCrossingLine plans up to a chunk's first newline. Two neighbours' tables may have all of that line.
func (p *planner) takeCrossingLine(x *entry.Extent, t *lineindex.Table) {
	end, times := x.Offset+t.HeadLength, lineindex.AnyTimes
	if p.tailEnd == x.Offset && int64(len(p.tail)+len(t.Head)) == end-p.open && p.err == nil {
		if p.err = p.core.pace(p.search); p.err != nil {
			return
		}
		line := slices.Concat(p.tail, t.Head)
		at, passes := p.judge(bytes.TrimSuffix(line[:len(line)-1], []byte("\r")))
		if times = lineindex.TimesAt(at); !passes {
			p.open = end
		}
	}
	p.add(end, times, x.Hull())
}

// add plans the lines up to where one begins.
func (p *planner) add(end int64, times lineindex.Times, written timeindex.Run) {
	next := span{files.Range{From: p.open, To: min(end, p.whole.To)}, end, times, written}
	switch last := len(p.spans) - 1; {
	case next.From >= next.To:
	case !p.inPeriod(times, files.Range{From: p.open, To: end}):
		if times.Untimed {
			p.source.untimed.Add(1)
		}
	case p.grain == joinedBands && last >= 0 && p.spans[last].To == next.From:
		p.spans[last].To, p.spans[last].limit = next.To, end
	default:
		p.spans = append(p.spans, next)
	}
	p.open = max(p.open, end)
}
