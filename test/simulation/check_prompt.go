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

// watchForStorms fails a cluster in which nodes answer each other as fast as
// the network allows, without end. That would burn cores in a real one.
func (c *cluster) watchForStorms() {
	const window, fileQueries = 30 * time.Second, 300
	for {
		stepsBefore, requestsBefore := c.world.Steps(), c.requests
		backlogBefore := c.backlogSteps()
		for range fileQueries { // Often, as time all but stops in a storm that grows.
			c.sleep(window / fileQueries)
			if steps, requests := c.world.Steps()-stepsBefore, c.requests-requestsBefore; steps > mostSteps(requests)+c.backlogSteps()-backlogBefore {
				c.world.Fail(fmt.Errorf("a storm of messages: %d steps for %d requests within %v", steps, requests, window))
			}
		}
	}
}

// backlogSteps allows for what was sent to a node while it was frozen for minutes. The simulated network
// keeps all of that, and the node then works it off at once: each message, its answer, and one more message.
func (c *cluster) backlogSteps() uint64 {
	if !c.long {
		return 0
	}
	return 3 * c.world.Thawed()
}

// mostSteps allows each request about what one costs on three replicas, up to a ceiling.
func mostSteps(requests uint64) uint64 { return min(95_000+50*requests, 120_000) }
