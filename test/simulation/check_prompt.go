package simulation

import (
	"errors"
	"fmt"
	"time"

	"fernhill.example/quarry/internal/repack"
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

// watchForStorms fails a cluster in which nodes answer each other as fast as
// the network allows, without end. That would burn cores in a real one.
func (c *cluster) watchForStorms() {
	const window, looks, mostSteps = 30 * time.Second, 300, 120_000
	for {
		before := c.world.Steps()
		for range looks { // Often, as time all but stops in a storm that grows.
			if c.sleep(window / looks); c.world.Steps()-before > mostSteps {
				c.world.Fail(fmt.Errorf("a storm of messages: %d steps within %v", c.world.Steps()-before, window))
			}
		}
	}
}
