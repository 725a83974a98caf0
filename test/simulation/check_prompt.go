package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/maintenance/repack"
)

// promptness is generous for a few round trips, and far below every lease.
const promptness = time.Second

// checkPrompt keeps a cluster that answers nothing from passing: without a
// fault, every request is answered at once, whether repackers are busy, paused
// or dead.
func (r *record) checkPrompt() error {
	for _, o := range r.operations {
		if o.answered == 0 || r.mayBeSlow(o) {
			continue
		}
		answered := o.conclusive() || errors.Is(o.err, repack.ErrInputsChanged)
		if !answered || o.during.to-o.during.from > o.dawdled+promptness {
			return fmt.Errorf("no fault excuses %v", o)
		}
		r.exercised["check: prompt answer"]++
	}
	return nil
}

// mayBeSlow reports whether a fault excuses a request. One that was settled while some groups stood still has not needed those.
func (r *record) mayBeSlow(o *operation) bool {
	return slices.ContainsFunc(r.disturbances, func(d *disturbance) bool {
		spared := d.stopsGroups && o.conclusive() && o.during.to < d.during.to
		return !spared && d.during.overlaps(interval{o.during.from - aftermath, o.during.to})
	})
}
