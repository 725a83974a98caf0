package sim

import (
	"context"
	"errors"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// Process is one incarnation of one program, and its task.Runtime.
type Process struct {
	world   *World
	name    string
	started time.Duration
	skew    time.Duration
	dead    bool
	paused  bool
	waiters []waiter
	held    []*coroutine // Would run, but for a pause.
	core    core
	serving []*call
	atDeath []func()
}

var _ task.Runtime = (*Process)(nil)

// NewProcess returns a process that has no task yet.
func (w *World) NewProcess(name string) *Process {
	p := &Process{world: w, name: name, started: w.now}
	w.processes = append(w.processes, p)
	return p
}

// Now implements task.Runtime.
func (p *Process) Now() time.Time { return Epoch().Add(p.world.now + p.skew) }

// Elapsed implements task.Runtime. It goes on during a pause.
func (p *Process) Elapsed() time.Duration { return p.world.now - p.started }

// Random implements task.Runtime.
func (p *Process) Random() uint64 { return p.world.random.Uint64() }

// Go implements task.Runtime. Any task may start one in any process.
func (p *Process) Go(work func()) {
	if p.dead {
		return
	}
	c := p.world.takeCoroutine()
	p.world.tasks++
	c.task, c.process, c.work = p.world.tasks, p, work
	c.makeRunnable()
}

// AfterFunc implements task.Runtime.
func (p *Process) AfterFunc(delay time.Duration, work func()) (stop func()) {
	due := &timer{fire: func() { p.Go(work) }}
	p.world.setTimer(due, delay)
	return func() { p.world.clearTimer(due) }
}

// WithTimeout implements task.Runtime.
func (p *Process) WithTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	deadline := &timer{fire: func() {
		cancel(context.DeadlineExceeded)
		p.poll()
	}}
	p.world.setTimer(deadline, timeout)
	return timedContext{ctx}, func() {
		p.world.clearTimer(deadline)
		cancel(nil)
	}
}

// timedContext tells a timeout from a cancellation, as the standard one does.
type timedContext struct{ context.Context }

func (c timedContext) Err() error {
	err := c.Context.Err()
	if err != nil && errors.Is(context.Cause(c.Context), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return err
}

// Kill ends the process as SIGKILL does: no wait of its tasks ever returns.
// Their deferred calls do run, but reach neither disk nor network. What it
// wrote and did not sync survives unless Disk.Crash follows.
func (p *Process) Kill() {
	if p.dead {
		return
	}
	p.dead = true
	p.Resume()
	p.world.runnable, p.core.queue = append(p.world.runnable, p.core.queue...), nil
	for _, waiter := range p.waiters {
		waiter.task.makeRunnable()
	}
	for _, call := range p.serving {
		call.breakLater()
	}
	for _, closeConnection := range p.atDeath {
		closeConnection()
	}
	p.waiters, p.serving, p.atDeath = nil, nil, nil
}

// CutPower is Kill without a kernel left to close the connections. Peers learn of their
// end only when they have been silent for too long.
func (p *Process) CutPower() {
	for i, closeConnection := range p.atDeath {
		p.atDeath[i] = func() { p.world.After(keepaliveTimeout, closeConnection) }
	}
	p.Kill()
}

// Alive reports whether the process has not been killed.
func (p *Process) Alive() bool { return !p.dead }

// Pause stops the process as SIGSTOP does. Its messages queue up.
func (p *Process) Pause() { p.paused = !p.dead }

// Resume ends a pause.
func (p *Process) Resume() {
	p.paused = false
	p.world.runnable = append(p.world.runnable, p.held...)
	p.world.thawed += uint64(len(p.held))
	p.held = nil
}

// SetSkew makes the wall clock jump, to stand this far ahead of true time.
func (p *Process) SetSkew(skew time.Duration) { p.skew = skew }

func (p *Process) worked(route string) {
	if p.world.Worked != nil && !p.dead {
		p.world.Worked(p.name, route)
	}
}

func (p *Process) mustLive() {
	if p.dead {
		panic(killed{})
	}
}
