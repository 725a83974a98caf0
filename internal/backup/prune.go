package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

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
	// Within keeps what it takes to restore as of any time in this span before now.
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
	h, err := a.readHistory(ctx)
	if err != nil {
		return Pruning{}, err
	}
	points := h.points()
	if len(points) == 0 {
		return Pruning{}, a.errNoPoints()
	}
	first := max(len(points)-max(keep.Last, 1), 0)
	for since := a.now().Add(-keep.Within); keep.Within > 0 && first > 0 && points[first].time().After(since); {
		first--
	}
	return Pruning{DroppedPoints: first, KeptPoints: len(points) - first, Oldest: points[first].time(), before: points[first]}, nil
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
	return plan, a.store.Delete(ctx, reserveName) // The next backup makes a smaller one.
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
	return a.store.Put(ctx, prunedFolder+"/"+string(before), nil)
}

func (a *Archive) writeBases(ctx context.Context, h *history, before id) error {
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
		s := newState()
		if err := a.replay(ctx, h, i, s); err != nil {
			return err
		} else if len(s.damage) > 0 {
			return refusePrune(s.damage[0])
		}
		body, err := s.asBase()
		if err != nil {
			return err
		}
		if size, err := a.writeIndex(ctx, indexName{id: i, kind: baseKind}, s.header, body); err != nil {
			return fmt.Errorf("a prune must store %d bytes before it can delete anything, and could not. If the place is full, free that much or raise its quota: %w",
				size*h.basesToWrite(i, before), err)
		}
	}
	return nil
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

func (s *state) asBase() (*indexBody, error) {
	numbers := map[*block]int{}
	var lines []line
	lineOf := func(id uint64, c *content) line {
		l := line{File: id, Rewrite: c.rewrite, Times: c.times}
		if s.brief && c.size > 0 {
			l.Pieces = []piece{{Length: c.size}}
		}
		for _, x := range c.extents {
			if x.block != nil && numbers[x.block] == 0 {
				numbers[x.block], lines = len(numbers)+1, append(lines, line{Block: x.block})
			}
			l.Pieces = append(l.Pieces, piece{Offset: x.offset, Length: x.length, Block: numbers[x.block], Skip: x.skip})
		}
		return l
	}
	// The order decides between files that claim one name.
	for _, id := range slices.SortedFunc(maps.Keys(s.files), func(a, b uint64) int { return int(s.files[a].seen - s.files[b].seen) }) {
		f := s.files[id]
		l := lineOf(id, &f.content)
		if f.Description != nil {
			l.Version = &f.version
		}
		if lines = append(lines, l); f.draft != nil {
			l = lineOf(id, f.draft)
			lines = append(lines, l)
		}
	}
	body := new(indexBody)
	return body, body.add(lines...)
}

// sweep deletes the indexes first, so that one which is there has its packs.
func (a *Archive) sweep(ctx context.Context) (deletedPacks int, _ error) {
	packs, err := a.store.List(ctx, packFolder)
	if err != nil {
		return 0, err
	}
	h, err := a.readSettledHistory(ctx)
	if err != nil {
		return 0, err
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
	if err := a.deleteSummaries(ctx, h); err != nil {
		return 0, err
	}
	// A clock that is ahead must not make orphans of the packs of a backup that is running.
	orphanedBefore := min(a.newID(""), h.ids[len(h.ids)-1]).time().Add(-orphanAge)
	packs = slices.DeleteFunc(packs, func(name string) bool {
		pack, _, _ := strings.Cut(name, store.Partial)
		return !id(pack).valid() || keptPacks[id(name)] || !droppedPacks[id(pack)] && !id(pack).time().Before(orphanedBefore)
	})
	return len(packs), eachAtOnce(packs, func(name string) error { return a.store.Delete(ctx, packFolder+"/"+name) })
}

// readSettledHistory lists the indexes after the mark that it returns was left, as only that shows all which need earlier ones.
func (a *Archive) readSettledHistory(ctx context.Context) (*history, error) {
	for {
		mark, err := a.readMark(ctx)
		if err != nil {
			return nil, err
		}
		h, err := a.readHistory(ctx)
		if err == nil && len(h.points()) == 0 {
			err = a.errNoPoints()
		}
		if err != nil || h.prunedBefore == mark {
			return h, err
		}
	}
}

// packsOf reads all indexes, even if it returns the damage of one.
func (a *Archive) packsOf(ctx context.Context, names []indexName) (packs map[id]bool, damage error) {
	packs = map[id]bool{}
	for x, err := range a.readIndexes(ctx, names) {
		if errors.Is(err, ErrDamaged) {
			damage = err
			continue
		} else if err != nil {
			return nil, err
		}
		for _, b := range x.blocks {
			packs[b.Pack] = true
		}
	}
	return packs, damage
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
