package localtree

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// ownSyncs is how many files are synced one by one, as a sync of the file system also waits for other programs' data.
	ownSyncs = 256
	// gatherFor is how long a group waits for more files.
	gatherFor = 20 * time.Millisecond
)

// flusher makes files durable by group commit: one sync of their file system costs about as much as one of a small file.
type flusher struct {
	// folder was opened before any file was written, so its sync reports the errors of all.
	folder *os.File
	files  atomic.Int64

	// syncing is held by the leader of a group, and guards failure. That lasts, because a sync reports it only once.
	syncing sync.Mutex
	failure error

	mu        sync.Mutex
	gathering *group
}

type group struct {
	done chan struct{}
	err  error
}

// close closes a file, and returns once it is durable.
func (f *flusher) close(file *os.File) error {
	if f.files.Add(1) <= ownSyncs || !syncsWith(file, f.folder) {
		return errors.Join(file.Sync(), file.Close())
	} else if err := file.Close(); err != nil {
		return err
	}
	f.mu.Lock()
	if f.gathering == nil {
		f.gathering = &group{done: make(chan struct{})}
		go f.lead(f.gathering)
	}
	joined := f.gathering
	f.mu.Unlock()
	<-joined.done
	return joined.err
}

func (f *flusher) lead(g *group) {
	time.Sleep(gatherFor)
	f.syncing.Lock()
	defer f.syncing.Unlock()
	f.mu.Lock()
	f.gathering = nil
	f.mu.Unlock()
	if f.failure == nil {
		f.failure = syncFileSystem(f.folder)
	}
	g.err = f.failure
	close(g.done)
}
