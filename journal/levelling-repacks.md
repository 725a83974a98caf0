# Levelling the waves of repacks

**The problem.** Files that are started together come due together. In the benchmark, 80,000 files get their first append within 30 s, a third of them within three.
On an idle machine at 100,000 appends a second, the repacker then went from 1.2 cores to 2.9, the meta nodes from 5.4 to 7 and the stores from 2.5 to 3.5, for ten seconds, and the cluster fell 4 s behind.
[The pace](large-records-and-the-disk.md#recordings) did not act, as it counts the bytes that a repacker writes, and logs shrink to a fifth.

| option | verdict |
|---|---|
| A random delay for each file | On paper: it changes what a command does, and the longest wait, on which "settled" rests |
| A limit on swaps a second | On paper: the queue is served in order, so the busiest files would wait behind the wave, and come back as larger lumps |
| [Later repacks](later-repacks.md) | They move the wave, and keep 2.3 times as many staged bytes |
| **Pace the reads too, and work ahead** | Chosen |

Staged bytes are now read at no more than 1.25 times the users' rate, and faster the later a shard is. While a repacker has read less than 0.9 times what users wrote, it also takes files up to 20 s early,
each second a thirtieth of those that are queued. By Little's law that is the rate at which they would come due if they came evenly. So under a steady load the wait returns to 30 s, and there are no more swaps than before.
Claims live in a leader's memory, so no command changed. A shard with under 480 queued files is served as before.

One run each of `scripts/bench.sh appends --rate 50000 --batch 64 --duration 75s --quick`, on a busy machine, whose latencies mean nothing. The two changes were not run apart.

| | swaps in the busiest second | the repacker's busiest second, cores | its CPU an append, µs | most stored, GB |
|---|---|---|---|---|
| before | 13,393 | 3.5 | 14.0 | 9.2 |
| after | 2,738 | 1.2 | 14.5 | 9.4 |

**The price.** The oldest repack is about 1 s late, and was 2.6 s at most. Some files get one more swap while a load starts.

Reading staging slabs in runs was again left out. In a new profile `pread` was 10 % of the stores' CPU, or 2.5 µs an append, and [runs would save a quarter of the calls](later-repacks.md#reading-in-runs).
