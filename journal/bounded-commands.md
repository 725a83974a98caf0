# One command could still hold its shard for as long as its file was long

[The first attempt](long-files.md) left three requests unbounded, on the grounds that a million pieces take a paused repacker, or terabytes.
That was wrong. The repacker leaves holes of a MiB open, so one-byte overwrites 2 MiB apart stay a piece each, and 400,000 of them take
half a minute and 13 MiB of disk. An expiry within 30 s then made every longer one walk the whole file in one commit.

## On a real cluster

One shard on three meta nodes, on a machine that others kept busy (load 22 to 73 on 32 cores), one run each. One key builds that file, and
for 20 s 2,000 of its clients flip the expiry between 28 s and a day or more. Then it truncates the file to 10,000 pieces. Another key
sends 1,000 appends and reads a second throughout, with latency counted from when each was due.

| the other key's requests | failed during the flips | p99 during the flips | slowest during the truncation | flips made |
|---|---|---|---|---|
| before (eca90d5) | 1,248 of 19,924, with 503 | 12.6 s | 454 ms | 10,652 |
| with load shedding alone | 15,111 of 19,990, with 429 | 3.8 s | 159 ms, and 51 refused | 9,735 |
| with bounded commands too | 0 | 152 ms | 25 ms | 969,347 |
| and with fair admission at the gateway | 0 | 21 ms | 50 ms | 57,767 |

The truncation itself took 0.2 to 0.5 s in all four. The longest commit on Pebble with a million pieces, in ms
(`go test ./internal/catalog -run - -bench 'LongestCommit/././1000000' -benchtime 1x`):

| | log, before | after | upload, before | after |
|---|---|---|---|---|
| cut in half | 314 | 11 | 575 | 15 |
| completed from 10,000 parts in reverse order | 1,157 | 8 | 1,486 | 8 |
| made permanent (before: in 245 commits, and not in its last 30 s) | 3 | 0.1 | 6 | 0.6 |

## The horizon

The rule is that the commit which moves an expiry also raises the holds, and that a life can be lengthened until its last moment.
With steps, those two contradict each other. I considered three ways out, and built only the last.

- *Move the expiry now, and let the entry vouch for the holds that sweeps have not reached.* The layout and fsck would report a lifetime that no
  record has, and a flipping expiry would restart the sweep again and again.
- *Keep the file from expiring while its holds are raised.* That changes what an expiry means, and still repeats the work.
- *Never let a long file need a raise.* A hold may always be too long, since it is released by its last byte and not by its time. So the write that takes a
  file to 4,096 extents makes its holds permanent, which is bounded work, once. The rule stands word for word, and the raise in steps is gone.

My first plan was to set such a file's horizon to "never". But the horizon is in the digest, so an append would have refused a repack
without moving the expiry, which the contract rules out. It is a flag beside the horizon instead. The price is that `?layout` shows
no expiry for these chunks. A file of 33 to 4,095 extents is still walked, but its horizon then goes twice as far as it must.
A thousand flips of 4,095 pieces touched 4.2 million records before, and now fewer than 47,000.

## Edits of the layout

- *A counted B-tree with relative offsets* would cut and join in logarithmic time. But an append would rewrite a path of nodes whenever
  it closes a page, and completing 10,000 parts would still be 10,000 cuts in one commit. Not built.
- *Segments in the entry,* each pointing into some layout, grow in number with every large overwrite and with every part. Not built.
- *Build the new layout on the side, and switch.* That costs the whole file for any overwrite, and each other write spoils it. Not built.
- *Commit first, and roll forward.* The commit makes the version and the receipt, and records an edit: clear this range, then move these
  ranges in from that layout. An overwrite, a truncation, a replaced part and a completion are all such edits. Whoever needs the layout meanwhile
  continues the edit, as with a stalled rename. Only that file's users wait.

## Many commands in one log entry

A bound on each command is not enough, as an entry holds thousands. Thirty-two overwrites of 4,093 pieces each touched 675,000 records in one entry. So the
entry has the budget, and each command only 32 extents of its own. It counts extents and not time or cache misses, as all replicas must agree.
An edit that finds the budget used up stays pending. A raise, a swap or the closing of a slab is turned away and sent again.

Reading every command turned up more: a stale swap read all that had been written into its range since; emptying a slab read all extents in a
tenant's range; the end of an upload deleted its 10,000 parts at once; each released hold scanned all leases; and the repeat of a long entry searched all
of that entry's receipts for each of its commands. `budget_test.go` counts records for each of these, and failed on the old code for all but the parts, of which it has too few.

## What went wrong on the way

- **Counting records missed the tombstones.** After an overwrite had removed 990,000 pieces, a hundred one-byte overwrites in that range took 1.5 s in one
  commit, and as long again and again until the memtable was flushed. Each stepped over tens of thousands of deleted pages to find the next live one. That cannot be
  charged to the budget, as it differs between replicas. Now a scan that skips 16,384 records has its range compacted: 45 ms for the first hundred, and 1 ms from then on.
  In 80 s of 40,000 appends a second on two shards, no scan set it off.
- **The simulation found lost bytes in my first version** (seed 21 of 200). A window stopped early at exactly its limit, so a put over a short file, late in
  a log entry, left an edit pending that then cleared the new content's end. The property tests had missed it, because each of their entries held one command. They
  now run half of their changes with the budget used up, and failed at once on that code.
- At first the simulation met a pending edit twice in 200 seeds, even with small limits. It now has a client that races reads and appends against edits, and meets one about 150 times.
- Storing a long entry's receipts in sections made it 31 writes dearer, and `TestAStarvedShardWorksAtItsOwnSpeedAndShedsTheRest` failed. It had passed
  by luck. The leader's refusals kept the gateway's queue empty, so the queue never began to shed, and gathered another entry of 2,000 commands as soon as they
  ended. A refusal now starts the shedding. The test is unchanged.
- Reading the change over, I found an older bug beside it. If a page ended at the largest size that a file can have, appends after a truncation were stored where no read
  looked. My first test of it passed without the fix, because its tiny pages closed at once; the second fails without it.

## What is left

- A streamed body is one command, whose work grows with its chunks: 9 ms for 32 GiB, 51 ms for 128 GiB, and 472 ms for 2 TiB, the most that is allowed.
  To bound that, the chunks would have to be held by the shard before the commit that names their file.
- An entry's ordinary work is bounded only by its bytes, and a file's record by its 256 names.
- A longer expiry for a file of 33 to 4,095 extents may be turned away for a commit or a few, and an append waits for a pending edit. A file that expires
  in just that time is gone, as it would be had the request been slower.
