# An append in four round trips

## The questions

One machine cannot answer these, as its nodes share their hiccups and a round trip takes 50 µs. One cell is the smallest cluster that can.

1. With a made-up delay and jitter, three quarters of all entries wait for a second check of the time. Do they on real machines?
2. How far above `compare/floor` are the median and the p99 at 50,000 appends a second, before and after the changes, on the same machines?
3. Does the cell take 100,000 a second, with repacks on time?
4. Do its leaders stay where they are, and does it serve its load whole again after a surge and after the leader's death?

## Where the time went at c42108a5

The cell had five meta nodes of eight cores, nine stores of two, five gateways, a repacker and four drivers, with 16 shards, five replicas and TLS. Each column is one run of 42 to 60 s with the usual load, and with counters patched in.
The last ran on a second set of machines. The limit is `compare/floor` beside the load: four round trips and two syncs, with first quorums. The figures are those of one quiet driver, in ms. No answer was wrong, and none was refused.

| mean; slowest 1 % | waits for | 50,000 a second | 100,000 | 50,000 |
|---|---|---|---|---|
| **the limit:** typical; slowest 1 % | | **12.9; 22** | **14.8; 34** | **12.9; 46** |
| **the append:** typical; slowest 1 % | | **28.4; 73** | **34.3; 95** | **23.0; 80** |
| a bare round trip: typical | | 2.5 | 3.2 | 2.6 |
| the driver, and sockets | a round trip, and two event loops | 5.0 | 6.1 | 5.6 |
| gather | company | 3.2; 7 | 2.9; 7 | 3.3; 7 |
| stage | a round trip and a sync | 4.8; 14 | 7.2; 23 | 4.2; 15 |
| queue | a place for the commit | 0.1; 2 | 0.2; 7 | 0.1; 1 |
| commit | the four rows below | 17.9; 59 | 19.7; 67 | 13.0; 56 |
| … round | company, and the check of the time | 2.9; 12 | 2.9; 12 | 2.1; 10 |
| … log | a round trip, a sync, and applying | 7.8; 25 | 7.9; 30 | 5.5; 24 |
| … witness | the panel, after that | 1.5; 10 | 2.1; 12 | 1.4; 11 |
| … call | a round trip, and the call's slowest shard | 5.7 | 6.7 | 4.0 |
| cores in use: the leader, a gateway, the repacker | | 2.8, 0.9, 0.8 | 3.1, 1.5, 1.3 | 2.1, 0.6, 0.6 |
| cores that the host withheld from that driver | | 0.18 | 0.04 | 0.45 |

**The nodes waited.** None used 40 % of its machine, and an fsync took 0.6 ms. **The last were last for the commit,** whose slowest 1 % is over twice that of any of its parts.

**On these calm machines, hardly any entry waits for a second check of the time:** 37 of 5,275 a second, or 0.7 %, in the last run. So that is the cause only where hosts are busy, as in the made-up jitter.
And the cell took 100,000 a second, with eight cores for each gateway. Its old limit of 60,000 was that of busier hosts.

What the leader sent in the last run, which had 339 rounds and 1,220 reads a second:

| to | bytes an append | writes a second | of which |
|---|--:|--:|---|
| witnesses | 1,129 | 3,444 | 1,746 with entries, and 1,663 to confirm reads. An entry went out 8.7 times, where five would do |
| followers | 541 | 5,207 | 1,794 with entries, 1,868 heartbeats, 1,462 checks of the time |
| gateways | 116 | 2,066 | |
| the repacker | 80 | 246 | |
| **all** | **1,866** | **10,963** | |

## The changes, on one machine with a delay

Each has an entry with what it gains by itself: [the check of the time and the gateways' grid](the-check-of-the-time.md), [a leader's bytes](a-leaders-bytes.md), [the repacker](repacking-far-away.md), [who leads](one-judge-of-who-leads.md) and [the shedder](overload.md).
Here they are together, as afedc6ea, alternately with c42108a5 on a quiet machine of 32 cores. Each load ran for 16 s. The delayed ones had the production shape and their data in memory, and the others the shape of `quarry up`. No answer was wrong.

| round trip + jitter, ms; appends a second | build | p50, ms | p99, ms | a leader's bytes an append | its writes a second | CPU an append, µs | cores stolen |
|---|---|---|---|---|---|---|---|
| 3 + 4; 20,000 | c42108a5 | 61.2, 57.3, 57.1 | 107, 87, 88 | 2,064, 2,015, 2,129 | 5,782, 6,009, 6,208 | 513, 345, 336 | 0.36, 0.24, 0.05 |
| | afedc6ea | 42.5, 43.0, 43.3 | 65, 65, 65 | 1,334, 1,473, 1,341 | 6,115, 6,010, 6,135 | 356, 315, 387 | 0.01, 0.01, 0.15 |
| 3; 20,000 | c42108a5 | 23.9, 22.0, 20.6 | 37, 35, 31 | 2,010, 1,956, 2,080 | 5,613, 5,704, 5,637 | 494, 417, 338 | 0.68, 0.95, 0.02 |
| | afedc6ea | 20.4, 20.5, 20.6 | 28, 31, 29 | 1,226, 1,321, 1,208 | 5,010, 4,899, 5,014 | 366, 320, 369 | 0.05, 0.02, 0.03 |
| 20; 20,000 | c42108a5 | 98, 365, 107 | 901, 3,424, 3,441 | the leaders were spread | | 585, 416, 443 | 0.25, 1.80, 0.03 |
| | afedc6ea | 75, 102, 76 | 209, 2,310, 212 | 1,311, 1,153, 1,298 | 4,937, 3,787, 4,934 | 305, 308, 348 | 0.01, 0.02, 0.05 |
| 2.5 + 0.5; 50,000 | c42108a5 | 27.5, 24.3, 24.2 | 116, 42, 48 | 1,444, 1,446, 1,479 | 6,399, 6,928, 6,924 | 275, 235, 232 | 0.69, 0.20, 0.34 |
| | afedc6ea | 23.0, 24.4, 24.2 | 35, 55, 38 | 937, 936, 1,017 | 5,811, 5,741, 5,714 | 214, 235, 212 | 0.09, 0.86, 0.73 |
| none; 200 | c42108a5 | 4.4, 3.8, 3.9 | 7.7, 6.5, 6.6 | | | 6,173, 5,244, 5,362 | 0.00 each |
| | afedc6ea | 3.8, 4.1, 4.1 | 6.5, 7.3, 7.3 | | | 5,197, 5,707, 5,620 | 0.00 each |
| none; 5,000 | c42108a5 | 6.2, 6.2, 6.6 | 11.5, 10.9, 11.6 | | | 555, 560, 593 | 0.00 each |
| | afedc6ea | 5.7, 6.7, 6.6 | 10.4, 12.0, 12.0 | | | 522, 623, 593 | 0.00 each |
| none; 90,000 | c42108a5 | 13.9, 13.8, 16.5 | 28, 25, 41 | | | 133, 129, 138 | 0.05, 0.05, 1.51 |
| | afedc6ea | 13.4, 15.5, 15.7 | 26, 41, 33 | | | 124, 134, 132 | 0.06, 1.13, 0.68 |

- **The slope is 4.3,** with the client's trip: the medians of the three runs are 20.5 and 76.3 ms. For c42108a5 they are 22.0 and 107, which gives 6.0.
  But at 20 ms the load's first ten seconds were bad in one run of afedc6ea, which failed 43,291 appends, and in two of c42108a5, which failed 16,463 and 58,917. In the last six seconds the slopes were 4.2 and 5.0.
- **With jitter, the median and the p99 fell to 75 %,** and the aim of 55 % is missed. That aim is 31.5 ms. Of the mean of 43, staging takes 11, the log 11, the witnesses 3.5 after that, and the call 10, where a round trip's mean is 7.
  Each waits for the slowest of several trips, and a connection's packets keep their order, so a late one holds up those behind it. The waits for company are only 5.5 ms, so even without them the aim would be missed. It needs spare stores and witnesses for every write, which cost bytes, or [one round](one-round-appends.md).
- **A leader's bytes fell by a third.** They are under 1.1 kB at 50,000 a second, and not at 20,000.
- **Its messages fell by 17 % at most,** and not by half. They go with the rounds: each has a check of the time, four followers and five witnesses. Fewer rounds would lengthen the wait.
- On loopback nothing changed by more than the runs differ.

## The changes, on one cell

### 50,000 a second, on calm hosts

c42108a5 and abbc11d9 took turns on the same machines, each time as a fresh cluster, for 45 s. Gateways had six cores and the repacker four. Nothing failed, no answer was wrong, and the lead did not move in either build.

| run | p50; p99 of each of the four drivers | the limit, on the first | its ratios | withheld of the servers' busy time: median; worst | cores withheld from the drivers |
|---|---|---|---|---|---|
| c42108a5 | 23.0; 56, 23.6; 61, 23.7; 60, 23.2; 54 | 10.8; 57 | 2.1; 1.0 | 4 %; 65 % | 0.4, 0.3, 0.7, 0.5 |
| abbc11d9 | 20.9; 36, 23.7; 49, 21.2; 37, 21.4; 38 | 11.0; 23 | 1.9; 1.6 | 4 %; 33 % | 0.1, 1.3, 0.1, 0.2 |
| c42108a5 | 21.4; 37, 22.1; 45, 21.4; 37, 21.5; 38 | 10.4; 20 | 2.1; 1.9 | 5 %; 45 % | 0.2, 0.5, 0.2, 0.3 |
| abbc11d9 | 20.0; 32, 20.4; 34, 20.1; 35, 20.4; 34 | 9.8; 15 | 2.0; 2.1 | 5 %; 51 % | 0.2, 0.1, 0.1, 0.3 |
| c42108a5 | 21.2; 39, 22.1; 42, 21.0; 38, 22.0; 44 | 10.1; 16 | 2.1; 2.4 | 8 %; 35 % | 0.1, 0.3, 0.1, 0.4 |
| abbc11d9 | 21.0; 35, 21.6; 37, 20.4; 34, 21.6; 35 | 10.8; 19 | 1.9; 1.9 | 7 %; 42 % | 0.4, 0.4, 0.0, 0.7 |

**The cell is at about twice the limit, but on calm hosts c42108a5 nearly was too.** The median gained about 1 ms, and the p99 4 to 20.

### Where the time goes now

The first column is the last run above. The second is 911ce6bc on other machines, whose hosts withheld 28 % of the median server's busy time, and 62 % of the worst.

| mean; slowest 1 % | 50,000 a second, calm, 45 s | 100,000, busy, 180 s |
|---|---|---|
| **the limit:** typical; slowest 1 % | **10.8; 19** | **42; 140** |
| **the append:** typical; slowest 1 % | **21.0; 35** | **72; 942** |
| the driver, its wait for a connection, and sockets | 4.0 | 41 |
| gather | 2.7; 7 | 4.6; 31 |
| stage | 4.4; 14 | 16.5; 73 |
| queue | 0.0; 0 | 1.6; 31 |
| commit | 10.0; 24 | 42; 212 |
| … round | 1.4; 5 | 3.3; 23 |
| … log, of which applying | 4.9; 10, and 0.8 | 13.8; 61, and 3.2 |
| … witness | 0.6; 6 | 7.3; 45 |
| … call | 3.1 | 18 |
| cores in use: the busiest meta node, a gateway, the repacker | 2.2, 0.8, 0.6 | 2.3, 1.6, 1.4 |

The nodes still mostly wait. In calm, 4.1 of the 10 ms above the limit are waits for company. A grid of half the length was tried on a real cell, and was slower, as it made half as many writes again.
The last were last in the seconds of the meta nodes' checkpoints, by a trace of an earlier run. On busy hosts they were last while a starved leader was being replaced.

### Beyond that

| load | hosts | what happened |
|---|---|---|
| 100,000 a second for three minutes, as above | busy | **Missed.** 0.18 % failed, all in 20 s in which the leader stood still and handed over. Repacks fell 41 s behind while the repacker used 1.4 of its four cores, for a reason that was not looked for. They caught up within 30 s once the shards were spread |
| 50,000, and 200,000 for a minute (9c2146bf) | 2 to 60 % withheld from the meta nodes, and 2 % from the leader | One leader took about 175,000 a second. No gateway refused any, so the shedder was not tried: the drivers' connections were the limit, and one starved driver failed a million that it never sent. The other three were served as before 4 s after the surge. Repacks were up to 15 s late |
| the leader is killed, later in that run, and by mistake its successor too | | Files paused for 1.1 to 1.2 s at two drivers, and nothing failed there |
| 50,000, with the repacker stopped for a minute | busy | Nothing failed. Repacks stayed 45 to 59 s late for 40 s after its return, and were on time 20 s later, again once the shards were spread |

**On busy hosts leaders still move.** In each of the two busy runs the lead went from one starved node to another, which lost 37 to 49 % of its time, and was later spread. A node that lost only 1 to 5 % was there, and was not chosen.
A run with c42108a5 on such hosts is missing, so these say nothing about the gain there.

The clusters took 71 core-hours.
