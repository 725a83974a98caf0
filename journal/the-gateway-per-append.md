# The gateway's cost for an append

**Problem.** A single append took the gateway 63 µs at 90,000 a second, and 74 to 81 at higher rates, where it saturated first. The aim was 40. **That was missed.**

All figures are from a virtual Xeon of 32 cores, of which 7 or 14 ran a cluster and the driver with data in memory, while other work filled the rest.
Runs of one program differ by a fifth there. So a change was switched on and off within one process where possible, and profiles are scaled so that the codec,
which did not change, takes 7 µs. No run had the full rate, a real disk, or enough time to settle.

## Where the time went

`perf` at 40,000 a second, in those scaled µs:

| | before | after |
|---|--:|--:|
| reading the request and its head, with the system call | 11.7 | 7.3 |
| `Begin`, without the codec | 12.9 | 9.6 |
| the codec, with its check | 7.0 | 7.0 |
| storing, packing and dealing out a batch | 6.8 | 4.9 |
| `End`, and the answer with its system call | 20.7 | 17.0 |
| the poller and the loop | 5.2 | 2.9 |
| prefetching | | 4.0 |
| reads of files, which are 1 % of the requests | 7.9 | 7.0 |
| calls to other nodes, the scheduler, the rest | 8.3 | 8.7 |
| **all** | **80.7** | **68.4** |

No function of ours had 1 % to itself, but nearly every one that did little took 0.3 to 1 %: the first touch of an object. An append touched about 22 objects on as many pages,
three times each and on different cores, and a miss costs about 300 ns there.

Unscaled, in alternating runs of 8 s at that rate with one driver. The later build also has some changes by which a gateway sheds load.

| | gateway, µs an append | the driver's, which shows the noise | p99, ms |
|---|---|---|---|
| a7031e92 | 109 (it fell behind), 70, 75 | 70, 46, 44 | 1,098, 45, 56 |
| with all of this entry | 68, 54, 68 | 48, 38, 47 | 39, 35, 105 |
| the same, over HTTPS | 78, 97, 134 | 52, 72, 103 | 55, 1,655, 2,998 |

## Memory

| change | gain |
|---|---|
| Prefetching the next session's objects, and the next write's (package `prefetch`) | 6 % and 8 %, switched seven times within each of two runs |
| A connection keeps the memory of its last append, in place of four pools. That is 7.5 kB, and lets it be prefetched | with the first row, 80.7 → 73.5 |
| A connection's objects lie side by side, and no closure or context lies apart | 73.5 → 68.4 |

Only amd64 prefetches. A plain load would not do: it leaves the line shared, and most first touches are locks. Prefetching itself is bound by the misses that a core can have under way.

## The poller slept on a lock

A `BriefMutex` spun for 5 µs and then slept, which under a node's timer slack takes up to a millisecond. A trace of an overloaded gateway at 70,000 a second had 23,000 such sleeps in 5 s.
The poller alone had 3,200, against 430 naps, so it can have slept for most of that time. It is the only goroutine that finds requests.

The loop's lock was held while a worker followed a linked list through 32 cold sessions, started a goroutine, or waited for the shedder's lock. Now its holder does none of that, and the spin lasts 30 µs.
The two were not measured apart. In one trace each, of 3 s with 55,000 a second offered:

| sleeps on locks | before | after |
|---|--:|--:|
| the poller | 187 | under 18 |
| dealing out replies | 390 | 18 |
| all | 2,260 | 970 |

That this was what saturated at 140,000 a second is a guess: no run had that rate. The sleeps that remain are on the shedder, the limit of requests and the limit of connections.

## Batches

- **The answer** is written without reflection. `encoding/json` and its garbage were 6 % of the gateway. The driver's decoding was 18 % of the driver, and it now uses `jsonscan`.
- **Long batches share rounds,** as ingest's requests do. Each touches nearly all shards, and had a round of its own whenever a worker was free. With 60,000 appends a second in batches of 128, alternately:

| | servers, µs an append | p50, ms | p99, ms |
|---|---|---|---|
| without a pace | 109, 112, 116 | 11, 15, 14 | 37, 71, 64 |
| with it | 84, 103, 98, 104 | 34, 15, 13, 14 | 243, 119, 35, 34 |

The pace is 4 ms, so it can hardly explain the first two p99s. Jobs of the idle class ran on the same cores.

Batches of up to 64 KiB counted as one request each for their pace, so 45,000 appends a second in batches of 32 had none. Now each append counts. That was not timed.

**Reads make an overload worse.** The benchmark's tail of a hot log begins where that ended when the read was due, so it grows with the latency. In an overloaded run of batches, reads were 42 % of the gateway,
and an append took it 40 to 84 µs instead of 26. A fifth of one such profile was first touches of new pages.

## HTTPS, ingest and the other ways in

- **HTTPS** on kept connections costs the gateway about 4 % more: 76.0 scaled µs against 73.5. `quarry up --https` makes that easy to time.
  But two of the three runs above fell behind, with 35,000 and 29,000 a second, and both ends then took far more CPU. Probably a hiccup had the driver open connections, whose handshakes prolonged it.
  With a driver that no longer waits for its own handshake, two of three did too: 39,900, 22,000 and 32,300 a second. That driver then took three of its four cores. **So 80 % of the plain rate has not been shown.**
- **Ingest** was not changed. At 500,000 records a second it took 4.7 µs in the gateway, 2.9 in the meta nodes, 2.4 in the repacker and 1.6 in the stores: 26 MB a CPU second.
  Of the gateway, JSON is 30 %, the codec 25 % and SHA-256 7 %. These and the repacker's zstd are 4.9 of the 6.7 µs that 45 MB would allow.
- **Records of 4 to 16 KiB** are 30 % codec, and nothing else stands out.
- **`scripts/ways-in.sh`** shows no gap in Quarry itself. Its puts of 64 MiB took 11 ms of the gateway for a MB, of which a fifth was the kernel's clearing of new huge pages.
- **A first `sync`** of 30,000 small files took the cluster 670 µs for each. A download's takes 470, and an upload reads each file back with such a request. That is most of the slowdown since 2bcc5d75, and **it remains.**
  It needs one request for many files. Each file also cost a flush of the local disk. On ext4 and XFS only its pages are cleaned now: 11.1 → 9.1 s of the client's CPU, and 5.8 → 5.4 s, in one pair of runs.

## What lost, or was left

| | |
|---|---|
| Taking a turn's sessions through each step together, for the sake of the instruction cache | 2.5 %, switched within one run, which is near the noise ([the patch](steps-in-cohorts.patch)) |
| No copy of the head | About 0.5 µs, but the audit trail and others keep its strings |
| A cache of the latest staged frames, for tails | It would help only a lone gateway |
| A lock-free queue for the loop | A preempted holder of any of the other four locks would still stop all workers |
| Cheaper reads | A short one costs 600 µs, spread over cold code: two calls, three goroutines, and their timers |

A third of what is left is the kernel's, and on loopback that includes delivering the answer to the client.
