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
