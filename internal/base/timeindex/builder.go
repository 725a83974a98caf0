package timeindex

import (
	"cmp"
	"iter"
	"slices"
)

// Builder makes an index. Rather than outgrow its bound it joins runs, whose bytes then have wider times, but never wrong ones.
type Builder struct {
	// MostBytes is that bound, or zero for MaxBytes. One run is kept whatever it takes.
	MostBytes int

	// open is the last run, which may still grow. closed has the others, the last of which begins in the second closedFirst.
	open        Run
	closed      Index
	closedFirst int64
	length      int64
	// Unless coarseness is zero, runs are joined if their first seconds differ only in so many low bits.
	coarseness int
}

// Of returns the index of some runs.
func Of(runs ...Run) Index {
	var b Builder
	b.AddAll(slices.Values(runs))
	return b.Index()
}

// Add adds a run behind the others. It is taken to begin no earlier than they do.
func (b *Builder) Add(r Run) {
	if r.Length <= 0 {
		return
	}
	r.First = max(r.First, b.open.First)
	r.Last = max(r.Last, r.First)
	b.length += r.Length
	alike := r.First>>b.coarseness == b.open.First>>b.coarseness && (b.coarseness > 0 || r.Last == b.open.Last && r.Hole == b.open.Hole)
	if alike || b.open.Length == 0 {
		b.open = b.open.joined(r)
		return
	}
	b.closed, b.closedFirst, b.open = appendRun(b.closed, b.closedFirst, b.open), b.open.First, r
	if b.exceeds(b.closed) {
		b.coarsen()
	}
}

// AddAll adds some runs.
func (b *Builder) AddAll(runs iter.Seq[Run]) {
	for r := range runs {
		b.Add(r)
	}
}

// Inherit adds the times that an overwrite of so many bytes takes over from some runs, which begin at a
// position in it. Any of its bytes before them get the time of the first.
func (b *Builder) Inherit(runs iter.Seq[Run], position, length int64) {
	for r := range runs {
		position += r.Length
		if b.Add(Run{Length: min(position, length) - b.length, First: r.First, Last: r.Last}); b.length >= length {
			return
		}
	}
}

// Length is the sum of those of the runs.
func (b *Builder) Length() int64 { return b.length }

// Index returns nil if there is no run. The builder is then used up.
func (b *Builder) Index() Index {
	if b.length == 0 {
		return nil
	}
	for len(b.closed) > 0 && b.exceeds(b.encoded()) {
		b.coarsen()
	}
	return b.encoded()
}

func (b *Builder) encoded() Index { return appendRun(b.closed, b.closedFirst, b.open) }

func (b *Builder) exceeds(index Index) bool { return len(index) > cmp.Or(b.MostBytes, MaxBytes) }

func (b *Builder) coarsen() {
	coarser := Builder{MostBytes: b.MostBytes, coarseness: b.coarseness + 1}
	coarser.AddAll(b.encoded().Runs())
	*b = coarser
}
