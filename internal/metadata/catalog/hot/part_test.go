package hot

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/sidefile"
)

// savedRig is a rig with side files. list names them.
type savedRig struct {
	*rig
	t      *testing.T
	path   string
	folder *sidefile.Folder
	part   sidefile.Part
	list   []byte
}

func newSavedRig(t *testing.T) *savedRig {
	r := &savedRig{rig: newRig(Limits{Bytes: 1 << 30, Pages: 1000, Idle: time.Hour}), t: t, path: t.TempDir()}
	var err error
	if r.folder, r.part, err = r.open(&r.Table); err != nil {
		t.Fatal(err)
	}
	r.publish = func() { r.part.Commit() }
	return r
}

func (r *savedRig) open(table *Table) (folder *sidefile.Folder, part sidefile.Part, err error) {
	dir, err := disk.Open(r.path)
	if err == nil {
		folder, err = sidefile.Open(dir, 1, rand.Uint64, r.list)
	}
	if err == nil {
		r.t.Cleanup(func() { _ = folder.Close() })
		part, err = table.OpenPart(folder, 0)
	}
	return folder, part, err
}

func (r *savedRig) save(frozen sidefile.Save) {
	list, obsolete, err := r.folder.Save(frozen)
	if err = errors.Join(err, sidefile.Close(obsolete)); err != nil {
		r.t.Fatal(err)
	}
	r.list = list
}

func dump(r kv.Reader) (pairs []string) {
	r.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		pairs = append(pairs, string(key), string(value))
		return true
	})
	return pairs
}

func TestAnImageHasTheFilesAsTheyWereFrozen(t *testing.T) {
	r := newSavedRig(t)
	for range 300 { // That takes several blocks.
		r.commit(nil, 1, 2, 3)
	}
	frozen, stored, want := r.part.Freeze(), r.store.NewSnapshot(), dump(r.model)
	r.commit(nil, 1, 4)
	r.Limits.Bytes = 0
	r.commit(nil, 2, 4)
	r.save(frozen)
	_, restarted, err := r.open(&Table{})
	if err != nil || !slices.Equal(dump(restarted.Over(stored)), want) {
		t.Fatalf("the restarted table differs (%v)", err)
	}
}

func TestATableIsSavedOnlyIfItHasChangedAndHasFiles(t *testing.T) {
	r := newSavedRig(t)
	r.commit(nil, 1)
	r.commit(nil, 1)
	r.save(r.part.Freeze())
	first := string(r.list)
	r.commit(nil)
	if r.save(r.part.Freeze()); first == "" || string(r.list) != first {
		t.Fatalf("an unchanged table had the files %s, and now has %s", first, r.list)
	}
	r.now += 2 * int64(time.Hour)
	r.commit(nil)
	if r.save(r.part.Freeze()); r.list != nil || !slices.Equal(dump(r.store), dump(r.model)) {
		t.Fatalf("a cold table has the files %s, or the store lacks something", r.list)
	}
}

func TestADamagedImageIsNoSmallerTable(t *testing.T) {
	r := newSavedRig(t)
	for range 300 {
		r.commit(nil, 1, 2, 3)
	}
	r.save(r.part.Freeze())
	paths, _ := filepath.Glob(filepath.Join(r.path, "*"))
	sound, _ := os.ReadFile(paths[0])
	flipped := slices.Clone(sound)
	flipped[len(sound)-100] ^= 1
	for _, damaged := range [][]byte{sound[:len(sound)/3], flipped, make([]byte, len(sound)), {}, nil} {
		err := os.WriteFile(paths[0], damaged, 0o600)
		if damaged == nil {
			err = os.Remove(paths[0])
		}
		if _, _, opening := r.open(&Table{}); err != nil || !errors.Is(opening, sidefile.ErrDamaged) {
			t.Errorf("%d bytes in place of an image give %v (%v)", len(damaged), opening, err)
		}
	}
}
