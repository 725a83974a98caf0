# Full links

**The problem.** Six clients stored 1.47 files of 8 MB a second through three gateways and four stores with links of 100 Mbit/s, and 120 clients stored 0.04 ([the bug](bugs/many-large-puts-all-time-out.md)).
The limit is 2.08: the links' 50 MB/s, over three copies. The repacker had [met this before](bugs/slow-link-stalls-the-repacker.md), and measured its link. A gateway trusted such a measure for two seconds only, and put off no timeout.

**The design** is `health.Link`, one for each direction, for gateways, repackers and repairs.

- *Turns.* A chunk's write, or a read's request, waits until fewer bytes are under way than arrive in about four seconds. Four may always go. The key that holds the fewest goes first. Staged batches and calls under 128 KiB take no turn.
- *Hedges need evidence.* A store is slow once its call has had three times its share of the link, and another call has succeeded meanwhile. While none succeeds, only a scout is hedged, ever more seldom.
- *Timeouts measure a lack of progress.* They do not run during the wait for a turn, or before ten shares. A link that brings no call to an end excuses nothing after 20 s, or up to 60 s with many bytes under way.
- *On a crowded link* a new slab avoids the busiest store, and a read takes another copy if that has under half the calls. A body sends one chunk at a time, and a reader does not read ahead.

## What each part gained

Simulated: 60 puts or 200 reads of 1 to 2 MiB, offered at five times what the links carry. The figures are the share of the links that was useful, over the seeds. A limit on the gateway's own link gave 98 to 100 % from the first row on, wherever nothing timed out.

| with two gateways, and limits on the stores' links | puts | reads |
|---|---|---|
| turns, scouts and timeouts | 79 to 86 % | 56 to 69 % |
| and going by the stores' calls | 87 to 90 % | 84 to 93 % |
| and four turns at least, not two | 85 to 97 % | 82 to 97 % |
| and counting a slab's stores from when they are picked | 92 to 98 % | |
| and counting the time of hedged calls, and excusing short reads too | | 91 to 98 % |
| and bounding the bytes by the speed also when calls end together | 96 to 100 % | 96 to 98 % |

The first two rows had 6 such seeds and slower links, the last 8, and the others 20. The last also has all else that is described above. The second also had a finer model of packets.

Real processes, with a round trip of 2 ms and queues of 100 ms that drop packets. Each is one run, on a shared machine at a load average of 55 to 800.

| load | before | turns alone | all |
|---|---|---|---|
| 120 clients put 8 MB, 100 Mbit/s | 0.04 a second, and 3.8 got 503 | 1.75 a second, none failed | 1.96 a second, which is 94 % of the links |
| 200 clients read 8 MB, 100 Mbit/s | 40 % failed | | 95 % of the links, none failed; a small append took 0.8 s, and at most 4.2 |
| 30 `quarry put` of 50 MB, 200 Mbit/s | | 52 % of the links | 91 % |
| 100 `quarry cat` of 12 MB, 50 Mbit/s | | 94 failed | 0 and 2 failed, 64 and 60 % of the links |

On loopback, `bench large --files 4 --size 128MiB` ran alternately with the build before, on four cores at a load average of about 800. The other build lacked some further changes too. No cost shows above that noise.

| MB/s | before | after |
|---|---|---|
| put | 235, 250, 264 | 215, 308, 260 |
| get | 757, 863, 892 | 760, 1,038, 848 |

## Wrong guesses, and what lost

- *A window is enough.* With turns alone `quarry put` and `quarry cat` still collapsed. Each upload queued three chunks and each reader four windows, so a client saw nothing for 15 s, gave up, and queued again.
- *Short slices until the link is measured.* They cost a gateway far from its stores a round trip each, which made a put late. They would also multiply the seeks of a slow disk. Now only a timeout, or a slice of over 15 s, shortens them.
- *One queue at the link's door.* Reads of a slab whose stores were frozen then held up a sound read for 38 s. Now a read goes as soon as it is the only one to its store.
- *The speed of the calls that ended.* After a fall, the old speed outweighed the first slow call, which then condemned all others. Old calls now fade with time.
- *What has arrived shows the speed.* Equal calls end together, so each round let more set out than the last, until a small append took 2.7 s. The speed now bounds that too, and the slowest took 0.9 s.
- Not built: refusing what would wait long, since the limits promise that uploads only get slower. And serving the newest first once clients give up, which would starve the patient ones.

## What remains

`quarry cat` in a crowd got only 60 %, though the links were full: the gateways fetched 1.4 times what was delivered. Probably the client leaves a gateway whose `/readyz` is slower than another's, and what was read ahead is lost.
Clients that give up sooner than the queue is long can still waste the chunks that were under way. That was not measured.
