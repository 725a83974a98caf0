# Repacking far away

**The problem.** On separate machines a repacker fell 19 to 43 s behind while its machine was half idle. And one file with tens of thousands of appends a second outran it for good.
It did one thing after another, and its limits counted a wait for the network as work:

| in turn | round trips |
|---|---|
| the windows of a claim's 128 files, 16 at a time, and each long one again | 16 and more |
| the claim's rounds: read, check, write, commit | 6 and more, each |
| the writes of **all** shards, until one was 3 s late; then two at a time, until 15 s | 1 each, about 120 a second |
| a busy file's windows of 4,096 extents | all of the above, each |

| option | verdict |
|---|---|
| Higher fixed limits | On paper: one write at a time is what keeps users' fsyncs short on one disk |
| Limits that rise with the lateness | On paper: the repacker would always be late, and press hardest in an overload |
| Swaps of more than 4,096 extents | On paper: each would hold up its shard's log for longer, and needs a new version |
| All windows asked for whole, at once | On paper: room for 210 MB would have to be taken for each claim |
| **The three below** | Chosen. No command or message has changed |

1. **One call looks at all claimed files,** 256 extents of each. The few that have more are then asked for whole, 16 at once.
2. **Work counts by the share of its time that round trips do not explain.** A write that takes 4 ms at a distance of 3 counts a quarter. On one machine it counts whole, as before, and so it does when the disks or cores
   fall behind, which is why this feeds no overload. The distance is the lower quartile of the repacker's polls. A claim's rounds run together within these limits, and get all cores while nobody writes.
3. **A busy file is followed** for up to 2 s: each window is read while those before it are under way, and one report covers them. If a window leaves a small extent, the cursor stays there, and the next claim merges those.

A full cluster and a requested repack still make one round after another.
All rounds together have at most 32 encoders, as eight rounds had.

## The runs

They are on a quiet machine of 32 cores, with `scripts/bench.sh appends --quick --batch 256`. **Each is a single run,** and the three changes were not timed apart. At most 0.07 cores were stolen.
In the first four rows the new build also has the changes to the commit path of that hour, so their latencies say nothing about the repacker, and are left out.

| 100,000 a second, to 100,000 files | build | seconds overdue after 20, 30, 40, 50 and 60 s | GB repacked by then, of about 6.2 | peak, MB |
|---|---|---|--:|--:|
| `DELAY=20ms` | 50178bdc | 3, 3, 10, 18, **24** | 4.2 | 765 |
| | 36cfdb43 | 1, 1, 4, 6, **2** | 6.2 | 823 |
| `DELAY=3ms JITTER=4ms` | 50178bdc | 1, 1, 3, 4, 2 | 5.2 | 790 |
| | 36cfdb43 | 1, 1, 3, 1, 1 | 5.8 | 766 |

The lateness around second 40 comes with the first wave of small files. Merges count as repacked bytes too.

| 80,000 a second to one file for 30 s, `DELAY=10ms` | swaps | bytes repacked for each one written | p50; p99, ms |
|---|--:|--:|---|
| before | 133 | 0.23 | 48; 73 |
| after | 577 | **0.98** | 48; 72 |

In the simulated cluster, 8,192 files that come due together at a distance of 150 ms were 10.3 s late before, and 4.6 after. A repacker of 1 GiB that returned to five million appends in 64 shards peaked at 730 MiB.

**On one machine nothing should change.** These are single appends at 90,000 a second for 45 s, alternately, with and without this change alone. The host was busy, and the latency follows what it stole in either build.
So the runs show only that the repacker's CPU is the same.

| build | stolen cores | p50; p99, ms | repacker's µs an append | all servers' |
|---|--:|---|--:|--:|
| before | 1.42: void; 0.6 % failed | 17.7; 188 | 13.8 | 153 |
| after | 3.91: void | 22.8; 100 | 13.5 | 146 |
| before | 0.47 | 15.8; 33 | 13.3 | 146 |
| after | 0.15 | 14.7; 29 | 12.9 | 144 |
| before | 0.01 | 13.6; 25 | 12.6 | 137 |
| after | 0.23 | 14.1; 34 | 12.9 | 139 |

*What failed:* four earlier runs with a delay gave no figures. They were cut off after 130 s, before the driver's report, probably while it verified 100,000 files across the delay.
