# Two rounds for a small append, or one

**The problem.** An append waits for two fsyncs in a row: its bytes on three stores, then its commit in a shard.

**The other side** puts an append of up to 8 KiB into its commit (`b2bb42b`, removed in `6c7dc66`). The bytes lie in the
extent's record, reach readers with the layout, and move to the stores at the file's next repack. Batching is the same
on both sides. It passed 100 seeds of the simulation. It fails the tests that expect a small append on three stores, and
one that matters: layouts now carry data, and a gateway took 786 MiB for 24 readers of 29 MiB. An acknowledged append
is also on a quorum's disks only, which is two of three.

Sending bytes and commit at once was not built. A commit could then name bytes that never arrived, in the middle of a
file whose later appends are acknowledged already.

**The runs.** Log text with a mean of 1 KiB to 100,000 files by Zipf, with reads; one gateway, three meta nodes. The
sides took turns, and all three runs of each are shown. Both date from before `f8be1fb`, which changed the pace of
batches and the collector's room.

    scripts/bench.sh appends --rate 500 --duration 20s --quick    # and 5000
    scripts/bench.sh appends --rate 10000 --duration 45s          # with the repacking that it leaves behind

The 32 cores were shared with other work (load average 51 to 94). That inflates all times, CPU too: compare the sides,
and do not quote the figures.

| appends/s | | p50, ms | p99, ms |
|---|---|---|---|
| 500 | two rounds | 7.2, 7.4, 6.2 | 51, 31, 21 |
|  | one round | 4.8, 6.0, 4.1 | 20, 26, 13 |
| 5,000 | two rounds | 17.2, 13.6, 7.6 | 64, 49, 28 |
|  | one round | 8.8, 7.9, 5.7 | 64, 84, 40 |
| 10,000 | two rounds | 38.1, 6.2, 6.7 | 301, 19, 17 |
|  | one round | 5.5, 11.7, 5.1 | 51, 81, 48 |

A first pair at 15,000 a second met a load average over 100, and the driver itself ran 0.4 s late, so the rate was
lowered. Two rounds had a p99 of 2.5 s, no failure and 405 µs of CPU an append; one round had 4.7 s, 4.9 % failed (the
examples kept were all 429) and 520 µs. No other run had a failed append, and none a wrong answer.

| for each append, at 10,000 a second | two rounds | one round |
|---|---|---|
| CPU of all roles, µs | 634, 756, 771 | 997, 678, 728 |
| of that, meta nodes | 337, 431, 436 | 678, 462, 499 |
| of that, stores | 112, 120, 126 | 59, 43, 40 |
| written by the three meta nodes, to files and sockets, kB | 2.3, 2.5, 2.5 | 14.0, 13.4, 13.8 |
| peak memory of one meta node, MiB (not per append) | 667, 685, 675 | 1160, 1128, 1187 |

The bytes written are from `/proc/PID/io`.

**At the target's scale,** 670,000 appends of 1 KiB a second. This is arithmetic. A command has about 112 bytes, or 1,140
with the append in it. The third row scales the measured 2.4 and 13.7 kB, in proportion for five replicas.

| the metadata tier, with 3 / 5 replicas | two rounds | one round |
|---|---|---|
| fsynced to Raft logs, GB/s | 0.23 / 0.38 | 2.3 / 3.8 |
| sent by leaders, GB/s | 0.15 / 0.30 | 1.5 / 3.1 |
| all that it writes to files and sockets, GB/s | 1.6 / 2.7 | 9 / 15 |
| users' bytes that wait up to 30 s for a repack, GB | none | 62 / 103 |
| users' bytes after an hour without repacking, TB | none | 7.4 / 12 |

What the stores are spared is 2.1 GB/s, which is 5 MB/s for each of 400.

**Two rounds stay, and they cost latency.** One round had the lower median in eight pairs of nine, by 1.4 to 2.4 ms at 500 a
second, and there the better p99 too. From 5,000 a second on it had the worse p99 in four pairs of six and the better
in one, and total CPU differed by less than the noise. For that it makes the metadata tier write nearly six times as
much, and turns a paused repacker into full metadata disks.
For a small, lightly loaded cluster it would be the faster design.
