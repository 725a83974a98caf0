# Appends on small machines

**The problem.** On five meta nodes of two cores, ten stores of one and three gateways of three, with five replicas, eca90d5 missed the p99 at a few
thousand records of 4 KiB a second. The aim was three times its rate. [The earlier figures](earlier-figures.md#on-separate-machines) have the result.

Three sets of virtual machines were used, A, B and C. Their traffic goes through a tunnel that uses their own cores, a round trip takes 2 to 3.5 ms, and
processors differ by up to a factor of two, between the sets and within one. **So compare only within a set.** Every figure is a single run.

## Where the time went

Commit 6d2977f, which already had plain TLS and commit rounds, was hardly better than eca90d5 there: at 5,000 a second it had a p99 of 43 ms, against 41 and 49. Its meta nodes were three quarters busy, at 5,000 a second
as at 15,000, and more than half of that was the kernel. Each took in 4,000 envelopes and made 1,300 fsyncs a second. Five leaders each began a round every 2 ms, and
each round cost every node an fsync and packets of its own. In a later run the gateways logged every step that took over 25 ms, and 97 % of those were commits.

A trace of a meta node showed what makes the tail on two cores that are nearly full. The followers applied for 35 to 60 ms at a stretch, and a collection marked for up to 300 ms.
Stalls of 15 to 25 ms came at multiples of 100 ms, while time was being lost to the host. Probably the host throttles a machine that uses all its cores.

## What was built

- **Rounds further apart** (eff70cc, replaced in 704568e). A leader waited between rounds for as long as a commit takes. Even at 8 ms a node still had 2,100 envelopes and 580 fsyncs a second:
  acknowledgements, reads and each of the four other leaders came separately.
- **A cadence for the whole node** (`raftgroup/cadence.go`), which was kept. In each interval a node writes once, and then sends each peer one envelope. At 9,000 a second that left 1,120 envelopes and 250 fsyncs.
  The interval is what a commit takes by itself, so it grows when the machines are short of CPU. An idle node keeps no cadence, and nor does one whose commits take less than 2.5 ms. The price is a median
  that is higher by about a millisecond than with the rounds further apart.
- **Followers pause** after each millisecond of applying, and **a gateway's pace** rises to the time that its stores take. With both turned off, the p99 from second 20 to 50 was 44, 85 and 53 ms, against 34, 54 and 41. They were not measured apart.
- **A repacker takes half of the cores at most.** After 30 s the first files come due together, and for four seconds the repackers filled the gateways' machines. At 12,000 a second, appends then took seconds.
  This did not end that on set C, and a lower priority (`nice 10`) had not ended it on B. It is kept because it bounds what a repacker can take; its gain is not shown.

On one machine in production shape, four pairs of 10 s runs showed no change beyond the noise: medians of 4.2 to 4.7 ms against 4.6 to 4.9 at 5,000 a second, and 6.6 against 6.4 to 6.6 at 15,000.

## What did not help

- **Fewer leaders.** With two, the p99 was 100 ms against 57, because those two were full. Followers apply in cheap long runs, and leaders cannot.
- **More headroom for the collector** made the first seconds worse, probably because fresh memory is slow on these machines, and the rest no better.
- **Dealing batches over all three lanes** spread the stores' load, but the stores were not the tail.
- **A longer wait before a read asks all members** (22eff2c, removed in a73aebc). Over a network, 2 ms always run out. On a cadence those messages share envelopes, so it no longer matters.

Not tried: each direction between two meta nodes has its own connection, so TCP sends one bare acknowledgement for every two envelopes. A shared connection would save a third of Raft's packets.

## The runs on the way

All are `appends --size 4KiB --quick` with 64 shards, unless it says otherwise. Most were cut off before their read-back. Runs of less than 30 s see no repacking.
The builds in between also had the other changes of those days, to the gateway's HTTP server and to applying.

| set | code | a second | seconds | p50, p99 in ms |
|---|---|---|---|---|
| A | eca90d5 | 50; 5,000; 5,000; 7,500 | 10; 20; 100; 80 | 11.4, 24; 12.6, 41; 14.8, 49; 19.6, 95 |
| A | 6d2977f | 50; 5,000; 15,000 | 10; 60; 30 | 11.5, 22; 12.5, 43; 17.8, 74 |
| A | and six threads on meta nodes | 15,000 | 20 | 22.7, 1,483 (a stall at the start) |
| A | and fixed paces of 4 and 5 ms; and two leaders; five leaders and `GOGC=300` | 15,000 | 25 to 30 | 17.5, 57; 22.4, 100; 20.6, 67 |
| B | eca90d5 | 2,000; 3,000; 5,000 | 70; 45; 45 | 14.5, 40; 17.5, 49; 18.4, 65 |
| B | before any change here; paces of 1.5 commits and 5 ms; of 7 and 7 ms | 15,000 | 30 | 25.9, 103; 20.6, 68; 23.8, 70 |
| B | rounds further apart; more headroom and all lanes; more headroom, 1.6 commits and two threads | 12,000 | 40 | 22.0, 293; 21.6, 100; 21.5, 81 |
| B | rounds 1.6 commits apart and two threads; 1.3 commits and `nice`, twice | 9,000 | 60 to 70 | 18.8, 59; 17.8, 50; 18.6, 54 |
| B | **the cadence** | 9,000 | 60 | **19.1, 41** |
| B | the same; with `nice` | 12,000 | 55 | 25.5, 2,523; 26.1, 1,810 (the repackers' first wave; 1.3 and 0.8 % refused) |
| B | the same | 14,000; 15,000 | 40; 55 | 27.1, 795 (a stall at the start); 26.4, 2,114 (the first wave) |
| B | 1.5 times the cadence, a pace of 7 ms and `nice` | 15,000 | 55 | 31.1, 78 |
| C | the cadence, and half the cores for repackers | 12,000 | 50 | about 30, 1,442 (the first wave) |
| C | 468bb79; with 256 shards | 7,500 | 55 | 24.1, 45; 27.3, 82 |

**Spoilt runs.** Ten more runs overlapped, because my script wiped the cluster for the next run while a driver was still at work. Six of those drivers rightly reported files that were gone.
Of those runs only the seconds before the wipe are used above.

## What is left

The final runs, on set C, are on the performance page. With 64 shards, three times eca90d5's rate settled in two runs of three. **With 256 shards, which became the default meanwhile, not even twice that rate did.**
At 7,500 a second the meta nodes then took 567 µs an append against 454, and the p99 was 82 ms against 45. No single thing stands out in their profile, and repacks were 4 to 6 s late instead of 2.
At 12,000 a second and more, the repackers' first wave can stall appends for seconds. Why the cluster takes that long to recover was not found; the driver then opens many TLS connections, which may be part of it.
The idle median is not understood either: on set A it was within 2 % of the round trips and fsyncs, and on C it was 16 and 21 % above them.

## Found on the way

The new goroutine changed the simulation's schedule, and `TestHalfOfTheStoresCannotVouchForOldMetadata` failed. It also failed for one of 30 seeds without it. Each second a meta node tells three stores of its
latest changes, and stores that had just failed to answer could be chosen again and again, so that a sound one did not hear within two seconds. They are now asked besides the three. The test is unchanged, and passes for 100 seeds.
