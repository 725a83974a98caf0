package kv_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/kv"
)

// Pebble flushes on a goroutine of its own, so the store runs in a child process.
func TestAStoreEndsRatherThanUseAFolderThatTookThePlaceOfItsOwn(t *testing.T) {
	const variable = "QUARRY_TEST_COVERED_STORE"
	open := func(path string) kv.Store {
		store, err := kv.OpenPebble(path, func([]byte) []byte { return nil }, budget.NoLimit, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		return store
	}
	if path := os.Getenv(variable); path != "" {
		store := open(path)
		save := func(key string) {
			batch := store.NewBatch()
			batch.Set([]byte(key), []byte("value"))
			batch.Commit()
			store.Flush()
		}
		save("before")
		if err := errors.Join(os.Rename(path, path+".own"), os.Mkdir(path, 0o700)); err != nil {
			t.Fatal(err)
		}
		save("after")
		return
	}
	path := filepath.Join(t.TempDir(), "state")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"="+path)
	if output, err := child.CombinedOutput(); err == nil || !strings.Contains(string(output), "another folder has taken the place") {
		t.Errorf("the process ended with %v: %.500s", err, output)
	}
	if found, err := os.ReadDir(path); err != nil || len(found) > 0 {
		t.Errorf("the other folder has %v: %v", found, err)
	}
	store := open(path + ".own")
	defer store.Close()
	if !store.Get([]byte("before"), func([]byte) {}) {
		t.Error("the store's own folder has lost a key")
	}
}
