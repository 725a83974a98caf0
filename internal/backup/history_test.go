package backup

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/backup/store"
	"fernhill.example/quarry/internal/localtree"
	"fernhill.example/quarry/internal/restore"
)

// countedReads counts the reads of whole objects and of blocks.
type countedReads struct {
	store.Store
	objects, blocks *atomic.Int64
}

func (c countedReads) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if strings.HasPrefix(name, packFolder) {
		c.blocks.Add(1)
	} else if length != 1 { // That only asks whether it is there.
		c.objects.Add(1)
	}
	return c.Store.Get(ctx, name, offset, length)
}

func record(file, round int) string { return fmt.Sprintf("%10d %10d\n", file, round) }

// grow appends a record to each of some logs in each round.
func (w *world) grow(c *chain, files, from, to int) {
	for round := from; round < to; round++ {
		group, ctx := errgroup.WithContext(w.t.Context())
		p := packer{uploads: &uploads{c, group, ctx}}
		for file := 1; file <= files; file++ {
			text := record(file, round)
			size, err := p.copy(uint64(file), 0, int64(round*len(text)), int64((round+1)*len(text)), strings.NewReader(text))
			must(w.t, err)
			v := &version{Size: size, Modified: w.now()}
			if p.lineOf(uint64(file), 0).Version = v; round == 0 {
				v.Stamp, v.Description = 1, &client.Description{Names: []string{fmt.Sprint("logs/", file)}}
			}
		}
		p.flush()
		must(w.t, group.Wait())
		must(w.t, c.save(w.t.Context(), pointKind, header{Cluster: "test"}))
	}
}

func TestLogsOfManyRoundsReadEachBlockOnce(t *testing.T) {
	const files, rounds = 20, 2 * cachedBlocks
	w := newWorld(t)
	w.grow(w.resume(), files, 0, rounds)
	reads := countedReads{w.store, new(atomic.Int64), new(atomic.Int64)}
	p, err := w.archive(reads).Point(t.Context(), time.Time{})
	must(t, err)
	restored := restoreAll(t, p)
	for file := 1; file <= files; file++ {
		var want strings.Builder
		for round := range rounds {
			want.WriteString(record(file, round))
		}
		if restored[fmt.Sprint("logs/", file)] != want.String() {
			t.Errorf("file %d differs", file)
		}
	}
	if reads.blocks.Load() != rounds {
		t.Errorf("%d blocks were read %d times", rounds, reads.blocks.Load())
	}
}

func TestDamageInAWindowCostsOnlyItsFiles(t *testing.T) {
	sound, broken := &block{Size: 3, number: 1}, &block{Size: 3, number: 2}
	g := gathering{windowBytes: 50} // The files straddle its windows.
	var files [][]extent
	for file := range int64(3) {
		var extents []extent
		for i := range int64(2 * fewPieces) {
			extents = append(extents, extent{i, 1, file, sound})
		}
		if file == 1 {
			extents[5].block = broken
		}
		files = append(files, g.gather(extents))
	}
	blocks := newBlockCache(func(b *block) ([]byte, error) {
		if b == broken {
			return nil, ErrDamaged
		}
		return []byte("abc"), nil
	})
	for file, extents := range files {
		content, err := io.ReadAll(blocks.open(extents))
		if (err != nil) != (file == 1) || err == nil && string(content) != strings.Repeat("abc"[file:file+1], 2*fewPieces) {
			t.Errorf("file %d has %q: %v", file, content, err)
		}
	}
}

func TestAStartReadsOnlyTheIndexesSinceASummary(t *testing.T) {
	w := newWorld(t)
	c := w.resume()
	w.grow(c, 3, 0, 50)
	must(t, c.writeSummary(t.Context()))
	summary := indexName{id: c.head.id, kind: summaryKind}.object(1)
	w.grow(c, 3, 50, 52)
	indexes, _ := w.store.List(t.Context(), indexFolder)
	for _, wantReads := range []int64{3, 3 + int64(len(indexes)/indexCopies)} {
		reads := countedReads{w.store, new(atomic.Int64), new(atomic.Int64)}
		h, err := w.archive(reads).readHistory(t.Context())
		must(t, err)
		resumed, err := w.archive(reads).resume(t.Context(), h, func(err error) { t.Error(err) })
		must(t, err)
		same := func(a, b *file) bool {
			return a.size == b.size && a.Size == b.Size && a.Stamp == b.Stamp && a.Modified.Equal(b.Modified) && a.names()[0] == b.names()[0]
		}
		if reads.objects.Load() != wantReads || resumed.head != c.head || resumed.state.Cluster != "test" || !maps.EqualFunc(maps.Collect(resumed.state.files.All()), maps.Collect(c.state.files.All()), same) {
			t.Errorf("after %d reads it goes on from %v with %v", reads.objects.Load(), resumed.head, maps.Collect(resumed.state.files.All()))
		}
		w.store.objects[summary] = []byte("damaged")
	}
	must(t, w.prune(w.store, Retention{}))
	if w.store.objects[summary] != nil {
		t.Error("a prune has left an old summary")
	}
}

func restoreAll(t testing.TB, p *Point) map[string]string {
	folder, files := t.TempDir(), map[string]string{}
	tree, err := localtree.Open(folder)
	must(t, err)
	must(t, p.Select("").Restore(t.Context(), restore.IntoFolder(tree, restore.Keep), func(int64) {}, func(o restore.Outcome) {
		content, _ := os.ReadFile(filepath.Join(folder, o.Name))
		files[o.Name] = string(content)
	}))
	must(t, tree.Close())
	return files
}

// BenchmarkReadingIndexes is what a restore or a prune pays for each round in which a file has grown.
func BenchmarkReadingIndexes(b *testing.B) {
	const files, rounds = 20_000, 50
	w := newWorld(b)
	w.grow(w.resume(), files, 0, rounds)
	for b.Loop() {
		_, err := w.archive(w.store).Point(b.Context(), time.Time{})
		must(b, err)
	}
	b.ReportMetric(float64(b.N*files*rounds)/b.Elapsed().Seconds(), "lines/s")
}
