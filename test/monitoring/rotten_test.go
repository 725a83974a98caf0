package monitoring_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/testcluster"
)

// QuarrySlabsUnreadable is sum(quarry_repair_unreadable_slabs) > 0.
func TestASlabThatNobodyCanReadCountsAsUnreadable(t *testing.T) {
	knownbug.Open(t, "lost-data-fires-no-unreadable-alert")
	for how, spoil := range map[string]func(path string, content []byte, at int) error{
		"every copy is emptied, as a control": func(path string, _ []byte, _ int) error { return os.Truncate(path, 0) },
		"every copy is damaged": func(path string, content []byte, at int) error {
			content[at]++
			return os.WriteFile(path, content, 0o600)
		},
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			cluster, data, copies := testcluster.Start(t, testcluster.Options{Shards: 2}), make([]byte, 4<<20), 0
			rand.Read(data)
			file := cluster.File(t, "precious")
			file.Put(data)
			time.Sleep(3 * time.Second) // The slab is sealed.
			for _, store := range cluster.Role("store") {
				paths, _ := filepath.Glob(filepath.Join(store.Dir, "slabs", "*.slab"))
				for _, path := range paths {
					content, _ := os.ReadFile(path)
					if at := bytes.Index(content, data[1000:1032]); at >= 0 && spoil(path, content, at) == nil {
						copies++
					}
				}
			}
			if copies != 3 {
				t.Skipf("%d copies were found", copies)
			}
			if answer, err := file.Gateway.Try(t.Context(), "GET", file.Path(), nil); err == nil && answer.Status == 200 {
				t.Skip("the file can still be read")
			}
			testcluster.Eventually(t, 75*time.Second, func() error {
				if seen := scrape(t, cluster); seen.sum("quarry_repair_unreadable_slabs") == 0 {
					return fmt.Errorf("a read has failed, and 0 slabs are unreadable and %v endangered", seen.sum("quarry_repair_endangered_slabs"))
				}
				return nil
			})
		})
	}
}
