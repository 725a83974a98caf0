# A folder that was given up stopped the root group

**Found by** seed 3302030 of `TestGivenUpHistory` on a52af1c0.

**How it showed.** One meta node of three got back a folder that a recovery had given up, and a second was paused a moment later. Then a store was lost for good, and the third restarted.
The root group had no leader for the remaining eleven minutes, though two replicas had equal logs. Nothing was lost.

**Cause.** A log that is ahead of its mark raises the mark at the start. The given-up log ended at index 33 of term 5, and the true one at 66 of term 4, so the mark took the given-up end.
The replica then dropped that log, and its mark objected to every candidate. So the two that ran could not vouch for each other, and all three needed every store of the panel.
It is as old as the marks' part in elections. 6ecef213, which was suspected, changes only the status and the log.

**Fix.** A replica remembers the mark that it found. If it is dropped for a missed recovery, its successor names that mark to those who have been through the recovery (`forgottenTowards`).
The argument is [that for its standing](laggard-of-a-recovery-counts-as-empty.md): it lacked the recovery's entry, so since its start it has acknowledged nothing that they lack. All that the node acknowledged earlier still objects.

Lowering the mark on disk was rejected. The drop rests on most of the stores that answer, so the other history may yet be the one that lasts, and its entries must keep their mark.

**Tests.** `TestTheTermsOfAGivenUpFolderStopNoGroup` fails without the fix, as does the seed. `TestAGivenUpFolderDoesNotSilenceItsIdentity` fails if the successor names no mark at all.

**Cost.** No message or format changes. The earlier mark is only in memory. If the node restarts again before it has caught up, or its identity is from the given-up history too, it counts as a voter
whose mark is ahead. The group then waits for the other voters and its whole panel, as it does for any such voter.
