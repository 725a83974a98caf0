package promise

import (
	"slices"
	"time"

	"fernhill.example/quarry/test/faults/history"
)

// Pause is what the faults of one kind cost writers, at worst.
type Pause struct {
	Kind   string
	Faults int

	// Slowest is the longest that a small append took, retries included. It
	// shows a stall of a single shard, which Silence does not.
	Slowest time.Duration
	// Silence is the longest time in which no small append was acknowledged.
	Silence time.Duration
}

const (
	smallAppendBytes = 64 << 10

	// aftermath is how long after its end a fault is still blamed for a pause,
	// unless the next one begins.
	aftermath = 5 * time.Second
)

func pauses(h *history.History) []Pause {
	var small []*history.Op
	for _, op := range h.Ops {
		if op.Kind == history.Append && op.Acknowledged() && op.Length <= smallAppendBytes {
			small = append(small, op)
		}
	}
	slices.SortFunc(small, func(a, b *history.Op) int { return int(a.Return - b.Return) })

	var worst []Pause
	for i, fault := range h.Faults {
		until := fault.End + aftermath
		if i+1 < len(h.Faults) && h.Faults[i+1].Start > fault.End {
			until = min(until, h.Faults[i+1].Start-time.Second)
		}
		at := slices.IndexFunc(worst, func(p Pause) bool { return p.Kind == fault.Kind })
		if at < 0 {
			at, worst = len(worst), append(worst, Pause{Kind: fault.Kind})
		}
		worst[at].add(small, fault.Start, until)
	}
	return worst
}

// add takes in the appends, ordered by return, that were under way in a time.
func (p *Pause) add(appends []*history.Op, from, until history.Time) {
	p.Faults++
	previous := from
	for _, op := range appends {
		if op.Return < from {
			continue
		}
		if op.Call < until {
			p.Slowest = max(p.Slowest, op.Return-op.Call)
		}
		if previous < until {
			p.Silence = max(p.Silence, op.Return-previous)
		}
		previous = op.Return
	}
}
