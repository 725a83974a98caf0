package node

import (
	"errors"
	"io/fs"
	"time"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/storage/store"
)

const (
	// These files lie with a store's identity, which outlives its folder. Only their times matter.
	startedFile, emptiedFile = "started", "emptied"
	// emptiedFor is how long an operator is given to notice that a store's disk is not mounted.
	emptiedFor = time.Hour
)

// noteEmptied has a store say for a while that it has lost its folder, if it has.
func (n *Node) noteEmptied(slabs disk.Dir) {
	_, unstarted := n.RosterCacheDir.Stat(startedFile)
	_, unwitnessed := slabs.Stat(store.WitnessFile)
	var err error
	if unstarted != nil {
		err = disk.Replace(n.RosterCacheDir, startedFile, nil)
	} else if errors.Is(unwitnessed, fs.ErrNotExist) {
		n.Logger.Warn("this store has run before, but its folder is empty; if its disk is not mounted, stop the store and mount it")
		n.emptiedUntil, err = n.Runtime.Elapsed()+emptiedFor, disk.Replace(n.RosterCacheDir, emptiedFile, nil)
	} else if last, absent := n.RosterCacheDir.Stat(emptiedFile); absent == nil { // It may be on that folder still.
		n.emptiedUntil = n.Runtime.Elapsed() + emptiedFor - n.Runtime.Now().Sub(time.Unix(last.ModifiedUnix, 0)).Abs()
	}
	if err != nil {
		n.Logger.Warn("the store's start could not be noted with its identity", "cause", err)
	}
}
