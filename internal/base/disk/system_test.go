package disk

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestDirKeepsItsContract(t *testing.T) {
	path := filepath.Join(t.TempDir(), "deep", "er")
	dir := must(Open(path))
	must(Open(filepath.Join(path, "subdirectory")))
	err := errors.Join(must(dir.Create("c")).Close(), must(dir.Create("b")).Close(), dir.Rename("c", "a"), dir.Sync())
	if names := must(dir.List()); err != nil || !slices.Equal(names, []string{"a", "b"}) {
		t.Errorf("got %v and %v", names, err)
	}
	if _, err := dir.Create("a"); !errors.Is(err, fs.ErrExist) {
		t.Errorf("creating a file twice gave %v", err)
	}
	if _, err := dir.Open("c"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("opening a missing file gave %v", err)
	}
	if space := must(dir.Space()); space.FreeBytes <= 0 || space.FreeBytes > space.TotalBytes {
		t.Errorf("the space is %+v", space)
	}
	if _, err := Open(filepath.Join(path, "a")); err == nil {
		t.Error("a file opened as a directory")
	}
}

func TestPunchZeroesARangeAndKeepsTheSize(t *testing.T) {
	for name, punch := range map[string]func(systemFile, int64, int64) error{
		"hole": systemFile.Punch, "fallback": systemFile.writeZeros,
	} {
		path := t.TempDir()
		file, _ := must(must(Open(path)).Create("a")).(systemFile)
		want := bytes.Repeat([]byte{1}, 3<<20)
		must(file.WriteAt(want, 0))
		clear(want[100 : 2<<20+107])
		clear(want[len(want)-5:])
		err := errors.Join(punch(file, 100, 2<<20+7), punch(file, 3<<20-5, 1000), punch(file, 3, 0), file.Sync(), file.Close())
		if err != nil || !bytes.Equal(must(os.ReadFile(filepath.Join(path, "a"))), want) {
			t.Errorf("%s left the wrong bytes; error %v", name, err)
		}
	}
}

func TestLockAdmitsOneHolder(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new")
	first := must(Lock(path))
	if _, err := Lock(path); !errors.Is(err, ErrLocked) {
		t.Errorf("a second lock gave %v", err)
	}
	if err := errors.Join(first.Close(), must(Lock(path)).Close()); err != nil {
		t.Error(err)
	}
}
