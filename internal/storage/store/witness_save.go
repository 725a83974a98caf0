package store

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/storage/slab"
)

const (
	// ringLife is how long a ring is kept without a change.
	ringLife     = 10 * time.Second
	slowRingSync = 4 * time.Millisecond
)

var errDisputed = errors.New("a folder that belongs to other metadata is left untouched")

func openWitness(rt task.Runtime, engine *slab.Engine, logger *slog.Logger) (*witness, error) {
	w := &witness{
		rt: rt, engine: engine, logger: logger, saving: flow.NewSemaphore(rt, 1), ringing: flow.NewSemaphore(rt, 1),
		groups: map[uint32]witnessed{}, inRing: &ringSave{}, changes: 1, disputed: map[uint32]dispute{},
	}
	files, seen, err := openWitnessFiles(engine)
	if err != nil {
		return nil, err
	}
	ring, records, err := openRing(engine)
	if err != nil {
		return nil, err
	}
	if w.files, w.ring, w.partial = files, ring, seen.GetPartial(); seen == nil {
		records = nil // The ring lacks what only the lost files had.
		if w.partial = engine.Usage().Copies > 0; w.partial {
			logger.Warn("the record of how far the metadata had come is lost, so this store vouches for no group until it has heard from it", "file", WitnessFile)
		}
	}
	seals := slices.Clone(seen.GetSeals())
	for _, record := range records {
		for _, u := range record.Updates {
			w.groups[u.GetLatest().GetGroup()] = witnessed{Stretch: u.Stretch()}
		}
		seals = append(seals, record.Seals...)
	}
	for _, p := range seen.GetPoints() {
		w.groups[p.Group] = witnessed{Stretch: w.groups[p.Group].From(p)}
	}
	for _, seal := range seals {
		if g := w.groups[seal.Group]; seal.Term > g.seal.GetTerm() {
			w.groups[seal.Group] = witnessed{g.Stretch, seal}
		}
	}
	w.found = slices.Sorted(maps.Keys(w.groups))
	if ring.exists() {
		rt.Go(w.removeIdleRing)
	}
	return w, nil
}

// SaveWitness writes both files of the store's record, with room for so many groups. It comes before
// the first slab, so that a store with slabs and no record is one that has lost it.
func (s *Server) SaveWitness(ctx context.Context, groups int) {
	s.witness.files.reserveBytes = groups * largestGroupBytes
	if err := s.witness.save(ctx, 1, len(s.witness.saved)); err != nil {
		s.witness.logger.Warn("the record of how far the metadata has come could not be saved", "cause", err)
	}
}

// mayHang reports whether a save is under way on a disk that did not finish the last one in time.
func (w *witness) mayHang() bool {
	if !w.failing.Load() {
		return false
	}
	turn, free := w.saving.TryAcquire(flow.NoKey, 1)
	if free {
		turn.Release()
	}
	return !free
}

// saveFor makes an answer durable, and notes in it what is not. Callers that waited together share an fsync.
// If it fails, the store goes by what it has in memory, so that it can still delete, but counts for no quorum.
func (w *witness) saveFor(ctx context.Context, request *timeline.Updates, answer *timeline.Points, changes uint64) {
	var err error
	switch {
	case !request.Urgent:
		err = w.save(ctx, changes, len(w.saved))
	case answer.TailsUnsaved && w.saveInRing(ctx, changes) == nil:
		answer.TailsUnsaved = false
	default: // The other file follows within seconds, so that one wrong bit costs no point.
		err = w.save(ctx, changes, 1)
	}
	if errors.Is(err, errDisputed) && len(request.Updates) == 0 {
		err = w.saveSeals(ctx)
	}
	w.failing.Store(err != nil && !errors.Is(err, errDisputed))
	answer.Unsaved = err != nil
}

// save makes so many changes of the points and seals durable in so many of the files.
func (w *witness) save(ctx context.Context, changes uint64, files int) error {
	for file := range files {
		if err := within(ctx, w.saving, func() error { return w.saveIn(changes, file) }); err != nil {
			return err
		}
	}
	return nil
}

func (w *witness) saveIn(changes uint64, file int) error {
	if w.saved[file] >= changes {
		return nil
	}
	seen, changes, disputed := w.withoutTails()
	if disputed {
		return errDisputed
	}
	err := w.files.write(seen)
	if err == nil {
		w.saved = [2]uint64{changes, w.saved[0]}
	}
	return err
}

func (w *witness) withoutTails() (seen *timeline.Points, changes uint64, disputed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	seen = w.describe(nil)
	seen.Tails = nil
	return seen, w.changes, len(w.disputed) > 0
}

// saveSeals leaves the points as they were saved. A disputed store must grant seals, or the right metadata could elect no leader to end the dispute.
func (w *witness) saveSeals(ctx context.Context) error {
	return within(ctx, w.saving, func() error {
		seen, _, _ := w.withoutTails()
		seen.Points = w.files.latest
		return w.files.write(seen)
	})
}

// ringSave is one record on its way into the ring. It holds so many changes.
type ringSave struct {
	changes uint64
	done    chan struct{}
	err     error
}

// saveInRing has those who come during a quick fsync share the next. A slow one is not waited for, as that would almost double their wait.
func (w *witness) saveInRing(ctx context.Context, changes uint64) error {
	turn, err := w.ringing.Acquire(ctx, flow.NoKey, 1)
	if err != nil {
		return err
	}
	save, sync := w.inRing, func() {}
	if save.changes < changes {
		if sync, err = w.writeRing(); err == nil {
			save = w.inRing
		}
	}
	if w.ringIsSlow.Load() {
		turn.Release()
	} else {
		defer turn.Release()
	}
	if err != nil {
		return err
	}
	if sync(); !w.rt.Wait(ctx, save.done, task.Forever) {
		return ctx.Err()
	}
	return save.err
}

// writeRing needs the turn. It sets inRing, which the function that it returns completes.
func (w *witness) writeRing() (finish func(), _ error) {
	w.mu.Lock()
	if len(w.disputed) > 0 {
		w.mu.Unlock()
		return nil, errDisputed
	}
	changed, save, existed := w.ringRecord(w.changed), &ringSave{changes: w.changes, done: make(chan struct{})}, w.ring.exists()
	if !w.newSeals { // The lap has them all.
		changed.Seals = nil
	}
	w.changed, w.newSeals = w.changed[:0], false
	w.mu.Unlock()
	began := w.rt.Elapsed()
	sync, err := w.ring.write(began, changed, func() *timeline.Updates {
		w.mu.Lock()
		defer w.mu.Unlock()
		return w.ringRecord(slices.Sorted(maps.Keys(w.groups)))
	})
	if err != nil {
		return nil, err
	}
	if w.inRing = save; !existed {
		w.rt.Go(w.removeIdleRing)
	}
	return func() {
		save.err = sync()
		w.ringIsSlow.Store(w.rt.Elapsed()-began > slowRingSync)
		close(save.done)
	}, nil
}

// ringRecord needs the mutex.
func (w *witness) ringRecord(groups []uint32) *timeline.Updates {
	record, updates := &timeline.Updates{}, make([]timeline.Update, len(groups))
	for i, id := range groups {
		g := w.groups[id]
		if g.Point != nil {
			updates[i].Latest, updates[i].Entries = g.Point, g.Entries
			record.Updates = append(record.Updates, &updates[i])
		}
		if g.seal != nil {
			record.Seals = append(record.Seals, g.seal)
		}
	}
	return record
}

// removeIdleRing returns once it has done so. That takes a ring that nobody writes, and points that have passed all tails.
func (w *witness) removeIdleRing() {
	for ctx, last, exists := context.Background(), uint64(0), true; exists && task.Sleep(ctx, w.rt, ringLife); {
		_ = within(ctx, w.ringing, func() error { // If it fails, the next try may not.
			w.mu.Lock()
			tails, changes := w.describe(nil).Tails, w.changes
			w.mu.Unlock()
			if busy := last != w.inRing.changes; busy || len(tails) > 0 {
				last = w.inRing.changes
				return nil
			}
			err := w.save(ctx, changes, len(w.saved))
			if err == nil {
				err = w.ring.remove()
			}
			exists = w.ring.exists()
			return err
		})
	}
}

// SaveDoubts makes the points durable, and returns the groups whose points no leader has replaced since they were found on the folder.
func (s *Server) SaveDoubts(ctx context.Context) ([]uint32, error) {
	w := s.witness
	w.mu.Lock()
	found, changes := slices.Clone(w.found), w.changes
	w.mu.Unlock()
	return found, w.save(ctx, changes, len(w.saved))
}

// ResumeDoubts takes what SaveDoubts returned, if the store has run on no other folder since. It comes before the store serves.
func (s *Server) ResumeDoubts(groups []uint32) {
	s.witness.mu.Lock()
	defer s.witness.mu.Unlock()
	s.witness.found = groups
}
