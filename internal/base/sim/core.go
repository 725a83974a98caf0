package sim

import (
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// core is the CPU of a process whose work takes time.
type core struct {
	stepCost time.Duration
	// queue has the tasks that could run, in the order in which they get the core.
	queue []*coroutine
	// waits and longWaits are what ThreadWaits returns.
	waits, longWaits uint64
	used             time.Duration
}

// SetStepCost gives the process one core, which each task takes for so long whenever it starts or
// is woken. More work than fits then queues, as in a real overload. By default, work takes no time.
func (p *Process) SetStepCost(cost time.Duration) { p.core.stepCost = cost }

// ThreadWaits implements task.Runtime. It counts none while work takes no time.
func (p *Process) ThreadWaits() (all, long uint64) { return p.core.waits, p.core.longWaits }

// CPUTime implements task.Runtime.
func (p *Process) CPUTime() time.Duration { return p.core.used }

// queueForCore reports whether a task must wait for the core before it runs.
func (p *Process) queueForCore(c *coroutine) bool {
	if p.core.stepCost == 0 || p.dead || c.hasCore {
		c.hasCore = false
		return false
	}
	if p.core.waits++; time.Duration(len(p.core.queue))*p.core.stepCost >= task.LongThreadWait {
		p.core.longWaits++
	}
	if p.core.queue = append(p.core.queue, c); len(p.core.queue) == 1 {
		p.world.After(p.core.stepCost, p.passCore)
	}
	return true
}

func (p *Process) passCore() {
	if p.dead {
		return
	}
	c := p.core.queue[0]
	p.core.used += p.core.stepCost
	c.hasCore, p.world.runnable = true, append(p.world.runnable, c)
	if p.core.queue = p.core.queue[1:]; len(p.core.queue) > 0 {
		p.world.After(p.core.stepCost, p.passCore)
	}
}
