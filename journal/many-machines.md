# From one machine to 468

The results are in [scaling-before-cells.md](scaling-before-cells.md). This is how they came about, with every run.

## What reading the code said

With g gateways and s shards, each gateway has a g·s-th of the load for each shard. At 16 and 64 that is about one append
a batch, so each append would have been a log entry of its own on five replicas. Four changes were made before any run on
many machines, so **none of them has a before and after there**:

- **The leader merges proposals,** for all its shards at one pace, so that they share packets and fsyncs. A batcher for each
  shard needs no timer, but would leave each shard its own packets; it was not tried. With one gateway nothing is merged.
  At 400 stores a meta node took about 4,700 proposals a second, and applied 2,400 batches for its 15 replicas.
- **A shard has one repacker.** Otherwise each of them keeps slabs open in every shard.
- **Heartbeats are answered with the changed nodes only.** The meta nodes wrote 159 MB while 1,000 stores started, and
  now 97 MB.
- **Leases and sweeps slow down** as holders and stores grow. Leases taken only on demand were rejected: a new lease
  outdates all of its holder's open slabs.

*Wrong guess:* that idle cost would be the trouble at 1,000 stores. Before any change a store used 0.8 ms of CPU a second
and the root's leader 327 ms; afterwards, with other features added, 1.1 and 315. So heartbeats still go to one node.
Relaying them would save a quarter of a core, and make a relay's death look like that of its nodes. (It
need not, and they are relayed now: [heartbeats.md](heartbeats.md).)

## The runs

All had five replicas and the load in bursts. Until run 6 the benchmark still rotated its files every two minutes, by
mistake, which split bursts and added a read-back to the load.

| | cluster | load | outcome |
|---|---|---|---|
| 1 | 20 stores, 5 meta nodes with all 64 shards each, 4 gateways | 37,600 a second, of 2.5 KiB | p99 33 ms, and 60 to 560 once repacking began |
| 2 | the same | none | the nodes were started while the old ones still had their ports |
| 3 | the same, with layouts in pages (3df2cd7) | 37,600 of 1 KiB | p99 29 to 114 ms by ten seconds; with `GOGC=400`, 20 to 109 |
| 4 | 25 stores (f5d9a3c) | 6,250, then 9,400 | p99 51 to 99 ms; stopped. Again at 3,100 and 4,700: 50.2 and 58 |
| 4 | 100 stores | 25,000 to 62,500 in four steps | p99 75, 287, 159 and 109 ms; all answers right |
| 5 | 25 and 100 stores (336aa97) | 3,100 to 4,700; 37,500 | p99 37 to 79, and 38 to 122 ms; stopped on finding the rotation |
| 6 | 25 and 100 stores (149068b) | three steps each | in the document |
| 7 | 400 stores, the same build | 150,000; the rack; 80,000; batches | in the document |

**Collections.** In run 3 a meta node had 950 MB live in six million objects, half of it the retained log of its 65 groups.
Marking took 0.6 s, and commits waited up to 180 ms meanwhile. *Wrong guess:* that more headroom alone would do; it made
the stalls rarer, not shorter. Later clusters had shards in proportion, about 14 replicas a node, and half that heap.

**Sick machines.** In run 4 one meta node's log writes went from a p99 of 2 ms to 37, and one gateway lost a fifth of its
cores to the host. The cluster's p99 went from 40 to over 200 ms and stayed high for minutes, though four other replicas of
each shard were well. So a node that sees three bad seconds in a row now gives up leading, and the benchmark sends each
request to the less busy of two gateways, as a load balancer would. Gateways also pace their batches by the number of meta
nodes. Runs 4 and 6 differ in more than this, so the gain is not known. At 400 stores three of the 22 nodes had asked to rest
within two minutes, which was not enough: others had a commit p99 of 20 to 38 ms, under the threshold, and no gateway can
hand its clients over. **Why p99 is 30 ms on 100 stores and 80 on 400 at the same rate for each is only partly
understood.** A gateway saw a commit take 12 ms at the median and 35 at p99, against 8 and 18, and time lost to the hosts
was higher. There was no second run to tell the design from the machines; [slow-machines.md](slow-machines.md) goes on from here.

**A false alarm.** Three times in run 7, status said that a slab had no copy within reach, while fsck found nothing missing.
A survey reads records and then asks the stores, and a slab can be deleted in between. A test that holds a survey there gave
the same message. The survey now looks such slabs up again.

**Not explained.** One append took 11.3 s when the rack froze. That build could spend all of a write's flights on one silent
rack, which has been mended since, but nothing shows that this was the cause. In run 6, one read of the final read-back stood
still for 30 s while the gateway's own calls all took under 70 ms; the driver's link was probably full.

**Mistakes in run 7.** The loading's read-back ran on into the first two minutes of the load, and the driver that was still
loading never recovered. The terabyte was 7 % short at first, and was topped up under load.

## 300 million entries, on one machine

The run on twelve machines stopped at 100 million. One machine has the disk for one replica of 300 million, but not for three copies of 100 bytes each, so the files got 8.
At first the repacker ran. On a machine that was busy with tests it made 7,000 swaps a second, and would have needed twelve hours, so the run began again with it paused.
Loading took 69 minutes, with no failed append, and the status said healthy every half minute. [The results](scaling-before-cells.md#300-million-entries) have the figures.

While loading, the meta node's memory went from 4 to 10 GiB, which looked like growth with the count. But the rate had risen too, from 45,000 to 160,000 files a second as
the machine grew quiet, and receipts are indexed for 15 minutes. Restarted with the default `GOGC`, the node had 1.6 GiB, and 1.1 once the receipts were gone. A replica was
rebuilt at 50 MB/s, against 70 on separate machines; what limits that was not looked for.
