// Package timeline tells current metadata from an old copy of it.
//
// If every replica of a group is put back from a backup, nothing in the group
// remembers what was lost. So the stores are witnesses: each remembers a recent
// Point of each group's log, and metadata that lacks such a point is outdated.
//
// A log index alone cannot show that, because an old copy that runs on reaches the
// same index with other entries. So a group begins a new timeline, with a random id,
// whenever it starts from disks that might be old. PostgreSQL does the same after a recovery.
package timeline

import (
	"cmp"
	"slices"
)

const (
	// maxTimelines bounds a history. Few restarts begin a timeline, so it spans years.
	maxTimelines = 1024

	// MaxRecoveries and the next two keep a floor within the 52 bits that an id has for its counter, with room to count on.
	MaxRecoveries = 1<<10 - 1
	maxClockShare = 1 << 51
	maxFloor      = 1<<52 - 1<<48

	// clockStartMicros is the year 2025. The clock's share of a floor grows until 2096.
	clockStartMicros = 1_735_689_600_000_000
	// blindSkip is the least that a floor rises by if the clock is of no use.
	blindSkip = 1 << 36
)

// Floor is the share that the recoveries have in a floor.
func Floor(recoveries uint32) uint64 { return uint64(recoveries) << 40 }

// NextFloor returns where counters go on in a new timeline. The log may have lost its end, so that must
// lie above every value which the lost part can have given out, even if that had timelines of its own.
// In a recovery, the witnesses name the highest floor that they have seen, as the clocks may be or have been wrong.
// Otherwise only a clock knows of those timelines, and no counter rises by a million in a second. If the clock is
// behind the last floor, the timeline's random id keeps two starts from one backup apart.
func (h *History) NextFloor(id uint64, recoveries uint32, witnessed uint64, nowUnixNanos int64) uint64 {
	recoveries = max(recoveries, h.GetRecoveries())
	witnessed = min(witnessed, maxClockShare+Floor(recoveries)) // A witness that lies must not use up the ids.
	least := max(h.GetFloor(), witnessed) + Floor(recoveries-h.GetRecoveries())
	floor := Floor(recoveries) + uint64(min(max(nowUnixNanos/1000-clockStartMicros, 0), maxClockShare))
	if floor <= least {
		floor = least + blindSkip + id%blindSkip
	}
	return min(floor, maxFloor)
}

// Current returns the id of the latest timeline, or zero if there is none yet.
func (h *History) Current() uint64 {
	if len(h.GetTimelines()) == 0 {
		return 0
	}
	return h.Timelines[len(h.Timelines)-1].Id
}

// Begin returns the history with one more timeline. The receiver may be nil.
func (h *History) Begin(id, firstIndex uint64, recoveries uint32) *History {
	kept := h.GetTimelines()[max(0, len(h.GetTimelines())+1-maxTimelines):]
	recovery := h.GetRecovery()
	if recoveries > h.GetRecoveries() {
		recovery = &Timeline{Id: id, FirstIndex: firstIndex}
	}
	return &History{
		Founding:   cmp.Or(h.GetFounding(), id),
		Recovery:   recovery,
		Panel:      h.GetPanel(),
		Recoveries: max(h.GetRecoveries(), recoveries),
		Timelines:  append(slices.Clone(kept), &Timeline{Id: id, FirstIndex: firstIndex}),
	}
}

// Point describes an entry of the latest timeline.
func (h *History) Point(group uint32, index, term uint64) *Point {
	return &Point{Group: group, Founding: h.Founding, Recoveries: h.Recoveries, Timeline: h.Current(), Index: index, Term: term, Floor: h.Floor}
}

// Contains reports whether a log with this history, which ends at lastIndex, has passed
// through a point. After a recovery it counts as containing all that came before,
// as the operator has given that up.
func (h *History) Contains(p *Point, lastIndex uint64) bool {
	switch {
	case h.Current() == 0 || p.Founding != h.Founding:
		return false
	case p.Recoveries < h.Recoveries:
		return true
	case len(h.Timelines) == maxTimelines && p.Index < h.Timelines[0].FirstIndex:
		return true // Its timeline has been forgotten.
	}
	for _, t := range slices.Backward(h.Timelines) {
		if t.Id == p.Timeline {
			return p.Index <= lastIndex
		}
		lastIndex = t.FirstIndex - 1
		if p.Index == lastIndex && t.Term != 0 && p.Term != t.Term {
			return false // The new leader's empty entry has taken its place.
		}
	}
	return false
}
