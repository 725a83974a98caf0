package offheap

import (
	"os"
	"runtime"
	"strings"
	"testing"
)

func TestTablesBeyondAPoolsBytesLieInFiles(t *testing.T) {
	const words, inMemory = leastBytes / 4, 3
	dir := t.TempDir()
	if _, err := mapTemporaryFile(t.TempDir(), leastBytes); err != nil {
		t.Skip("this file system has no files without names:", err)
	}
	inFiles := func() int {
		mappings, err := os.ReadFile("/proc/self/maps")
		if err != nil {
			t.Fatal(err)
		}
		return strings.Count(string(mappings), dir+"/")
	}
	pool := NewPool(inMemory*leastBytes, dir)
	var tables []*Words
	for i := range 2 * inMemory {
		table := pool.NewWords(words)
		if tables = append(tables, table); len(table.All) != words || table.All[words-1] != 0 || inFiles() != max(i+1-inMemory, 0) {
			t.Fatalf("with table %d, %d lie in files", i, inFiles())
		}
		table.All[words-1] = 1
	}
	for runtime.KeepAlive(tables); inFiles() > 0 || pool.freeBytes.Load() < inMemory*leastBytes; {
		runtime.GC() // The test's timeout ends it if the tables are never freed.
	}
}
