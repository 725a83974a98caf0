package search

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"strings"

	"fernhill.example/quarry/internal/base/input"
	"fernhill.example/quarry/internal/base/lineindex"
	"fernhill.example/quarry/internal/base/logline"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/search/match"
)

// filter is all that a query asks of a line. Many goroutines share it.
type filter struct {
	pattern *match.Pattern
	invert  bool
	fields  []logline.Field
	// events is Always unless lines go by their own times.
	events files.Period
	// readsRecords is set if a line's fields or time are wanted.
	readsRecords bool
	// need is what an index can tell of all that, beside times.
	need lineindex.Need
}

func (r *search) compile() (*match.Pattern, error) {
	if pattern, known := r.patterns.Get(r.Pattern); known {
		return pattern, nil
	}
	var c core
	if err := c.take(r); err != nil {
		return nil, err
	}
	defer c.leave(r)
	text := strings.Clone(r.Pattern) // That of a share lies in its message.
	pattern, err := match.Compile(text)
	if err = cmp.Or(err, input.RefuseGNUSyntax(text)); err != nil {
		return nil, fmt.Errorf("%w: %w", files.ErrInvalid, err)
	}
	r.patterns.Add(text, pattern)
	return pattern, nil
}

func newFilter(q Query, pattern *match.Pattern) *filter {
	f := &filter{pattern: pattern, invert: q.Invert, fields: q.Fields, events: files.Always}
	if q.ByEvent {
		f.events = q.Period
	}
	if f.readsRecords = len(q.Fields) > 0 || f.byEvent() || q.Newest; !q.Invert {
		f.need = pattern.Need
	}
	for _, field := range q.Fields {
		f.need = f.need.And(lineindex.NeedOfValue(field.Value))
	}
	f.need.Times = f.byEvent() || q.Newest
	return f
}

func (f *filter) byEvent() bool { return f.events != files.Always }

func (f *filter) usesIndex() bool { return !f.need.IsZero() || f.byEvent() }

// lines returns those of some whole lines that the pattern selects.
func (f *filter) lines(ctx context.Context, text []byte) iter.Seq[match.Line] {
	if f.invert {
		return f.pattern.OtherLines(ctx, text)
	}
	return f.pattern.Lines(ctx, text)
}

// sieve applies a filter to one file, in one goroutine.
type sieve struct {
	*filter
	records *logline.RecordReader
	// committed is the bytes that were committed in the period.
	committed files.Range
}

// sieveFor takes the goroutine's core. Whoever has it judge a line must look at the pattern's Err, and leave the core.
func (r *search) sieveFor(s *source, c *core) sieve {
	f := *r.filter
	f.pattern = f.pattern.Paced(func() error { return cmp.Or(s.ctx.Err(), c.pace(r)) })
	v := sieve{filter: &f, committed: s.committed()}
	if f.readsRecords {
		v.records = logline.NewRecordReader(f.fields...)
	}
	return v
}

// read returns a line's own time, if that is wanted, and whether the line has the fields.
func (v sieve) read(line []byte) (at int64, hasFields bool) {
	if !v.readsRecords || !v.records.MayHaveFields(line) {
		return logline.NoTime, !v.readsRecords
	}
	return v.records.Read(line)
}

// judge is read for a line that the pattern has not seen yet.
func (v sieve) judge(line []byte) (at int64, passes bool) {
	if v.invert && !v.pattern.IsOtherLine(line) || !v.invert && !v.pattern.MatchesLine(line) {
		return logline.NoTime, false
	}
	return v.read(line)
}

// lender waits for a buffer of logline.MaxBytes.
type lender func() (buffer []byte, giveBack func(), err error)

// judgeLong is judge for a line of over MaxLineBytes. It holds that whole only if its start may be a record's, and ignores a failure to read it.
func (v sieve) judgeLong(start []byte, line io.Reader, borrow lender) (at int64, passes bool, _ error) {
	if logline.MayBeRecord(start[:MaxLineBytes]) || len(bytes.TrimLeft(start[:MaxLineBytes], " \t\r")) == 0 {
		buffer, giveBack, err := borrow()
		if err != nil {
			return 0, false, err
		}
		defer giveBack()
		if count, _ := io.ReadFull(line, buffer); count < len(buffer) {
			at, passes = v.judge(buffer[:count])
			return at, passes, v.pattern.Err()
		}
		line = io.MultiReader(bytes.NewReader(buffer), line)
	}
	passes = len(v.fields) == 0 && v.pattern.MatchesStream(line) != v.invert
	return logline.NoTime, passes, v.pattern.Err()
}

// inPeriod reports whether some lines, which lie in a range with their ends, may be of the period.
func (v sieve) inPeriod(t lineindex.Times, lines files.Range) bool {
	return !v.byEvent() || max(t.First, v.events.Since) <= min(t.Last, v.events.Until-1) ||
		t.Untimed && max(lines.From, v.committed.From) < min(lines.To, v.committed.To)
}
