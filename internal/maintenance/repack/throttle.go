package repack

import (
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/chunks"
)

// urgency says how hard the repacker may press on the disks for a shard.
type urgency int32

const (
	// unthrottled is for a shard that no user is writing to, or that is far behind:
	// users come first, but not for ever. It is also where a requested repack starts.
	unthrottled urgency = iota
	firm
	gentle

	firmAfter        = 3 * time.Second
	unthrottledAfter = 15 * time.Second
	// quietAfter spans two polls of an idle shard.
	quietAfter = 2 * idlePause

	// roundsAtOnce bounds the cores that rounds take while users write.
	roundsAtOnce = 8
	// A round waits for one round trip to read, two to check, one to write, and two to commit.
	tripsInARound = 6
)

// throttle bounds the repacker's rounds in progress, and its writes, which users' fsyncs wait behind.
type throttle struct {
	writes              [gentle + 1]*turns
	rounds, quietRounds *turns
	distance            *distance
	shards              []shardPressure
	pacer               pacer
	// All shards share the disks, so they are quiet only if none has been seen written.
	lastWritten atomic.Int64
	quiet       atomic.Bool
}

type shardPressure struct {
	urgency               atomic.Int32
	writtenBytes, overdue atomic.Int64
	// ahead is how many more files may be taken before the next poll, even if they are not due.
	ahead atomic.Int64
}

func newThrottle(rt task.Runtime, shards int) *throttle {
	d := &distance{}
	return &throttle{
		writes:      [...]*turns{unthrottled: newTurns(rt, 12, 1, d), firm: newTurns(rt, 2, 1, d), gentle: newTurns(rt, 1, 1, d)},
		rounds:      newTurns(rt, roundsAtOnce, tripsInARound, d),
		quietRounds: newTurns(rt, max(roundsAtOnce, task.Cores()), tripsInARound, d),
		distance:    d,
		shards:      make([]shardPressure, shards+1),
	}
}

// observe takes what a poll has learned about a shard. So many repackers share the shards.
func (t *throttle) observe(now time.Duration, backlog *meta.Backlog, repackers int) {
	s, level := &t.shards[backlog.Shard], gentle
	before := s.writtenBytes.Swap(backlog.WrittenBytes)
	written := before != backlog.WrittenBytes
	if before > 0 { // The first poll sees all that was ever written.
		t.pacer.note(now, max(backlog.WrittenBytes-before, 0)/int64(max(repackers, 1)))
	}
	switch overdue := time.Duration(backlog.OverdueNanos); {
	case !written || overdue > unthrottledAfter:
		level = unthrottled
	case overdue > firmAfter:
		level = firm
	}
	if written {
		t.lastWritten.Store(int64(now))
	}
	t.quiet.Store(now-time.Duration(t.lastWritten.Load()) > quietAfter)
	s.overdue.Store(backlog.OverdueNanos)
	s.urgency.Store(int32(level))
	// By Little's law, so many would come due from one poll to the next if they came evenly.
	even := backlog.Files / int64(catalog.RepackDelay/idlePause)
	if even < manyFiles || !written || !t.pacer.hasSpare() {
		even = 0
	}
	s.ahead.Store(even)
}

func (t *throttle) ahead(shard uint32) int { return int(max(t.shards[shard].ahead.Load(), 0)) }

func (t *throttle) noteClaim(shard uint32, files int) { t.shards[shard].ahead.Add(-int64(files)) }

// overdue is how late a shard's oldest repack was at the last poll.
func (t *throttle) overdue(shard uint32) time.Duration {
	return time.Duration(t.shards[shard].overdue.Load())
}

// delay returns how long a write for a shard must wait to keep the pace.
func (t *throttle) delay(now time.Duration, shard uint32, bytes int) time.Duration {
	return t.keepPace(&t.pacer.writes, now, shard, bytes)
}

// readDelay is delay for a read of staged bytes.
func (t *throttle) readDelay(now time.Duration, shard uint32, bytes int) time.Duration {
	t.pacer.spend(bytes)
	return t.keepPace(&t.pacer.reads, now, shard, bytes)
}

func (t *throttle) keepPace(rate *flow.Rate, now time.Duration, shard uint32, bytes int) time.Duration {
	// Writes to any shard count: of hundreds, many have had none since the last poll.
	usersWrite := t.lastWritten.Load() != 0 && !t.quiet.Load()
	if bytes == 0 || !usersWrite || t.overdue(shard) > unthrottledAfter {
		return 0
	}
	return t.pacer.reserve(rate, now, bytes, t.overdue(shard))
}

// roundTurns lets rounds have all cores while nobody writes.
func (t *throttle) roundTurns() *turns {
	if t.quiet.Load() {
		return t.quietRounds
	}
	return t.rounds
}

// allowance returns the turns that a write for a shard takes, and its pace.
func (t *throttle) allowance(shard uint32) (*turns, chunks.Pace) {
	level := urgency(t.shards[shard].urgency.Load())
	if t.quiet.Load() {
		return t.writes[level], chunks.Full
	}
	return t.writes[level], chunks.Yielding
}
