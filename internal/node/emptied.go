package node

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"strings"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/internal/storage/store"
)

const (
	// startedFile lies with a store's identity, which outlives its folder. It names the mount point of the last folder that was trusted.
	startedFile = "started"
	// emptiedFile lies in the folder that was found empty or old. So it goes when the real disk is mounted, and comes back with that folder.
	emptiedFile = store.WitnessFile + ".emptied"
	// emptiedFor is how long an operator is given to notice that a store's disk is not mounted.
	emptiedFor   = time.Hour
	emptiedPause = 10 * time.Second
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
	if unmarked != nil && !empty && !old {
		if unstarted != nil || string(formerMount) != n.DataMount {
			n.trustFolder()
		}
		return
	}
	if unmarked != nil {
		n.Logger.Warn("this store has run before, but its folder is empty or an old copy; if its disk is not mounted, stop the store and mount it")
		if unmarked = server.WriteFile(emptiedFile, encodeGeneration(n.incarnation)); unmarked == nil {
			// From here on the mark alone counts, so the operator can also delete it while the store is stopped.
			_ = server.WriteFile(folderGeneration, encodeGeneration(trusted))
		} else {
			n.Logger.Warn("the store's folder could not be marked", "cause", unmarked)
		}
	}
	var unconfirmed atomic.Bool
	server.Emptied.Store(true)
	marker, _ := readGeneration(slabs, emptiedFile)
	n.emptied, n.emptiedFolder = server.Emptied.Load, cmp.Or(marker, n.incarnation)
	n.reporters = append(n.reporters, func(report *inspect.Report) { report.UnconfirmedFolder = unconfirmed.Load() })
	n.always(func(ctx context.Context) {
		for began := n.Runtime.Elapsed(); ; {
			_, err := slabs.Stat(emptiedFile)
			confirmed := unmarked == nil && errors.Is(err, fs.ErrNotExist) // The operator has deleted the mark.
			waited := n.Runtime.Elapsed()-began >= emptiedFor
			unmounted := liesAbove(n.DataMount, string(formerMount))
			if confirmed || waited && !unmounted && n.fewAreEmptied() {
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

func (n *Node) trustFolder() {
	if err := disk.Replace(n.RosterCacheDir, startedFile, []byte(n.DataMount)); err != nil {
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
