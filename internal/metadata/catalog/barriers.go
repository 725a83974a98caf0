package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/entry"
)

// A request passes only those writes that began before its gateway last found its sender there. On a busy file
// another has begun by the time that it reaches the shard, however often it is sent. So a request that keeps being
// superseded sets a barrier, and writes that begin after that are turned away until it is back, or the barrier has run out.
// Older writes go on, as the request will pass them. So a write waits only for the barriers that were made before it began.

const (
	// mostBarriers bounds a shard's summary. A request that finds no room tries again without one.
	mostBarriers = 256
	// longestBarrier is half of the time for which a write that is turned away keeps trying.
	longestBarrier = 10 * time.Second
)

// contender is a command that may wait for a barrier, or make one.
type contender interface {
	awaited
	GetBeganAt() int64
	GetAge() int64
}

// subject is a name and its file. Either may be zero.
type subject struct{ name, file uint64 }

func subjectOf(name string, file uint64) subject {
	if name == "" {
		return subject{file: file}
	}
	return subject{xxhash.Sum64String(name), file}
}

func (c *Barrier) covers(s subject) bool {
	return s.name != 0 && c.Name == s.name || s.file != 0 && c.File == s.file
}

func (c *Barrier) isOf(t *Timing) bool { return c.Process == t.GetProcess() && c.Began == t.GetBegan() }

// mustWait reports whether a command began after another request's barrier on its name or file.
func (c *core) mustWait(command contender, name string, file uint64) bool {
	s := c.summary
	if s.Barriers = slices.DeleteFunc(s.Barriers, func(barrier *Barrier) bool { return s.since(barrier.From) > barrier.Length }); len(s.Barriers) == 0 {
		return false
	}
	wanted, began := subjectOf(name, file), c.dated(command.GetBeganAt(), command.GetAge())
	return slices.ContainsFunc(s.Barriers, func(barrier *Barrier) bool {
		return barrier.covers(wanted) && barrier.From < began && !barrier.isOf(command.GetTiming())
	})
}

// setBarrier returns a step's refusal, which may be nil, and makes the barrier that a refused one asks for. A step
// that passes only lengthens the barrier that it has: a later step may fail, and all are then taken again.
func (c *core) setBarrier(command contender, name string, file uint64, refused *Result) *Result {
	s, t := c.summary, command.GetTiming()
	if t.GetBarrier() <= 0 {
		return refused
	}
	wanted, length := subjectOf(name, file), min(t.Barrier, int64(longestBarrier))
	if i := slices.IndexFunc(s.Barriers, func(barrier *Barrier) bool { return barrier.isOf(t) && barrier.covers(wanted) }); i >= 0 {
		barrier := s.Barriers[i]
		barrier.Name, barrier.File, barrier.Length = cmp.Or(wanted.name, barrier.Name), cmp.Or(file, barrier.File), s.since(barrier.From)+length
	} else if refused != nil && len(s.Barriers) < mostBarriers {
		s.Barriers = append(s.Barriers, &Barrier{Name: wanted.name, File: file, Process: t.Process, Began: t.Began, From: s.Now, Length: length})
	}
	return refused
}

// endBarriers is for a request that needs no further try.
func (c *core) endBarriers(t *Timing) {
	if t.GetBarrier() > 0 {
		c.summary.Barriers = slices.DeleteFunc(c.summary.Barriers, func(barrier *Barrier) bool { return barrier.isOf(t) })
	}
}

// contend returns the refusal of a step of a transaction that must wait or is superseded, or nil.
func (c *core) contend(command contender, name string, file uint64, writes *entry.Arrivals) *Result {
	if c.mustWait(command, name, file) {
		return ended(Outcome_OUTCOME_ABORTED)
	}
	return c.setBarrier(command, name, file, c.superseded(command, writes))
}

// contendChange is contend for a change. The file is nil if the name is free.
func (s *Shard) contendChange(c *Change, e *entry.Entry) *Result {
	// The appends of a batch must not overtake each other, though their dates may differ a little.
	if ordered := c.Attempt != 0; ordered && slices.Contains(s.waiting, c.Target.Name) || s.mustWait(c, c.Target.Name, e.GetId()) {
		if ordered && !slices.Contains(s.waiting, c.Target.Name) {
			s.waiting = append(s.waiting, c.Target.Name)
		}
		return s.receipts.issueRefusal(c, Outcome_OUTCOME_ABORTED)
	}
	refused := s.setBarrier(c, c.Target.Name, e.GetId(), s.changeSuperseded(c, e))
	if refused == nil && c.Verb != Verb_VERB_LINK && c.Verb != Verb_VERB_RENAME {
		s.endBarriers(c.Timing)
	}
	return refused
}
