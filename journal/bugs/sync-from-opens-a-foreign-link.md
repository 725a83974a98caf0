# `sync --from` opens a foreign link

**Found by** an outside test of the operator's tools.

**How it showed.** A file of 01c5657 whose last name was a link in another bucket became that bucket's, unnamed.

**Cause.** The guess of an owner was reported only if the names that were left lay in several buckets.

**Fix.** Where the source shows owners, they are compared like any attribute. That release shows them only to a limited key, and a copy must not write to its source to make one. So each file that has had a second version is named. To make all those guests would shut limited keys out of every log.

**Still open.** The gateway of 01c5657 was searched for any answer to an admin that depends on the owner, and has none. So a file that was linked and lost its own name cannot be told from one that was renamed. The shard in its id shows only that its first name may have been another.

**Cost.** The list is long, and the operator must still remove such links.

**Test.** `TestACopyNamesTheOwnersAndAnchorsThatItGuesses`, `TestRandomChangesAroundKilledRunsAreCopied`. `TestACopyOfAnEarlierReleaseKeepsAForeignLinkClosed` is expected to fail.
