package sim

import (
	"fmt"
	"iter"
	"runtime/debug"
)

// killed is the panic that unwinds a task of a dead process.
type killed struct{}

// coroutine runs one task after another: a grown stack is worth keeping.
type coroutine struct {
	world   *World
	resume  func() (struct{}, bool)
	suspend func(struct{}) bool
	stop    func()

	task    uint64
	process *Process
	work    func()

	waiting  bool
	received bool
	hasCore  bool
	timeout  timer
}

func (w *World) takeCoroutine() *coroutine {
	if last := len(w.spare) - 1; last >= 0 {
		c := w.spare[last]
		w.spare = w.spare[:last]
		return c
	}
	c := &coroutine{world: w}
	c.timeout.fire = c.wake
	c.resume, c.stop = iter.Pull(func(suspend func(struct{}) bool) {
		c.suspend = suspend
		for more := true; more; more = suspend(struct{}{}) {
			c.runTask()
			c.work = nil
			w.spare = append(w.spare, c)
		}
	})
	return c
}

func (c *coroutine) runTask() {
	defer func() {
		// Whatever deferred calls do in a dead process never happened.
		if cause := recover(); cause != nil && !c.process.dead {
			c.world.Fail(fmt.Errorf("%s panicked: %v\n%s", c.process.name, cause, debug.Stack()))
		}
	}()
	if !c.process.dead {
		c.work()
	}
}

// wake ends the task's wait, if it is in one.
func (c *coroutine) wake() {
	if c.waiting {
		c.process.forget(c)
		c.makeRunnable()
	}
}

func (c *coroutine) makeRunnable() {
	c.waiting = false
	c.world.clearTimer(&c.timeout)
	c.world.runnable = append(c.world.runnable, c)
}

// yield gives way to the scheduler. A task that was killed meanwhile does not
// return from it.
func (c *coroutine) yield() {
	c.suspend(struct{}{})
	c.process.mustLive()
}
