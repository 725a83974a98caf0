package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"fernhill.example/quarry/internal/backup/scratch"
	"fernhill.example/quarry/internal/backup/store"
)

// A prune gives up all indexes before one, in three steps, and may be killed at any of them:
//
//  1. It writes a base for each later index whose parent is earlier.
//  2. It leaves a mark, from which on nobody builds on the earlier ones.
//  3. It lists the indexes again, and deletes those, and their packs, that no later one needs.
//
// A backup writes an index and then reads the marks, and a prune writes its mark and then reads the indexes. So one
// of them sees the other: either the prune keeps what the new index needs, or the backup starts over from a kept one.
// A new index names only new packs, and no pack that lacks an index is deleted before its backup has given it up.

// orphanAge is when a pack that no index names is deleted. A backup gives it up after half of that.
const orphanAge = 24 * time.Hour

// Retention says which points to keep. The newest always stays.
type Retention struct {
	// Within keeps what it takes to restore as of any time in this span before now, or before the newest point if that is over a day old.
	Within time.Duration
	Last   int
}

// Pruning is what a prune drops.
type Pruning struct {
	DroppedPoints int       `json:"dropped_points"`
	KeptPoints    int       `json:"kept_points"`
	Oldest        time.Time `json:"oldest"`
	// DeletedPacks is known only once it has been carried out.
	DeletedPacks int `json:"deleted_packs"`

	before id
}

// PlanPrune changes nothing.
func (a *Archive) PlanPrune(ctx context.Context, keep Retention) (Pruning, error) {
	_, points, err := a.readPoints(ctx)
	if err != nil {
		return Pruning{}, err
	} else if len(points) == 0 {
		return Pruning{}, a.errNoPoints()
	}
	now := a.now()
	if newest := points[len(points)-1].finished; now.Sub(newest) > orphanAge { // Either the backups have stopped, or this clock is fast.
		now = newest
	}
	first := max(len(points)-max(keep.Last, 1), 0)
	for keep.Within > 0 && first > 0 && points[first].finished.After(now.Add(-keep.Within)) {
		first--
	}
	return Pruning{DroppedPoints: first, KeptPoints: len(points) - first, Oldest: points[first].finished, before: points[first].id}, nil
}

// Prune carries a plan out. It deletes nothing while a point that it keeps has lost an index.
func (a *Archive) Prune(ctx context.Context, plan Pruning) (Pruning, error) {
	err := a.usingReserve(ctx, func() error { return a.giveUp(ctx, plan.before) })
	if err != nil {
		return plan, err
	}
	if plan.DeletedPacks, err = a.sweep(ctx); err != nil || plan.DroppedPoints == 0 {
		return plan, err
	}
	return plan, a.deleteReserve(ctx) // The next backup makes a smaller one.
}

// giveUp takes the first two steps.
func (a *Archive) giveUp(ctx context.Context, before id) error {
	if err := a.store.Prepare(ctx, prunedFolder); err != nil {
		return err
	}
	h, err := a.readHistory(ctx)
	if err != nil || before <= h.prunedBefore {
		return err
	}
	if _, missing := h.ancestry(before); missing == "" && !h.sound(before) || missing != "" && missing < h.prunedBefore {
		return errors.New("nothing was deleted, because the oldest point to keep came too late for an earlier prune. Make a backup, and try again")
	}
	if err := a.writeBases(ctx, h, before); err != nil {
		return err
	}
	var listed []byte
	for _, i := range slices.Sorted(maps.Keys(h.bases)) {
		if i > before {
			listed = append(listed, i+"\n"...)
		}
	}
	return a.store.Put(ctx, prunedFolder+"/"+string(before), listed)
}

// writeBases adds them to the history too.
func (a *Archive) writeBases(ctx context.Context, h *history, before id) error {
	written := map[id]indexName{}
	if _, there := h.indexes[before]; !there {
		return refusePrune(missingIndex(before))
	}
	for _, i := range h.kept() {
		if i < before {
			continue
		} else if h.lacksParent(i) {
			return refusePrune(missingIndex(h.needed(i).parent))
		}
		if base, ok := h.bases[i]; ok {
			if err := a.completeIndex(ctx, base); err != nil {
				return err
			}
		}
		if parent := h.needed(i).parent; parent == "" || parent >= before {
			continue
		}
		if _, missing := h.ancestry(i); missing == "" && !h.sound(i) { // Another prune may be deleting its packs.
			continue
		}
		if err := a.writeBase(ctx, h, i, before); err != nil {
			return err
		}
		written[i] = indexName{id: i, kind: baseKind}
	}
	maps.Copy(h.bases, written)
	return nil
}

func (a *Archive) writeBase(ctx context.Context, h *history, i, before id) error {
	s, err := a.readState(ctx, h, i)
	if err != nil {
		return err
	}
	defer s.close()
	if len(s.damage) > 0 {
		return refusePrune(s.damage[0])
	}
	size, err := a.writeIndex(ctx, indexName{id: i, kind: baseKind}, s.header, s.writeBase)
	if err != nil && size > 0 {
		return fmt.Errorf("a prune must store %d bytes before it can delete anything, and could not. If the place is full, free that much or raise its quota: %w",
			size*h.basesToWrite(i, before), err)
	}
	return err
}

// basesToWrite counts the indexes from one on that need a base. There is more than one only if backups have overlapped, and each is about as large.
func (h *history) basesToWrite(from, before id) (count int64) {
	for _, i := range h.kept() {
		if parent := h.needed(i).parent; i >= from && parent != "" && parent < before {
			count++
		}
	}
	return count
}

func refusePrune(damage error) error {
	return fmt.Errorf("nothing was deleted, because %w. If no other prune was running, make a backup with --full and keep only that", damage)
}

// writeBase writes the lines that add up to the state.
func (s *state) writeBase(text io.Writer) (err error) {
	order, numbers := s.newSet(), newTable(s, numberCodec)
	defer order.Clear()
	defer numbers.Clear()
	var blocks uint64
	numberOf := func(b *block) int {
		if b == nil {
			return 0
		}
		number, written := numbers.Get(numberKey(uint64(b.number)))
		if !written {
			blocks++
			number, err = blocks, cmp.Or(err, writeLine(text, &line{Block: b}))
			numbers.Put(numberKey(uint64(b.number)), number)
		}
		return int(number)
	}
	write := func(id uint64, c content, v *version) {
		l := line{File: id, Rewrite: c.rewrite, Times: c.times, Version: v}
		if s.brief && c.size > 0 {
			l.Pieces = []piece{{Length: c.size}}
		}
		for _, x := range c.extents {
			l.Pieces = append(l.Pieces, piece{Offset: x.offset, Length: x.length, Block: numberOf(x.block), Skip: x.skip})
		}
		err = cmp.Or(err, writeLine(text, &l))
	}
	for key, f := range s.files.All() { // The order decides between files that claim one name.
		order.Add(numberKey(uint64(f.seen)) + key)
	}
	for key := range order.All() {
		id := fileIn(key)
		f := s.file(id)
		if err := cmp.Or(err, s.space.Err()); err != nil {
			return err
		}
		var v *version
		if f.Description != nil {
			v = &f.version
		}
		if write(id, s.joined(f.content), v); f.draft != nil {
			write(id, s.joined(*f.draft), nil)
		}
	}
	return cmp.Or(err, s.space.Err())
}

// sweep deletes the indexes first, so that one which is there has its packs.
func (a *Archive) sweep(ctx context.Context) (deletedPacks int, _ error) {
	packs, err := a.store.List(ctx, packFolder)
	if err != nil {
		return 0, err
	}
	h, points, err := a.readPoints(ctx)
	if err != nil {
		return 0, err
	} else if len(points) == 0 {
		return 0, a.errNoPoints()
	}
	var kept, dropped []indexName
	needed := h.closure(h.kept())
	for _, i := range h.ids {
		names := slices.Compact([]indexName{h.indexes[i], h.needed(i)})
		if _, isNeeded := slices.BinarySearch(needed, i); isNeeded && h.lacksParent(i) {
			return 0, refusePrune(missingIndex(h.needed(i).parent))
		} else if isNeeded {
			kept = append(kept, h.needed(i))
		} else if i < h.prunedBefore {
			dropped = append(dropped, names...)
		}
	}
	keptPacks, err := a.packsOf(ctx, kept)
	if errors.Is(err, ErrDamaged) {
		return 0, refusePrune(err)
	} else if err != nil {
		return 0, err
	}
	droppedPacks, err := a.packsOf(ctx, dropped)
	if err != nil && !errors.Is(err, ErrDamaged) { // The packs of a damaged index become orphans.
		return 0, err
	}
	if err := eachAtOnce(dropped, func(name indexName) error { return a.deleteIndex(ctx, name) }); err != nil {
		return 0, err
	}
	if err := errors.Join(a.deleteSummaries(ctx, h), a.deleteLeftovers(ctx, h.prunedBefore)); err != nil {
		return 0, err
	}
	// A clock that is ahead must not make orphans of the packs of a backup that is running.
	orphanedBefore := slices.MinFunc([]time.Time{a.now(), points[len(points)-1].finished}, time.Time.Compare).Add(-orphanAge)
	packs = slices.DeleteFunc(packs, func(name string) bool {
		pack, _, _ := strings.Cut(name, store.Partial)
		return !id(pack).valid() || keptPacks[id(name)] || !droppedPacks[id(pack)] && !id(pack).time().Before(orphanedBefore)
	})
	return len(packs), eachAtOnce(packs, func(name string) error { return a.store.Delete(ctx, packFolder+"/"+name) })
}

// deleteLeftovers deletes the dates of the indexes before a mark, and what killed programs had written of those.
func (a *Archive) deleteLeftovers(ctx context.Context, mark id) (err error) {
	for _, folder := range []string{indexFolder, summaryFolder, prunedFolder, dateFolder} {
		err = errors.Join(err, a.deleteIn(ctx, folder, func(name string) bool {
			owner := id(leadingID.FindString(name))
			return owner != "" && owner < mark && (folder == dateFolder || strings.Contains(name, store.Partial))
		}))
	}
	return err
}

func (a *Archive) deleteIn(ctx context.Context, folder string, chosen func(name string) bool) error {
	names, err := a.store.List(ctx, folder)
	names = slices.DeleteFunc(names, func(name string) bool { return !chosen(name) })
	return errors.Join(err, eachAtOnce(names, func(name string) error { return a.store.Delete(ctx, folder+"/"+name) }))
}

// packsOf reads all indexes, even if it returns the damage of one.
func (a *Archive) packsOf(ctx context.Context, names []indexName) (packs map[id]bool, damage error) {
	packs, blocks := map[id]bool{}, a.newBlockTable(new(scratch.Space))
	defer blocks.Clear()
	for x, err := range a.readIndexes(ctx, names) {
		if errors.Is(err, ErrDamaged) {
			damage = err
			continue
		} else if err != nil {
			return nil, err
		}
		if err := x.eachBatch(blocks, func(lines []*line) error {
			for _, b := range blocksIn(lines) {
				packs[b.Pack] = true
			}
			return nil
		}); err != nil {
			return nil, err
		}
		blocks.Clear()
	}
	return packs, damage
}

func blocksIn(lines []*line) (blocks []*block) {
	for _, l := range lines {
		if l.Block != nil {
			blocks = append(blocks, l.Block)
		}
	}
	return blocks
}

// eachAtOnce starts no more work after an error.
func eachAtOnce[T any](items []T, work func(T) error) error {
	const atOnce = 16
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(atOnce)
	for _, item := range items {
		if failed.Err() != nil {
			break
		}
		group.Go(func() error { return work(item) })
	}
	return group.Wait()
}
