package slab

import (
	"context"
	"errors"
	"time"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/task"
)

const (
	probeName  = "PROBE" + draftSuffix
	probePause = 5 * time.Second
	// stalledAfter is far longer than any caller waits for a store.
	stalledAfter = 30 * time.Second
)

// Probe tries the disk every few seconds, until ctx ends. A disk seldom dies in an fsync. As a
// rule its file system shuts down, turns read-only or hangs, and then no fsync is reached.
func (e *Engine) Probe(ctx context.Context, rt task.Runtime) {
	for task.Sleep(ctx, rt, task.ToGrain(rt, probePause)) {
		if e.inService() != nil {
			e.probeSyncs.Forget()
			continue
		}
		var err error
		ended := make(chan struct{})
		rt.Go(func() {
			defer close(ended)
			err = writeError(e.probe(rt))
			e.awaitVerification(ctx, rt)
		})
		if !rt.Wait(ctx, ended, stalledAfter) && ctx.Err() == nil {
			e.logger.Error("the disk has stopped answering, so its copies will be replaced unless it recovers", "for", stalledAfter)
			e.stalled.Store(true)
			rt.Wait(ctx, ended, task.Forever)
		}
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			e.probeSyncs.Forget()
		}
		unusable := err != nil && !errors.Is(err, ErrFull) && !errors.Is(err, ErrFailed) && !disk.IsShortage(err)
		e.cramped.Store(disk.IsFull(err) && e.hasRoom(SpaceNormal) == nil)
		wasUnusable, wasStalled := e.unusable.Swap(unusable), e.stalled.Swap(false)
		if unusable && !wasUnusable {
			e.logger.Error("the disk cannot be used, so its copies will be replaced unless it recovers", "error", err)
		} else if !unusable && (wasUnusable || wasStalled) {
			e.logger.Info("the disk works again")
		}
	}
}

// InPlace reports whether the folder is where it was opened, without waiting for a probe. After an unmount, all copies seem to be missing.
func (e *Engine) InPlace() bool {
	_, err := e.dir.Space()
	return err == nil
}

// awaitVerification waits for a block that is being verified. A disk may hang in some
// places only, and one such read would end the scrub of all the store's copies.
func (e *Engine) awaitVerification(ctx context.Context, rt task.Runtime) {
	for begun := e.readsBegun.Load(); e.readsEnded.Load() < begun; {
		if !task.Sleep(ctx, rt, time.Second) {
			return
		}
	}
}

// probe makes the calls that a copy needs. Its file has lost its name before anything waits for the device.
func (e *Engine) probe(rt task.Runtime) error {
	created, err := e.dir.Create(probeName)
	if err == nil {
		err = created.Close()
	} else if _, leftOver := e.dir.Stat(probeName); leftOver == nil {
		err = nil
	}
	if err != nil {
		return err
	}
	_, statErr := e.dir.Stat(probeName)
	file, openErr := e.dir.Open(probeName)
	if openErr == nil {
		defer file.Close()
	}
	if err := errors.Join(statErr, openErr, e.dir.Remove(probeName)); err != nil {
		return err
	}
	// Some file systems tell of a lack of space only in the fsync, which would take a full disk out of service.
	if err := e.hasRoom(SpaceNormal); err != nil {
		return err
	}
	content := make([]byte, 4096)
	if _, err := file.WriteAt(content, 0); err != nil {
		return err
	}
	began := rt.Elapsed()
	if err := e.sync(file); err != nil {
		return err
	}
	e.probeSyncs.Note(rt.Elapsed()-began, rt.Elapsed())
	if cached, ok := file.(disk.Cached); ok {
		cached.Evict(int64(len(content)))
	}
	return readFully(file, content, 0)
}
