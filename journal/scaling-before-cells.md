# Scaling before cells

This was [docs/scaling.md](../docs/scaling.md) until that came to hold only present figures. All of it is of earlier builds.

**On 400 stores, each a machine of its own, Quarry took 150,000 appends a second and repacked over 41,000 files of 200
extents a minute, with a million files open and a flat backlog. It then lost a rack and a meta node without a failed
request. But append p99 was 89 ms, against a bound of 50 ms, so no rate has been shown to be
[settled](../docs/performance.md#how-it-is-measured) at that size.**

Read the figures with three cautions:

- **All of them predate the present append path.** They were measured before Quarry got its own
  [transport](plain-tls.md), [commits in rounds](commit-rounds.md),
  [quicker failover](failover.md) and [a lower idle cost](idle-cost.md), and have not been
  repeated. They also predate [the present append path](../docs/performance.md).
- **Each is a single run,** unless several are listed. All are measured, except those under [1.5 PB](#15-pb).
- **The machines were virtual, on shared hosts.** Their speeds differed, and some lost a third of their CPU time to the
  host. All traffic went through tunnels that use the machine's own cores, with a round trip of 2 ms.

The journal has [every run](many-machines.md), the failed ones too, and
[what was measured before and after each change](scaling-history.md).

| aim | measured | |
|---|---|---|
| an idle store costs the same among 1,000 as among 10 | 1.5 against 1.4 ms of CPU a second | met |
| each of 400 stores settles at 80 % of the rate of each of 25 | 250 appends a second with 25 stores, and 500 with 100. With 400, p99 was too high at both 200 and 375 | **missed** |
| 40,000 repacks a minute for 15 minutes, with a flat backlog and right answers | 41,600 | met |
| append p99 at most 50 ms in that run | 89 ms | **missed** |
| 1 TB stored in that run | 0.93 TB at the start, and over 1 TB for the last 12.7 minutes | nearly |
| 670,000 appends a second | only in batches, for ten seconds, at a p99 near 1 s | **not sustained** |
| a rack and a meta node lost | no wrong answer; three copies again after 86 s; no orphan 2.6 minutes after healing | met |
| 100 million files | 102 bytes of metadata each, and the same latency as with one million | met |
| 300 million files | on one machine, not repacked: 80 bytes each. Against one million: memory 1.6 GiB, up from 1.1, and append p99 14 ms, up from 8 | met, with smaller files |

## 25, 100 and 400 stores

![Append p99 and CPU against the rate for each store](../docs/plots/sizes.svg)

| stores of one core¹ | meta nodes | shards | gateways | repackers | load drivers |
|---|---|---|---|---|---|
| 25 | 6 of 2 cores | 16 | 1 of 6 cores | 1 of 3 cores | 1 |
| 100 | 6 of 8 cores | 16 | 4 of 6 cores | 4 of 3 cores | 4 |
| 400 | 22 of 8 cores | 64 | 16 of 6 cores, and 30 idle ones² | 14 of 3 or 4 cores | 16 |

¹ 22 of the 400 had two cores. ² They had loaded the first terabyte.

The clusters ran commit 149068b with a timer around each call between nodes. They had five replicas, plain HTTP to the
gateways, and `GOGC=400` on the meta nodes.

The load comes in bursts, unlike that of [performance.md](../docs/performance.md). There are 2,500 files for each store. They
take turns to get 205 single appends of about 1 KiB within 20 s, and otherwise get one every ten minutes. There is one
read for every hundred appends. Each driver (commit 5884d49) used two gateways.

| stores | appends a second | for each store | p50, ms | p99, ms | CPU an append, µs | settled |
|---|---|---|---|---|---|---|
| 25 | 3,100 | 125 | 15 | 40 | 2,148 | by latency and backlog |
| 25 | 4,700 | 188 | 17 | 45 | 1,552 | by latency and backlog |
| 25 | 6,250 | 250 | 18 | 46 | 1,266 | by latency and backlog³ |
| 100 | 25,000 | 250 | 15 | 33 | 945 | yes |
| 100 | 37,500 | 375 | 15 | 29 | 701 | yes |
| 100 | 50,000 | 500 | 18 | 31 | 594 | yes |
| 400 | 80,000 | 200 | 22 | **104** | 1,156 | no |
| 400 | 150,000 | 375 | 25 | **89** | 782 | no |

³ The final read-back ended in a timeout, so part of this step is unverified.

Each row but the last was judged over 90 to 100 s. No higher rate was tried on this build with 25 or 100 stores. With
400, halving the load did not lower the p99, because the worst machines set it. At 80,000 a second, thirteen drivers saw
a p99 of 45 to 62 ms, while two saw 134 and 219 ms.

## 15 minutes on 400 stores, and then a rack

![Latency, backlog and stored bytes over the run; the rack goes in minute 16](../docs/plots/timeline.svg)

| minutes 1.1 to 16.1 | |
|---|---|
| appends | 134 million, or 149,265 a second; none failed |
| append p50, p99, p99.9 | 25, **89**, 379 ms |
| a read's first byte, p99 | 71 ms |
| files repacked from 200 extents or more to 32 or fewer | 41,600 a minute, over the whole run |
| all swaps | 142,000 a minute |
| backlog in the first and the second half | 75,096 and 70,464 files; the oldest was 1.6 and 1.0 s overdue |
| CPU an append | 782 µs: meta nodes 386, gateways 189, stores 168, repackers 40 |

- **One driver is left out,** because its own machine could not keep up. With it, p99 is 98 ms and 0.5 % of the appends
  fail. Its files were not read back.
- Before the judged stretch, while the first terabyte was still being loaded, 46 appends timed out. From minute 4 on,
  p99 was 79 ms.
- No file was found in too many extents 90 s after its last write, though one driver looked 5 s too late to be sure.
- After the fault below, all 167 GB that the other drivers had appended were read back, and every byte was right. The
  large files that make up the terabyte were checked by `quarry fsck`, but only partly read back.

Then, under the same load, one rack of ten (40 stores, two meta nodes and a repacker, but no gateway) was frozen,
together with a meta node of another rack. After 109 s these nodes were killed, and restarted on their old disks.

| | |
|---|---|
| failed requests; wrong answers | 0; 0 |
| append p99 | 1.5 and 1.1 s in the first two seconds; 82 ms until repair began; 181 ms during repair; 120 ms over the two minutes |
| the slowest append | **11.3 s**, in the third second |
| every slab has three copies again | after 86 s. Repair waits for a minute, and then copied 10,700 slabs, about 110 GB, in 20 s |
| every shard has five replicas again | two of the three meta nodes had been replaced after 107 s; all was healthy 35 s after healing |
| fsck first finds no orphan | 154 s after healing. The load ran for part of that time, and always leaves orphans that are seconds old |

## 400 stores on 20 machines, some made slow

A later build, commit c5df5a2, avoids slow machines sooner. It ran 400 store processes on 20 machines of two cores, in
ten racks. There were also 16 meta nodes of six cores with 64 shards of five replicas, 12 gateways of four cores, and
four repackers and eight drivers of three cores. The settings were the defaults, with plain HTTP. The load was again
150,000 appends a second, but to 112,000 files and for only 96 or 108 s.

The hosts were quiet, so some machines were made to stutter: their processes were stopped for about 15 ms at a time.

| stretch of the run | append p99 in three runs, ms |
|---|---|
| seconds 30 to 50: all machines sound, and repacking under way | 32, 29, 28 |
| to second 75: two meta nodes and two machines of stores stutter, one of each for 25 % of the time and one for 8 % | 37, 33, 32 |
| to second 95: a gateway stutters too, for 25 % | 39, 36, 39 |
| the first 95 s together | 36, 31, 33 |

The median was 15 to 17 ms throughout, and an append cost about 300 µs of CPU. It is not known why that is so much less
than on the 400 machines. When a rack and a meta node were then frozen, in one run, the slowest append took 1.6 s. Each
run read back all that it had written, 15 to 17 GB, and every byte was right.

- **This is not a settled rate, so the misses above stand.** The runs were short, the extents were not counted
  afterwards, and 60 machines include fewer bad ones than 468.
- **Avoiding a slow gateway is the client's job.** The driver weighs all gateways by their latency, and the Go client
  [does the same](../docs/go-client.md#choosing-a-gateway). Other clients of a large cluster need a load balancer that does.
- In the first run, a bug in that balancing, since fixed, made some appends wait 20 s and 38 fail. No other append
  failed.
- Every run had a few stalls of 0.5 to 3 s, [very likely in the tunnels](slow-machines.md).

## Towards 670,000 a second

In batch requests of 256, the 400 machines took 400,000 appends a second for 20 s, at a p99 of about 300 ms. They then
took 620,000 to 730,000 a second for 10 s, at a p99 of 0.6 to 1.4 s, with no failure. The run ended there, just as its
repacking began, and was not read back.

**Latency limits this rate, and it is not known whether repacking keeps up with it.** Nothing was saturated on average:
the meta nodes used about 104 of their 176 cores. Single requests could not reach the rate on those gateways, which at
189 µs a request would have needed 127 cores and had 96.

## 1,000 idle stores on one machine

![Idle CPU and messages against the number of stores](../docs/plots/idle.svg)

`scripts/idle.py` measured commit 278e665, with three meta nodes and a gateway, on 32 cores that were busy with other
work too.

| stores | 10 | 100 | 1,000 | 1,000, with 21 meta nodes |
|---|---|---|---|---|
| from the start until a write succeeds, s | 0.7 | 1.3 | 9.2 | 5.6 |
| a store: CPU in ms a second; messages a second | 1.4; 3.2 | 1.4; 3.1 | 1.5; 3.4 | 1.2; 3.3 |
| a store: sockets; memory in MB | 9; 7 | 9; 7 | 9; 9 | 9; 9 |
| the busiest meta node: CPU in ms a second; messages a second | 58; 198 | 72; 270 | 164; 947 | 100; 601 |
| the average meta node: the same | 55; 188 | 67; 248 | 155; 839 | 47; 201 |
| `quarry status`; `quarry fsck`, s | 0.02; 0.03 | 0.02; 0.05 | 0.16; 1.2 | 0.25; 1.3 |

## A hot file

It stays in one shard. 20,000 appends a second to one file, for 30 s, had a p99 of 244 ms, and did not raise that of other files (71 ms, after 81). Ten seconds after the load ended, theirs was 170 ms for ten seconds, for an unknown reason.

## 100 million entries

Twelve meta nodes of eight cores held 64 shards of three replicas (commit f5d9a3c, `GOGC=400`). `quarry bench entries`
created files of 100 bytes, about 230,000 a second, and waited until all were repacked. For 40 s it then sent 3,300 to
4,000 appends a second, and as many reads, to files chosen at random. It read back only the files that it had touched.

| files | 1 million | 100 million |
|---|---|---|
| files on one meta node | 250,000 | 25 million |
| bytes on disk for each file and replica | 148, measured on one node | 102 |
| memory of a meta node, GB | 1.8 | 1.8 to 2.1, of which 0.4 is live heap; up to 4.7 while loading |
| append p99; read p99, ms | 37; 34 | 36; 40 |
| from a restart until the node serves, s | 0.08 | 0.11, with few receipts to index (3.3 with ten minutes' worth, in [a run on one machine](scaling-history.md#a-restart-with-many-receipts)) |
| from an empty disk until the cluster is healthy, s | 2.2 | 31, to copy 2.2 GB |

## 300 million entries

Here **one meta node held all the files,** twelve times as many as each node above. It ran commit 6389134 with 16
shards, on a machine of 32 cores. To make them fit, the files had 8 bytes each and repacking was paused, so each file
also had a place in the repack queue. The stores, and two meta nodes that were added later, kept their folders in
memory.

`quarry bench entries` cannot make such files, so a throwaway program did, through the Go client. For 40 s it then sent
2,000 appends a second, and as many reads, to files chosen at random, and read back what it had appended to. No request
failed, and no answer was wrong.

| files | 1 million | 300 million |
|---|---|---|
| bytes on disk for each file, with recent receipts | 97 | 80 |
| memory of the meta node under that load, GiB | 1.1 | 1.6; up to 10.4 while loading, with `GOGC=400` |
| append p99; read p99, ms | 7.7; 4.5 | 10.9; 6.5. Just after a restart: 13.7; 9.5 |
| from a restart until the node serves; until healthy, s | 0.2; 0.9 | 4.4; 6.8, with six minutes of the loading's receipts to index. Without them, as one replica of three: 0.2; 1.7 |
| growing from one replica to three, s | 6 | 379 |
| from an empty disk until the cluster is healthy, s | | 462, to copy 22 GiB |

## Two million files expire in a minute

`scripts/bench.sh expiry` lets two million files expire while 5,000 appends a second go on. The aim is that append p99
rises by at most a fifth.

On one quiet machine of 32 cores, p99 was 10.0 to 11.5 ms in each ten seconds of the first 190 s, against about 9.2 ms
without expiry. **That is at the edge of the aim.** The run was cut off there, with 840,000 files still to be removed.
On a busy machine, with files of 128 bytes, all were removed after 334 s, and their space was back after 380 s. A shard
that is still behind after five minutes works twice as fast, which raises p99 by a third.
[The journal](giving-way.md#two-million-files-expire) has the other runs.

## 1.5 PB

**This table is a straight-line extrapolation** to 300 million files and 1.5 PB of users' data.

| | from | comes to |
|---|---|---|
| stores | three copies, or 6+3 erasure coding for cold files | 11.3 TB on each of 400 stores, or 5.6 TB if all is cold. Compression lowers both |
| metadata | 102 bytes for a file of one extent; say five times that, for more extents and the slabs' records | 150 GB for one replica of everything. With five replicas, 35 GB on each of 22 meta nodes |
| rebuilding a meta node | 50 to 70 MB/s | 8 to 12 minutes |
| busy cores at 150,000 appends a second | (measured) | 58 on meta nodes, 28 on gateways, 25 on stores, 6 on repackers |
| busy cores at 670,000 single appends a second | the same cost for each append | 260, 127, 113 and 27. Provide three times that |
| repairing a rack of 40 stores | 5.5 GB/s | 23 hours |

The terabyte above was about 36,000 slabs. The same mix at 1.5 PB would be 150 million slabs: two million records in
each shard, and a million copies on each store. Repair does not read them all, but
[compares inventory digests](../docs/architecture.md#repair). That was [measured](tallies.md) with
500,000 slabs of one byte in one shard, on 12 stores of one busy machine. A large store had a copy of every slab. A
small store had 3,759, the share that one store of 400 would have.

| event | result |
|---|---|
| the small store restarts | healthy again within 1 s, for at most 0.7 s of the other nodes' CPU |
| the small store dies | repair begins after 65 to 66 s, of which a minute is deliberate, and takes 3 to 5 s |
| the large store returns with 100 orphan copies | all are gone after 5 to 6 s |
| fsck | 15 to 32 s |

The status and garbage collection read only counters and queues. A drain reads only the records of its store, and
rebalancing only those of slabs that may move. But this work still grows with the number of slabs:

| work | cost |
|---|---|
| a store's start | It lists its directory and examines each file. A million took 5 to 9 s and 65 MB, on ext4 with the inodes cached. A cold disk was not measured |
| slow background rounds | The scrub takes a month. A store's search for files that were changed behind its back takes half an hour, and a shard's search for slabs that crowd a rack takes an hour. The repair of a lost store waits for none of these |
| fsck | It reads all metadata, and keeps a number for each slab, which would take several GB in one gateway |
