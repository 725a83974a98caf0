# Hard disks

An append waits for fsyncs on three stores, and then on most of the panel. With six of nine stores 10 ms slower, its p99 was 61 ms, over the bound of 50.
[The manual](../docs/hard-disks.md) has the rules and the present figures.

## Options

| | |
|---|---|
| an SSD inside each store, as a journal before its hard disk | not built: each store needs two disks, and is lost with either |
| telling the class from the time of an fsync | not built: a busy SSD looks like a hard disk, and placement would follow the load in circles |
| **the operator names a class; a slab's kind chooses it** | chosen. Staging slabs and packs were apart already, so nothing changes on disk |

## What each part gains

On simulated disks, with three SSDs and six hard disks:

| | median | p99 |
|---|--:|--:|
| staging on SSDs, with a panel of all nine | 16.6 ms | 42.9 ms |
| the panel on the SSDs too | 6.3 ms | 8.0 ms |
| nine SSDs | 6.6 ms | 8.0 ms |

At 500 appends a second to 1,000 files in 16 shards, for 150 s, the p99 was 9.0 ms against 9.3, and the hard disks were busy for 6 % of the time.
With 300 tiny slabs, the busiest five seconds of any hard disk were 8 % in the scrub, up to 36 % in a repair, and 35 % in a sweep.
The longer waits before a hedge, and one fsync for a pack's batch instead of one for each 512 KiB, were reasoned and not measured apart.

On real processes the mixed cluster was quicker than nine SSDs. It has a panel of three instead of nine, which probably saves CPU on three cores. It is no gain from hard disks.

## Decisions

- **A slow store is no reason to leave the class.** With three SSDs, one late fsync would send seconds of appends to a hard disk. A failure or two timeouts is one.
- **A class may share racks, as all stores do while one rack is down.** Otherwise a rack that has lost its hard disks would have them all rebuilt on its one SSD.
- **Each class has its own rings.** In a ring of all stores, the SSD behind the longest run of hard disks would be picked most.
- **Staged bytes still reserve room on their SSD,** as their repack goes there if the hard disks are full.
- **Background work gets a fixed third,** also of an idle disk, which could be repaired three times as fast. Seals are not paced.

## What failed

- Rebalancing spread what the SSDs had to give over all hard disks. That was under half a slab for each, so none took any. Any hard disk may now take it.
- The first baseline ran six SSD stores under `strace` without a delay. That could only flatter the mixed cluster, whose appends avoid those stores, so it was run again without.

## The backlog on capped disks

In [a rehearsal](large-run.md), ten disks of 100 operations a second left repacks 7 and then 16 s overdue. A repacker allows itself one write at a time, two once it is 3 s late, and twelve at 15 s.
**The question for 23 machines,** as only those have capped disks: does the delay stop at 15 s, and does it go if twelve writes are always allowed, or are the disks themselves full?

*Both guesses were wrong, as the backlog does not grow.* The load makes all its files at the start, and they come due together. With 27,000, that wave was 33 s overdue in second 50, and gone ten seconds later.
The rehearsal's 110 s were too few to tell. In one load of 8,000 appends a second, the repacker was exchanged after 210 s:

| writes at a time | overdue by | writes to the ten disks, a second | their mean fsync |
|---|---|--:|--:|
| **one, two or twelve, by the delay** | 4 to 8 s | 55 | 61 ms |
| [always twelve](twelve-writes.patch) | 1 to 3 s | 101 | 155 ms |

Twelve only made the rounds smaller, and filled the disks that readers need. It was not kept.
**Left:** the status once called four of the ten disks slow, at 68 to 143 ms. A probe that waits behind a repack's write takes over four times as long as one on an idle disk.
