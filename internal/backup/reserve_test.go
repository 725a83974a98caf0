package backup

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"fernhill.example/quarry/internal/backup/store"
)

// fullFolder has only the room that deletions have made.
type fullFolder struct {
	store.Folder
	room atomic.Int64
}

func (f *fullFolder) Put(ctx context.Context, name string, content []byte) error {
	if int64(len(content)) > f.room.Load() {
		return syscall.ENOSPC
	}
	f.room.Add(-int64(len(content)))
	return f.Folder.Put(ctx, name, content)
}

func (f *fullFolder) Delete(ctx context.Context, name string) error {
	if info, err := os.Stat(filepath.Join(f.String(), name)); err == nil {
		f.room.Add(info.Size())
	}
	return f.Folder.Delete(ctx, name)
}

func TestAFullFolderCanBePruned(t *testing.T) {
	w, folder := newWorld(t), store.Folder(t.TempDir())
	a, err := OpenOrCreate(t.Context(), folder, nil)
	must(t, err)
	a.now = w.now
	c := a.beginChain(&history{})
	c.state.Cluster = "test"
	for range 2 {
		noise := make([]byte, 2*reserveSlack)
		_, _ = rand.Read(noise)
		must(t, w.round(c, map[string]string{fmt.Sprintf("default/%xa", noise): "a"}))
	}
	must(t, w.prune(&fullFolder{Folder: folder}, Retention{Last: 1}))
	if points, err := a.Points(t.Context()); err != nil || len(points) != 1 {
		t.Errorf("%v, %v", points, err)
	}
}
