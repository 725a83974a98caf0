package slab

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/health"
	"fernhill.example/quarry/internal/base/task"
)

// Engine keeps copies of slabs in one directory, a file each. Changes to one
// copy take turns; everything else runs concurrently. It is never closed: what was
// acknowledged is durable, so a process may end at any moment.
type Engine struct {
	dir     disk.Dir
	logger  *slog.Logger
	handles *handleCache
	index   *index
	freer   *freer
	spares  *spares

	failed, suspended atomic.Bool
	// unusable and stalled are what the probe has found. They end when the disk works again.
	unusable, stalled atomic.Bool
	// probeSyncs are alike on all stores, whatever those are writing, and so can be compared.
	probeSyncs health.SyncTimes
	// cramped says that the probe met a lack of space that the free blocks do not show: of inodes, or under a quota.
	cramped atomic.Bool
	drafts  atomic.Uint64
	// assembling has the copies that have a draft.
	assembling draftList
	// These count the reads of verifications, so that the probe notices one that never ends.
	readsBegun, readsEnded atomic.Uint64
	// Syncs of the directory take turns, so that none can succeed on the
	// strength of another's having taken the error.
	directoryTurn  *flow.Limit
	directorySyncs atomic.Uint64 // How many have begun.
}

// Open indexes the copies in the directory, and removes what a crash left half made.
// It leaves out a file that it cannot use, so that repair replaces that copy.
func Open(rt task.Runtime, dir disk.Dir, logger *slog.Logger) (*Engine, error) {
	e := &Engine{dir: dir, logger: logger, index: newIndex(), directoryTurn: flow.NewSemaphore(rt, 1)}
	e.freer = newFreer(rt, dir, e.hasRoom)
	e.spares = &spares{rt: rt, dir: dir, freer: e.freer}
	e.handles = newHandleCache(rt, e.closeHandle, e.index.close)
	names, err := dir.List()
	if err != nil {
		return nil, fmt.Errorf("list copies: %w", err)
	}
	// A disk that has just started finds a million inodes much sooner if it is asked for many at once.
	shares := slices.Collect(slices.Chunk(names, 4096))
	errs := make([]error, len(shares))
	task.Each(rt, len(shares), 16, func(i int) { errs[i] = e.loadIndex(shares[i]) })
	for _, name := range names {
		if id, ok := parseMarkerName(name); ok {
			errs = append(errs, e.unlessBadFile(name, e.measure(id)))
		}
	}
	if err := cmp.Or(errs...); err != nil {
		return nil, fmt.Errorf("take stock of copies: %w", err)
	}
	e.index.beginSearch()
	return e, nil
}

func (e *Engine) loadIndex(names []string) error {
	for _, name := range names {
		var err error
		if id, ok := parseFileName(name); ok {
			err = e.weigh(id)
		} else if strings.HasSuffix(name, draftSuffix) || strings.HasSuffix(name, spareSuffix) {
			err = e.dir.Remove(name)
		}
		if err := e.unlessBadFile(name, err); err != nil {
			return err
		}
	}
	return nil
}

// unlessBadFile logs an error that concerns one file alone, and returns any other.
func (e *Engine) unlessBadFile(name string, err error) error {
	if err == nil || disk.IsShortage(err) {
		return err
	}
	e.logger.Warn("a file cannot be used, and is left out", "file", name, "error", err)
	return nil
}

// Suspend takes the engine out of service, or back into it.
func (e *Engine) Suspend(suspended bool) { e.suspended.Store(suspended) }

func (e *Engine) inService() error {
	if e.failed.Load() || e.suspended.Load() {
		return ErrFailed
	}
	return nil
}

// sync takes the disk out of service if the fsync fails. The kernel may then
// have dropped the dirty pages, and a second fsync would succeed without them.
func (e *Engine) sync(target interface{ Sync() error }) error {
	if err := target.Sync(); err != nil && !e.failed.Swap(true) {
		e.logger.Error("an fsync failed, so this disk is out of service; check or replace it, then restart the store", "error", err)
	}
	return e.inService()
}

// syncDirectory makes the caller's changes of names durable. Callers that
// waited together share one fsync.
func (e *Engine) syncDirectory() error {
	begun := e.directorySyncs.Load()
	turn, _ := e.directoryTurn.Acquire(context.Background(), flow.NoKey, 1) // Only its context could end the wait.
	defer turn.Release()
	if e.directorySyncs.Load() > begun {
		return e.inService()
	}
	e.directorySyncs.Add(1)
	return e.sync(e.dir)
}

// flush makes a copy durable, name and all. The caller has its turn.
func (e *Engine) flush(h *handle) error {
	if err := e.sync(h.file); err != nil {
		return err
	}
	h.dirty = false
	if !h.nameDurable {
		if err := e.syncDirectory(); err != nil {
			return err
		}
		h.nameDurable = true
	}
	return nil
}

// closeHandle syncs deferred appends first: once the file is closed, the kernel
// may forget that writing them failed. The next request reports a failure.
func (e *Engine) closeHandle(h *handle) {
	if h.dirty {
		_ = e.sync(h.file)
	}
	if err := h.file.Close(); err != nil {
		e.logger.Warn("could not close a copy", "file", h.id.FileName(), "error", err)
	}
}
