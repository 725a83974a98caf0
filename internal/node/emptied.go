package node

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/storage/store"
)

const (
	// startedFile lies with a store's identity, which outlives its folder.
	startedFile = "started"
	// emptiedFile lies in the folder that was found empty. So it goes when the real disk is mounted, and comes back with that folder.
	emptiedFile = store.WitnessFile + ".emptied"
	// emptiedFor is how long an operator is given to notice that a store's disk is not mounted.
	emptiedFor = time.Hour
)

// noteEmptied has a store that has lost its folder say so, until it has run on the new one for a
// while. It comes before the store's first save of its record, which also makes the mark durable.
func (n *Node) noteEmptied(server *store.Server, slabs disk.Dir) {
	_, unstarted := n.RosterCacheDir.Stat(startedFile)
	_, unwitnessed := slabs.Stat(store.WitnessFile)
	_, unmarked := slabs.Stat(emptiedFile)
	var err error
	emptied := unmarked == nil
	if unstarted != nil {
		err = disk.Replace(n.RosterCacheDir, startedFile, nil)
	} else if errors.Is(unwitnessed, fs.ErrNotExist) && !emptied {
		n.Logger.Warn("this store has run before, but its folder is empty; if its disk is not mounted, stop the store and mount it")
		var mark disk.File
		emptied = true
		if mark, err = slabs.Create(emptiedFile); err == nil {
			err = mark.Close()
		}
	}
	if err != nil {
		n.Logger.Warn("the store's start could not be noted", "cause", err)
	}
	if !emptied {
		return
	}
	server.Emptied.Store(true)
	n.emptied = server.Emptied.Load
	n.always(func(ctx context.Context) {
		if task.Sleep(ctx, n.Runtime, emptiedFor) {
			server.Emptied.Store(false)
			_ = slabs.Remove(emptiedFile) // Or the next start waits for another hour.
		}
	})
}
