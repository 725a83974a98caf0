package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"filippo.io/age"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/backup/scratch"
	"fernhill.example/quarry/internal/localtree"
	"fernhill.example/quarry/internal/restore"
)

// tinyTableBytes has room for about ten files, and for no index.
const tinyTableBytes = 2000

func newSpillingJob(t *testing.T, seed uint64) (*world, *source, *Job) {
	t.Setenv("TMPDIR", t.TempDir())
	w, s := newWorld(t), &source{random: rand.New(rand.NewPCG(seed, 0)), files: map[uint64]modelFile{}}
	w.tableBytes = tinyTableBytes
	c, err := client.New(client.Cluster{Gateways: []string{"http://source.invalid"}, Token: "test"}, client.Options{Transport: s})
	must(t, err)
	job := &Job{Archive: w.archive(w.store), Client: c, Warn: func(err error) { t.Error(err) }}
	t.Cleanup(job.Close)
	for range 50 {
		s.change()
	}
	return w, s, job
}

// restored also returns all else that a restore is told of each file.
func restored(t *testing.T, a *Archive, at time.Time) (files map[string]restoredFile, details []any) {
	t.Helper()
	p, err := a.Point(t.Context(), at)
	must(t, err)
	defer p.Close()
	files, blocks := map[string]restoredFile{}, newBlockCache(func(b *block) ([]byte, error) { return a.readBlock(t.Context(), b) })
	for f := range p.Select("").readable() {
		content, err := io.ReadAll(f.open(blocks))
		must(t, err)
		for _, name := range f.names {
			files[name] = restoredFile{f.id, string(content), f.Description.Tags["stamp"], f.Modified.Unix()}
		}
		details = append(details, f.version, f.times, f.rewrite)
	}
	must(t, errors.Join(append(p.Damage, p.Err())...))
	return files, details
}

func TestABackupThatSpillsHasTheFilesOfItsSource(t *testing.T) {
	for seed := range uint64(2) {
		if seed > 0 && testing.Short() {
			break
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, s, job := newSpillingJob(t, seed)
			if seed%2 == 1 {
				identity, err := age.GenerateHybridIdentity()
				must(t, err)
				w.key, err = ParseKey([]byte(identity.String()))
				must(t, err)
				job.Archive = w.archive(w.store)
			}
			const log = 1<<40 | 1
			s.files[log] = modelFile{names: []string{"b/log"}}
			points := map[time.Time]map[string]restoredFile{}
			for round := range 2 * fewPieces {
				for range s.random.IntN(25) {
					s.change()
				}
				s.append(log)
				if s.stale = s.random.IntN(4) == 0; round%3 == 1 {
					busyRound(t, s, job)
					continue
				}
				summary, err := job.Round(t.Context())
				if must(t, err); summary.Files != int64(len(s.files)) {
					t.Fatalf("round %d has %d files of %d", round, summary.Files, len(s.files))
				}
				points[summary.Point] = s.byName()
				switch s.random.IntN(8) {
				case 0:
					must(t, job.chain.writeSummary(t.Context()))
					fallthrough
				case 1:
					job.Close()
				case 2:
					wantPoints(t, w, points)
					must(t, w.prune(w.store, Retention{}))
					points = map[time.Time]map[string]restoredFile{summary.Point: s.byName()}
				}
			}
			wantPoints(t, w, points)
			if verdict, err := job.Archive.Verify(t.Context(), func(int64) {}); err != nil || len(verdict.Damage)+len(verdict.Lost)+len(verdict.LostEarlier) > 0 {
				t.Errorf("%+v, %v", verdict, err)
			}
			job.Close()
			if left, _ := os.ReadDir(os.TempDir()); len(left) > 0 {
				t.Errorf("%v are left", left)
			}
		})
	}
}

// busyRound changes the source once, before any of the round's requests. A name that has a file before and after must have one of the two.
func busyRound(t *testing.T, s *source, job *Job) {
	before, requestsLeft := s.byName(), s.random.IntN(16)
	s.meanwhile = func() {
		if requestsLeft--; requestsLeft == -1 {
			s.change()
		}
	}
	summary, err := job.Round(t.Context())
	must(t, err)
	s.meanwhile = nil
	files, _ := restored(t, job.Archive, summary.Point)
	for name, after := range s.byName() {
		if earlier, there := before[name]; there && files[name] != earlier && files[name] != after {
			t.Fatalf("%s has the file %d, and not %d or %d as they were", name, files[name].id, earlier.id, after.id)
		}
	}
}

func wantPoints(t *testing.T, w *world, points map[time.Time]map[string]restoredFile) {
	roomy := w.archive(w.store)
	roomy.tableBytes = tableBytes
	for at, want := range points {
		files, details := restored(t, w.archive(w.store), at)
		if !maps.Equal(files, want) {
			t.Fatalf("the point %v differs. It has %q, and should have %q", at, slices.Sorted(maps.Keys(files)), slices.Sorted(maps.Keys(want)))
		}
		if _, inMemory := restored(t, roomy, at); !reflect.DeepEqual(details, inMemory) {
			t.Fatalf("spilling changes the point %v from %v to %v", at, inMemory, details)
		}
	}
}

// Rounds leave few drafts and shared names, so these lines are made up. Each piece is one byte, whose block is its value.
func TestSpilledLinesAddUpAsInAModel(t *testing.T) {
	type model struct {
		name, stored, draft string
		rewrite             uint64
		seen                int
	}
	w, s, _ := newSpillingJob(t, 1)
	c, files := w.resume(), map[uint64]*model{}
	defer c.state.close()
	blocks, err := (&uploads{chain: c, ctx: t.Context()}).store(append(packBuffers.Get().(*packBuffer)[:0], "0123456789"...), 1)
	must(t, err)
	for step := 1; step <= 1000; step++ {
		id := uint64(1+s.random.IntN(8))<<shardBits | uint64(1+s.random.IntN(4))
		files[id] = cmp.Or(files[id], new(model))
		f, l, digit := files[id], line{File: id}, s.random.IntN(10)
		next, grown := piece{Length: 1, Block: digit + 1}, &f.stored
		if l.Rewrite = f.rewrite; f.draft != "" || f.name != "" && s.random.IntN(6) == 0 {
			if l.Rewrite, grown = f.rewrite+1, &f.draft; f.draft == "" {
				f.draft = f.stored[:1+s.random.IntN(len(f.stored))]
				l.Pieces = []piece{{Length: int64(len(f.draft)), Earlier: new(f.rewrite)}}
			}
		}
		next.Offset, *grown = int64(len(*grown)), *grown+fmt.Sprint(digit)
		switch l.Pieces = append(l.Pieces, next); {
		case s.random.IntN(40) == 0:
			l = line{File: id, Gone: true}
			delete(files, id)
		case f.draft == "" || s.random.IntN(5) == 0:
			l.Version = &version{Size: int64(len(*grown))}
			if f.name == "" || s.random.IntN(4) == 0 {
				f.name = fmt.Sprint("b/", s.random.IntN(30))
				l.Version.Description = &client.Description{Names: []string{f.name}}
			}
			*f = model{name: f.name, stored: *grown, rewrite: l.Rewrite, seen: step}
		}
		if must(t, c.add(t.Context(), append(slices.Clone(blocks), l)...)); step%250 != 0 {
			continue
		}
		must(t, c.save(t.Context(), pointKind, header{Cluster: "test"}))
		if step%500 == 0 {
			must(t, w.prune(w.store, Retention{}))
		}
		want := map[string]string{}
		for id, f := range files {
			name := f.name
			for _, other := range files {
				if other.name == f.name && other.seen > f.seen {
					name = fmt.Sprintf("%s.~%d~", f.name, id)
				}
			}
			want[name] = f.stored
		}
		if _, got, _ := w.read(time.Time{}); !maps.Equal(got, want) {
			t.Fatalf("after %d lines it has %v, not %v", step, got, want)
		}
	}
}

func TestAFailedTemporaryFolderYieldsNoPointAndNoRestore(t *testing.T) {
	w, s, job := newSpillingJob(t, 0)
	first, err := job.Round(t.Context())
	must(t, err)
	point, err := job.Archive.Point(t.Context(), time.Time{})
	must(t, err)
	defer point.Close()
	tree, err := localtree.Open(t.TempDir())
	must(t, err)
	defer tree.Close()
	must(t, os.Rename(os.TempDir(), filepath.Join(t.TempDir(), "away")))
	for range 50 {
		s.change()
	}
	_, roundErr := job.Round(t.Context())
	point.state.outdate() // That writes to the folder.
	restoreErr := point.Select("").Restore(t.Context(), restore.IntoFolder(tree, restore.Keep), func(int64) {}, func(o restore.Outcome) { t.Error(o) })
	_, verifyErr := job.Archive.Verify(t.Context(), func(int64) {})
	for _, err := range []error{roundErr, restoreErr, verifyErr, w.prune(w.store, Retention{})} {
		if !errors.Is(err, scratch.ErrFailed) || errors.Is(err, ErrDamaged) {
			t.Errorf("it ended with %v", err)
		}
	}
	if points, _ := job.Archive.Points(t.Context()); !slices.Equal(points, []time.Time{first.Point}) {
		t.Errorf("it has the points %v", points)
	}
	must(t, os.Mkdir(os.TempDir(), 0o700))
	next, err := job.Round(t.Context())
	must(t, err)
	wantPoints(t, w, map[time.Time]map[string]restoredFile{next.Point: s.byName()})
}
