package mount

import (
	"context"
	"iter"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"fernhill.example/quarry/client"
)

// listingTime is how long a listing's attributes may stand in for lookups, which is what makes "ls -l" quick.
const listingTime = 5 * time.Second

// listing is an open folder.
type listing struct {
	folder *folder
	prefix string
	began  time.Time
	next   func() (client.Entry, error, bool)
	stop   func()
	// failure stays, so that a broken listing never looks complete.
	failure syscall.Errno

	names    []string
	entries  map[string]client.Entry
	position int
}

var _ interface {
	fs.FileReaddirenter
	fs.FileLookuper
	fs.FileSeekdirer
	fs.FileReleasedirer
} = (*listing)(nil)

func (d *folder) OpendirHandle(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return d.newListing(), 0, 0
}

func (d *folder) newListing() *listing {
	l := &listing{folder: d, prefix: d.prefix(), began: time.Now(), entries: map[string]client.Entry{}}
	l.next, l.stop = iter.Pull2(d.m.client.ListFolder(d.m.ctx, d.m.options.Bucket, l.prefix))
	l.add(".", client.Entry{Folder: true})
	l.add("..", client.Entry{Folder: true})
	return l
}

// add leaves out what no path can name. A file sorts before the folder of the same name, and hides it.
func (l *listing) add(name string, entry client.Entry) {
	if _, taken := l.entries[name]; !taken && name != "" && !strings.Contains(name, "\x00") {
		l.names, l.entries[name] = append(l.names, name), entry
	}
}

func (l *listing) Readdirent(context.Context) (*fuse.DirEntry, syscall.Errno) {
	for l.position >= len(l.names) {
		entry, err, more := l.next()
		if err != nil {
			l.failure = l.folder.m.errno(err)
		}
		if !more || l.failure != 0 {
			return nil, l.failure
		}
		l.add(strings.TrimSuffix(strings.TrimPrefix(entry.Key, l.prefix), "/"), entry)
	}
	name := l.names[l.position]
	l.position++
	if entry := l.entries[name]; !entry.Folder {
		return &fuse.DirEntry{Name: name, Mode: syscall.S_IFREG, Ino: identityOf(entry.FileID).Ino, Off: uint64(l.position)}, 0
	}
	return &fuse.DirEntry{Name: name, Mode: syscall.S_IFDIR, Off: uint64(l.position)}, 0
}

func (l *listing) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	m, entry := l.folder.m, l.entries[name]
	switch {
	case time.Since(l.began) > listingTime || m.changed.since(l.began, l.prefix+name, entry.FileID):
		return nil, syscall.ESTALE // The name is listed all the same, and looked up if a program wants more.
	case entry.Folder:
		return &l.folder.innerFolder(name, out).Inode, 0
	case entry.FileID == "" || m.open.find(entry.FileID) != nil:
		return l.folder.Lookup(ctx, name, out)
	}
	return l.folder.newFile(name, client.Info{FileID: entry.FileID, Size: entry.Size, Modified: entry.Modified, Mtime: entry.Mtime, OtherNames: entry.OtherNames}, out), 0
}

func (l *listing) Seekdir(_ context.Context, position uint64) syscall.Errno {
	if l.position = int(position); position == 0 {
		l.stop()
		*l = *l.folder.newListing()
	}
	return 0
}

func (l *listing) Releasedir(context.Context, uint32) { l.stop() }

// recentChanges has the keys and ids that this mount has changed within listingTime at least,
// so that no listing undoes a change in the kernel's cache.
type recentChanges struct {
	mu           sync.Mutex
	newer, older map[string]time.Time
	turned       time.Time
}

func (r *recentChanges) note(subjects ...string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if now.Sub(r.turned) > listingTime {
		r.newer, r.older, r.turned = map[string]time.Time{}, r.newer, now
	}
	for _, subject := range subjects {
		if subject != "" {
			r.newer[subject] = now
		}
	}
}

func (r *recentChanges) since(moment time.Time, subjects ...string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, subject := range subjects {
		if r.newer[subject].After(moment) || r.older[subject].After(moment) {
			return true
		}
	}
	return false
}
