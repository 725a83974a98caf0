# A fifth of the CPU was Go's monitor thread

**The problem.** At 5,000 appends a second an append still cost 700 µs, and the aim was about 430. Go's own profiler showed nothing that stood out.
`perf record -g` over all nodes did: `runtime.sysmon` had 20 % of all samples. That thread takes the processor away from goroutines that
block in system calls. It sleeps while the process is idle, but any system call wakes it, and it then polls every 20 µs until the process is idle again, which
includes the whole of every fsync. On a virtual machine each of those sleeps reprograms a timer, which is expensive. Go's profiler does not sample this thread.

**The options.** Go has no setting for the interval. Linux has one for each thread, the timer slack: how much later than asked a sleep may end.

1. **Raw socket calls** (package `tcp`). A non-blocking read or write need not be announced to the runtime, and then does not wake the monitor. Fsyncs still do.
2. **Slack for the monitor alone** (f558781, removed in 0a2010c). Without privileges a thread can set only its own slack, so this gave it to all threads and then sent goroutines
   around to take it back. Threads that the monitor starts later inherit it all the same.
3. **Slack for all threads.** It is one call. It also lengthens the 3 µs sleep of a thread that is about to steal a goroutine, so more work stays on the thread that caused it.

On a 32-core AMD EPYC, three alternating runs of 2 to 5 s each: `scripts/bench.sh writer`, and `scripts/bench.sh appends --quick --rate R`. Each row after the second includes the raw calls.

| | one writer: median, ms | 1,000 a second: median | 5,000: median | 5,000: CPU, µs | 60,000: CPU | 60,000: p99 |
|---|---|---|---|---|---|---|
| before | 2.2, 2.1, 1.8 | 3.4, 3.1, 2.9 | 5.4, 4.8, 5.0 | 791, 687, 715 | 206, 164, 168 | 165, 22, 23 |
| raw calls | 2.4, 2.0, 2.0 | 3.3, 3.2, 2.9 | 5.4, 5.2, 5.0 | 727, 696, 651 | 178, 162, 162 | 30, 24, 27 |
| 1 ms for the monitor | 2.2, 2.0, 1.9 | 3.3, 2.9, 3.0 | 5.6, 5.0, 4.9 | 658, 590, 568 | 164, 157, 152 | 26, 25, 25 |
| 0.5 ms for all | 1.7, 1.9, 2.0 | 3.0, 2.9, 3.3 | 5.2, 4.8, 5.2 | 604, 539, 593 | 151, 148, 159 | 31, 24, 27 |
| **1 ms for all** | 2.1, 2.0, 1.7 | 3.0, 3.1, 2.9 | 5.1, 5.2, 4.9 | 555, 539, 486 | 148, 146, 146 | 26, 28, 32 |

An idle cluster went from 61 to 42 ms of CPU a second (one pair of runs side by side, with 0.6 ms of slack).

**What it costs.** A node's timers are up to 1 ms late, and the median at 60,000 a second rose from about 12 to 13 ms. A goroutine that blocks on the disk now keeps its place among the
`GOMAXPROCS` for up to 2 ms. So a store has eight places instead of four, and no node has fewer than four, even on one core.
A program built with cgo cannot reach all its threads, and gets only the raw calls; `make build` uses none.

**Wrong guesses.**

- I expected the raw calls to bring most of the gain. They brought about 5 %, which is within the spread of these runs. Meta nodes and stores wake the monitor with every fsync anyway.
- I expected slack for all threads to add up to a millisecond to every hand-off between goroutines, and built the intricate option 2 to avoid that. No median at light load shows it.
  On a RAM disk, where nothing else takes time, one ordered writer did lose about a tenth of its rate.
- [The idle cost](idle-cost.md) says that no setting removes the monitor's share. I had looked only among Go's settings.
- After this change I expected two threads on each meta node and store, instead of eight, to save as much as they had [before](commit-rounds.md). In three pairs of runs at 5,000 a second
  an append cost 347, 346 and 350 µs against 371, 367 and 341, so they keep eight.
