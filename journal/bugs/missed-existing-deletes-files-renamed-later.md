# A missed `existing` deleted files that were renamed under it later

**Found by** an outside test of the fix for stopped shards. The simulation found the fault of the first fix.

**How it showed.** A rule with `existing` was set and removed during an outage. Permanent files that were renamed under its prefix just after the shard returned were gone.

**Cause.** The shard took the renames before the changes, and then applied a change of the past to the names of the present.

**Fix.** A change of rules concerns the names that a file had when it was stored. So before a file loses a name and lives on, the gateway asks the root group, and the shard takes the rules that it got.
A change that the shard still lacks was then stored during the request, and either order is right. A gain of a name needs no such care, as it cannot bring a file under `existing`.

Writes must go on without the root group. A file that loses a name then remembers its former names, and they count for each change that was stored earlier.

**Tried.** The first fix guessed. It took a change for missed if it came five seconds late or together with another, and then spared each file whose names had changed since.
A file that was linked amid quick changes so escaped an `existing` that covered all its names, and a single change that came under five seconds late still deleted.

**Cost.** One read of the root group for each rename. Deleting or replacing one of several names takes that and one more attempt. In the first seconds of an outage of the root group, these wait for half a second.
A file remembers 32 KiB of lost names. After that it keeps those that it has until the root group is back, and a rename gets 503.
At first it forgot them all beyond eight. It then escaped an `existing`, and also missed a longer rule for one of those names.

**Tests.** `TestFilesLiveAsLongAsTheContractSays`, `TestAMissedExistingSparesAFileWhoseNamesHaveChangedSince`, `TestAFileLosesANameOnlyUnderTheNewestRules`,
`TestAMissedChangeCountsForAllTheNamesThatAFileHasLost`, `TestAFileThatCanRememberNoMoreNamesKeepsItsOwnUntilTheRootGroupIsBack`.
