package catalog

import (
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// A request passes only those writes that began before its gateway last found its sender there. On a busy file
// another has begun by the time that it reaches the shard, however often it is sent. So a request that keeps being
// superseded sets a barrier, and writes that begin after that are turned away. Older writes go on, as the request will pass them.
//
//   - Only a command that would otherwise have made its change sets one.
//   - It ends with the request's next command, whatever becomes of that, or when the gateway gives up. It runs out only if the gateway fails.
//   - It is never lengthened. So a write waits only for barriers that were made before it began, and for LongestBarrier in all.
//
// The steps of a transaction before its decision need none (transaction.go).
//
// A request also takes several round trips from a name to its file, and starts over if the name changes hands meanwhile. One that
// keeps losing that race steadies the name, with a barrier in the name's shard. That holds off only what would give the name to
// another file or to none, so the file's content and its other names stay free. It stands until the request is over, or runs out.
// It is dated back to when the request began to starve, so that the writers of a crowded name take turns by age.

const (
	// mostBarriers bounds a shard's summary. A request that finds no room tries again without one.
	mostBarriers = 256
	// mostSteadying keeps the many writers of one name from filling the table. The oldest barrier serves them all while it stands.
	mostSteadying = 4
	// LongestBarrier is well within the time for which a write that is turned away keeps trying.
	LongestBarrier = 4 * time.Second
	// LongestSteadying is for a gateway whose commits are so slow that an attempt does not fit into LongestBarrier.
	LongestSteadying = 10 * time.Second
	// repackSwitch stands for a name in the barriers of pauses and resumptions. No bucket is called so.
	repackSwitch = "repack switch"
)

// contender is a command that may wait for a barrier, or make one.
type contender interface {
	awaited
	GetBeganAt() int64
	GetAge() int64
}

func (c *Barrier) covers(name string, file uint64) bool {
	return !c.SteadiesName && (name != "" && c.Name == name || file != 0 && c.File == file)
}

func (c *Barrier) steadies(name string) bool { return c.SteadiesName && c.Name == name }

// mustWait reports whether a command began after a barrier on its name or file. The file may be zero.
func (c *core) mustWait(command contender, name string, file uint64) bool {
	return c.beganAfter(command, func(barrier *Barrier) bool { return barrier.covers(name, file) })
}

// mustLeaveName is mustWait for a command that would change what a name leads to.
func (c *core) mustLeaveName(command contender, name string) bool {
	return c.beganAfter(command, func(barrier *Barrier) bool { return barrier.steadies(name) })
}

func (c *core) beganAfter(command contender, concerns func(*Barrier) bool) bool {
	s := c.summary
	if s.dropSpentBarriers(); len(s.Barriers) == 0 {
		return false
	}
	began := c.dated(command.GetBeganAt(), command.GetAge())
	return slices.ContainsFunc(s.Barriers, func(barrier *Barrier) bool { return concerns(barrier) && barrier.From < began })
}

func (s *Summary) dropSpentBarriers() {
	s.Barriers = slices.DeleteFunc(s.Barriers, func(barrier *Barrier) bool { return s.since(barrier.From) > barrier.Length })
}

// setBarrier makes the barrier that a superseded command asks for.
func (c *core) setBarrier(t *Timing, name string, file uint64) {
	c.summary.addBarrier(t, &Barrier{Name: name, File: file, From: c.summary.Now})
}

func (c *core) steadyName(command *SteadyName) {
	s, standing := c.summary, 0
	s.dropSpentBarriers()
	barrier := &Barrier{Name: command.GetName(), SteadiesName: true, From: s.Now}
	if s.Allows(protocol.Safeguards) && !s.crawls() {
		barrier.From -= min(max(command.GetBackdating(), 0), int64(KeyedTerm))
		barrier.Length = s.Now - barrier.From + min(max(command.GetExtension(), 0), int64(LongestSteadying-LongestBarrier))
	}
	newest := barrier
	for _, other := range s.Barriers {
		if other.steadies(barrier.Name) {
			if standing++; other.From > newest.From {
				newest = other
			}
		}
	}
	if standing >= mostSteadying {
		if newest == barrier || !s.Allows(protocol.Safeguards) {
			return
		}
		s.Barriers = slices.DeleteFunc(s.Barriers, func(other *Barrier) bool { return other == newest })
	}
	s.addBarrier(command.GetTiming(), barrier)
}

func (s *Summary) addBarrier(t *Timing, barrier *Barrier) {
	if t.GetBarrier() > 0 && s.makeRoomForBarrier(entry.BucketOf(barrier.Name)) {
		barrier.Process, barrier.Began = t.Process, t.Began
		barrier.Length += min(t.Barrier, int64(LongestBarrier))
		s.Barriers = append(s.Barriers, barrier)
	}
}

// makeRoomForBarrier drops, if it must, the newest barrier of the bucket that has most. So no key keeps those of other buckets out.
func (s *Summary) makeRoomForBarrier(bucket string) bool {
	if len(s.Barriers) < mostBarriers {
		return true
	}
	counts, most, dropped := map[string]int{}, 0, 0
	for i, barrier := range s.Barriers {
		owner := entry.BucketOf(barrier.Name)
		if counts[owner]++; counts[owner] >= most {
			most, dropped = counts[owner], i
		}
	}
	if counts[bucket] == most {
		return false
	}
	s.Barriers = slices.Delete(s.Barriers, dropped, dropped+1)
	return true
}

// endBarrier is for a request that is back, or has been given up.
func (c *core) endBarrier(t *Timing) {
	if t.GetBarrier() > 0 {
		c.summary.Barriers = slices.DeleteFunc(c.summary.Barriers, func(barrier *Barrier) bool {
			return barrier.Process == t.Process && barrier.Began == t.Began
		})
	}
}

// changeMustWait is mustWait for a change. The file is nil if the name is free.
func (s *Shard) changeMustWait(c *Change, e *entry.Entry) bool {
	// The appends of a batch must not overtake each other, though their dates may differ a little.
	ordered := c.Attempt != 0
	if ordered && slices.Contains(s.waiting, c.Target.Name) {
		return true
	}
	waits := s.mustWait(c, c.Target.Name, e.GetId())
	if waits && ordered {
		s.waiting = append(s.waiting, c.Target.Name)
	}
	return waits
}
