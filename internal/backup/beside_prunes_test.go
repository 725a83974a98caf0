package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"filippo.io/age"

	"fernhill.example/quarry/internal/backup/store"
	"fernhill.example/quarry/internal/localtree"
	"fernhill.example/quarry/internal/restore"
)

// watchedReads has something happen before each read, one at a time.
type watchedReads struct {
	store.Store
	mu     sync.Mutex
	happen func(name string, offset int64)
}

func (s *watchedReads) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.happen(name, offset)
	return s.Store.Get(ctx, name, offset, length)
}

func TestAVerificationBesidePrunesReadsEachBlockOnce(t *testing.T) {
	for _, harmed := range []bool{false, true} {
		w, archived, reads, day := newWorld(t), map[string]string{}, map[string]int{}, 0
		for _, last := range "abcdefghijklmnopqrst" {
			archived["x/"+string(last)] = "archived"
		}
		must(t, w.round(w.resume(), archived))
		packs, _ := w.store.List(t.Context(), packFolder)
		if harmed {
			delete(w.store.objects, packFolder+"/"+packs[0])
		}
		nextDay := func() {
			files := maps.Clone(archived)
			day++
			files[fmt.Sprint("x/", day%10)] = "log"
			must(t, w.round(w.resume(), files))
			must(t, w.prune(w.store, Retention{Last: 2}))
		}
		nextDay()
		verdict, err := w.archive(&watchedReads{Store: w.store, happen: func(name string, _ int64) {
			if _, there := w.store.objects[name]; there && strings.HasPrefix(name, packFolder) {
				if reads[name]++; len(reads)%5 == 0 && day < 20 {
					nextDay()
				}
			}
		}}).Verify(t.Context(), func(int64) {})
		if err != nil || len(verdict.Damage) != len(verdict.Lost) || (len(verdict.Lost) == 1) != harmed || day < 3 {
			t.Errorf("after %d days: %+v, %v", day, verdict, err)
		}
		for name, count := range reads {
			if count > 1 {
				t.Fatalf("%s was read %d times", name, count)
			}
		}
	}
}

func TestABaseThatAnotherPruneReplacesAtAnyMomentIsSound(t *testing.T) {
	identity, err := age.GenerateHybridIdentity()
	must(t, err)
	w := newWorld(t)
	w.key, err = ParseKey([]byte(identity.String()))
	must(t, err)
	must(t, w.round(w.resume(), firstFiles))
	must(t, w.round(w.resume(), secondFiles))
	unpruned := maps.Clone(w.store.objects)
	must(t, w.prune(w.store, Retention{}))
	slower := w.store.objects
	w.store.objects = unpruned
	must(t, w.prune(w.store, Retention{}))
	quicker, base := w.store.objects, indexName{id: w.resume().head.id, kind: baseKind}
	for moment, reads := 0, 1; moment < reads; moment++ {
		w.store.objects, reads = quicker, 0
		a := w.archive(&watchedReads{Store: w.store, happen: func(string, int64) {
			if reads++; reads > moment {
				w.store.objects = slower
			}
		}})
		a.tableBytes = 1800
		x, err := a.readCopy(t.Context(), base, 1)
		must(t, err)
		x.sealed.Close()
	}
}

func TestTheLostBaseOfAnyForkIsDamage(t *testing.T) {
	for lost := range 2 {
		w, slow := forked(t)
		other := w.resume()
		must(t, w.round(slow, slowFiles))
		heads := []id{other.head.id, slow.head.id}
		must(t, w.round(other, secondFiles))
		must(t, w.prune(w.store, Retention{Last: 3}))
		must(t, w.archive(w.store).deleteIndex(t.Context(), indexName{id: heads[lost], kind: baseKind}))
		verdict, err := w.archive(w.store).Verify(t.Context(), func(int64) {})
		if err != nil || verdict.Points != 3 || len(verdict.Damage) != indexCopies || !strings.Contains(verdict.Damage[0], string(heads[lost])+"_base") {
			t.Errorf("%+v, %v", verdict, err)
		}
		before := len(w.store.objects)
		if err := w.prune(w.store, Retention{Last: 3}); !errors.Is(err, ErrDamaged) || len(w.store.objects) != before {
			t.Errorf("a prune ended with %v", err)
		}
	}
}

func TestAPruneAtAnyMomentOfAListingLeavesAPoint(t *testing.T) {
	atEachCall(t, func(w *world, _ *chain, interrupt func(func()) *interrupted) {
		points, err := w.archive(interrupt(func() {
			must(t, w.round(w.resume(), lastFiles))
			must(t, w.prune(w.store, Retention{}))
		})).Points(t.Context())
		if unlessStartingOver(t, err); err == nil && len(points) == 0 {
			t.Error("it has no point")
		}
	})
}

func TestARestoreOfAPointThatIsPrunedMeanwhileReportsNoDamage(t *testing.T) {
	w := newWorld(t)
	must(t, w.round(w.resume(), firstFiles))
	p, _, _ := w.read(time.Time{})
	must(t, w.round(w.resume(), secondFiles))
	must(t, w.prune(w.store, Retention{}))
	tree, err := localtree.Open(t.TempDir())
	must(t, err)
	if err := p.Select("").Restore(t.Context(), restore.IntoFolder(tree, restore.Keep), func(int64) {}, func(restore.Outcome) {}); !errors.Is(err, ErrNoPoint) {
		t.Errorf("it ended with %v", err)
	}
	must(t, tree.Close())
}

func TestAPruneDeletesWhatKilledProgramsHaveLeft(t *testing.T) {
	w := newWorld(t)
	c := w.resume()
	must(t, w.round(c, firstFiles))
	old := c.head.object(1) + store.Partial + "1"
	must(t, w.round(c, secondFiles))
	young := c.head.object(2) + store.Partial + "1"
	w.store.objects[old], w.store.objects[young] = []byte("old"), []byte("young")
	must(t, w.prune(w.store, Retention{}))
	if w.store.objects[old] != nil || w.store.objects[young] == nil {
		t.Errorf("it has left %q and %q", w.store.objects[old], w.store.objects[young])
	}
}
