# Repack rates, large puts and large gets

Repacking files of 1,000 × 4 KiB reached 3,283 a minute, a fifth of what the disk takes, and large puts and gets missed
their targets too. None of them had been profiled. The figures in the steps are single runs on a machine that other work
kept busy, so they show only where the time goes; those of a quiet machine are at the end.

**The first profile** (`bench repack --files 600 --pieces 1000`: 2,788 files a minute). The repacker used less than one
core. So it was waiting, and it waited for fsyncs: each 512 KiB slice was synced before the next was sent, to spare the
users, even when there were none. A store took 80 ms of CPU for each file of 4 MB, and 46 % of its profile was `pwrite`.

**1. Yield only to someone.** A repack now sends 2 MiB slices and syncs once a chunk, as a put does, while no shard has
been written for two seconds. The first version asked only whether the repack's own shard was idle or late. That was wrong
on reading it again: all shards share the disks, and a late repacker would have pressed harder than before on a busy cluster.

**2. One warm copy.** Why is `pwrite` so dear? Twelve files of 128 MiB, written side by side, twice each way:

| | MB/s | CPU, seconds a GB |
|---|---|---|
| through the page cache, synced every 8 MiB | 2,142, 2,084 | 1.95, 2.76 |
| the same, and dropped from the cache after each sync | 2,401, 2,661 | 0.59, 0.54 |
| `O_DIRECT` | 2,055, 2,187 | 0.06, 0.06 |
| through the page cache, synced every 512 KiB | 1,870, 2,117 | 0.48, 0.48 |

The copying is cheap; what costs is taking fresh memory, which on a virtual machine the host must first supply. (The last
row ran after the others and does not fit that story. It was not looked into.) And two thirds of that memory was wasted:
a reader needs one copy. Now a slab's first copy stays in the cache and is asked first, and the stores drop the others
once they are synced. `O_DIRECT` would save more CPU, but was no faster, and frames would have to be aligned to blocks.
*The price:* a file that very many read at once is served by one store for each of its slabs, not three, until that store is
slow enough to be passed over; and a read that goes around the first copy finds the next on disk.

**3. No garbage for large messages.** Every bulk message arrived in new memory, as did a repack's input and every write's
frames. At 3 GB/s a gateway therefore collected several times a second, scanning all its connections' stacks each time.
Those buffers now come from pools. Giving one back is opt-in (`rpc.Borrower`, `rpc.Returner`), because a decoded message
shares its buffer, and a handler that kept a field would see it change.

Together, on the same busy machine: 7,399 files a minute, and 29 ms of store CPU a file. Compression then came into the same
path. It takes 70 % of the repacker's CPU on log text and leaves the stores less to do (16 ms); the repacker has eight
threads for it, not four. (For a while a wrapper of the disk, added for metrics, hid the dropping from the cache. The 16 ms
and the next table's "after" were measured without it.)

## On quiet machines

Three machines of one kind, a run for each figure. The repacks were preloaded with `--writers 1024`, and are of log text,
which shrinks on its way to the disk. Their "before" is from 586b17a, on a fourth machine and without compression.

| | before | after | |
|---|---|---|---|
| files of 100 × 4 KiB, a minute | 38,182 | 94,916 (cec385d) | 40,000 files in 25 s; 7.1 ms of server CPU each |
| files of 1,000 × 4 KiB, a minute | 3,283 | 10,690 (about 2a5c59e) | 5,000 files in 28 s; 73 ms each |
| large get, MB/s | 3,553 (2c9e789) | 4,295, 4,377 (2ae28bd) | one machine; then 4,116 (about 2a5c59e) on another |
| large put, MB/s | 651 (2c9e789) | 656, 666 (2ae28bd) | that disk took three copies at 719; then 812 (about 2a5c59e) on another |

Both batches were sized to last 30 s and fell short. The put of 2ae28bd was no faster, but it lacked the dropping from the
cache, and stood at its disk's limit anyway. The disk under the 812 was not measured, so no gain is shown for puts.

## Small repacks, under the main job

At 15,000 appends a second the repacker's profile was system calls, wake-ups and gRPC, and hardly any bytes. Each shard
had a round every 100 ms, with three fsyncs, two commits and a read from each of a dozen staging slabs, for about a dozen
tiny files. Rounds are now 500 ms apart, unless files are waiting. In 15 s of that load:

| CPU, seconds | before | after |
|---|---|---|
| repacker, apart from compression | 5.5 | 2.3 |
| compression, which came in between | | 2.1 |
| four stores, appends included | 13.5 | 10.0 |

Considered and left: committing a file's review with its swap (one commit less a round, which now is little), and a cheaper
digest (it did not show in the profile).

"About 2a5c59e" is that change before it was rebased over others.
