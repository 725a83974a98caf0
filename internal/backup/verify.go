package backup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/backup/scratch"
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

// blockPlace tells blocks apart, whichever index names them.
type blockPlace struct {
	pack   id
	offset int64
}

type verification struct {
	archive  *Archive
	progress func(bytes int64)
	// sound has the blocks that have been read, by their pack and offset.
	sound *scratch.Set

	mu      sync.Mutex
	read    int64
	verdict Verdict
	damage  map[string]bool
	unsound map[blockPlace]bool
}

// Verify reads, decrypts and decompresses all that the kept points need, and changes nothing.
// What looks like damage may be the work of a prune. It then goes through the indexes again, but reads no sound block twice.
func (a *Archive) Verify(ctx context.Context, progress func(bytes int64)) (Verdict, error) {
	space := new(scratch.Space)
	defer space.Close()
	v := &verification{archive: a, progress: progress, sound: scratch.NewSet(space, a.tableBytes)}
	for earlier := (*history)(nil); ; {
		h, err := a.readHistory(ctx)
		if err != nil {
			return Verdict{}, err
		}
		v.verdict, v.damage, v.unsound = Verdict{}, map[string]bool{}, map[blockPlace]bool{}
		if err := cmp.Or(v.run(ctx, h), space.Err()); err != nil || len(v.damage) == 0 {
			return v.verdict, err
		}
		// The prune of this very mark may still be deleting what a late point needs.
		exposed := slices.ContainsFunc(h.closure(h.points()), func(i id) bool { return i < h.prunedBefore })
		repeated := earlier != nil && earlier.prunedBefore == h.prunedBefore
		if mark, err := a.readMark(ctx); err != nil || mark == h.prunedBefore && (!exposed || repeated) {
			return v.verdict, err
		}
		earlier = h
	}
}

func (v *verification) run(ctx context.Context, h *history) error {
	newest, err := v.archive.Point(ctx, time.Time{})
	if err != nil {
		return err
	}
	defer newest.Close()
	s := newest.state
	if v.archive.ID == "" {
		_ = v.note(damaged(LabelName, "the next backup replaces it"))
	}
	// These are by cluster and file. The names are those that the files had last.
	hit, names, blocks := s.newSet(), newTable(s, namesCodec), v.archive.newBlockTable(s.space)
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
		if err := v.checkIndex(ctx, h.needed(i), copies, blocks, func(l *line, x *index) {
			key := x.Cluster + fileKey(l.File)
			if l.Version != nil && l.Version.Description != nil {
				names.Put(key, l.Version.Description.AllNames())
			}
			if slices.ContainsFunc(l.Pieces, func(p piece) bool { return v.isDamaged(p.found) }) {
				hit.Add(key)
			}
		}); err != nil {
			return err
		}
	}
	v.verdict.Points, v.verdict.Damage = len(h.points()), append([]string{}, slices.Sorted(maps.Keys(v.damage))...)
	v.verdict.Lost, v.verdict.LostEarlier = []string{}, []string{}
	for key, f := range s.files.All() {
		if f.size < f.Size || len(v.unsound) > 0 && slices.ContainsFunc(s.whole(f).needed(), func(x extent) bool { return v.isDamaged(x.block) }) {
			v.verdict.Lost = append(v.verdict.Lost, f.names()...)
			hit.Delete(s.Cluster + key)
		}
	}
	for key := range hit.All() {
		last, _ := names.Get(key)
		v.verdict.LostEarlier = append(v.verdict.LostEarlier, last...)
	}
	slices.Sort(v.verdict.Lost)
	slices.Sort(v.verdict.LostEarlier)
	return newest.Err()
}

func (v *verification) isDamaged(b *block) bool {
	return b != nil && v.unsound[blockPlace{b.Pack, b.Offset}]
}

// note returns any error that is no damage.
func (v *verification) note(err error) error {
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	v.damage[err.Error()] = true
	return nil
}

// checkIndex checks the copies and all blocks, and visits each line once its blocks are checked.
func (v *verification) checkIndex(ctx context.Context, name indexName, copies int, blocks *blockTable, visit func(*line, *index)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer blocks.Clear()
	var sound *index
	for number := 1; number <= copies; number++ {
		switch x, err := v.archive.readCopy(ctx, name, number); {
		case v.note(err) != nil:
			return err
		case err != nil:
		case sound == nil:
			sound = x
			sound.beginParsing(ctx)
		default:
			x.sealed.Close()
		}
	}
	if sound == nil {
		return nil
	}
	return sound.eachBatch(blocks, func(lines []*line) error {
		err := eachAtOnce(blocksIn(lines), func(b *block) error { return v.checkBlock(ctx, b) })
		for _, l := range lines {
			visit(l, sound)
		}
		return err
	})
}

func (v *verification) checkBlock(ctx context.Context, b *block) (err error) {
	key := string(b.Pack) + numberKey(uint64(b.Offset))
	known := v.sound.Has(key)
	if !known {
		if _, err = v.archive.readBlock(ctx, b); err == nil {
			v.sound.Add(key)
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if err != nil {
		v.unsound[blockPlace{b.Pack, b.Offset}] = true
	}
	if v.verdict.Bytes += b.Length; !known {
		v.read += b.Length
		v.progress(v.read)
	}
	return v.note(err)
}
