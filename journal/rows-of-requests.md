# Rows of requests, the pace, and what a surge is

**Problem.** [A gateway took 78 µs an append](the-gateways-hot-path.md), and the aim was 45. The guess was that waking goroutines, and spreading them over threads, cost most of the difference.
**The guess was wrong, and the aim is still missed.** Running to completion saves about a tenth. What was kept is a pace that spares writers who wait, and a better test for a surge.

Figures are from `scripts/bench.sh appends --quick` on 32 virtual cores of an AMD EPYC with nothing else on them, one program with switches, the variants in turn, three times each.
The host withheld up to 150 core-seconds in a round, so compare within a column's position.

## Running to completion

A library's event loop was not tried: its handlers must not block, and turns, held answers, TLS and limits all do. So each connection keeps its goroutine, and only the waking changes.

- **A relay** wakes the first of up to 32 goroutines, and each wakes the next before it starts its own work. Go then runs the row on one thread, and moves the rest to another if one takes long.
  A finished batch wakes its requests in this way.
- **A poller** of our own, on epoll, does the same for the connections whose last request was short. Behind a *gate*, it looks again only when its own row is done.

[rows-of-requests.patch](rows-of-requests.patch) has both, with tests. `TRIAL=gate` or `TRIAL=free` turns them on.

First the variants took turns within one gateway, 130 ms each, at 50,000 appends a second:

| with six threads, unless noted | the gateway's µs an append |
|---|---|
| as it was | 79, 69, 84 |
| the relay for answers alone | 82, 67, 81 |
| the poller alone | 80, 61, 81 |
| `sendto` and `recvfrom` for `write` and `read`, alone (kept) | 80, 67, 80 |
| all three | 78, 60, 74 |
| all, in rows of 8; of 128 | 79, 65, 72; 79, 59, 70 |
| all, with 16 threads; with 4 | 82, 65, 72; 75, 61, 66 |

Then in runs of their own, of 4 s at 50,000 a second and 10 s at 100,000:

| a second | | median, ms | the gateway's µs | all servers' µs |
|---|---|---|---|---|
| 50,000 | as it was | 14.6, 12.9, 15.9 | 79, 78, 80 | 185, 172, 186 |
| | rows, with the gate | 16.6, 14.6, 16.8 | 71, 63, 71 | 171, 152, 168 |
| | and the sockets taken out of Go's poller | 16.2, 14.3, 16.6 | 71, 60, 67 | 173, 147, 162 |
| | rows, and half the pace | 14.3, 11.4, 13.9 | 78, 65, 71 | 209, 180, 191 |
| | rows, and a timer slack of 0.1 ms | 14.9, 13.1, 14.8 | 80, 70, 78 | 202, 178, 191 |
| | rows, and the program's code on huge pages | 17.4, 15.5, 16.3 | 80, 65, 70 | 184, 158, 164 |
| 100,000 | no rows | 1,638, 20.6, 3,539 | 112, 84, 103 | 228, 162, 193 |
| | rows, with the gate | 1,081, 22.3, 22.0 | 110, 78, 77 | 201, 154, 153 |
| | rows, without it | 999, 20.2, 19.5 | 110, 78, 74 | 205, 153, 145 |

**Rows were not kept.** At 50,000 they save 17 µs and add 1.5 ms, which is what a longer pace does with no code. The likely cause of the delay is [the timer slack](the-runtimes-polling.md): a thread that wants to take over
a row sleeps for up to 1 ms, and meanwhile no other looks for work. At 100,000, rows without the gate may gain 6 % for nothing. But only one round kept up in all variants, and all these runs had a mutex in the
limits that was found to be slow and has been replaced. In three earlier pairs of 4 s, rows were better once and worse twice. That is too little to add a poller to the code that dates requests. It is worth timing again.

A profile-guided build gained nothing (70 and 85 µs against 68 and 81, on five busy cores at 12,000 a second).

**What the cost seems to be.** The functions that lead the profile do next to nothing, but are the first to touch one of a connection's dozen objects, in the kernel or in Go. That points to cache misses, which no order of waking avoids
while hundreds of connections wait for 13 ms each. The benchmark's own client, which does little but write and read, takes 44 to 57 µs a request on the same machine. So 45 µs needs fewer requests for the same appends.
Untried: one allocation for all of a connection's state.

## The pace

Writers that each wait for their answer count as a heavy load, and so were paced, though nobody else could join their batch. Now a batch leaves as soon as it has half as many requests as were lately in flight at most.
That replaces the special case for a lone writer. Waiting for all of them would not do where a round is longer than the pace: the writers then stay in two groups, which never meet.

| in virtual time, 2 s with rounds of 3 ms | before: writes; batches | now |
|---|---|---|
| 17 writers | 8,679; 1,244 | 10,125; 1,489 |
| 64 writers | 23,279; 886 | 40,704; 1,431 |
| 5,000 a second at random: batches | 1,104 | 1,108 |
| 20,000 a second: batches | 820 | 827 |

On five busy cores with the data in memory, one run each of `hotfile --size 0 --rate 0`, 8 writers went from 2,976 appends a second to 5,642, 16 from 4,236 to 5,679, and 64 from 10,485 to 19,336.
256 went from 26,874 **down** to 19,571. In four more pairs on a still busier machine they gained about 13 % three times, and lost 36 % once.

Loads that come at their own rate gain nothing, and their aims stay missed: 6.8 ms at 5,000 a second against 5.2, and 14 ms at 50,000 against 9. At 5,000, four threads on meta nodes and stores saved 7 % of their CPU;
that was not tried under a heavy load, and so not kept.

## Surges

On machines 2 ms apart, three gateways that took over the load of a fourth refused 5 to 9 % for a minute, though nothing was saturated. A request counted as slow at twice the *quickest* one's time, and over a network
most are. It now takes 2.5 times the usual *mean*. `TestMoreLoadThatOnlyTakesLongerIsNotShed` had 11,807 refusals before.

A small write is also refused before its body is copied and hashed. That was not timed alone, and **does not meet the aim.** With `--rate 80000 --duration 32s --surge 12s` and the slow mutex, 114 and 102 % got through,
the 429s had a p99 of 0.8 and 4.1 s, and neither run was normal in the 10 s that were left. A third was cut off by its time limit. A refusal still needs the read and the write, which are most of a request.

## One writer

`compare/run.sh -measure 1s quarry jetstream`, three runs:

| | Quarry | JetStream |
|---|---|---|
| one writer: median, ms | 2.66, 2.12, 2.10 | 1.69, 1.55, 1.32 |
| 1,000 a second: median, ms | 4.37, 3.48, 3.35 | 2.30, 2.11, 1.85 |
| the highest rate | 87,300, 123,700, 122,600 | 10,900, 12,800, 20,000 |
| 64 in flight: records a second | 13,100, 18,200, 17,000 | 14,000, 14,500, 17,000 |

The aims were 1.4 times JetStream's medians, and twice its rate with 64 in flight. **All are missed,** and nothing here changes them. With the data in memory a lone append still takes 1.7 ms, on busy cores, so most of it is messages and
waking threads. A timer slack of 0.05 ms gave 2.78, 2.51 and 2.48 ms against 2.99, 2.72 and 2.25, for a fifth more CPU. Twice the rate needs a round of 2 ms for 64 KiB, and so probably one round of fsyncs.

## The other ways in

`scripts/ways-in.sh`, in turn on five cores of a busy machine with the data in memory. Small is 1 KiB, 32 at a time. These can show only a large gap.

| seconds | 0742b95 | now |
|---|---|---|
| 4,000 appends by HTTPS | 0.84, 0.85, 0.87 | 1.03, 0.84, 0.64 |
| 4,000 S3 appends | 0.89, 0.87, 1.04 | 1.08, 1.07, 0.70 |
| 4,000 S3 puts | 0.90, 0.94, 1.10 | 1.05, 1.15, 0.74 |
| 4,000 S3 gets | 0.61, 0.72, 0.92 | 0.81, 0.83, 0.69 |
| 8 S3 puts of 64 MiB | 1.65, 1.62, 1.50 | 1.47, 1.57, 1.37 |
| 8 S3 gets of 64 MiB | 0.73, 0.71, 0.77 | 0.69, 0.68, 0.72 |
| `quarry append`, 34 MB | 0.53, 0.42, 0.41 | 0.45, 0.47, 0.41 |
| the same with `--split` | 0.64, 0.56, 0.54 | 0.51, 0.57, 0.48 |

Small writes were slower in two runs of three, by about a fifth, and in one pair on a real disk by up to a half. The cause was not found. The large gets take a fifth more of the gateway's CPU, probably for the MACs, which 0742b95 did not have.
The Go client's `Producer` made 27,400 records a second against 31,100, in one pair.
Recordings (`media --files 8`) were written at 181 and 122 MB/s against 125 and 118, for a quarter more of the servers' CPU. A pair that overlapped other loads gave 54 against 89.
