package scratch

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var texts = Codec[string]{
	Weigh:  func(text string) int { return len(text) },
	Append: func(to []byte, text string) ([]byte, error) { return append(to, text...), nil },
	Decode: func(encoded []byte) (string, error) { return string(encoded), nil },
}

func temporaryFolder(t *testing.T) (entries func() int) {
	folder := t.TempDir()
	t.Setenv("TMPDIR", folder)
	return func() int {
		all, _ := os.ReadDir(folder)
		return len(all)
	}
}

func TestATableIsASortedMap(t *testing.T) {
	entries := temporaryFolder(t)
	for seed, limit := range []int{1500, 3000, 6000, 1 << 20} {
		random, space, model := rand.New(rand.NewPCG(uint64(seed), 0)), new(Space), map[string]string{}
		table := NewTable(space, limit, texts)
		someKey := func(longest int) (key string) {
			for range random.IntN(longest + 1) {
				key += "\x00ab\xff"[random.IntN(4):][:1]
			}
			return "k" + key
		}
		for step := range 1500 {
			switch key := someKey(4); random.IntN(10) {
			case 0, 1, 2, 3:
				model[key] = strings.Repeat(fmt.Sprint(step), random.IntN(3))
				table.Put(key, model[key])
			case 4, 5:
				delete(model, key)
				table.Delete(key)
			case 6, 7, 8:
				want, there := model[key]
				if got, found := table.Get(key); got != want || found != there {
					t.Fatalf("seed %d, step %d: %q has %q, %v, not %q, %v", seed, step, key, got, found, want, there)
				}
			default:
				prefix, before := []string{"", someKey(2), someKey(2)}[step%3], maps.Clone(model)
				want := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(key string) bool { return !strings.HasPrefix(key, prefix) })
				var got []string
				for key, value := range table.Within(prefix) {
					if got = append(got, key); value != before[key] {
						t.Fatalf("seed %d, step %d: %q has %q, not %q", seed, step, key, value, before[key])
					}
					if other := someKey(4); random.IntN(20) == 0 {
						model[other] = "meanwhile"
						table.Put(other, model[other])
					}
				}
				if !slices.Equal(got, want) {
					t.Fatalf("seed %d, step %d: %q has %q, not %q", seed, step, prefix, got, want)
				}
			}
		}
		if spilled := entries() > 0; spilled != (limit < 1<<20) || space.Err() != nil {
			t.Errorf("with a limit of %d it has %d folders, and %v", limit, entries(), space.Err())
		}
		if space.Close(); entries() != 0 {
			t.Error("a folder is left")
		}
	}
}

func TestOnlyTheFoldersOfEndedProgramsAreRemoved(t *testing.T) {
	entries, space := temporaryFolder(t), new(Space)
	defer space.Close()
	for _, name := range []string{"quarry-scratch-1", "other"} {
		if err := os.MkdirAll(filepath.Join(os.TempDir(), name, "inside"), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	first, second := NewSet(space, 0), NewSet(space, 0)
	first.Add("a")
	second.Add("b")
	first.Add("c")
	if _, err := os.Stat(filepath.Join(os.TempDir(), "quarry-scratch-1")); err == nil || entries() != 3 || !first.Has("a") || space.Err() != nil {
		t.Errorf("there are %d folders, and %v", entries(), space.Err())
	}
}

func TestAFailureOfTheFolderIsReported(t *testing.T) {
	temporaryFolder(t)
	space, spool := new(Space), NewSpool(0)
	defer space.Close()
	set := NewSet(space, 0)
	set.Add("a")
	if err := os.Rename(os.TempDir(), filepath.Join(t.TempDir(), "away")); err != nil {
		t.Fatal(err)
	}
	set.Add("b")
	if _, err := spool.Write([]byte("b")); !errors.Is(err, ErrFailed) || !errors.Is(space.Err(), ErrFailed) {
		t.Errorf("the spool says %v, and the space %v", err, space.Err())
	}
}

func TestASpoolKeepsItsBytesUnderNoName(t *testing.T) {
	entries, spool, want := temporaryFolder(t), NewSpool(10), ""
	defer spool.Close()
	for _, more := range []string{"", "12345", "67890", "a", "bcdefghijklmnop"} {
		_, err := spool.Write([]byte(more))
		got, readErr := io.ReadAll(spool.Reader())
		_, inMemory := spool.Bytes()
		if want += more; string(got) != want || inMemory != (len(want) <= 10) || errors.Join(err, readErr) != nil || entries() != 0 {
			t.Errorf("it has %q, not %q: %v, %v", got, want, err, readErr)
		}
	}
}
