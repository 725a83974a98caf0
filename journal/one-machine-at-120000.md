# One machine at 120,000 appends a second

**The aim of 120,000 for 15 minutes is missed, and nothing here has raised the rate.** All of that load gets through and is repacked in time, but its p99 is 131 ms, where 50 would settle.
The machine is virtual, with 32 vCPUs of an AMD EPYC and one disk. *CPU* is µs an append in the gateway, the meta nodes, the stores and the repacker.

## The fixes since c42108a5 cost nothing that shows

`scripts/bench.sh appends --quick` ran alternately, with one driver.

| commit | rate; seconds | p50 | p99 | CPU | stolen cores |
|---|---|--:|--:|---|--:|
| c42108a5 | 90,000; 40 | 14.9 | 72 | 61, 50, 21, 13 | 0.11 |
| 50178bdc | | 13.4 | 24 | 58, 45, 19, 11 | 0.01 |
| c42108a5 | | 13.3 | 26 | 57, 46, 19, 12 | 0.02 |
| 50178bdc | | 13.2 | 26 | 57, 44, 19, 12 | 0.01 |
| c42108a5 | | 13.4 | 25 | 58, 45, 19, 12 | 0.01 |
| 50178bdc | | 13.3 | 26 | 57, 44, 18, 11 | 0.01 |
| c42108a5 | 120,000; 70 | 15.9 | 43 | 61, 42, 19, 13 | 0.06 |
| 50178bdc | | 15.1 | 33 | 60, 42, 18, 13 | 0.03 |

## The long run

    scripts/bench.sh appends --rate 120000 --duration 690s

This is one run of 36cfdb43, with 0.01 cores stolen. No request failed, and the p99 of appends was the only condition missed. The median was 16.1 ms, the CPU 61, 47, 18 and 16, and all nodes peaked at 12.5 GB. The p99 of each ten seconds:

    27 26 24 27 32 56 31 33 33 32 29 36 39 36 35 78 31 35 59 41 42 33 280 34 49 36 78 79 162 333 32 30 242 173 37
    30 41 34 46 54 60 36 86 184 34 31 31 35 34 103 33 39 26 32 30 33 188 32 62 48 56 41 60 184 42 35 70 50 45

There were 51 stalls. **Each of the four worst came with slow fsyncs on all stores at once.** The others were not looked at.

| second | lasted, s | p99 | a store's fsync, where 1.3 to 1.5 is usual | also |
|--:|--:|--:|---|---|
| 293 | 4 | 360 | 3.9 to 5.0 | the gateway took 9.1 cores, where 7.2 is usual |
| 225 | 4 | 301 | 3.0 to 3.5 | the disk discarded 442 MB/s, where 60 is usual; the gateway took 10 cores |
| 633 | 6 | 197 | 9.1 to 11 | the meta nodes' took 6.5 |
| 429 | 4 | 226 | 3.2 to 4.1 | the meta nodes' took 2.3 to 2.7 |

## What stands in the way

1. **The disk is nearly full of work.** 2.93 kB an append are 352 MB/s, and it [sustains about 400](large-records-and-the-disk.md#what-the-disk-allows). That is a limit of 136,000 a second, before any discard.
   At 90,000 it took 256 MB/s in 15,000 writes and 2,900 flushes a second. The stores reported 140 MB/s of that and the Raft logs 36. The other 80 were not told apart: blocks that each fsync writes again, inodes, checkpoints and receipts.
2. **A stall of the disk is made longer.** In those four the gateway held an append 30 to 47 ms longer, so all 8,192 connections were taken, and appends waited another 54 to 207 ms for one.
   In the first two, neither staging nor the commit was listed as the cause. Where the gateway spends that time is not known.

Two leads were not followed:

- **All replicas checkpoint in the same second,** as their logs fill alike, and on separate machines the slowest commits gather there. [A patch](staggered-checkpoints.patch) gives each node's first segment another length.
  It was not timed, and so not merged. It cannot hide the leader's own checkpoint.
- The kernel counted 760 MB/s as dirtied by the stores, five times what they wrote. Large folios would explain that, and may cost CPU in each fsync.
