package kv_test

import (
	"context"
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

// Pebble may meet the damage on a goroutine of its own, so the store runs in a child process.
func TestADamagedTableEndsTheProcessWithAdvice(t *testing.T) {
	const variable = "QUARRY_TEST_DAMAGED_STORE"
	open := func(path string) kv.Store {
		store, err := kv.OpenPebble(path, func([]byte) []byte { return nil }, budget.NoLimit, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		return store
	}
	if path := os.Getenv(variable); path != "" {
		open(path).Get([]byte("key"), func([]byte) {})
		return
	}
	path := t.TempDir()
	store := open(path)
	batch := store.NewBatch()
	batch.Set([]byte("key"), []byte("value"))
	batch.Commit()
	store.Flush()
	tables, _ := filepath.Glob(filepath.Join(path, "*.sst"))
	if err := store.Close(); err != nil || len(tables) != 1 {
		t.Fatalf("the tables are %v: %v", tables, err)
	}
	content, err := os.ReadFile(tables[0])
	if err != nil {
		t.Fatal(err)
	}
	content[4] ^= 1
	if err := os.WriteFile(tables[0], content, 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"="+path)
	if output, err := child.CombinedOutput(); err == nil || !strings.Contains(string(output), "on an empty folder") {
		t.Fatalf("the process ended with %v: %.500s", err, output)
	}
}
