# The leader's pause

**The problem.** At 90,000 appends a second, [commits stopped for 100 to 250 ms](where-the-time-goes.md#what-stands-in-the-way) about once a minute.

**How it was found.** A throwaway build ran Go's flight recorder in the meta nodes, and saved all three traces whenever a commit had taken 55 ms. `GODEBUG=gctrace=1` ran beside it.
That run was at 65,000 a second on a machine that others loaded, so its times are no measure. It showed two causes.

## The checkpoint was written in line

A checkpoint holds each group's entries since that group was drained, and the drains take seconds. The log's own goroutine encoded, wrote and synced it. Encoding alone took 22 to 30 ms,
and all three nodes did it at once, since their logs fill alike. So no quorum hid it.

Now another goroutine writes it in slices, while the log goes on in the old segment. The log then stops only to add the frames that the new one has missed, and to rename it. The format is the same.

## The pacer made collections overdue

The heap's goal decays, and so the pacer lowered it by a twentieth about once in each cycle. If the heap was already there, the collection began with nothing to spare, and every goroutine that allocated had to assist until it ended.
`gctrace` shows these as `1524->1524->467 MB, 1524 MB goal`, with 230 ms of assists where 10 are usual. They were 5 of the meta nodes' 74 collections, and 4 of the gateway's 25.

While collections are frequent, the goal now falls only just after one.

## At full size

One `--quick` run each on a quiet machine of 32 cores, so neither has a verdict. Neither had the two changes further down.

| | rate; seconds | p50 | p99 | stalls |
|---|---|--:|--:|---|
| [before](where-the-time-goes.md#the-main-job-at-full-size), on another day | 100,000; 300 | 15.9 | 74.8 | five with an entry over 100 ms in the log |
| the checkpoint alone, with the recorder | 100,000; 240 | 14.8 | 31.5 | one commit over 45 ms: 70, in which all threads stood still. Its cause is not known |
| and the pacer | 130,000; 100 | 15.7 | 87.6 | 215 ms in the leader's applying, with 22,000 page faults a second |

The pacer's change was not timed alone. In a run at 40,000 a second after it, none of 78 collections was overdue.

## The heap was given back and taken again

The bursts of faults are the moments in which `go_memstats_heap_released_bytes` falls. The goal halved in a minute, and rose again with the next busy second. And a large heap's limit followed what was in use, which falls at each
checkpoint. So the runtime kept returning memory, and it came back in small pages. While a load lasts, both now halve in 30 minutes.

Seconds 50 to 148 of `appends --rate 40000 --duration 150s --quick`, with ten cores for the servers, one run each:

| before; after | returned, MB | page faults, thousands | the worst 2 s | peak, MiB |
|---|--:|--:|--:|--:|
| the leader | 422; 0 | 78; 13 | 25; 9 | 1,655; 1,673 |
| a follower | 296; 8 | 92; 31 | 21; 13 | 1,232; 1,468 |
| the other | 525; 0 | 114; 14 | 19; 11 | 1,230; 1,357 |
| the gateway | 368; 0 | 39; 2 | 11; 0.4 | 1,231; 1,295 |

The price is the followers' memory. The machine was too busy for those runs' latencies to mean anything. That these faults made the stall at 130,000 is an inference:
the one run at that rate since then was void, with 2.7 cores stolen, and fell behind. Its stalls had no bursts of faults in a meta node.

## The end of a period of receipts

This was found by reading, as it begins only in the twelfth minute. Every three minutes all shards then had a drain due at once, and each meta node unlinked their receipts: a gigabyte at 100,000 a second.
Now two large drains run at a time, which was not timed, and files shrink by 4 MiB with rests between. A script freed 16 files of 56 MiB beside a thread that synced 32 KiB, three times each way:

| | took, s | fsyncs meanwhile: median, ms | p90 | longest |
|---|--:|--:|--:|--:|
| at a stroke | 0.35 | 2.7 to 4.9 | 15 to 19 | 22 to 32 |
| in steps | 2.0 to 2.2 | 0.6 to 1.0 | 1.8 to 2.8 | 5 to 12 |

## Wrong guesses, and what is left

- *A new layer of the receipts' index.* First touching 5 MB took 2 to 4 ms, and the recorded run at full size had no slow commit at the start of a period. Nothing was built for it.
- **Memory.** The heap's limit is 1,984 MiB until 832 are in use, and rises by twice the excess. Outside it the index takes 4 MB for each 1,000 appends a second, after 15 minutes. No run has shown an hour.
  A build that kept receipts for only three to six minutes peaked at 1,975 to 2,608 MiB in each minute from the fifth to the tenth, but in a void run that was behind throughout.
- **CPU was not cut.** The leader's profile has no peak: applying 31 %, queries 19, system calls 9, witnesses 8, and Pebble's lookups 7 within the first two. It allocates 2.6 kB an append, and copies each command six times.
- **The network was not cut.** With three meta nodes at 40,000 a second the leader sent 690 bytes an append: 94 to each follower, about 95 to each of three witnesses, 121 to the gateway and 100 to the repacker.
