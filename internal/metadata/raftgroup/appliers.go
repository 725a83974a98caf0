package raftgroup

import (
	"context"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
)

const (
	// followerApplyDelay is how long followers let commands gather. Nobody waits for their
	// results, and a long run is far cheaper than many short ones: a record that several
	// commands change is stored once.
	followerApplyDelay = 200 * time.Millisecond
	// All followers together would keep a core for tens of milliseconds, which a small machine cannot
	// spare. So after each longestStretch of work, a part of the next delay is taken early.
	longestStretch, pauseFactor = time.Millisecond, 4
	// longRunBytes of commands take longer to apply than it takes to wake another worker.
	longRunBytes = 1 << 10
	// Shorter runs than countedRunBytes wait for no memory.
	countedRunBytes = 16 << 10
)

// applyingBytes is how many bytes of commands may be applied at once. A run keeps each record that it touches
// decoded until its end, so a replay of all groups at once would need far more memory than the run that wrote its log.
func applyingBytes(memory budget.Memory) int64 {
	const decodedPerByte = 32
	return memory.Of(budget.Applying) / decodedPerByte
}

func (h *Host) longestRun() int64 {
	const runsAtOnce = 4
	return min(maxApplyingBytes, applyingBytes(h.config.Memory)/runsAtOnce)
}

// appliers runs the appliers of all groups. Waking a thread costs more than applying a few
// commands, so one worker goes through all the groups that have something to apply. It calls
// in another only before a long run. A group that is slow all the same holds up the others
// until the next flush or tick, which calls one in too.
type appliers struct {
	host *Host
	// wake is for the workers, and wakeDelayed for the goroutine that serves the delayed appliers.
	wake, wakeDelayed task.Signal

	mu sync.Mutex
	// ready have jobs that somebody waits for, and delayed only jobs that can wait.
	ready, delayed []*applier
	// added is set if an applier has become ready since a worker was last called.
	added bool
	// called is set while a worker is on its way to the ready ones.
	called      bool
	idleWorkers int
}

func newAppliers(h *Host) *appliers {
	// Run starts the first worker.
	return &appliers{host: h, wake: task.NewSignal(), wakeDelayed: task.NewSignal(), called: true}
}

// submit queues a job. The caller flushes the host afterwards.
func (a *applier) submit(j job) {
	p := a.group.host.appliers
	p.mu.Lock()
	defer p.mu.Unlock()
	a.queue = append(a.queue, j)
	a.queuedBytes += bytesOf(j)
	// The library hands over no more than longestRun at a time, so a delay before each
	// such run would cap a follower's speed below its leader's.
	a.awaited = a.awaited || !j.canWait || a.queuedBytes >= int(p.host.longestRun())/4
	p.place(a)
}

// place puts an applier on the list that its jobs call for. The caller holds the mutex.
func (p *appliers) place(a *applier) {
	switch {
	case a.taken || len(a.queue) == 0 && !a.leftOpen:
	case a.awaited:
		a.taken, p.ready, p.added = true, append(p.ready, a), true
	case !a.delayed:
		a.delayed, p.delayed = true, append(p.delayed, a)
		p.wakeDelayed.Notify()
	}
}

// serveAdded calls a worker, if an applier has become ready since the last was called.
func (p *appliers) serveAdded() {
	p.mu.Lock()
	added := p.added
	if p.mu.Unlock(); added {
		p.callWorker()
	}
}

// callWorker starts a new one if none is idle, so there may be as many as there are groups.
func (p *appliers) callWorker() {
	p.mu.Lock()
	needed, idle := len(p.ready) > 0 && !p.called, p.idleWorkers > 0
	p.added, p.called = false, p.called || needed
	if needed && idle {
		p.idleWorkers--
		p.wake.Notify()
	}
	if p.mu.Unlock(); needed && !idle {
		p.host.spawn(p.work)
	}
}

func (p *appliers) work(ctx context.Context) {
	for woken := true; woken; woken = p.host.rt.Wait(ctx, p.wake, task.Forever) {
		p.mu.Lock()
		for p.called = false; len(p.ready) > 0 && ctx.Err() == nil; {
			a := p.ready[0]
			p.ready = p.ready[1:]
			p.run(a)
		}
		p.idleWorkers++
		p.mu.Unlock()
	}
}

// serveDelayed applies what the followers have gathered, and writes open batches back, one group after another.
func (p *appliers) serveDelayed(ctx context.Context) {
	for rt := p.host.rt; rt.Wait(ctx, p.wakeDelayed, task.Forever) && ctx.Err() == nil; {
		delay, began := followerApplyDelay, rt.Elapsed()
		p.mu.Lock()
		delayed := p.delayed
		p.delayed = nil
		for _, a := range delayed {
			if a.delayed = false; !a.taken && ctx.Err() == nil {
				a.taken = true
				a.wantWriteBack()
				p.run(a)
				p.mu.Unlock()
				p.serveAdded()
				a.buffer.drainIfDue()
				if worked := rt.Elapsed() - began; worked >= longestStretch && delay > 0 {
					pause := min(pauseFactor*worked, delay)
					task.Sleep(ctx, rt, pause)
					delay, began = delay-pause, rt.Elapsed()
				}
				p.mu.Lock()
			}
		}
		p.mu.Unlock()
		task.Sleep(ctx, rt, delay)
	}
}

// run does an applier's jobs. The caller holds the mutex, which is released meanwhile.
func (p *appliers) run(a *applier) {
	jobs, bytes, long := a.queue, int64(a.queuedBytes), a.queuedBytes >= longRunBytes
	a.queue, a.queuedBytes, a.awaited = nil, 0, false
	p.mu.Unlock()
	for _, j := range jobs {
		long = long || len(j.entries) == 0 // It installs or deletes a whole state.
	}
	if long {
		p.callWorker()
	}
	room := p.host.applying.Claim(flow.NoKey)
	if bytes >= countedRunBytes {
		_ = room.Grow(context.Background(), min(bytes, p.host.longestRun())) // A semaphore refuses nobody.
	}
	goesOn := a.do(jobs)
	room.Release()
	p.host.flushMessages()
	p.mu.Lock()
	if goesOn {
		p.release(a)
	}
}
