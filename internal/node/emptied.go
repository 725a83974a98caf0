package node

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/internal/storage/store"
)

const (
	// startedFile lies with a store's identity, which outlives its folder. It names the mount point of the last folder that was trusted.
	startedFile = "started"
	// joinedFile takes its place for a new store whose first folder is not trusted yet.
	joinedFile = "joined"
	// emptiedFile lies in the folder that was found empty or old. So it goes when the real disk is mounted, and comes back with that folder.
	emptiedFile = store.WitnessFile + ".emptied"
	// emptiedFor is how long an operator is given to notice that a store's disk is not mounted.
	emptiedFor   = time.Hour
	emptiedPause = 10 * time.Second
	joiningPause = 100 * time.Millisecond
)

// noteEmptied has a store that has lost its folder say so, until it can trust the new one, which may be empty or a backup.
// It comes before the store's first save of its record, after which the folder no longer looks empty.
func (n *Node) noteEmptied(server *store.Server, slabs disk.Dir) {
	formerMount, unstarted := disk.ReadFile(n.RosterCacheDir, startedFile)
	_, unwitnessed := slabs.Stat(store.WitnessFile)
	_, unmarked := slabs.Stat(emptiedFile)
	found, known := readGeneration(slabs, folderGeneration)
	trusted, _ := readGeneration(n.RosterCacheDir, identityGeneration)
	empty, old := !errors.Is(unstarted, fs.ErrNotExist) && errors.Is(unwitnessed, fs.ErrNotExist), known && found < trusted
	if firstMount, err := disk.ReadFile(n.RosterCacheDir, joinedFile); err == nil && errors.Is(unstarted, fs.ErrNotExist) && (old || errors.Is(unwitnessed, fs.ErrNotExist)) {
		// This is not its first folder, so it is no new store any more.
		formerMount, unstarted, empty = firstMount, nil, !old
		n.noteMount(startedFile, string(firstMount))
	}
	added := errors.Is(unstarted, fs.ErrNotExist) && !n.Config.IsFounder()
	mark := func() {
		if unmarked = server.WriteFile(emptiedFile, encodeGeneration(n.incarnation)); unmarked == nil {
			// From here on the mark alone counts, so the operator can also delete it while the store is stopped.
			_ = server.WriteFile(folderGeneration, encodeGeneration(trusted))
		} else {
			n.Logger.Warn("the store's folder could not be marked", "cause", unmarked)
		}
		n.emptiedFolder.Store(n.incarnation)
	}
	switch {
	case unmarked == nil:
		marker, _ := readGeneration(slabs, emptiedFile)
		n.emptiedFolder.Store(cmp.Or(marker, n.incarnation))
	case empty || old:
		n.Logger.Warn("this store has run before, but its folder is empty or an old copy; if its disk is not mounted, stop the store and mount it")
		mark()
	case added && server.Usage().Copies == 0: // It joins as emptied, with no folder named, until it has seen the roster.
	default:
		if unstarted != nil || string(formerMount) != n.DataMount {
			n.trustFolder()
		}
		return
	}
	var unconfirmed atomic.Bool
	server.Emptied.Store(true)
	n.emptied = server.Emptied.Load
	n.reporters = append(n.reporters, func(report *inspect.Report) { report.UnconfirmedFolder = unconfirmed.Load() })
	n.always(func(ctx context.Context) {
		var predecessors []string
		if added {
			if !n.awaitJoining(ctx) {
				return
			}
			if predecessors = n.trustedStores(); n.emptiedFolder.Load() == 0 && n.manyFoldersAreMarked() {
				n.Logger.Warn("this store is new, and joins while three or more run on empty folders or old copies, so its own is not trusted either; check that its disk is mounted")
				n.noteMount(joinedFile, n.DataMount)
				mark()
			}
		}
		for began := n.Runtime.Elapsed(); n.emptiedFolder.Load() != 0; {
			confirmed := unmarked == nil && markWasDeleted(slabs)
			waited := n.Runtime.Elapsed()-began >= emptiedFor
			unmounted := liesAbove(n.DataMount, string(formerMount))
			if confirmed || waited && !unmounted && n.fewAreEmptied() || slices.ContainsFunc(predecessors, n.needsSuccessor) {
				break
			}
			if unconfirmed.Store(waited || unmounted); !task.Sleep(ctx, n.Runtime, emptiedPause) {
				return
			}
		}
		n.trustFolder()
		unconfirmed.Store(false)
		server.Emptied.Store(false)
		_ = slabs.Remove(emptiedFile) // Or the next start waits again.
	})
}

// markWasDeleted reports whether the operator has vouched for the folder. One that is away lacks the mark too.
func markWasDeleted(slabs disk.Dir) bool {
	if _, err := slabs.Stat(emptiedFile); !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	names, err := slabs.List()
	return err == nil && !slices.Contains(names, emptiedFile)
}

// awaitJoining reports whether the node has got a roster with this start of it, before ctx ended.
func (n *Node) awaitJoining(ctx context.Context) bool {
	for n.Meta.Roster().Node(n.Config.Name).GetIncarnation() != n.incarnation {
		if !task.Sleep(ctx, n.Runtime, joiningPause) {
			return false
		}
	}
	return true
}

// manyFoldersAreMarked reports whether whatever has kept so many stores from their disks may have struck a new one too.
// Repacks would then anchor old files on it. Stores that are only just joining do not count.
func (n *Node) manyFoldersAreMarked() bool {
	marked := slices.DeleteFunc(n.Meta.Roster().WithRole(config.Store), func(other *roster.Node) bool { return !other.Emptied || other.EmptiedFolder == 0 })
	return len(marked) > entry.Code_CODE_COPIES.FailuresTolerated()
}

func (n *Node) trustedStores() (names []string) {
	for _, other := range n.Meta.Roster().WithRole(config.Store) {
		if !other.Emptied {
			names = append(names, other.Name)
		}
	}
	return names
}

// needsSuccessor reports whether a trusted store is being drained. That may never end unless a new store is trusted in its place.
func (n *Node) needsSuccessor(name string) bool {
	other := n.Meta.Roster().Node(name)
	return other.Draining() && !other.Emptied
}

func (n *Node) trustFolder() { n.noteMount(startedFile, n.DataMount) }

func (n *Node) noteMount(file, mount string) {
	if err := disk.Replace(n.RosterCacheDir, file, []byte(mount)); err != nil {
		n.Logger.Warn("the store's start could not be noted", "cause", err)
	}
}

// fewAreEmptied reports whether an empty folder may count without the operator's word: so few stores are emptied that
// all their folders could go at once. A mount in the old one's place proves nothing, as a container always has its volume.
func (n *Node) fewAreEmptied() bool {
	return n.Meta.InTouch() && len(placement.Emptied(n.Meta.Roster())) <= entry.Code_CODE_COPIES.FailuresTolerated()
}

// liesAbove reports whether mounting a disk at the inner place would cover a part of the outer one.
func liesAbove(outer, inner string) bool {
	return outer != "" && outer != inner && strings.HasPrefix(inner, strings.TrimSuffix(outer, "/")+"/")
}
