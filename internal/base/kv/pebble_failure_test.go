package kv_test

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/kv"
)

// Pebble flushes on a goroutine of its own, so the store runs in a child process. To
// remove its folder makes the next file fail as a full disk would, and needs no right to mount.
func TestAFlushThatFailsEndsTheProcess(t *testing.T) {
	const variable = "QUARRY_TEST_DOOMED_STORE"
	if path := os.Getenv(variable); path != "" {
		store, err := kv.OpenPebble(path, func([]byte) []byte { return nil }, budget.NoLimit, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		batch := store.NewBatch()
		batch.Set([]byte("key"), []byte("value"))
		batch.Commit()
		if err := os.RemoveAll(path); err != nil {
			t.Fatal(err)
		}
		store.Flush()
		return
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"="+t.TempDir())
	if output, err := child.CombinedOutput(); err == nil || !strings.Contains(string(output), "the key-value store failed") {
		t.Fatalf("the process ended with %v: %.500s", err, output)
	}
}
