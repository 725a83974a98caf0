package simulation

import (
	"errors"
	"fmt"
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
		if o.answered == 0 || r.disturbed(o.during) {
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
