package backup

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"strings"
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
	a.hostTime = w.now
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

// bucket has a quota, unless that is 0.
type bucket struct {
	*memoryStore
	quota int64
}

func (b *bucket) Sizes(_ context.Context, folder string) (map[string]int64, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	sizes := map[string]int64{}
	for object, content := range b.objects {
		if name, inside := strings.CutPrefix(object, folder+"/"); inside {
			sizes[name] = int64(len(content))
		}
	}
	return sizes, nil
}

func (b *bucket) used() (bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, content := range b.objects {
		bytes += int64(len(content))
	}
	return bytes
}

func (b *bucket) Put(ctx context.Context, name string, content []byte) error {
	if b.quota > 0 && b.used()+int64(len(content)) > b.quota {
		return syscall.EDQUOT
	}
	return b.memoryStore.Put(ctx, name, content)
}

func TestAFullBucketCanBePrunedHoweverItsHistoryForks(t *testing.T) {
	for seed := range uint64(8) {
		w, random := newWorld(t), mathrand.NewChaCha8([32]byte{byte(seed)})
		place, noise := &bucket{memoryStore: w.store}, make([]byte, reserveSlack)
		_, _ = random.Read(noise)
		files := map[string]string{fmt.Sprintf("default/%xa", noise): "a"}
		must(t, w.round(w.resume(), files))
		var forks []*chain
		for range 1 + seed%4 {
			c := w.resume()
			c.archive = w.archive(withReserve(place))
			forks = append(forks, c)
		}
		for range 8 {
			c := forks[random.Uint64()%uint64(len(forks))]
			_, _, err := c.lookAtOthers(t.Context())
			must(t, err)
			must(t, c.save(t.Context(), pointKind, header{Cluster: "test", Began: w.now()}))
		}
		place.quota = place.used()
		must(t, w.prune(place, Retention{Last: 5 + int(random.Uint64()%4)}))
		w.wantSound()
	}
}
