# Scans, deletion and expiry give way to appends

## The two-minute peak

[The long run](following-the-bottleneck.md) had a p99 of 270 to 590 ms whenever the benchmark read back and deleted its
largest files. Three things were changed:

- **Scans made garbage,** a MiB for each MiB, and so collections. [They no longer do](large-data.md).
- **Scans took the gateway's cores.** The first attempt (3e58214) let two windows be fetched at a time while writes were
  heavy. That bounds no rate, since two windows from a fast store are gigabytes a second, and it needed a timeout for windows
  stuck on a slow one. Now reads past their first MiB book turns on one clock, and each small write of the last second
  spaces those turns by 50 ns more: no limit on an idle gateway, 600 MB/s at 35,000 writes a second, never under 260.
  A rule that follows the writes' latency instead was not built: that latency has many causes, and reads would pay for all.
- **Freeing overflowed.** A store queued 64 deleted copies, and freed any more, and all under 4 MiB, at once. It now queues
  4 GiB, from 256 KiB up, and rests up to ten times as long as a step took, less as the queue fills or when the disk is full.
  So a deletion of much more than 4 GiB a store still goes at the disk's full speed.

One run each of `appends --rate 35000 --duration 118s --rotate 100s --quick`, on one quiet machine. The largest files are
read at 100 s. Append p99 in ms:

| | whole run | 100 to 110 s | each second from 98 s |
|---|---|---|---|
| 2c9e789 | 465 | 618 | 123, 232, 598, 705, 651, 414, 80, 61 |
| 2ae28bd, with reads not yielding | 48 | 250 | 35, 134, 289, 26, 17, 25, 80, 46 |
| 2ae28bd | 30 | 30 | 31, 67, 26, 23, 30, 26, 63, 25 |

The first row also lacks the work on the append path, and its vCPUs waited 196 s for the host (the others' 2 and 3 s), so it
overstates the gain. The other two differ in one constant. So being rid of the garbage was not
enough. What is left is two seconds at about 65 ms. The last run's worst ten seconds, 83 ms, were at 30 s, when
repacking begins; the run without yielding had 29 ms there, and that was not explained.

## The backlog that never emptied

After long loads the benchmark twice waited 90 s in vain for an empty repack backlog. It happens at 4,000 appends a second
for three minutes too, and the samples show how: the backlog fell to 3,000 files in the 30 s after the last write, and then
stayed between 1,500 and 5,400, with nobody writing. The benchmark was still deleting settled files. Each slab that passed half
dead had its survivors queued, and they were copied a minute before they were deleted themselves.

Files that were written together go together, in any archive. So a mostly dead slab is now watched for 30 s, and watched
again, up to eight times, as long as it loses an eighth of what it has left. A slab that has come to rest is emptied as soon
as before, because its files no longer wait their 30 s in the queue. In the same run the backlog was empty 30 s after the
load, and bytes repacked per byte fell from 1.45 to 1.38. *The price:* a slab that keeps shrinking holds its dead space for
four minutes longer.

## A million files expire

`quarry bench expiry` is new. Reading the code for it showed three costs, and its first profile a fourth:

- A sweep took 512 files in one commit, each with two reads from Pebble, and the next came 10 ms later. It takes 16 now,
  and the shard then rests six times as long as the commit took, and at least 40 ms. A shard that stays behind gets one more sweep a commit every
  two minutes, so garbage cannot win.
- Each sweep looked for expired files from the start of their queue, over the deleted keys of all before: quadratic until a
  compaction. The shard now remembers where it stopped.
- Releasing a slab deleted the records of up to 4,096 tenants in that commit, for up to 1,024 slabs. Sweeps do that now.
- Asking how late the repacks are took 10 % of the meta nodes' CPU: the deleted keys of a million repacks lay at the head
  of that queue. Its start is now moved up once a second.

One run each, on quiet machines, beside 5,000 appends a second:

| files a sweep, least rest | files, within | p99 before, ms | p99 meanwhile, ms | swept after | space back after |
|---|---|---|---|---|---|
| 64, 5 ms (cec385d) | 2,000,000, 60 s | 9.6 | **26.8** | 72 s | 104 s |
| 16, 40 ms (about 2a5c59e) | 1,000,000, 30 s | 20.6 | 11.8 | 146 s | 187 s |

*Wrong guess:* that a shard which sweeps a seventh of the time would not be noticed. At 28,000 files a second it was: the
profile is cold reads of entries and names inside the commit, and compactions. Nothing needs that speed, as the files are
gone to users already, so it is now a quarter of it. The second run's "before" flatters: two of its three windows were
at 20 and 24 ms, for a reason not found. The other four before the expiry were at 10 to 14 ms, and all sixteen after its
start at 10 to 13. The slower sweep was not run with two million files, and the old one not at all.

A file whose fixed expiry was always moved to less than 30 s ahead was never repacked, being always about to expire. A file
that outlives one postponement now gets no second.

Truncations and moves of the horizon came [later](long-files.md).

"About 2a5c59e" is that change before it was rebased over others.

## Two million files expire

Trying it on an overloaded machine, where the repacker had not finished when the files expired, showed two faults:

- **Expired files blocked the repack queue.** A repacker found them gone and said nothing, so they stayed at its head until
  they were swept. Each claim stepped over all that had been claimed before: 44 % of a meta node's CPU. A file that is
  about to expire is put off until its expiry, so this needs no overload. The repacker now reviews such a file, which removes it.
- **A listing got 503.** One answer passed over up to 65,536 expired names, each a cold read, and its caller had given up
  by then. It is 4,096 now. Neither fix was tried on such a machine again.

Then four runs of `scripts/bench.sh expiry` on quiet machines of 32 cores, each cut off after five minutes. They give append p99 in ms for
each ten seconds; here are the range and the median, by the time since the first expiry:

| | 30 s before | 0 to 120 s | from 120 s | files left |
|---|---|---|---|---|
| 22276d0, `--lead 130s --window 2000h`: next to none expire | 8.2–10.0 | 8.3–10.0, 9.4 | 9.0, 10.8, then **78 and 26** | |
| 22276d0, `--lead 130s` | 8.5–9.2 | 9.4–11.5, 10.1 | 10.3–12.0 | 803,000 at 162 s |
| 22276d0, `--lead 85s` | still repacking | 9.9–11.4, 10.9 | 11.4–13.0, **12.5** | 231,000 at 211 s |
| 3ab6c79, `--lead 100s` | 9.0–10.8 | 10.4–11.5, 10.9 | 10.0–11.4, 10.9 | 838,000 at 195 s |

The first pace costs a tenth to a fifth. After two minutes behind it doubled, and then cost a third, which is a miss. It now doubles after
five (3ab6c79). That moves the miss to more than two million files, and does not remove it. The two bad windows of the run without expiry were not explained.

No quiet run saw the end. On a busy machine, with files of 128 B, the last file was swept after 266 s and the space was back
after 314 s with the old pace, and after 334 s and 380 s with the new one. The p99 of those runs says nothing (22 then 58 ms; 185 then 80).
