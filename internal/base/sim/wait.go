package sim

import (
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// overtakeOneIn is how often a Wait that need not block lets others run first.
const overtakeOneIn = 8

// waiter is a blocked task and the channels that can wake it.
type waiter struct {
	task        *coroutine
	ready, done <-chan struct{}
}

// Wait implements task.Runtime.
func (p *Process) Wait(ctx context.Context, ready <-chan struct{}, timeout time.Duration) bool {
	c := p.world.current
	if c == nil {
		panic("sim: Wait outside a task")
	}
	c.process.mustLive()
	if tryReceive(ready) {
		if p.world.random.IntN(overtakeOneIn) == 0 {
			c.makeRunnable()
			c.yield()
		}
		return true
	}
	c.waiting, c.received = true, false
	c.process.waiters = append(c.process.waiters, waiter{task: c, ready: ready, done: ctx.Done()})
	if timeout != task.Forever {
		p.world.setTimer(&c.timeout, timeout)
	}
	c.yield()
	return c.received
}

// poll wakes the tasks whose channels have become ready, longest waiting
// first. Only the process that has just run needs it, which keeps a step's
// cost independent of the size of the cluster.
func (p *Process) poll() {
	kept := 0
	for i := range p.waiters {
		w := &p.waiters[i]
		if received := tryReceive(w.ready); received || tryReceive(w.done) {
			w.task.received = received
			w.task.makeRunnable()
			continue
		}
		if kept != i {
			p.waiters[kept] = *w
		}
		kept++
	}
	p.waiters = p.waiters[:kept]
}

func (p *Process) forget(c *coroutine) {
	i := slices.IndexFunc(p.waiters, func(w waiter) bool { return w.task == c })
	p.waiters = slices.Delete(p.waiters, i, i+1)
}

func tryReceive(channel <-chan struct{}) bool {
	if channel == nil {
		return false
	}
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
