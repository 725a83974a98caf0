# Repacking far away

**The problem.** On separate machines a repacker fell 19 to 43 s behind while its machine was half idle. And one file with tens of thousands of appends a second outran it for good.
It did one thing after another, and its limits counted a wait for the network as work:

| in turn | round trips |
|---|---|
| the windows of a claim's 128 files, 16 at a time, and each long one again | 16 and more |
| the claim's rounds: read, check, write, commit | 6 and more, each |
| the writes of **all** shards, until one was 3 s late; then two at a time, until 15 s | 1 each, about 120 a second |
| a busy file's windows of 4,096 extents | all of the above, each |

| option | verdict |
|---|---|
| Higher fixed limits | On paper: one write at a time is what keeps users' fsyncs short on one disk |
| Limits that rise with the lateness | On paper: the repacker would always be late, and press hardest in an overload |
| Swaps of more than 4,096 extents | On paper: each would hold up its shard's log for longer, and needs a new version |
| All windows asked for whole, at once | On paper: room for 210 MB would have to be taken for each claim |
| **The three below** | Chosen. No command or message has changed |

1. **One call looks at all claimed files,** 256 extents of each. The few that have more are then asked for whole, 16 at once.
2. **Work counts by the share of its time that round trips do not explain.** A write that takes 4 ms at a distance of 3 counts a quarter. On one machine it counts whole, as before, and so it does when the disks or cores
   fall behind, which is why this feeds no overload. The distance is the lower quartile of the repacker's polls. A claim's rounds run together within these limits, and get all cores while nobody writes.
3. **A busy file is followed** for up to 2 s: each window is read while those before it are under way, and one report covers them. If a window leaves a small extent, the cursor stays there, and the next claim merges those.

A full cluster and a requested repack still make one round after another.
