package backup

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"
)

// Verdict is what a verification has found.
type Verdict struct {
	Points int   `json:"points"`
	Bytes  int64 `json:"bytes"`
	// Damage has a line for each object. One copy of an index costs no file.
	Damage []string `json:"damage"`
	// Lost names the files that cannot be restored from the newest point, and LostEarlier those that are hit only in older ones.
	Lost        []string `json:"lost"`
	LostEarlier []string `json:"lost_earlier"`
}

type fileOfCluster struct {
	cluster string
	file    uint64
}

type verification struct {
	archive  *Archive
	progress func(bytes int64)

	mu      sync.Mutex
	verdict Verdict
	damage  map[string]bool
	// checked says of each block whether it is sound.
	checked map[block]bool
}

// Verify reads, decrypts and decompresses all that the kept points need, and changes nothing.
func (a *Archive) Verify(ctx context.Context, progress func(bytes int64)) (Verdict, error) {
	for {
		h, err := a.readHistory(ctx)
		if err != nil {
			return Verdict{}, err
		}
		v := &verification{archive: a, progress: progress, damage: map[string]bool{}, checked: map[block]bool{}}
		if err := v.run(ctx, h); err != nil || len(v.damage) == 0 {
			return v.verdict, err
		}
		if mark, err := a.readMark(ctx); err != nil || mark == h.prunedBefore { // Otherwise it may have been no damage, but a prune.
			return v.verdict, err
		}
	}
}

func (v *verification) run(ctx context.Context, h *history) error {
	newest, err := v.archive.Point(ctx, time.Time{})
	if err != nil {
		return err
	}
	if v.archive.ID == "" {
		_ = v.note(damaged(LabelName, "the next backup replaces it"))
	}
	// The names are those that the files had last.
	hit, names := map[fileOfCluster]bool{}, map[fileOfCluster][]string{}
	// The writer of an index may be about to write its second copy, or have been killed. Nothing relies on it before it has both.
	reliedOn := map[id]bool{}
	for _, i := range h.ids {
		reliedOn[h.needed(i).parent] = true
	}
	for _, i := range h.closure(h.points()) {
		unfinished := h.copies[h.needed(i)] == 1<<1 && (!reliedOn[i] || h.needed(i).kind == baseKind && i > h.prunedBefore)
		copies := indexCopies
		if unfinished {
			copies = 1
		}
		if h.lacksParent(i) {
			_ = v.note(missingIndex(h.needed(i).parent))
		}
		if err := v.checkIndex(ctx, h.needed(i), copies, func(l *line, x *index) {
			id := fileOfCluster{x.Cluster, l.File}
			if l.Version != nil && l.Version.Description != nil {
				names[id] = l.Version.Description.AllNames()
			}
			hit[id] = hit[id] || slices.ContainsFunc(l.Pieces, func(p piece) bool { return p.Block != 0 && !v.checked[*x.blocks[p.Block-1]] })
		}); err != nil {
			return err
		}
	}
	v.verdict.Points, v.verdict.Damage = len(h.points()), append([]string{}, slices.Sorted(maps.Keys(v.damage))...)
	v.verdict.Lost, v.verdict.LostEarlier = []string{}, []string{}
	for id, f := range newest.state.files {
		if f.size < f.Size || slices.ContainsFunc(f.needed(), v.isDamaged) {
			v.verdict.Lost, hit[fileOfCluster{newest.state.Cluster, id}] = append(v.verdict.Lost, f.names()...), false
		}
	}
	for id, isHit := range hit {
		if isHit {
			v.verdict.LostEarlier = append(v.verdict.LostEarlier, names[id]...)
		}
	}
	slices.Sort(v.verdict.Lost)
	slices.Sort(v.verdict.LostEarlier)
	return nil
}

func (v *verification) isDamaged(x extent) bool {
	if x.block == nil {
		return false
	}
	sound, checked := v.checked[*x.block] // A backup may have added it meanwhile.
	return checked && !sound
}

// note returns any error that is no damage.
func (v *verification) note(err error) error {
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	v.damage[err.Error()] = true
	return nil
}

// checkIndex checks the copies and all blocks, and then visits the lines.
func (v *verification) checkIndex(ctx context.Context, name indexName, copies int, visit func(*line, *index)) error {
	var sound *index
	for number := 1; number <= copies; number++ {
		if x, err := v.archive.readCopy(ctx, name, number); err == nil {
			sound = x
		} else if err := v.note(err); err != nil {
			return err
		}
	}
	if sound == nil {
		return nil
	}
	err := sound.parse()
	if err == nil {
		err = eachAtOnce(sound.blocks, func(b *block) error { return v.checkBlock(ctx, b) })
	}
	for _, l := range sound.files {
		visit(l, sound)
	}
	return err
}

func (v *verification) checkBlock(ctx context.Context, b *block) error {
	_, err := v.archive.readBlock(ctx, b)
	v.mu.Lock()
	defer v.mu.Unlock()
	v.checked[*b] = err == nil
	v.verdict.Bytes += b.Length
	v.progress(v.verdict.Bytes)
	return v.note(err)
}
