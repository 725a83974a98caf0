# What bounds the rate on one machine

**The aims, 120,000 settled appends a second and 80,000 in the production shape, were missed. None of these runs settled.** Each is a single run of `scripts/bench.sh appends` on an idle virtual machine of 32 cores,
straight after the one above it, with probes that kept the slowest write, commit and run of applying of each second. All but the last had `--quick`.
"Long" is `--size long --pulse 1s --connections 1000`, which is 150 MB/s. "Frozen" has a meta node frozen for 15 s.

| code | load | s | p50, p99, ms | failed | µs an append | what showed |
|---|---|---|---|---|---|---|
| with only [the line mended](the-stall-of-new-connections.md) | 70,000 | 45 | 29, 737 | 0 | 226 | the wave, and up to 5 cores withheld by the host |
| | 100,000 | 50 | 71, 4,112 | 11,060 | 194 | the wave |
| | 120,000 | 50 | 619, 10,160 | 111,800 | 226 | 98,000 got through |
| | 70,000, production | 45 | 55, 5,112 | 2,259 | 314 | [the collector](a-meta-nodes-room.md), then the disk |
| | 15,000, long | 50 | 32, 9,437 | 0 | 431 | fsyncs of up to 272 ms |
| | 70,000, frozen | 35 | 17, 295 | 0 | 191 | a second's p99 of 631 ms, and of 913 on waking |
| with a mutex that queued | 15,000, long; 120,000; 80,000, production, three times; 100,000 | 20 to 150 | p99 of 1.4 to 12 s | up to 80 % | | void: the host withheld up to 20 cores |
| all changes, and 8 or 6 cores for the driver | 15,000, long | 50 | 24, 156 | 0 | 581 | |
| | 80,000, production, [fewer batches](fewer-batches.patch) | 30 | 40, 473 | 0 | 262 | the disk, from 27 s on |
| | 80,000, production | 30 | 41, 922 | 0 | 264 | the disk, from 22 s on |
| | 120,000 | 25 | 40, 457 | 0 | 164 | a median of 20 ms, until early repacks began |
| | 70,000, frozen | 42 | 17, 287 | 0 | 176 | a pause of 980 ms, and a p99 of 63 on waking; the disk, from 35 s on |
| | 95,000 | 120 | 3,211, 10,160 | 251,900 | 261 | the disk, from 40 s on, and it never caught up |

## The disk

All nodes write about 5 kB for an append of 1 KiB, and 7 in the production shape. Three of those are the staged copies. The disk is [a cache of 12 GB before 400 MB/s](large-records-and-the-disk.md#what-the-disk-allows),
and once that is full a bystander's fsync takes 30 to 60 ms. So the roofline of this machine is 80,000 appends a second, and about 55,000 in the production shape. A p99 of 50 ms needs some distance from it.

**Long records are now staged compressed** while a gateway gets over 24 MiB of them a second, as ingested ones were. The disk then wrote 255 MB in the median second, not 509, and the run no longer fell behind. It costs the gateway 110 µs a record,
and a burst's p99 on a quick disk went from about 55 ms to 85. The slowest write of a batch took 40 to 90 ms beside fsyncs of 5, so that wait is probably in the gateway.

## The cores

At 120,000 a second the gateway took 10 cores, the meta nodes 5.1, the stores 2.5, the repacker 1.7 and the driver 4.9. No profile has a peak but the kernel's sockets. In the production shape the meta nodes take twice as much for an append, mostly for each round.

- **Merging all that comes within a cadence** into one entry was kept, on weak evidence. At 12,000 a second on seven busy cores, with 20 shards and a forced cadence, the meta nodes took 242 and 222 µs without it, and 220 and 226 with it. In memory it changed nothing.
- **Batches 8 ms apart with four gateways** saved a tenth on those seven cores, and nothing in the table above. That was left out.

## Next

1. Write fewer bytes: compress a whole batch, which needs extents that share a chunk. One record of 1 KiB compresses badly by itself.
2. After the disk's stall, reads piled up in the gateway to 1.3 GB of live memory, and it stayed behind when fsyncs were quick again. [They grew while they waited](coming-back-from-a-stall.md).
3. A gateway allocates 5 kB an append. At 70,000 a second, about every third second had a p99 of 45 ms and the others of 25, which fits [its collections](the-gateways-collections.md).

## Five minutes

| | 50,000 a second, three runs | 60,000, one run |
|---|---|---|
| verdict | all settled | **not settled** |
| append p50, ms | 13.9, 14.2, 15.0 | |
| append p99, ms | 36, 29, 32 | **10,289** |
| the slowest append, ms | **1,139**, 83, 75 | |
| a read's first byte, p99, ms | 20, 17, 18 | **11,403** |
| failed requests | none | **4.9 %** |
| server CPU an append, repacking included, µs | 257, 261, 269 | 288 |
| peak memory of all nodes, GB | 5.1, 4.9, 5.0 | 6.1 |
| core-seconds that the host withheld | 9, 25, 74 | 1,366 |

The runs of five minutes, and those at 5,000 a second, were of 4455ed40. The pairs at 50,000, the kill, the production shape at 35,000 and ingest were of 3cfb18c7.
The plan was to begin at 60,000 and go down by 10,000 after a failure. The first run failed while the host withheld four cores, so 60,000 was tried on a quiet host [only later](minutes-of-appends.md#five-minutes). Its p99 by ten seconds went from 36 ms to 2 s at second 30,
stood at 10 s from second 80 to 170, and was 64 ms at second 200. No answer was wrong.

At 50,000, an append cost 185 µs over 45 s and 261 over five minutes: the meta nodes 110, the gateway 88, the stores 41 and the repacker 22. [Commit b6c3093](earlier-figures.md#appends-a-second), which had no panels,
took 194 µs at 72,000 and settled there twice in three runs. So what the panels cost has not been won back, and the meta nodes (65 µs then) and the stores (22) are where to look.
