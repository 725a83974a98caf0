package mount

import (
	"errors"
	"iter"
	"path"
	"sync"
	"sync/atomic"

	"fernhill.example/quarry/client"
)

// searchedKeys bounds the search for an open file that another host has renamed.
const searchedKeys = 1_000_000

// openFile is what all handles of a file share. It stays with the file whatever happens to its name.
type openFile struct {
	m  *Mount
	id string
	// key is the last known name, or nil once a search has found none.
	key     atomic.Pointer[string]
	handles int // Guarded by openFiles.mu.
	writes  *writeQueue
	// truncations counts those made through this mount.
	truncations atomic.Int64
}

// openFiles has them by their ids.
type openFiles struct {
	mu    sync.Mutex
	files map[string]*openFile
	// finishing refuses further writes.
	finishing atomic.Bool
}

func (o *openFiles) acquire(m *Mount, key string, info client.Info) *openFile {
	o.mu.Lock()
	defer o.mu.Unlock()
	f := o.files[info.FileID]
	if f == nil {
		f = &openFile{m: m, id: info.FileID}
		f.writes = newWriteQueue(f, info.Size)
		if o.files == nil {
			o.files = map[string]*openFile{}
		}
		o.files[f.id] = f
	}
	f.key.Store(&key)
	f.handles++
	return f
}

func (o *openFiles) release(f *openFile) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if f.handles--; f.handles == 0 {
		delete(o.files, f.id)
	}
}

func (o *openFiles) find(id string) *openFile {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.files[id]
}

// settle waits for the writes that a file has taken so far, and reports whether it is open.
func (o *openFiles) settle(id string) bool {
	f := o.find(id)
	if f != nil {
		f.writes.settle()
	}
	return f != nil
}

// finish ends all writing, and returns the failures that no close has reported.
func (o *openFiles) finish() (err error) {
	o.finishing.Store(true)
	o.mu.Lock()
	var queues []*writeQueue
	for _, f := range o.files {
		queues = append(queues, f.writes)
	}
	o.mu.Unlock()
	for _, queue := range queues {
		queue.settle()
		if failure := queue.failure.Load(); failure != nil {
			err = errors.Join(err, *failure)
		}
	}
	return err
}

// isElsewhere reports whether a request has failed because its name no longer leads to its file.
func isElsewhere(err error) bool {
	return errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrPreconditionFailed)
}

// statOf is Stat with a condition on the id.
func (m *Mount) statOf(name client.File, id string) (client.Info, error) {
	info, err := name.Stat(m.ctx)
	if err == nil && info.FileID != id {
		err = client.ErrPreconditionFailed
	}
	return info, err
}

// request makes a request under the file's present name. It must be conditional on the id.
func (f *openFile) request(do func(client.File) error) error {
	for {
		key := f.key.Load()
		if key == nil {
			return errGone
		}
		if err := do(f.m.file(*key)); !isElsewhere(err) {
			return err
		}
		if err := f.relocate(key); err != nil {
			return err
		}
	}
}

// relocate replaces a key that has lost the file.
func (f *openFile) relocate(old *string) error {
	m := f.m
	m.renames.Lock()
	renamedHere := f.key.Load() != old
	m.renames.Unlock()
	if renamedHere {
		return nil
	}
	parent, _ := path.Split(*old)
	nearby, anywhere := m.client.ListFolder(m.ctx, m.options.Bucket, parent), m.client.List(m.ctx, m.options.Bucket, m.options.Prefix)
	// A listing can miss a file that is renamed meanwhile, so each is made twice.
	for _, listing := range []iter.Seq2[client.Entry, error]{nearby, anywhere, nearby, anywhere} {
		seen := 0
		for entry, err := range listing {
			if err != nil {
				return err
			}
			if entry.FileID == f.id {
				f.key.CompareAndSwap(old, &entry.Key)
				return nil
			}
			if seen++; seen == searchedKeys {
				break
			}
		}
	}
	f.key.CompareAndSwap(old, nil)
	return nil
}
