package members

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/placement"
)

const (
	// A removal waits scanWait for the scans that follow a change among the stores, and looks every scanPause.
	scanWait  = 3 * time.Second
	scanPause = 100 * time.Millisecond
)

// A drain counts listed copies, but a store's real disk may have unlisted ones, and those may be the last. They are not
// if each slab can be read from other stores' trusted folders. That is so if no folder is marked and every slab can be read,
// and also if at most two are marked and every slab has all its copies.

const acceptLossAdvice = `If the disks are lost for good, run "quarry node remove %s --accept-loss"`

// checkMarks refuses a removal after which a slab could have all its copies on marked folders.
func checkMarks(current *roster.Roster, leaving string) error {
	marked := slices.DeleteFunc(placement.Emptied(current), func(name string) bool { return name == leaving })
	if len(marked) <= entry.Code_CODE_COPIES.FailuresTolerated() {
		return nil
	}
	return fmt.Errorf(`%w (%s), so the real disk of %s may have the last true copies of some files: mount all disks that are missing, `+
		`delete "slabs/WITNESS.emptied" in each folder that is the right one, and try again. `+acceptLossAdvice,
		ErrAllEmptied, strings.Join(marked, ", "), leaving, leaving)
}

// checkScans refuses a removal unless every shard has lately found that its slabs can do without the store.
func (o Operator) checkScans(ctx context.Context, current *roster.Roster, leaving string, leaders map[uint32]*inspect.GroupReport) error {
	scans, deadline, marked := make([]scanWatch, current.Shards()), o.Runtime.Elapsed()+scanWait, placement.Emptied(current)
	for epoch := current.StoresEpoch(); ; leaders = o.leaders(ctx, current) {
		var behind, unreadable, underReplicated int64
		for i := range scans {
			if scans[i].observe(leaders[uint32(i+1)], epoch); scans[i].recent == nil {
				behind++
			}
			unreadable += scans[i].recent.GetUnreadableSlabs()
			underReplicated += scans[i].recent.GetUnderReplicatedSlabs()
		}
		var refusal error
		switch {
		case unreadable > 0:
			return fmt.Errorf(`%w: %d slabs have no listed copy within reach, and the real disk of %s may have the last ones: start the stores that are down, `+
				`mount all disks that are missing, and try again once "quarry status" no longer reports such slabs. "quarry fsck" names their files. `+acceptLossAdvice,
				ErrRefused, unreadable, leaving, leaving)
		case behind > 0:
			refusal = fmt.Errorf("%w: %d shards have not looked at the stores since one came or went, and may need %s: try again", ErrRefused, behind, leaving)
		case underReplicated > 0 && len(marked) > 0:
			refusal = fmt.Errorf(`%w: %d slabs lack a copy while stores run on folders that may be wrong ones (%s), so the real disk of %s may have the last true copies: `+
				`try again once "quarry status" no longer reports such slabs, or delete "slabs/WITNESS.emptied" in each folder that is the right one. `+acceptLossAdvice,
				ErrRefused, underReplicated, strings.Join(marked, ", "), leaving, leaving)
		}
		if refusal == nil || o.Runtime.Elapsed() >= deadline || !task.Sleep(ctx, o.Runtime, scanPause) {
			return refusal
		}
	}
}

// scanWatch waits for a scan of one shard that knows the stores as they were at the first look, or later.
type scanWatch struct {
	epoch      uint64
	epochsSeen int
	recent     *inspect.GroupReport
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
		w.recent = leader
	}
}
