# One cell on separate machines

**The question.** On one machine a round trip takes 50 µs, all nodes share a disk, and none has a hiccup by itself. So it cannot tell how far an append's wait lies above what separate machines allow,
or in which phase the slowest lose their time. 87df9c45 had 2.5 times the median of a bare program there. One cell is the smallest cluster that can answer this.

## The first trial

Five meta nodes of six cores, nine stores of two, and four gateways, a repacker and three drivers of four, in five racks, with 16 shards, five replicas and TLS. The program was 8ec9af42 with the report of phases and the steadier heap.
It had neither standby slabs nor turns for handshakes. Each load ran once, with `--quick`, for 35 to 70 s, and `compare/floor` ran beside it on the first driver. No answer was wrong.

**The hosts were busy.** They withheld up to 31 % of a meta node's time, 42 to 63 % of one gateway's, and about half of two drivers' in most loads. So only the lightest load says much about the aims.

| offered a second | all drivers from second 10: p50; p99 | the quietest driver, whole load | bare, first quorums | bare, no spare store | bare round trip | CPU an append, µs |
|--:|---|---|---|---|---|--:|
| 5,000 | 20.5; 57 | 18.3; 41 | 13.4; 33 | 14.8; 36 | 1.8; 9 | 1,283 |
| 15,000 | 28.5; 99 | 21.6; 82 | 18.9; 68 | 20.5; 73 | 5.1; 32 | 710 |
| 30,000 | 38; 2,114 | 22.0; 1,343 | 25; 128 | 30; 170 | 15; 159 | 338 |
| 60,000 | 89; 5,505 | 49; 1,868 | 58; 610 | 63; 597 | 34; 606 | 243 |

The median of all drivers is 1.5 times the bare shape's at each rate, where the aim is 1.4. The p99 is 1.7 and 1.45 times at the two lighter loads.

Where the time went, as the mean and the p99 in ms. The nodes' phases are those of the whole cell, and the rest is the quietest driver's.

| phase | waits for | 5,000 | 15,000 | 60,000 |
|---|---|---|---|---|
| sockets, and the driver | a round trip; at 60,000, handshakes | 2.7 | 3.1 | 88 |
| gather | the gateway's next batch | 2.1; 7 | 3.1; 8 | 4.8; 30 |
| stage | three stores, which took 0.7 to 1.4 of it | 3.6; 13 | 4.4; 20 | 15; 70 |
| queue | a place for the commit | 0.2; 6 | 1.3; 23 | 2.9; 31 |
| call | a round trip to the leader | 3.5 | 4.7 | 12 |
| round | the leader's next round | 2.4; 10 | 2.5; 12 | 2.3; 10 |
| log | a quorum's fsyncs, and applying | 5.3; 15 | 6.9; 30 | 7.8; 32 |
| witness | the panel, after that | 0.8; 8 | 0.7; 8 | 1.4; 10 |

- **The nodes mostly waited.** No Quarry process used more than 43 % of its machine. The tunnels took about as much again, and at 60,000 the gateways' machines were full.
- **The gap to the bare shape is the two waits for company,** gather and round: 4.5 of 4.9 ms at 5,000 a second. They buy fewer packets and fsyncs, which these machines are short of.
- **The last were last for new connections.** From 15,000 a second up, a load's first three to five seconds had a p99 of 1.5 to 3.9 s, while the drivers opened thousands of TLS connections. A driver whose own host withheld half its time never caught up at 60,000.
- The leader sent 60 MB/s at 30,000 a second, which is 2 kB an append. A follower received 160 bytes for each.

## A third of the machines cut off

At 15,000 a second, two meta nodes, three stores and a gateway were cut off in silence for 85 s. No answer was wrong. 254 appends had to be sent again.
Files paused for up to 1.6 s as two drivers saw it, and 2.1 s for the third (the aim is 1.5). The healing cost one or two seconds with a p99 of 1.0 to 1.5 s.

For eight seconds after the cut the p99 was about 40 ms. It then stayed near 250 until the healing, against an aim of 100. One of the three meta nodes that were left had fsyncs of 7 to 21 ms on its host, and every quorum needed it.
The log phase then took 38 ms, several times that fsync. Five seconds later the leader spread its shards, although it used a fifth of its cores. That did not help, as the slow disk then had three leaders' rounds to sync.

## The second trial

cbd023aa hedges to standby slabs, and lets handshakes take turns. It ran the same loads on other machines, with six cores for each gateway and driver. The hosts withheld up to 44 % of a meta node's time at 5,000 a second, and up to 24 % of any server's at the other rates.
No answer was wrong. The figures are those of all drivers, with the load's first seconds.

| offered a second | p50; p99 | bare, first quorums | their ratios | bare, no spare store | CPU an append: gateways, meta nodes, stores, repacker |
|--:|---|---|---|---|---|
| 5,000 | 23.2; 85 | 12.0; 24 | 1.9; 3.5 | 21.6; 78 | 352, 646, 455, 25 |
| 15,000 | 20.9; 76 | 12.7; 46 | 1.6; 1.7 | 18.5; 67 | 146, 282, 157, 14 |
| 60,000 | 32.6; 90 | 14.8; 53 | 2.2; 1.7 | 20.6; 93 | 63, 76, 42, 13 |

| phase: mean; p99 | 5,000 | 15,000 | 60,000 |
|---|---|---|---|
| sockets, and the driver | 2.2 | 3.4 | 5.0 |
| gather | 2.9; 7 | 3.3; 7 | 3.1; 9 |
| stage | 4.5; 19 | 4.7; 21 | 7.1; 28 |
| queue | 1.1; 25 | 0.9; 20 | 2.0; 22 |
| call | 4.5 | 3.4 | 5.5 |
| round | 3.0; 14 | 2.1; 11 | 2.4; 9 |
| log | 7.1; 39 | 5.1; 25 | 6.9; 23 |
| witness | 2.9; 19 | 1.5; 11 | 2.1; 14 |

**The aims of 1.4 and 1.5 times are missed.** The stall at a load's start is gone, and 60,000 a second gets through, of which 725 appends failed. At 5,000 the leader was a starved machine, and spread its shards before it was demoted.
The waits for company (gather, queue and round) are 6 to 7.5 ms of the gap, and the witnesses, of whom only a bare quorum is asked, are 1.5 to 3.

The same cut, now at 60,000 a second and with the leader among those cut off: files paused for 1.9 s, and 0.1 % of the requests failed. A second's p99 then lay between 50 and 200 ms, mostly near 100, and reached 730 at the healing.
The drivers needed five seconds to catch up after the cut, which they spent opening connections to the other gateways.
