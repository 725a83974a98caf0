# On a slow link the repacker wastes most of its work, or gets none done

**Found by** the review of 0742b95, which saw it and listed it as [a suspicion](../suspicions.md).

**How it showed.** A simulated repacker had 128 MiB to merge, and so 384 MiB of copies to write, through one link.

| link | as it is | with the attempt below |
|---|---|---|
| 100 Mbit/s | done in 153 s; 1,565 MiB read, 505 written | done in 87 s; 590 MiB read, 421 written |
| 50 Mbit/s | 15 files of 16 in ten minutes; 2,695 MiB read | done in 149 s; 492 MiB read |
| 20 Mbit/s | 1 file of 16 in ten minutes | 4 files of 16 |

**Cause.** Eight rounds share the link. Each read and write takes its slowness for a slow store, and hedges, which triples the traffic. Then they all run into their 20 s together.

**Fix.** None: this is open. An attempt let rounds run one at a time after one had timed out, until rounds were quick again. It was not kept. It does not cure the slowest link, where one round's own hedges
are too much. And a slab whose stores are all silent times out in the same way, so each look at such a slab would hold up every other repack for 20 s. A fix must measure the link, and pace hedges and rounds by it.
No file is harmed, and what failed rounds wrote is reclaimed as any aborted repack's.

**Tests.** `TestTheRepackerGetsItsWorkDoneOnASlowLink`, which is expected to fail.

**Cost.** None.
