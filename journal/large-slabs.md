# Long slabs, dead bytes, and when deleted bytes leave

## The problem

A slab had 5 to 6 MB on average, and a fragment a sixth of that: 14 million files on a hard disk of 15 TB. A store then needs 4 GB and minutes to start, and each file costs a repair three seeks.
Longer slabs keep dead bytes for longer. Those could already stay for good, in any slab that stayed over half alive.

## Options

| option | |
|---|---|
| Keep a slab open for longer | It cannot be repaired meanwhile, and the ten minutes for orphans rest on its age |
| One slab for all shards | Every shard would have to fence it. At 1.5 PB a shard alone fills one in minutes |
| Punch deleted chunks out of sealed slabs | It needs a second protocol against readers, and each hole costs a hard disk a seek for ever |
| Have the shard queue a slab's files, as for a half dead one | They would be decompressed, and land in slabs of 30 s again: two rewrites for one |
| **The repacker moves whole chunks, as they are stored, into a slab of the merge's own** | It extends [the merging of small slabs](small-slabs.md), needs no new step in deleting, and can stop anywhere |

Merging is for hard disks only. An SSD gains little from it and is worn by it, so a cluster of SSDs, as in the main benchmark, does none of this work but the rewriting after 60 days.

- **A hold's lifetime is no guide.** It is permanent for a long file, and says nothing of a file that will go cold. A hold now also has its files' expected end, and a merge parts the files by their real ones.
- **A half dead slab that is about to end is left alone.** Otherwise half of each merged slab would be rewritten in its last hours.
- **A stripe on hard disks may be six times as long,** so that a fragment is as long as a copy. Swaps of 8 MiB or more share slabs there.
- **A slow link cannot fill a slab in 30 s,** and would merge its own output for ever. A repacker that was too slow lowers its aim for a day. No test plays that.
- **60 days and 90.** In an archive with a few deletes everywhere, each slab is rewritten once in the patience: six times a year, or twelve with 30 days. If all come due at once, a full disk takes 18 days more.

## The model

`BenchmarkArchive` runs the real plans for 400 days of one shard; [docs/scaling.md](../docs/scaling.md#slabs) has the figures. Its files have 5 MB and do not grow, so the dead ends of slow logs are not in it.
Without merging, the mean copy was 1.2 to 1.5 MB, or 5.6 for uploads, under 1 % was dead, and deleted bytes stayed for up to 380 days.

| change, with mixed lifetimes at 2 GB a day | mean copy, MB | rewrites |
|---|--:|--:|
| a quiet group is merged at 32 MB | 36.1 | 2.78 |
| **at 40 MB** | 41.7 | 2.45 |
| and first writes are sorted by lifetime twice as finely | 41.8 | 2.41: not kept, as it costs fsyncs |
| **and what is left over joins the last merge** | 41.8 | 2.51 |
| and small merges are made after 6 quiet hours, not 24 | 41.7 | 3.18: not kept |

The fourth costs a little here, but on real processes it took the mean from 19.6 MB to 44.

## On real processes

Nine stores of class `hdd` and one shard, in memory, on a very busy machine. The program from before this change wrote 110 files of 2 to 8 MB, 70 of them cold. The new one took over, and its repacker was killed during the first merge.

| | files on the stores | mean, MB |
|---|--:|--:|
| before | 183 | 5.8 |
| two minutes later | 24 | 44.0 |

Each byte was moved once, all files were right, and fsck found no orphan. The 518 MB took the repacker and the stores about 10 s of CPU.
Then four files were deleted. A search of all stores' files found bytes of each, and after `quarry reclaim`, which took 29 s, of none.

## The main benchmark

`bench appends --rate 4000 --files 10000 --duration 90s --expiring 0.3` on four SSD stores, in memory. The first pair ran one after the other on seven cores, and the others side by side on a saturated machine, so only the bytes compare well.

| | before | after |
|---|---|---|
| bytes repacked for each byte | 1.07, 1.09, 1.09 | 1.06, 1.11, 1.06 |
| peak on the stores, MB | 347, 344, 336 | 335, 357, 348 |
| server CPU for an append, µs | 635, 482, 522 | 762, 471, 474 |
| p99, ms | 173, 692, 362 | 102, 487, 502 |
| failed requests | 0, 0, 0 | 0, 146, 0 |

The cause of the 146 was not kept. On hard disks a busy shard begins to merge after an hour, and no benchmark has run for so long.

**Under faults.** A run of the simulation is too short for many of these merges. Built with waits of seconds, also for the 60 days, 64 seeds made 1,124 of them, and passed.

## What failed

- With lifetimes of 30, 37 and 38 days, an idle cluster merged two slabs every 80 s for ever. Their files were parted from the earliest end on, so the new slabs' ends could be close again. They are now parted from the latest. That also took the model's rewrites for mixed lifetimes at 2 GB a day from 2.5 to 1.9.
- The wait for enough stores counted the SSDs. So with three of those and six hard disks `reclaim` always named that wait, and stripes of 6+3 were never reclaimed.
- A merge that was put off during an outage was not looked at again for an hour. The test of stripes found that.
- `Weight` could not tell a slab that is full of chunks from one with a line index, so holds count their chunks.

Without merging, the three rows of that model have a mean copy or fragment of 1.2 to 1.3, 1.4 to 1.5, and 5.3 to 5.6 MB.
