package scratch

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestNoKeyOrValueIsOnTheDisk(t *testing.T) {
	temporaryFolder(t)
	space, secrets := new(Space), map[string]string{}
	defer space.Close()
	table := NewTable(space, 5000, texts)
	for range 200 {
		key, value := rand.Text(), rand.Text()
		secrets[key] = value
		table.Put(key, value)
	}
	table.Settle()
	var stored []byte
	paths, _ := filepath.Glob(filepath.Join(os.TempDir(), "*", "*"))
	for _, path := range paths {
		content, _ := os.ReadFile(path) // Pebble may have deleted it since.
		stored = append(stored, content...)
	}
	for key, value := range secrets {
		if got, _ := table.Get(key); got != value || len(stored) == 0 {
			t.Fatalf("%s has %q in %d bytes: %v", key, got, len(stored), space.Err())
		} else if bytes.Contains(stored, []byte(key[10:])) || bytes.Contains(stored, []byte(value[10:])) {
			t.Fatalf("the disk has %s or %s", key, value)
		}
	}
}

func TestOnlyAFullDiskShowsThroughAFailure(t *testing.T) {
	if !errors.Is(failure(syscall.ENOSPC), syscall.ENOSPC) || errors.Is(failure(syscall.ENOENT), fs.ErrNotExist) {
		t.Error("it is the other way round")
	}
}

func BenchmarkASpilledTable(b *testing.B) {
	keys := make([]string, 200_000)
	for i := range keys {
		keys[i] = rand.Text()
	}
	for b.Loop() {
		space := new(Space)
		table := NewTable(space, 4<<20, texts)
		for _, key := range keys {
			table.Put(key, key)
		}
		for _, key := range keys {
			table.Get(key)
		}
		space.Close()
	}
}
