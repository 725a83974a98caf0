# The stores' and the repacker's CPU for a small append

The aim was to halve both. **That was missed, and nothing here was kept.** These are the profiles and the attempts, from a busy AMD EPYC.

**A store** at 5,000 appends a second, on ext4 (`perf record -g`, eight seconds each):

| share of its CPU | before the monitor thread got its timer slack | after, and with repacking under way |
|---|---|---|
| Go's monitor thread | 27 % | 11 % |
| `fdatasync` | 22 % | 25 % |
| Go's scheduler | 12 % | 16 % |
| receiving, and answering | 11 %, 8 % | 11 %, 9 % |
| writing to the page cache | 5 % | 6 % |
| asking for the free space | 2.6 % | 5 %, half of it waking the monitor |
| checking frames | 1.6 % | 2.4 % |
| CPU an append in that run, all stores | 92 µs | 77 µs |

Nearly all of it is a cost of each batch, and a third of the samples are in the kernel's switching of threads. So it falls with fewer batches, which costs
latency, and hardly with better code in the store. At 30,000 a second, in memory, the repacker's reads of single records were 9 % more.

A third of each `fdatasync` writes the inode, even into a [reused file](reused-staging-files.md), probably because this ext4 has no journal and each write changes the file's time.
Mounting with `lazytime` might end that, and was not tried.

**The repacker** spends 40 % of its CPU compressing and 10 % decoding, mostly to check its own output. On the benchmark's text, in nanoseconds a byte
and then stored bytes per byte, best of three:

| chunk | zstd's fastest level, as now | without entropy coding | with a window of 64 KiB | S2 |
|---|---|---|---|---|
| 2 KiB | 4.9, 0.37 | 3.4, 0.49 | 5.1, 0.37 | 1.3, 0.52 |
| 16 KiB | 2.4, 0.22 | 2.2, 0.31 | 2.4, 0.22 | 0.9, 0.36 |
| 256 KiB | 2.6, 0.20 | 2.7, 0.28 | 3.0, 0.20 | 0.8, 0.33 |

S2 would save the repacker about a quarter, or 3 to 4 µs an append, and make every hot log 64 % larger. That is a bad trade for an archive.

**Fewer, larger rounds.** A repacker rested 1.5 s instead of 0.5 s between the rounds of a busy shard. One run each, in memory, of `appends --quick` for 70 and 60 s.
The gateway's code was the same, so its column shows the noise.

| CPU an append, µs | repacker | stores | gateway | append p99, ms | bytes repacked per byte |
|---|---|---|---|---|---|
| 5,000 a second, 0.5 s | 19.2 | 56.5 | 157 | 8.8 | 1.16 |
| 1.5 s | 14.6 | 50.5 | 146 | 7.5 | 1.13 |
| 25,000 a second, 0.5 s | 10.8 | 16.2 | 64 | 20 | 1.09 |
| 1.5 s | 10.5 | 21.8 | 69 | 29 | 1.05 |

That may be 1 % of all CPU at the lighter load, and is no gain at the heavier one.
