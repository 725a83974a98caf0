package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/storage/slab"
)

// WitnessFile lies beside the slabs, and says which metadata they belong to.
const WitnessFile = "WITNESS"

// witnessCopy has the same content, as one wrong bit would make the store vouch for any metadata.
const witnessCopy = WitnessFile + ".copy"

// witness remembers how far each metadata group has come (see package timeline). With
// that the store keeps outdated metadata from starting, and from changing its copies.
type witness struct {
	engine *slab.Engine
	logger *slog.Logger
	// saving lets one request at a time write the file.
	saving *flow.Limit
	recent recentFiles

	mu      sync.Mutex
	seen    *timeline.Points
	unsaved bool
	// saved is what WitnessFile holds, and changes counts those of seen.
	saved   *timeline.Points
	changes uint64
	// disputed holds the groups whose leaders lack the point that the store has seen.
	// While there are any, the store's copies belong to other metadata, and it serves nobody.
	disputed map[uint32]dispute
}

// dispute says who has lacked the store's point of a group.
type dispute int

const (
	undisputed dispute = iota
	// byEarlierHistory is for leaders from before the store's last recovery. They may be what is left of a history that was
	// given up, so a leader that has the point overrules them. They cannot pass for one, as they never enter its timeline.
	byEarlierHistory
	// byAnyHistory lasts until a new timeline begins, as the same leader may later reach the point's index with other entries.
	byAnyHistory
)

func openWitness(rt task.Runtime, engine *slab.Engine, logger *slog.Logger) (*witness, error) {
	w := &witness{engine: engine, logger: logger, saving: flow.NewSemaphore(rt, 1), seen: &timeline.Points{}, disputed: map[uint32]dispute{}}
	intact := 0
	for _, name := range []string{witnessCopy, WitnessFile} { // The file is never older than its copy.
		content, err := engine.ReadFile(name)
		if disk.IsShortage(err) {
			return nil, fmt.Errorf("read %s: %w", name, err)
		}
		seen := &timeline.Points{}
		if encoded, whole := disk.CutChecksum(content); err == nil && whole && seen.UnmarshalVT(encoded) == nil {
			w.seen, intact = seen, intact+1
		}
	}
	w.unsaved = intact < 2
	if err := w.openRecent(rt); err != nil {
		return nil, err
	}
	if w.seen.Partial = w.seen.Partial || intact == 0 && engine.Usage().Copies > 0; intact == 0 && w.seen.Partial {
		logger.Warn("the record of how far the metadata had come is lost, so this store vouches for none until it has heard from every group", "file", WitnessFile)
	}
	return w, nil
}

// SaveWitness writes the store's record if a copy of it is missing. It comes before the first slab,
// so that a store with slabs and no record is one that has lost it.
func (s *Server) SaveWitness(ctx context.Context) {
	if err := s.witness.save(ctx); err != nil {
		s.witness.logger.Warn("the record of how far the metadata has come could not be saved", "cause", err)
	}
}

func (w *witness) report(context.Context, *SeenRequest) (*timeline.Points, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.seen.CloneVT(), nil
}

// record takes in a leader's updates, and answers with all that the store has seen.
func (w *witness) record(ctx context.Context, request *timeline.Updates) (*timeline.Points, error) {
	for _, update := range request.Updates {
		if update.GetLatest().GetTimeline() == 0 || update.Latest.Group > entry.MaxShards {
			return nil, errors.New("an update names no timeline of a group")
		}
	}
	w.mu.Lock()
	for _, update := range request.Updates {
		w.update(update.CloneVT())
	}
	seen, changes, quick := w.seen.CloneVT(), w.changes, request.Urgent && w.onlyMovedForward()
	w.mu.Unlock()
	var err error
	if quick {
		err = w.saveRecent(ctx, changes)
	} else {
		err = w.save(ctx)
	}
	if seen.Unsaved = errors.Is(err, slab.ErrFull); seen.Unsaved {
		return seen, nil // Without the answer no leader could bring it into a new timeline, and it would never delete again.
	}
	return seen, err
}

// update moves a group's point forward. To change timelines, the leader must have checked the very point that the store has.
func (w *witness) update(u *timeline.Update) {
	group, wasDisputed := u.Latest.Group, len(w.disputed) > 0
	seen := w.seen.Of(group)
	sameTimeline, checked := seen.GetTimeline() == u.Latest.Timeline, seen != nil && seen.EqualVT(u.Checked)
	later := cmp.Or(cmp.Compare(u.Latest.Recoveries, seen.GetRecoveries()), cmp.Compare(u.Latest.Index, seen.GetIndex())) > 0
	if checked && !u.LacksChecked && sameTimeline && w.disputed[group] == byEarlierHistory {
		delete(w.disputed, group)
	}
	switch {
	case checked && u.LacksChecked && u.Latest.Recoveries < seen.Recoveries:
		w.disputed[group] = max(w.disputed[group], byEarlierHistory)
	case checked && u.LacksChecked:
		w.disputed[group] = byAnyHistory
	case seen == nil, later && checked && !sameTimeline, later && sameTimeline && w.disputed[group] == undisputed && (checked || !u.OnlyFromChecked):
		w.seen.Set(u.Latest)
		w.unsaved = true
		w.changes++
		delete(w.disputed, group)
	}
	if disputed := len(w.disputed) > 0; disputed != wasDisputed {
		if w.engine.Suspend(disputed); disputed {
			w.logger.Error("this store's folder belongs to other metadata than the cluster runs on, so it is left untouched and serves nothing", "group", group)
		}
	}
}

// save may fail on a full disk. The store then goes by what it has in memory, so that it
// can still delete, and after a restart by an earlier point of the same history.
func (w *witness) save(ctx context.Context) error {
	turn, err := w.saving.Acquire(ctx, flow.NoKey, 1)
	if err != nil {
		return err
	}
	defer turn.Release()
	w.mu.Lock()
	seen, wanted := w.seen.CloneVT(), w.unsaved && len(w.disputed) == 0
	w.unsaved = w.unsaved && !wanted
	w.mu.Unlock()
	if !wanted {
		return nil
	}
	encoded := rpc.Marshal(seen)
	if err = w.engine.WriteFile(WitnessFile, disk.WithChecksum(encoded)); err == nil {
		err = w.engine.WriteFile(witnessCopy, disk.WithChecksum(encoded))
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil {
		w.unsaved = true
	} else {
		w.saved = seen
	}
	return err
}

// admit refuses an order to change copies, unless it comes from the timeline that the
// store has seen of their home shard.
func (w *witness) admit(timelineID uint64, ids ...slab.ID) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, id := range ids {
		if seen := w.seen.Of(entry.ShardOf(id.Slab)); seen != nil && seen.Timeline != timelineID {
			return ErrOtherTimeline
		}
	}
	return nil
}
