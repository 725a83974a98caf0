package mount

import (
	"context"
	"sync/atomic"
	"syscall"
	"time"

	"fernhill.example/quarry/client"
)

// sendfile ends at the size that the kernel has, and asks nothing. The kernel also discards a size whose request has crossed a write or another answer.
// So the mount raises that size itself: at an open, at a lookup or a stat of an open file, and whenever it finds that another host has appended.

const (
	// growthPause lies between two rounds through the open files, and growthStep between two files.
	growthPause, growthStep = time.Second, 10 * time.Millisecond
	// growthWait keeps a stopped shard from holding up the other files for long.
	growthWait = 2 * time.Second
	// assureWait bounds how long a stat waits for the file's last byte.
	assureWait = 10 * time.Second
)

// growth is an open file's part in that.
type growth struct {
	inode atomic.Pointer[file]
	// reliant counts the handles under which the size must not move: those that may write at it, or whose appends lie in the cache behind it.
	// synced counts the latter.
	readers, reliant, synced atomic.Int64
	// raised is the last version to whose size the kernel's was raised, or nil.
	raised atomic.Pointer[client.Info]
}

// count takes the flags of a handle that comes or goes.
func (g *growth) count(flags uint32, change int64) {
	if flags&syscall.O_ACCMODE != syscall.O_WRONLY {
		g.readers.Add(change)
	}
	if flags&syscall.O_ACCMODE != syscall.O_RDONLY && flags&(syscall.O_APPEND|syscall.O_DSYNC) != syscall.O_APPEND {
		g.reliant.Add(change)
	}
	if syncedByKernel(flags) {
		g.synced.Add(change)
	}
}

func (g *growth) wasRaisedTo(info client.Info) bool {
	raised := g.raised.Load()
	return raised != nil && raised.Extends(info)
}

// exceedsKernels reports whether a size may be above the kernel's, which was last told another.
func (f *openFile) exceedsKernels(size, told int64) bool {
	if f.writes.hasTaken() && f.growth.reliant.Load() == 0 {
		told = f.writes.ownSize.Load()
	}
	return size > told
}

// prepareCache is the last step of an open, whose answer has no size.
func (f *file) prepareCache(opened *handle, found opening, told, cuts int64) syscall.Errno {
	opened.file.growth.inode.Store(f)
	if opened.flags&syscall.O_ACCMODE == syscall.O_WRONLY {
		return 0
	}
	if !opened.file.exceedsKernels(found.info.Size, told) {
		f.assureSize(found.info, cuts)
		return 0
	}
	if errno := f.m.errno(f.raiseSize(opened.file, found, cuts)); errno != syscall.ESTALE { // A file may go as soon as it is open.
		return errno
	}
	return 0
}

// raiseSize stores a version's last byte in the kernel's cache, unless the file has had more cuts than when that was asked for.
func (f *file) raiseSize(open *openFile, found opening, cuts int64) error {
	if open.growth.synced.Load() > 0 { // The kernel keeps the size still during their calls, but not against a notification.
		return nil
	}
	end := cursor{file: open, version: found.info, kept: found.content}
	defer end.closeStream()
	last := reading{into: make([]byte, 1), offset: found.info.Size - 1}
	n, err := end.read(last)
	f.sizing.Lock()
	defer f.sizing.Unlock()
	if n > 0 && f.cuts.Load() == cuts && open.growth.synced.Load() == 0 {
		_ = f.NotifyContent(0, 0) // The last page ends in zeros. Both fail only if the kernel has dropped the file.
		_ = f.WriteCache(last.offset, last.into)
		open.growth.raised.Store(&found.info)
	}
	return err
}

// assureSize is for a size that an answer tells. The kernel discards it if that has crossed another answer.
func (f *file) assureSize(info client.Info, cuts int64) {
	open := f.m.open.find(f.id)
	if open == nil || open.growth.readers.Load() == 0 {
		return
	}
	hasIt := info.Size <= f.leastTold.Load() || open.growth.wasRaisedTo(info) || open.writes.hasTaken() && info.Size <= open.writes.ownSize.Load()
	if hasIt || info.Size < f.formerSize.Load() && !open.pages.hasMetEndOf(info) { // Only the answer can lower the size, and the kernel would discard it.
		return
	}
	raised := make(chan struct{})
	go func() {
		defer close(raised)
		_ = f.raiseSize(open, opening{info: info}, cuts) // A stat does not fail with the stores.
	}()
	select {
	case <-raised:
	case <-time.After(assureWait):
	}
}

// watchEnd is called before a lookup asks, and its result with the answer. The kernel would adopt that size first and drop
// its pages after, and in between a reader would get the zeros behind the old end. raiseSize goes the other way round.
func (o *openFiles) watchEnd(id string) (assure func(client.Info)) {
	var f *file
	if open := o.find(id); open != nil {
		f = open.growth.inode.Load()
	}
	if f == nil {
		return func(client.Info) {}
	}
	cuts := f.cuts.Load()
	return func(info client.Info) {
		if info.FileID == id {
			f.tell(&info)
			f.assureSize(info, cuts)
		}
	}
}

// tell precedes each answer that has the file's attributes.
func (f *file) tell(info *client.Info) {
	for least := f.leastTold.Load(); info.Size < least && !f.leastTold.CompareAndSwap(least, info.Size); {
		least = f.leastTold.Load()
	}
	if last := f.seen.Swap(info); last.RewriteVersion != info.RewriteVersion {
		raise(&f.formerSize, last.Size)
		if open := f.m.open.find(f.id); open != nil {
			raise(&f.formerSize, open.writes.size.Load())
		}
	}
}

func (m *Mount) watchGrowth(ctx context.Context) {
	for ctx.Err() == nil {
		time.Sleep(growthPause)
		for _, open := range m.open.all() {
			if f := open.growth.inode.Load(); f != nil && open.growth.readers.Load() > 0 && open.growth.reliant.Load() == 0 {
				f.followGrowth(ctx, open)
				time.Sleep(growthStep)
			}
		}
	}
}

// followGrowth passes over a file that has been rewritten, as dropping its pages would give a slow reader parts of two versions.
// A failure is left to the next round, and the search for a renamed file to its reader.
func (f *file) followGrowth(ctx context.Context, open *openFile) {
	at, told, cuts := open.location.Load(), f.seen.Load(), f.cuts.Load()
	if at == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, growthWait)
	defer cancel()
	info, err := f.m.client.File(at.bucket, at.key).Stat(ctx)
	if err != nil || !info.Extends(*told) || open.growth.wasRaisedTo(info) || !open.exceedsKernels(info.Size, told.Size) {
		return
	}
	if f.raiseSize(open, opening{info: info}, cuts) == nil {
		f.seen.CompareAndSwap(told, &info)
	}
}
