# The run on 400 stores

## The questions

The [rehearsal](large-run.md) had two cells and 20 stores. Counts on one machine say that no node's work for an append grows with the cluster, but only 400 stores on machines of their own can show these:

1. Do five cells take 300,000 single appends a second for 15 minutes, with a flat backlog, every answer right and a p99 of 50 ms? What does an append cost in CPU?
2. What does a power cut of a rack of 40 stores, with meta nodes and gateways, do at that load?
3. What stops 670,000 appends a second in batches?

About 480 machines are the fewest that have 400 stores, and the cells, gateways and drivers for that rate.
One cell on 29 machines goes first, for a few minutes: do the present build and the scripts work, and how busy are the machines' hosts?

The one cell had a p99 of 178 ms at 50,000 a second, and 36 to 52 ms when nearly idle. So the bound of 50 was lost before the large run began, which went on for the other answers.
It had 485 machines for 50 minutes, or 657 core-hours. [Its figures](scaling-before-the-rebuild.md) stand apart.

## Why each aim was missed

**Append p99 was 186 ms, not 50.** It is not the size: one cell had 178 at five sixths of the rate for each. It is not only the hosts either, as the median rose from 14 ms when idle to 57.
Of those 57, a commit spent 23 to 28 in its leader, whose fsync took 1.3. An empty request on a kept connection took 2 to 8 ms to a meta node, with a p99 of 6 to 23.
A commit also waits for two cadences of 6 ms, and for one of its shard's three places at the gateway. [The rehearsal](large-run.md#the-timers) found that none of those is worth over a tenth.
In the quarter of the run in which the hosts withheld least from the meta nodes (11 %), the p99 of ten seconds was usually 145 ms, and in the worst quarter (17 %) 229.
No lower rate was tried, since 1,000 a second missed the bound too. **What quiet machines would give is not known.**

**An append cost 354 µs, not 300.** One cell with 15 stores cost 302. The stores make most of the difference, 103 µs against 69: each of 400 wakes for about 160 calls a second, or 1,100 if it is a witness.
Half of an ordinary store's profile is system calls, and nothing in it stands out. *Wrong guess:* the heartbeats of its 400 connections, which do not show.
The drivers' own polling of the status, 2,600 calls a second, is included.

**p99 in the repair was 285 ms, not 100.** It was 186 before the cut, and about 200 in the minute after it. In the worst ten seconds, while the dead meta nodes' replicas were copied too, it was 365.
The slowest append, 1.96 s, has no margin: one took 2.3 s with no fault at all, and the rehearsal saw 4.8.
These machines refuse connections as soon as their power is cut. Silent ones take a client 1.5 s to give up.

**0.96 TB were stored at the start, not 1.** The uploads below failed, and were topped up under load. It was over 1 TB for the last 13 minutes.
Of the large files, the sets that had been completed were read back, 174 GB. fsck found no chunk of the others missing.

**670,000 in batches: 656,000 got through.** Every gateway stood at its limit `small_writes`, of which one key gets about 7,000 appends. At 26,800 a second, that allows each 260 ms.
A batch keeps its room until its slowest shard has answered. Most leaders took 30 to 45 ms, but those that lost a fifth to a third of their time had under 15 % idle, and took 95 to 205.
Probably clients then leave their cell's gateways for others, and so spread the wait to all. Only a quarter of the meta nodes may hand over their shards.
Not tried: twice the limit, which would also double the queue of a real overload; and a sixth cell.

## What was mended

**Large uploads collapsed on a gateway whose link was full.** Of 25 drivers that put files of 50 MB, 16 had one time out, all at the same three gateways. By its packets, one of those sent about 400 MB/s to take in 40,
and a put took 24 s there, against 0.7 elsewhere. Every store seemed slow to it, so it hedged every chunk. A repacker had [the same bug](bugs/slow-link-stalls-the-repacker.md), and a gateway now measures its link in the same way.
As users wait for it, only calls of 512 KiB or more are excused, only by a speed that was measured in the last two seconds, and no timeout is put off.

| a simulated link of 30 MiB/s, 96 MiB | before | after | the link needs |
|---|--:|--:|--:|
| put | 36.3 s | 9.7 s | 9.6 s |
| get | 8.4 s | 3.2 s | 3.2 s |

With that and the next change, and a third of the bytes, the worst of those gateways took 1 s for a put. **Three drivers still timed out,** all at one other gateway, which lost 29 % of its time and sent a quarter as many packets.
Its metrics did not answer, so it is not known whether it still hedged, or only had too much to do.

**In batches, repacking fell behind by a second each second.** Repackers had 40 % of their CPU idle, and 70 % of their rounds waited for reads, eight at a time. The stores served 170,000 a second.
There were so many because busy gateways found stores slower than 40 ms, and hedged: about 160 slabs were sealed a second, and each costs every repack of its files a lookup and a read.
Now no call is hedged before six times the median call, up to 250 ms, and a repack has 32 reads under way.

| seconds 25 to 185 | before | with both |
|---|---|---|
| the oldest repack was overdue by | 4 s, rising steadily to 151 | 3 to 42 s |
| appends that succeeded at once, a second | 598,000 | 635,000 |
| reads from stores for 1,000 appends; slabs sealed a second (ten seconds each) | 244; 160 | 188; 110 |
| CPU an append, µs | 247 | 226 |

They were not run apart on the machines. In the simulation, where calls take 0 to 60 ms, the first alone takes 100 appends from 23 slabs to three or fewer.

## Mistakes

The first load of batches was never read back. A build with that change was put on the gateways in its fifth minute without a test, and all crashed on a nil pointer. The second load ran on the same cluster.

`machines.sh weather` gave round trips of 8 ms on meta nodes, where requests took 3 to 4. The kernel's figure includes delayed acknowledgements.

## Seen, and left

- Without any fault, the status said for about a minute that one slab lacked a copy. Its shard's leader was starved, and was moving copies. Probably a store had answered its scan too late.
- After the load, fsck saw hundreds of orphans that came and went for three minutes, probably as small slabs were merged. It saw none 221 s after the machines' return, and two or three new ones just after.
- Rebalancing began with the first slabs, and about 100 of its moves failed with a warning, most because the slab's record had changed. A gateway warns too when it asks for a copy that has moved.
- In the overload of batches a third of the overwrites had to be sent again. They had waited for over a second, and so [counted as stalled](../docs/api/order.md#late-requests).
- Four stores' machines vanished in the last ten minutes, for a reason not known. A store's process had under 200 MB. fsck found no chunk missing, but the run ended before the fourth was repaired.
