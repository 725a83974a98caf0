package raftgroup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/sidefile"
	"fernhill.example/quarry/internal/base/task"
)

// SideMachine is a Machine that keeps parts of its state in side files. Package sidefile says how they stay in step with the store.
type SideMachine interface {
	// OpenParts is called straight after NewMachine. The folder is empty if the state has come from a snapshot.
	OpenParts(*sidefile.Folder) ([]sidefile.Part, error)
}

// sideFiles joins the parts of one machine to its replica's buffer.
type sideFiles struct {
	host        *Host
	group, slot uint32
	folder      *sidefile.Folder
	parts       []sidefile.Part
	// listed is set while the store has a list of files.
	listed  bool
	unsaved atomic.Pointer[sidefile.Backlog]
}

// openSides goes with each new machine. The buffer is empty.
func (a *applier) openSides() (err error) {
	h, group := a.group.host, a.group.id
	s := &sideFiles{host: h, group: group, slot: a.state.Slot}
	var list []byte
	s.listed = a.store.Get(sideFilesKey(group), func(value []byte) { list = slices.Clone(value) })
	if s.folder, err = sidefile.Open(h.config.SideDir, group, h.rt.Random, list); err != nil {
		return err
	}
	if machine, ok := a.machine.(SideMachine); ok {
		s.parts, err = machine.OpenParts(s.folder)
	}
	a.buffer.Accompany(s)
	a.buffer.sides.Store(s)
	return err
}

func (s *sideFiles) backlog() sidefile.Backlog {
	if s == nil || s.unsaved.Load() == nil {
		return sidefile.Backlog{}
	}
	return *s.unsaved.Load()
}

func (s *sideFiles) Commit() {
	var all sidefile.Backlog
	for _, part := range s.parts {
		own := part.Commit()
		all = sidefile.Backlog{Bytes: all.Bytes + own.Bytes, Rewritten: all.Rewritten + own.Rewritten, Due: all.Due || own.Due}
	}
	s.unsaved.Store(&all)
}

func (s *sideFiles) Freeze() kv.Frozen {
	frozen := &frozenSides{sideFiles: s}
	for _, part := range s.parts {
		frozen.saves = append(frozen.saves, part.Freeze())
	}
	s.unsaved.Store(&sidefile.Backlog{Rewritten: s.backlog().Rewritten})
	return frozen
}

type frozenSides struct {
	*sideFiles
	saves    []sidefile.Save
	list     []byte
	obsolete []*sidefile.File
}

func (f *frozenSides) Save() (err error) {
	if f.list, f.obsolete, err = f.folder.Save(f.saves...); err != nil {
		return fmt.Errorf("save the side files of group %d: %w", f.group, err)
	}
	return nil
}

func (f *frozenSides) Commit(batch kv.Batch) {
	if f.list != nil {
		batch.Set(sideFilesKey(f.group), f.list)
	} else if f.listed {
		batch.Delete(sideFilesKey(f.group))
	}
	f.listed = f.list != nil
	batch.Commit()
	f.host.obsolete.add(f.group, f.obsolete)
}

// replaceState commits a batch that does away with the machine's state, and makes that durable. The buffer is empty.
func (a *applier) replaceState(batch kv.Batch) {
	if s := a.buffer.sides.Load(); s != nil {
		(&frozenSides{sideFiles: s, obsolete: s.folder.Abandon()}).Commit(batch)
	} else {
		batch.Commit()
	}
	a.group.host.remove(a.group.host.flushStore()...)
}

// view returns a snapshot of the machine's keys, and the state that they belong to. Unless it is
// nil, exports gets what the parts hold besides.
func (b *replicaBuffer) view(group uint32, exports *[]sidefile.Export) (*State, kv.Snapshot) {
	var keys kv.Snapshot
	var slot uint32
	whole := b.NewSnapshotWith(func(whole kv.Snapshot, companion kv.Companion) {
		s, _ := companion.(*sideFiles)
		if s == nil {
			return
		}
		keys, slot = kv.SnapshotWithin(whole, slotPrefix(group, s.slot)), s.slot
		for _, part := range s.parts {
			if keys = part.Over(keys); exports != nil {
				*exports = append(*exports, part.Export())
			}
		}
	})
	state := readState(whole, group)
	if keys == nil {
		return state, kv.SnapshotWithin(whole, slotPrefix(group, state.Slot))
	} else if state.Slot != slot { // The machine is about to make way for a snapshot's, or the replica has been dropped.
		if exports != nil {
			*exports = nil
		}
		return state, struct {
			kv.Reader
			closer
		}{kv.ReaderWithin(whole, slotPrefix(group, state.Slot)), keys}
	}
	return state, keys
}

type closer interface{ Close() }

// removalDelay lets the files that all groups give up at about the same time share one flush of the store.
const removalDelay = 10 * time.Second

// obsoleteFiles are the side files that the store no longer names, though it may again after a crash.
type obsoleteFiles struct {
	wake task.Signal

	mu    sync.Mutex
	files []obsoleteFile
	// readers counts each group's snapshots that are being sent, which may still read its files.
	readers map[uint32]int
}

type obsoleteFile struct {
	group uint32
	file  *sidefile.File
}

func (o *obsoleteFiles) add(group uint32, files []*sidefile.File) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, file := range files {
		o.files = append(o.files, obsoleteFile{group, file})
		o.wake.Notify()
	}
}

// spare keeps a group's files until the result is called.
func (o *obsoleteFiles) spare(group uint32) (done func()) {
	count := func(change int) {
		o.mu.Lock()
		defer o.mu.Unlock()
		if o.readers[group] += change; len(o.files) > 0 {
			o.wake.Notify()
		}
	}
	count(1)
	return func() { count(-1) }
}

// take returns those that nobody reads.
func (o *obsoleteFiles) take() (files []*sidefile.File) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.files = slices.DeleteFunc(o.files, func(f obsoleteFile) bool {
		if o.readers[f.group] == 0 {
			files = append(files, f.file)
		}
		return o.readers[f.group] == 0
	})
	return files
}

// flushStore makes the store durable, and returns the side files that it had given up before.
func (h *Host) flushStore() (obsolete []*sidefile.File) {
	obsolete = h.obsolete.take()
	h.config.Store.Flush()
	return obsolete
}

func (h *Host) remove(files ...*sidefile.File) {
	if err := sidefile.Remove(h.config.SideDir, files); err != nil {
		h.config.Logger.Warn("an old side file could not be removed; the next start tries again", "cause", err)
	}
}

// removeSparingly leaves the disk to the log for most of the time. A period's receipts may be a gigabyte.
func (h *Host) removeSparingly(ctx context.Context, files []*sidefile.File) {
	const restFactor, longestRest = 3, 20 * time.Millisecond
	for _, file := range files {
		file.Shrink(h.rt.Elapsed, func(took time.Duration) { task.Sleep(ctx, h.rt, min(restFactor*took, longestRest)) })
		h.remove(file)
	}
}

// runRemovals frees the room of old side files on a host that has too little to do for a checkpoint.
func (h *Host) runRemovals(ctx context.Context) {
	for h.rt.Wait(ctx, h.obsolete.wake, task.Forever) && task.Sleep(ctx, h.rt, removalDelay) {
		if files := h.obsolete.take(); len(files) > 0 {
			h.config.Store.Flush()
			h.removeSparingly(ctx, files)
		}
	}
}

func (h *Host) sideFolders() (folders []*sidefile.Folder) {
	for _, g := range h.allGroups() {
		if s := g.applier.buffer.sides.Load(); s != nil {
			folders = append(folders, s.folder)
		}
	}
	return folders
}

// closeSideFiles is for a host that has stopped.
func (h *Host) closeSideFiles() error {
	err := sidefile.Close(h.obsolete.take())
	for _, folder := range h.sideFolders() {
		err = errors.Join(err, folder.Close())
	}
	return err
}
