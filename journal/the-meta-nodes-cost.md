# What is left of the meta nodes' cost

With [hot files](hot-files.md) and [one leader](one-leader-and-no-timers.md), the meta nodes took 39 µs an append in a run's first minute and 56 in a full run. The aim was 25, and 2.2 kB on the disks.
**Both are missed.** The changes below take about a tenth off applying, and too little off the whole to show in a cluster on this machine.

**Method.** A virtual Xeon of 32 cores that others kept at a load of 100 to 290, with one disk whose fsyncs often took over 50 ms. So two builds ran at the same time where they could. No run was of full size.

## Where it goes

| | share | |
|---|--:|---|
| applying | 42 % | an append's own checks and records 20, swaps 7, writing back 5, creations and deletes 3 |
| queries, without their messages | 10 % | |
| system calls and waking | 17 % | |
| etcd's library and the gates around it | 8 % | at 40,000 a second; 4 in overload |
| the collector | 4 to 10 % | |

No function has more than 3 % by itself. Most of those that lead wait for memory.

**The collector is why a full run cost more.** The live heap reached 830 MB under a limit of 960 MiB, and the leader went from 0.6 to 1.6 collections a second, of 200 ms each. The limit now leaves room.

**About 1.1 cores do not depend on the rate,** by a line through runs at 18,000, 40,000 and 70,000 appends a second: 200 rounds, each with an entry for 16 shards. By the profile an entry costs the leader about 85 µs, and a follower 35.
That is 11 µs an append at 100,000. A beat of 10 ms under the heaviest loads should halve it. It was not tried, as only a full-size run shows what it does to the p99.

## What each change gains

A quarter of `BenchmarkApply`'s shards at 100,000 appends a second, with the three builds side by side, once. The figures are ms of CPU for 1.6 million appends.

| | leader | follower | allocations, millions |
|---|--:|--:|--:|
| before | 11,023 | 7,322 | 4.6 |
| a window keeps only the extents that stay | 10,009 | 6,954 | 4.2 |
| and files and receipts are fetched ahead, and rows share the names of hot files | 9,712 | 6,922 | 3.0 |

The second step is within the noise here. By the profile, what it concerns fell from 35 to 28 % of a leader's time, and from 31 to 28 % of a follower's. [On an EPYC](hot-files.md#what-each-change-gains) it had gained nothing.

- **A lone gateway tells the leader its beat,** from 10,000 appends a second on. Only several gateways did, so in the default shape no read or swap shared a round.
  With the grid itself, at 18,000 a second and with the changes above, envelopes fell by 13 %, fsyncs by 9 %, and the meta nodes' CPU from 95 to 92 µs. But on the grid, writers that wait for their answers reached only 76 % of their rate, so the gateway keeps its pace and only announces it.
- **A load is steady by the host,** and not by the replica. With 64 shards at 5,000 a second each replica counted as quiet, and saved its side files every few seconds.
  In the production shape the meta nodes then took 518 and 582 µs before, and 469 and 492 after. In the second run the shards had spread, so only the first pair counts. The disk made the medians of those runs meaningless. An earlier one, before this change, had 7.6 ms.
- **Layouts** are gathered in a pooled buffer, and their inner pages copied whole. Growing them was an eighth of all allocated bytes. Drains allocate less too. Neither was timed alone.

A last pair, with all of these and without, took 88.8 and 88.4 µs at 24,000 a second. The disk overloaded both clusters from second 20 on.

## What gained too little

| | |
|---|---|
| Profile-guided optimisation, with profiles of all roles | 4 % of the meta nodes' CPU and 2 % of all, side by side, once. Not worth a profile that ages in the repository, and builds that take minutes |
| Room for 400 MiB of hot files, and not 192 | At 150,000 a second the table is full, and has 95,000 files of 150,000. With room for all, neither the CPU nor the bytes fell beyond the noise. Nor did they with files that cool after 15 s |
| Receipts as rows | By arithmetic 53 bytes for 58, as each must stand alone and has 24 bytes of hashes |
| Forgetting the old log as the new segment grows | It would save 80 MB on average, and shorten the absence that needs no snapshot. That went the other way: see below |
| Marks in fixed slots | Encoding them is 0.6 % with 64 shards. Their fsync is the cost |

## The bytes

Each write that the nodes sent to the disk, by `perf` on `block_bio_queue`, was put down to the file that its thread had last written back. The default shape took batches of 32 for 38 s.

| bytes an append, at 55,000 a second and overloaded | |
|---|--:|
| slabs; their spare files | 1,350; 276 |
| the three logs; their marks | 294; 244 |
| the witnesses' rings | 271 |
| receipts, with their index | 187 |
| images of hot files | 142 |
| Pebble | 49 |
| inodes | 112 |
| **all** | **2,930** |

Two changes followed. A leader tells an entry again until it is applied, and a ring now saves it once. Images are compressed by S2, to 72 % in a run with 10,000 files.
**The gain on the disk is not shown cleanly.** The only later count, at 45,000 a second, was not overloaded, and had 400 rounds a second instead of 147, since those batches came too seldom to be paced. It had 4.1 kB an append.
All rings together wrote 2.05 times what one log did, and 2.8 before; some of that may have been hedged calls. Images were 0.76 of the receipts, and 0.81 before, though a lower rate raises that share.

This file system has no journal, so each `fdatasync` also writes the inode. Logs and marks have about 73 bytes of an append in each of six copies, of which 42 are hashes and MACs. The rest of theirs is the rounding to pages.

## A leader that fails

`scripts/failover.sh` signalled the first meta node, which seldom leads now. It takes the one that leads most, and times its return. One run each:

| | appends a second | longest pause | answers again after | has caught up after |
|---|--:|--:|--:|--:|
| killed | 15,000 | 127 ms | 0.5 s | 0.8 s |
| killed, while fsyncs took up to 41 ms and the driver was 106 ms late | 25,000 | 471 ms | 0.9 s | 1.3 s |
| killed, in batches of 128 | 70,000 | no append over 561 ms | 0.9 s | 4.0 s |
| frozen for 10 s, with data in memory | 25,000 | 852 ms | | 1.1 s |

Two more runs were overloaded before their fault, and are left out.

**The log in memory lasted ten seconds at 150,000 a second,** by arithmetic. A node that was away for longer would have needed a snapshot of each shard, with gigabytes of receipts, under full load.
A leader now keeps four times as much for a follower that has been silent for under 90 s. At first that had no bound in time, so a long outage under a light load could have killed a leader in a cgroup of 1 GiB.
