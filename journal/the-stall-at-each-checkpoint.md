# The stall at each checkpoint, and the gateway's small change

**The problem.** Every run at 35,000 appends a second or more had a stall of 150 to 400 ms in its first half minute, which
[nobody could explain](following-the-bottleneck.md). Ten-second windows hid its pattern.

**How it was found.** Beside the benchmark ran a thread that timed an fsync every 20 ms, and a sampler of each role's CPU
and the disk's counters. The worst seconds of four runs at 50,000 a second were the same: 11, 23, 34, 44 and 55. At 65,000
they were 9, 18, 27 and 35. So it came by bytes, not by the clock: every 64 MiB of Raft log. In those seconds the disk
discarded about 300 MB, a bystander's fsync took up to 36 ms, and p99 was 60 to 270 ms. The log writer was removing its
full segment, on all three nodes at once, and growing a new one.

**The change.** Two files take turns. The old segment is renamed, and overwritten by the next but one. Its frames have
another salt, so recovery reads them as a torn tail and needed no change. The [zeros ahead of the log](raft-log-headroom.md)
are now written only in a file's first turn. A switch takes 2 to 6 ms as a rule, and now and then up to 44.

**A slow disk made a queue.** Two of those runs had stretches in which the host's fsyncs took 40 to 90 ms, and p99 went to
200–700 ms. Three staging lanes with batches of at most 1 MiB carry about 40,000 appends a second at that pace, by
arithmetic. A batch may now be 4 MiB. No such stretch has come since under measurement, so this is not shown to help.

**Huge pages.** With the kernel set to give them always, the same runs cost the meta nodes 115 and 114 µs an append
instead of 129 and 129, and the gateway 109 and 107 instead of 115 and 114. Most systems give them only on request, so
those two roles now ask. Pebble takes its memory from C, where that request does not reach; the program is built without
cgo, which brings it onto Go's heap.

**The gateway.** A request costs it about four null requests, and three fifths of that is under `net/http`'s connection loop.
Replacing that server might save a tenth of the whole cost, by estimate; it was not tried, because a door's parser is the
wrong place for daring. Two things could be had from below it (`internal/patient`): deadlines that are only noted, where
ten timers were moved a request, and no watching for a hang-up once a body is in. Small bodies are pooled.

Single runs of 60 s on one quiet machine. The first of each pair has the recycled log and huge pages; the second also has
the gateway's changes, and no cgo.

| appends a second | gateway µs | meta µs | all µs | p99 ms | worst 10 s |
|---|---|---|---|---|---|
| 50,000 | 112, 95 | 124, 108 | 294, 252 | 210, 23.7 | 412, 28.2 |
| 65,000 | 94, 86 | 98, 94 | 238, 224 | 35.3, 31.6 | 47.9, 40.7 |

The 210 ms is one stall in the first second of the machine's first run, whose cause is not known. A third run, of 150 s,
had a p99 of 87 ms: in nine of its ten worst seconds, the host withheld 1 to 12 of the 32 cores.

**The collector.** *Wrong guess:* that a meta node's heap is mostly bytes, so that a fixed 320 MB of headroom would do. With
64 shards it had six million objects, a collection took 1.4 s of CPU, and commits waited 50 to 180 ms for it. Headroom now
follows what the last collections cost. At first it did so for small heaps too, and on an overloaded machine, where every
collection looks dear, a gateway failed its test of bounded memory.

**Fifteen minutes** at 50,000 a second were then settled, with a p99 of 36 ms. The meta nodes still cost more in a long run than in a
short one, 123 µs against about 100. That was not profiled, nor were three bad ten-second windows in the thirteenth minute.
