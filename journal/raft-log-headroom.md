# Zeros ahead of the Raft log

**The problem.** In `BenchmarkPropose` (three replicas, 16 groups, 64 proposers, Pebble, no network) a proposal cost about
110 µs of CPU over all replicas. The profile was flat but for `fdatasync`, at 11 %.

**The cause.** An fsync that grows a file also commits the file system's journal. On ext4, 1,000 writes of 3 kB, each synced:

| | time | CPU |
|---|---|---|
| growing the file | 0.35–0.46 s | 0.10–0.12 s |
| over zeros written earlier | 0.12–0.20 s | 0.04–0.05 s |

**The choice.** A frame that grows the segment brings 256 KiB of zeros along. Recovery already reads those as a torn tail.
Each byte of the log is written twice, which is little at metadata's sizes.

**The result.** Three alternating runs of 100,000 proposals on a busy machine: system time fell from 2.7–3.1 s to 2.1–2.3 s.
Throughput did not move (32–34 µs a proposal before, 32–36 µs after).
