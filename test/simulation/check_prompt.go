package simulation

import (
	"errors"
	"fmt"
	"time"

	"fernhill.example/quarry/internal/repack"
)

// promptness is generous for a few round trips, and far below every lease.
const promptness = time.Second

// checkPrompt holds the fourth promise's second half, and keeps a cluster that
// answers nothing from passing: without a fault, every request is answered at
// once, whether repackers are busy, paused or dead. (A swap that should have
// been refused shows as a lost write.)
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
	const window, mostSteps = 30 * time.Second, 120_000
	for {
		before := c.world.Steps()
		if c.sleep(window); c.world.Steps()-before > mostSteps {
			c.world.Fail(fmt.Errorf("a storm of messages: %d steps in %v", c.world.Steps()-before, window))
		}
	}
}
