package slab

import (
	"context"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/task"
)

const (
	freedAtOnceBytes = 256 << 10
	freeStepBytes    = disk.FreeStepBytes
	// After each step the disk is left alone for up to freeIdleFactor times as long as the
	// step took. That pause shrinks to nothing as the queue fills, so freeing keeps up.
	freeIdleFactor = 10
	// The queue counts steps, which bounds its bytes.
	mostQueuedSteps = 1024
)

// unlinkedFile is a deleted copy that is still open.
type unlinkedFile struct {
	disk.File
	size int64
}

// freer frees the blocks of deleted copies a few at a time. Freeing a whole slab at
// once, with its discards, can stop a disk's fsyncs for a tenth of a second.
type freer struct {
	rt      task.Runtime
	dir     disk.Dir
	hasRoom func(SpaceClass) error
	queue   *task.Batcher[unlinkedFile]
	steps   atomic.Int64
	// files is how many more may be kept open.
	files atomic.Int64
}

func newFreer(rt task.Runtime, dir disk.Dir, hasRoom func(SpaceClass) error) *freer {
	f := &freer{rt: rt, dir: dir, hasRoom: hasRoom}
	f.files.Store(int64(shareOfDescriptors(mostQueuedSteps)))
	limits := task.BatchLimits{Workers: 1, BatchWeight: 1, QueueWeight: mostQueuedSteps}
	f.queue = task.NewBatcher(rt, limits, func(_ int, files []unlinkedFile) { f.free(files[0]) })
	return f
}

func (file unlinkedFile) steps() int64 { return 1 + (file.size-1)/freeStepBytes }

// remove unlinks a file at once, and frees its blocks in due course.
func (f *freer) remove(name string) error {
	info, _ := f.dir.Stat(name)
	var file disk.File
	if info.AllocatedBytes > freedAtOnceBytes {
		file, _ = f.dir.Open(name) // Without it, the blocks are simply freed at once.
	}
	err := f.dir.Remove(name)
	if file != nil && (err != nil || !f.add(unlinkedFile{file, info.SizeBytes})) {
		_ = file.Close()
	}
	return err
}

// cut shortens a file for a caller who waits, and so pauses only as long as each step took.
func (f *freer) cut(file disk.File, size, length int64) error {
	return disk.Shorten(file, size, length, f.rt.Elapsed, func(took time.Duration) { task.Sleep(context.Background(), f.rt, took) })
}

// add takes over a file, and reports whether there was room for it.
func (f *freer) add(file unlinkedFile) bool {
	f.steps.Add(file.steps())
	if f.files.Add(-1) >= 0 && f.queue.Add(file, int(file.steps())) {
		return true
	}
	f.files.Add(1)
	f.steps.Add(-file.steps())
	return false
}

func (f *freer) free(file unlinkedFile) {
	defer f.files.Add(1)
	defer file.Close()
	for step := file.steps() - 1; step >= 0; step-- {
		began := f.rt.Elapsed()
		_ = file.Truncate(step * freeStepBytes) // Closing frees what this leaves.
		took, slack := f.rt.Elapsed()-began, mostQueuedSteps-f.steps.Add(-1)
		if slack > 0 && f.hasRoom(SpaceNormal) == nil {
			task.Sleep(context.Background(), f.rt, took*freeIdleFactor*time.Duration(slack)/mostQueuedSteps)
		}
	}
}
