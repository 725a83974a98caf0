# Staging copies overwrite instead of growing

**The problem.** Every small append waited for an fsync that made a file longer, and so wrote the file system's metadata as well.
About 40 s later the file was deleted, and its blocks were freed and discarded: at 60,000 appends a second, 120 MB in a median second
and up to 650 MB. On one machine, fsyncs were known to slow down once that began.

**First, without Quarry.** Three threads each wrote and synced a file of their own, on ext4 without a journal, mounted with `discard`.
They either made new files and freed the old ones in steps, as a store did, or overwrote the old ones. Two alternating runs on a busy
Intel Xeon; the last row has one.

| each write | median µs, growing | overwriting | CPU µs, growing | overwriting |
|---|---|---|---|---|
| 1.1 kB, every 2 ms | 474, 484 | 378, 342 | 274, 270 | 226, 218 |
| 15 kB, every 3 ms | 662, 641 | 389, 385 | 348, 367 | 260, 259 |
| 300 kB, every 5 ms | 1,245, 1,006 | 940, 749 | 543, 503 | 362, 350 |
| 2 MB, without a pause | 3,685 | 2,696 | 1,326 | 650 |

Growing without ever freeing was hardly quicker than with it (1,219 and 1,049 µs for 300 kB). So on this disk the gain is in the
metadata and the page cache, and little of it in the discards.

**The difficulty.** A copy's length was its file's size. Sealing, repair and `fsck` all tell a short copy by it, and a reused file looks long enough.
These ways of knowing the length were thought through, and only the last was built.

- Write the length into the file with each append. That is a second write for each fsync, which is what was to be saved.
- Leave the file long for good, and put the length into its name when it is sealed. Deleted bytes would then stay for as long as
  the new copy does, which is without bound while repacking is paused.
- Keep the length in memory, and find it again after a restart from the frames, whose checksums cover the slab's id. An empty marker file says
  which copies need that. Sealing cuts the file to its length and removes the marker, so a sealed copy is what it always was.

**Details that matter.**

- The marker is durable before a spare gets its new name. Otherwise a crash could leave a long file that passes for a long copy.
- The search for the last frame goes on for 1 MiB past damage, so that one rotten frame does not cost those behind it. It changes nothing on disk.
- In a restarted store's tally, such a copy matches no record, so repair looks at it. *A mistake:* at first it counted as growing, which is
  what the record of an open slab says too. A short copy on an old disk then went unnoticed until its slab was closed, and the status
  was healthy meanwhile. `TestRolledBackStoreIsBroughtUpToDate` failed on that; the simulation had not.
- A spare that is too large only moves the freeing to the seal. So a lane says how long its last slab was, and the store takes the closest spare.
- A cluster has no spares in its first 40 s, or while its load rises. Small appends then get zeros written ahead of them, as
  [the Raft log does](raft-log-headroom.md), and large ones grow the file as before.
- A read that is under way when its copy is deleted reports the copy as missing, because its file may already hold the next one.

**The result.** `scripts/bench.sh appends --rate 60000 --duration 225s`, one run each on an AMD EPYC of 32 cores, before the
transport was replaced. [The other change](the-stall-at-210-seconds.md) in the second run concerns only reads.

| | discarded in a median second | stores' CPU an append | p99 of the median second |
|---|---|---|---|
| growing | 121 MB | 38.8 µs | 40 ms |
| overwriting | 11 MB | 35.1 µs | 37 ms |

Single runs show little more than that the files are reused. The gain for a lone writer was not measured through Quarry.

**The price.** The bytes of a deleted staging copy stay on the disk for up to 20 s longer, or until the copy that reuses its file is sealed,
and a store holds up to 2 GiB of them. A restarting store reads its unsealed staging copies once. If a spare has dropped out of the page cache,
each append to it first reads one block; that was not measured.

**What was left alone.** In a profile of the stores at 40,000 appends a second, handles, turns and the ledger did not show. Writing and syncing
took 18 %, reading 9 %, Go's monitor thread 15 %, and the transport and the scheduler most of the rest. The stores already used `fdatasync`.
Half of the repacker's CPU is zstd and the check of its output.

**How it is held.** `internal/store/padding_test.go`, on the simulated disk that loses what was not synced. Twelve faults were put into the
new code by hand (each sync left out, the padding counted as frames, and so on), and the tests caught all twelve.
