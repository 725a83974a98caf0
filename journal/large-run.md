# Rehearsing the run on 400 stores

## The questions for separate machines

Processes on one machine share a disk, a kernel and a clock, and a killed one closes its connections. So they leave these open:

1. Do the scripts and the driver carry a whole run, over TLS and between real hosts? What does an append cost each role there, which sizes the large run?
2. When a rack, a meta node and a gateway lose power, with unsynced writes lost and no connection closed, is every answer right, and is no append slower than 2 s?
3. With two cells, does the design go around machines that stutter?
4. With most stores capped at 100 operations a second, do a few SSDs keep the p99 within 20 % of SSDs alone?

About 40 machines are the fewest that have two cells, with panels of their own, and five racks.

The first trial raised a fifth, as the median was 32 ms: which of the commit path's timers and bounds cost latency where a round trip takes 2 ms and machines lose time to their hosts?

There were three clusters, of 29, 47 and 52 machines, for 118 core-hours. [The last one's figures](#the-last-clusters-figures) are below.

## 400 stores could not be founded

On one busy machine 400 and 1,000 stores never became healthy. *Wrong guess:* that they were only starved. As processes on 25 machines, 400 were not healthy after 80 s,
and 1,000 kept all five meta nodes at three to five cores for four minutes, with no end in sight and none after a restart.

A group's first panel is joint with all stores. Each empty store that was told of it set off a survey of all the others, and each answer a search of cubic cost for whom to ask.
Callers now share the next survey to begin, which is no older than their own would be. A survey waits a second for a silent store, and a shared one may wait two, so panels of the usual size do not share.
Then 400 were healthy after 7 s. 1,000 served too, and the status complained of slow disks, with 40 stores to a core.

| simulated stores | 20 | 40 | 80 | 160 | 320 | 640 |
|---|--:|--:|--:|--:|--:|--:|
| calls to each at a founding, before | | 105 | | 429 | | |
| with shared surveys | 44 | 49 | 72 | 75 | 84 | 81 |

The test's first two bounds, 50 calls and then half as many again at 160 as at 40, were guesses made before this table, and failed. It allows twice as many, where the old code has four times.

One store of the 1,000 had 800 connections: nodes that poll stores about the meta nodes all took the first of each rack. They now spread, which was not measured again.
**Left:** each root replica gets a check from every node every five seconds. That time bounds how long a removed meta node is believed, so it was not stretched.

## The timers

One cell took 50,000 appends a second for 310 s, on hosts so busy that round trips took 5 to 15 ms and the median was 65 ms. Eleven switches were drawn anew every two seconds, by the clock.
These are least-squares effects in percent. One standard error is 3 for the median and the meta nodes' CPU, 8 for p99, and 2 for the stores' CPU.

| switch | p50 | p99 | meta CPU | store CPU | |
|---|--:|--:|--:|--:|---|
| witnesses are called only at a round's flush | -6 | 0 | -1 | -6 | kept |
| notices share a time check | -3 | +1 | 0 | -3 | kept, as checks no longer grow with the gateways |
| a cadence of at most 3 ms, not 6 | -10 | -6 | +4 | -1 | promising, but untried on the machines of two cores that the cadence was made for |
| send before the leader's fsync | -5 | -8 | +3 | -3 | |
| hedge a store after 15 ms, not 40 | -4 | -7 | -2 | -2 | |
| twelve batches under way to a shard, not three | -3 | -4 | +6 | 0 | |
| six witnesses from the start | +1 | -5 | -2 | +4 | |
| merge every 1 ms, not 4 | +4 | +17 | +4 | -2 | |
| wait 25 ms for a round's stragglers, not 10 | +1 | +2 | +6 | +1 | |
| check the time with all peers | +2 | +3 | +1 | 0 | |
| a late time check releases held commands | 0 | +3 | +4 | +5 | |

No timer halves the p99. On those hosts 10,000 appends a second had 89 ms, and 50,000 had 213.

## The power cuts

**One cell, 50,000 a second.** After the cut, the three gateways that were left refused 5 to 9 % for a minute, and then served everything at the same latency. They judged a surge by twice the quickest request,
which was below the usual median. Judged by the usual mean, they refused under 0.05 % in the next two cuts, which took one gateway of six. The slowest append, 2.2 s, came as the meta nodes returned.

**Repair.** With two cells, p99 rose from 150 to 800 ms while slabs were copied, at about a fifth of the bound of 200 MB/s a store. So a fetch on a store that writers keep busy now rests five times as long as it works,
unless it has no source to spare. In the next run the copying took 22 s, not 16, and p99 rose from about 95 to 114 ms. That is one run each, the hosts' load differed, and shards moved at the same time.

**Left.** In that run one driver had a median of 1.2 s for three seconds after the cut, and an append of 4.7 s. Perhaps it was opening connections, one for each request that waits; that is what the first seconds of every load look like.
A client needs 1.5 s to give up a silent gateway, which leaves little of the 2 s. The lag on the capped disks was [the first wave of repacks](hard-disks.md#the-backlog-on-capped-disks).

The runs on 42 machines were of commit c68999ac or its near neighbours. Their gateways had a lock that 634c97c5 has replaced.

## The last cluster's figures

There were 10 meta nodes of six cores in two cells, 20 stores of one or two cores in five racks, and six gateways, two repackers and four drivers of four cores.
They ran with 32 shards, five replicas, TLS and otherwise the default settings. No driver is left out of any figure.
Those builds had a lock, since replaced, that cost a busy gateway CPU and time.

**The machines were virtual, and their hosts were busy.** Some lost half of their CPU time. All traffic went through tunnels on the machines' own cores, and a round trip took 3 to 4 ms.
An append needs four round trips. On such machines even 100 appends a second had a p99 of 41 ms.

The load is `archive`: files take turns to get 300 appends of about 1 KiB within 20 s. A third of them have an expiry. For 1,000 appends there are ten reads and an overwrite.
Each run read back all that it wrote, and every byte was right.

| | single appends, two runs | batches of 256 |
|---|---|---|
| appends a second; open files | 60,000; 200,000 | 160,000; 100,000 |
| judged | 2 minutes, from second 40 | 100 s, from second 25 |
| failed | none | none |
| append p99, ms | **94, 101** | 569 |
| CPU an append, µs | 376, 373: meta nodes 173, gateways 93, stores 88, repackers 18 | 218: 116, 35, 52 and 14 |
| files repacked from 200 extents or more, a minute | 11,000 | 25,000 |
| backlog | flat, 2 to 3 s overdue | flat, 31 to 36 s overdue |

The median of single appends was 36 ms. In a load's first ten seconds p99 was 3 s, while the drivers opened thousands of connections.

**Slow machines.** For 35 s of those two minutes, a meta node, a gateway and two stores stood still for a quarter of the time. That raised p99 from 93 to 101 ms, and from 89 to 114.

### A power cut

Under the 60,000 appends a second, a rack's four stores, two meta nodes and repacker lost power, together with another meta node and a gateway.

| | aim | first run | second run, in which repair rests on busy stores |
|---|---|---|---|
| wrong answers | none | none | none |
| the slowest append | 2 s | 1.9 s | **4.8 s** |
| appends that got 429, of 8 and 10 million | none | **1,297** | **4,094** |
| three copies again | | after 82 s, of which a minute is deliberate | after 92 s |
| p99 from that minute until then | 100 ms | **463 ms** | **3.5 s**; 114 ms in the 22 s of copying |
| no orphan, after the machines' return | 10 minutes | within 4 minutes | not checked |

In the second run one driver's machine stood still for 4.2 s, just after the first minute. Another driver had an append of 4.7 s at the cut itself, for a reason not known. The other two had none over 1.6 s.

### Hard disks

Two clusters took 8,000 appends a second each for 110 s, at the same time and partly on the same machines. The capped disks did 100 operations a second, and a synced write took about nine.

| stores | p50; p99, ms | the oldest file was overdue for its repack by |
|---|---|---|
| 20 SSDs | 22.9; 70 | 1 s |
| 10 SSDs, and 10 capped disks of the class `hdd` | 23.2; 69 | **7 s in the first half, and 16 s in the second** |
