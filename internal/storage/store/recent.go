package store

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
)

// Replacing WitnessFile and its copy takes four fsyncs, which is too long for a client to wait. So points that have
// only moved forward in their timelines go into one of two other files, with one fsync. These are overwritten
// in turn, so that a crash tears only one. WitnessFile follows with the next update that is not urgent.

// recentFiles is the state of those two. All but the limit itself needs a turn of it.
type recentFiles struct {
	saving *flow.Limit
	turn   int
	// changes is how many of the witness's are durable.
	changes uint64
}

func recentFile(turn int) string { return fmt.Sprint(WitnessFile, ".", turn) }

// openRecent moves the points on to what either file has. The next write spares a file that had something new.
func (w *witness) openRecent(rt task.Runtime) error {
	w.recent.saving, w.saved = flow.NewSemaphore(rt, 1), w.seen.CloneVT()
	for turn := range 2 {
		content, err := w.engine.ReadFile(recentFile(turn))
		if disk.IsShortage(err) {
			return fmt.Errorf("read %s: %w", recentFile(turn), err)
		}
		for _, p := range decodeRecent(content).GetPoints() {
			if seen := w.seen.Of(p.Group); seen != nil && seen.Timeline == p.Timeline && seen.Index < p.Index {
				w.seen.Set(p)
				w.unsaved, w.recent.turn, w.changes = true, 1-turn, 1
			}
		}
	}
	return nil
}

// decodeRecent returns nil unless a file starts with a length, and so many intact bytes.
func decodeRecent(file []byte) *timeline.Points {
	length, lengthBytes := binary.Uvarint(file)
	if lengthBytes <= 0 || length > uint64(len(file)-lengthBytes) {
		return nil
	}
	points := &timeline.Points{}
	if encoded, intact := disk.CutChecksum(file[lengthBytes:][:length]); !intact || points.UnmarshalVT(encoded) != nil {
		return nil
	}
	return points
}

// onlyMovedForward reports whether WitnessFile has the timeline of every point. It needs the mutex.
func (w *witness) onlyMovedForward() bool {
	return len(w.disputed) == 0 && !slices.ContainsFunc(w.seen.Points, func(p *timeline.Point) bool { return w.saved.Of(p.Group).GetTimeline() != p.Timeline })
}

// saveRecent makes so many changes durable. Callers that waited together share one fsync.
func (w *witness) saveRecent(ctx context.Context, changes uint64) error {
	turn, err := w.recent.saving.Acquire(ctx, flow.NoKey, 1)
	if err != nil {
		return err
	}
	defer turn.Release()
	if w.recent.changes >= changes {
		return nil
	}
	w.mu.Lock()
	content, changes, quick := disk.WithChecksum(rpc.Marshal(w.seen)), w.changes, w.onlyMovedForward()
	w.mu.Unlock()
	if !quick { // A timeline has begun meanwhile.
		return w.save(ctx)
	}
	if err := w.engine.OverwriteFile(recentFile(w.recent.turn), append(binary.AppendUvarint(nil, uint64(len(content))), content...)); err != nil {
		return err
	}
	w.recent.turn, w.recent.changes = 1-w.recent.turn, changes
	return nil
}
