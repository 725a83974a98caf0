# What a detour costs

A store's fault should cost an append 0.2 s. On busy machines it cost up to 1.8 s ([fault-runs.md](fault-runs.md)), and nobody knew why.
A reading of `chunks` found that a write which goes around a store paid for far more than the one commit that records its new slab.
Each suspicion got a test before its fix. The times are simulated.

| what went wrong | before | now | test |
|---|---|---|---|
| A shard that was late with a slab's record was given up for the next, and the wait grew only from what commits *used* to take. With commits suddenly at 1 s | 3.5 s with 16 shards, 17 s with 4; with one the write failed | one commit: the next shard is asked as well, and the first answer counts | `TestANewSlabCostsOneCommitWhenAllAreSuddenlySlow` |
| After a dead store's refusal, the answers of the two sound ones each counted as a failure again, and the write opened a second slab | two commits | one | `TestADeadStoreCostsAWriteOneSlab` |
| While it waited for a record, a write did not see that a flight had landed. A store that took 60 ms, beside commits of 300 | 342 ms | the store's 60 ms | `TestALateWriteDoesNotWaitForItsDetour` |
| A slab that was refused for a draining store was offered, with the same stores, to every shard in turn, at two commits each | 17 refusals with 16 shards | one | `TestOneRefusalTellsAWriterOfADrain` |
| A write that its caller called off blamed the stores that it waited for, so every lane left them for a second or more | | nobody is blamed | `TestAWriteThatIsCalledOffBlamesNoStore` |

Then eight clients appended to nine stores in three racks, with 16 shards. This is the slowest append around the fault, in ms: the median of 20 histories, and the worst.

| | | no fault | one paused | two paused | one killed | two killed |
|---|---|---|---|---|---|---|
| idle | before | 9, 10 | 49, 52 | 50, 131 | 10, 51 | 14, 51 |
| | now | 9, 11 | 50, 52 | 50, 132 | 10, 51 | 13, 52 |
| syncs of up to 20 ms on stores, and 50 on meta nodes | before | 109, 118 | 150, 211 | 173, 282 | 137, 204 | 147, 200 |
| | now | 107, 118 | 145, 182 | 146, 209 | 123, 182 | 145, 191 |
| up to 60, and 100 | before | 392, 506 | 458, 576 | 661, 816 | 402, 701 | 590, 1,088 |
| | now | 311, 380 | 465, 554 | 662, 805 | 419, 491 | 496, 927 |
| up to 20; commits take 200 ms more from the fault on | before | 228, 231 | 881, 894 | 891, **1,638** | 1,421, 1,473 | 1,727, **2,066** |
| | now | 227, 234 | 473, 490 | 475, 752 | 447, 484 | 483, 675 |

So pauses as long as those that were seen need only commits that turn slow at the wrong moment. That this is what happened then is likely, not proven;
so is the fourth row as the cause of the 2.4 s with a draining store.

**Left as it is.** A detour still costs a commit, so the aim is out of reach wherever one takes over 80 ms. A spare slab for each lane would save it, and double the
open slabs. And where sound stores often take over 40 ms, as in the third case, the fixes gain little. Probably most stores are then avoided, and the silent one no longer
stands out. A patience that follows the stores' latency was not tried.

## The same reading

In two places, requests that wait their turn shared one deadline, so those that could not be answered used up the time of those that could.

- Eight requests to a lost slab retried for all of a read's 20 s, and the sound slabs behind them were reported unreadable too. In a repack, one lost slab
  could so hold up other files. Now every request is made once before any is repeated (`TestALostSlabKeepsNoOtherFromBeingRead`). Some dozens of requests
  whose stores are all silent, rather than dead, can still do it.
- The census asked 32 stores at a time, so 32 silent ones made the rest seem silent to fsck and repair. It now asks all at once (`TestSilentStoresHideNoOthersCopies`).

A write that never blamed a slow store passed the package's quick tests, as a lane keeps its new slab for ten seconds anyway.
`TestAStoreThatKeptOneLaneWaitingIsAvoidedByTheOthers` now fails for that.
