# The gateway's hot path

**Problem.** A gateway took more CPU for an append than any other role, though a bare HTTP request needs only 13 to 31 µs. The aim was 45.
**That was missed.** At 50,000 appends a second it now takes 76 to 80 µs, on a machine where it took 116.

Figures are from `scripts/bench.sh appends --quick` for 10 s, with the servers on 22 virtual cores of an otherwise idle AMD EPYC and the driver on 10.
The gateway's CPU is read from `/proc` between seconds 4 and 9. That machine was slow: the older code took 94 µs on another.

## The roofline and the profile

One read, one read that finds nothing, and one write are about 22 % of the profile. On loopback the write includes the delivery, and waking the client.
Hashing the record and encrypting it for three stores need about 3 µs, and sending it about 4. So the floor with these system calls is near 30 µs.

The rest is flat. At 60,000 a second, before this work:

| part | % |
|---|--:|
| writing the answer | 17 |
| `files`, in the request's goroutine | 15 |
| the rest of the handler: key, route, headers, turn, limits | 15 |
| the scheduler | 13 |
| the batch: slab, commands, calls and replies | 11 |
| reading | 10 |
| parsing | 7 |
| reads of files, the collector, all else | 12 |

No function of ours had 1 % to itself. But with six threads instead of 16, the same requests cost 84 µs instead of 127, though the scheduler had only 13 % to give. (Both runs fell behind at times.)
So the likely cost is cache misses: a request's memory moves to the batch's core and on to a third, and every shared lock moves too. The machine has no counters that could prove it.

## What each change gains

At 50,000 a second, one figure for each run. Each row includes those above it.

| | µs an append | median, ms | p99, ms |
|---|---|---|---|
| package `appends` alone, all 16 threads | 116 | 15.9 | 30 |
| plain heads, answers without a map, larger first stacks | 103, 101 | 14.5, 14.1 | 30, 29 |
| threads 45 % busy | 88, 82 | 14.0, 13.2 | 29, 27 |
| **threads 60 % busy** | 80, 76 | 14.7, 13.4 | 29, 28 |
| threads 75 % busy | 82, 76 | 14.8, 13.2 | 35, 33 |

- **Package `appends`** has the batches, apart from what a write means. A request's state is pooled, a batch's commands share an allocation, and a body that has
  arrived needs no timer for its term. This was not timed alone. Those parts were about 3 % of the profile.
- **Plain heads** (`httpserver/plain.go`) took parsing from 7 % to 4. A whole parser of our own would have removed `framing.go`, but would have to decide anew where
  odd requests end, which is how requests get smuggled. So the shortcut refuses nothing, and passes all that is not plain to `net/http`. A fuzz test compares the two.
- **Larger first stacks** (`task/stack.go`). Growing the stacks of short goroutines was 3.6 % at 10,000 a second. A pool of goroutines would need a life cycle in every `Runtime`.
  The three changes of that row were not timed apart.
- **Threads by the load** were [tried before](the-gateways-cpu.md#fewer-threads), and failed when a load started at its full rate. Now an idle gateway keeps all threads, full ones grow by half
  within 25 ms, and they shrink only once a second. None of these six runs had a failure.
- **The line's mutex** is taken twice for an append on a kept connection, and no longer three times. All three were 3.8 % of the profile at 100,000 a second. The gain was not timed.
- **S3** keeps the signing keys of good signatures. `BenchmarkSignature` takes 5.2 µs and 32 allocations instead of 8.8 and 63.
- **The driver** reuses its goroutines, and makes raw socket calls. It takes 45 to 50 µs a request. The old one took 60, but in one run that was overloaded, so the gain is not known.

## Not built

- **An event loop** saves 8 µs of a bare request. But turns, held answers and dates all block in the connection's goroutine, so appends would need a second copy of them.
- **Pooling every write's state.** A command that was given up may still be read, and all allocation together is 7 %.

## The pace stays

With two rounds of fsyncs, one run each. The CPU is that of gateway, meta nodes and stores.

| a second | batches apart, ms | median, ms | CPU, µs |
|---|---|---|---|
| 5,000 | 1 | 6.0 | 1,245 |
| 5,000 | **2.5** | 6.9 | 841 |
| 5,000 | 4 | 7.8 | 703 |
| 50,000 | 2.5 | 11.3 | 209 |
| 50,000 | **4.6** | 13.4, 14.7 | 171, 184 |

The aims were 5.2 ms and 565 µs at 5,000 a second, and 9 ms and 125 µs at 50,000. No pace meets both, or even one, so the rounds themselves must get cheaper.

## What is left

At 100,000 a second the 22 cores were overloaded, and a quarter of the appends failed. The gateway then runs on all 16 threads again, at over 100 µs.
A surge from 80,000 to twice that got 77,000 a second through, but its refusals had a p99 of 2.4 s: the load was not settled before it, and a refusal still costs most of what an append does.

One ordered writer with 64 in flight got 8,853, 11,923 and 11,309 records a second, in turn with 8,401, 8,750 and 9,713 before this work and the two rounds. That was on five cores
of a very busy machine, and is far from twice the rate. Appends through HTTPS and S3 share the changed code, but were not timed from end to end.

The next step, which is untried, is to keep a request on one core: several gateways of four threads each on a large machine, or loops within one that each own their connections, limits and line.
