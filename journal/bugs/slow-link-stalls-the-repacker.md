# On a slow link the repacker wasted most of its work, or got none done

**Found by** the review of 0742b95, which saw it and listed it as [a suspicion](../suspicions.md).

**How it showed.** A simulated repacker had 128 MiB to merge, and so 384 MiB of copies to write, through one link.

| link | as it was | with the first attempt | with the fix |
|---|---|---|---|
| 100 Mbit/s | done in 153 s; 1,565 MiB read, 505 written | done in 87 s; 590 MiB read, 421 written | done in 43 s |
| 50 Mbit/s | 15 files of 16 in ten minutes; 2,695 MiB read | done in 149 s; 492 MiB read | done in 92 s |
| 20 Mbit/s | 1 file of 16 in ten minutes | 4 files of 16 | done in 238 s |
| 5 Mbit/s | | | done in 963 s |

**Cause.** Eight rounds share the link. Each read and write takes its slowness for a slow store, and hedges, which triples the traffic. Then they all run into their 20 s together.

**A first attempt** let rounds run one at a time after one had timed out, until rounds were quick again. It was not kept. It does not cure the slowest link, where one round's own hedges
are too much. And a slab whose stores are all silent times out in the same way, so each look at such a slab would hold up every other repack for 20 s.

**Fix.** A repacker measures its link, in each direction (`chunks/link.go`). A clock that runs at 1/n while n calls are under way shows each call's share of the link, and bytes per share give its speed.
A store counts as slow only once its call has had three times the share that it needs, and as silent after ten times. So hedges and timeouts follow the load, and nothing limits the rounds.
The speed starts at 1 MB/s, and goes back there after a timeout, because calls that all time out measure nothing. The times above are within 12 % of what the bytes need, if reading and writing do not overlap.

Not built: a window of bytes in flight, which needs every timeout to stand still in its queue, and lets a dead slab hold up the others. And a probe of the store, which a slow disk answers at once.

**Tests.** `TestTheRepackerGetsItsWorkDoneOnASlowLink`, `TestTheRepackerWastesLittleOfALinkThatTurnsSlow`, `TestTheRepackerStillGoesAroundAFrozenStore`.

**Cost.** A repacker that has measured nothing yet waits some seconds for a frozen store. Users' reads and writes hedge as before.
