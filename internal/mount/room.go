package mount

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"fernhill.example/quarry/client"
)

// An answer about the room is used for roomTime, and a new one is awaited for roomWait.
const roomTime, roomWait = time.Second, 3 * time.Second

// room is the cluster's last answer about the bucket's.
type room struct {
	mu    sync.Mutex
	known client.Room
	// asking ends with the request that is under way, or once that is late. It is nil without one.
	asking   context.Context
	answered time.Time
}

func (d *folder) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno { return d.m.statfs(out) }

func (f *file) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno { return f.m.statfs(out) }

// statfs never fails, as find, tail and others call it only to learn the type. Where it knows of no room, it shows none.
func (m *Mount) statfs(out *fuse.StatfsOut) syscall.Errno {
	const blockBytes = 4096
	*out = fuse.StatfsOut{Bsize: blockBytes, Frsize: blockBytes, NameLen: 255}
	if !m.options.ReadOnly {
		known := m.presentRoom()
		out.Bfree = uint64(known.FreeBytes / blockBytes)
		out.Bavail, out.Blocks = out.Bfree, out.Bfree+uint64(known.UsedBytes+blockBytes-1)/blockBytes
	}
	return 0
}

func (m *Mount) presentRoom() client.Room {
	r := &m.room
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.asking == nil && time.Since(r.answered) > roomTime {
		var done context.CancelFunc
		r.asking, done = context.WithTimeout(m.ctx, roomWait)
		go func() {
			defer done()
			known, _ := m.client.BucketRoom(m.ctx, m.options.Bucket) // After a failure, none is known.
			r.mu.Lock()
			defer r.mu.Unlock()
			r.known, r.asking, r.answered = known, nil, time.Now()
		}()
	}
	if asking := r.asking; asking != nil {
		r.mu.Unlock()
		<-asking.Done()
		r.mu.Lock()
	}
	return r.known
}
