package members

import (
	"context"
	"fmt"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/metadata/roster"
)

const (
	// A removal waits scanWait for the scans that follow a change among the stores, and looks every scanPause.
	scanWait  = 3 * time.Second
	scanPause = 100 * time.Millisecond
)

// checkNoRescue refuses a store that is up while the repair may need it. A drain counts listed copies,
// but a disk that has come back has unlisted ones, which may be the last. Stopping the store is the way out.
func (o Operator) checkNoRescue(ctx context.Context, current *roster.Roster, node *roster.Node, leaders map[uint32]*inspect.GroupReport) error {
	if node.Role != string(config.Store) || node.Down || node.Disk.OutOfService() {
		return nil
	}
	scans, deadline := make([]scanWatch, current.Shards()), o.Runtime.Elapsed()+scanWait
	for epoch := current.StoresEpoch(); ; leaders = o.leaders(ctx, current) {
		var behind, unreadable int64
		for i := range scans {
			if scans[i].observe(leaders[uint32(i+1)], epoch); !scans[i].recent {
				behind++
			}
			unreadable += scans[i].unreadable
		}
		switch {
		case unreadable > 0:
			return fmt.Errorf(`%w: %d slabs have no listed copy within reach, and the real disk of %s may have the last ones: `+
				`mount all disks that are missing, and try again once "quarry status" no longer reports such slabs. `+
				`If they are lost for good, stop %[3]s, and remove it then`, ErrRefused, unreadable, node.Name)
		case behind == 0:
			return nil
		case o.Runtime.Elapsed() >= deadline || !task.Sleep(ctx, o.Runtime, scanPause):
			return fmt.Errorf("%w: %d shards have not looked at the stores since one came or went, and may need %s: try again",
				ErrRefused, behind, node.Name)
		}
	}
}

// scanWatch waits for a scan of one shard that knows the stores as they were at the first look, or later.
type scanWatch struct {
	epoch      uint64
	epochsSeen int
	recent     bool
	unreadable int64
}

// observe also accepts the third epoch that it sees, or a store that keeps restarting could hold off
// its own removal. The scan of the second may have begun before the first look.
func (w *scanWatch) observe(leader *inspect.GroupReport, wanted uint64) {
	epoch := leader.GetScannedEpoch()
	if epoch == 0 {
		return
	}
	if epoch != w.epoch {
		w.epoch = epoch
		w.epochsSeen++
	}
	if epoch == wanted || w.epochsSeen >= 3 {
		w.recent, w.unreadable = true, leader.UnreadableSlabs
	}
}
