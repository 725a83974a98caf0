# One request to a long file stalled its shard

What this entry left unbounded has [since been bounded](bounded-commands.md), and the raise in steps is gone.

A truncation, a move of the horizon and the completion of an upload each walked a file's extents in one commit.
`go test ./internal/catalog -run - -bench LongestCommit -benchtime 1x` gives the longest commit of each, on Pebble, with
nothing cached by the shard. A "log" has pieces of 100 B, 1,000 to a slab; an "upload" has pieces of 8 MiB, 16 to a slab.
Both come as 10,000 parts in reverse order. Single runs on a busy machine, in ms, for 10⁴ / 10⁵ / 10⁶ pieces:

| | log, before | after | upload, before | after |
|---|---|---|---|---|
| made permanent | 8 / 44 / 403 | 2 / 6 / 15 | 7 / 92 / 1,130 | 3 / 7 / 15 |
| cut to 1,000 pieces | not run | 2 / 3 / 1 | not run | 1 / 1 / 4 |
| cut in half | 2 / 22 / 213 | **7 / 37 / 532** | 3 / 45 / 534 | **12 / 66 / 461** |
| completed | 186 / 346 / 1,754 | **25 / 181 / 1,298** | 258 / 1,041 / 10,049 | **46 / 213 / 1,755** |

Cutting in half does the same work as before, and counts 4,096 extents first; the rest of that difference is the machine's load.

**The horizon** mattered most: with a sliding expiry an ordinary append moves it, again and again. Two designs:

- *Move the expiry now, and leave the holds to sweeps.* Nothing is deleted by a lifetime, so no byte would be at risk.
  But a hold would for a while be shorter than its file, and the layout and fsck would have to be taught to overlook that. Not built.
- *Raise the holds first.* A hold may always be too long. The change takes a step of 4,096 extents and is turned away, and
  the gateway sends it again. The entry remembers how far the raise has come, and new chunks take its lifetime. The commit that
  moves the expiry still checks that the raise is complete and enough, and walks the file if it is not. So the rule stands as it was.

The second has two traps. The last step could let the second append of a batch through after the first was turned away; so all
changes in one log entry share one step and one answer. And a file could expire between the steps; so within 30 s of its
expiry it is walked in one commit, as before.

**A truncation** that leaves little moves what stays into a new layout, and drops the old one to the sweeps, as a delete does.
One that leaves much and removes much is not bounded. Its dead pages lie under the keys that the next append needs, and the entry
must know its new count of extents at once. That would take layouts in segments, and counts that are wrong for a while.

**A completion** read each part twice by its key, opened an iterator for each, and rewrote each chunk's tenant. It now scans
parts and extents once, and leaves the tenants alone: if a slab of such a file is ever emptied, the repacker looks at all of the file.
It still writes every page again, as the keys hold offsets.
