# `sync --from` opens a foreign link

**Found by** an outside test of the operator's tools.

**How it showed.** A file of 01c5657 whose last name was a link in another bucket became that bucket's, whose keys could then read it.

**Cause.** The copy guessed that a file belongs to the bucket of its first name. No answer of that release to an admin depends on the owner.

**Fix.** The guess is gone. That release does refuse a guest link to a limited key. So for each page of names in which a file may have been linked, the command makes a read key for that bucket in the source, asks with it, and revokes it.
If it cannot make one, the run ends. Owners are now compared for every source, so `--overwrite` mends a copy that an earlier release has made.

**Tried before.** Naming every file that has had a second version left the leak in place. Making guests of them all would shut limited keys out of every log.
`Last-Modified` shows a link only until the next append, and does not tell it from a rename. The shard in a file's id can show that its first name was another, but never that it was not.

**Cost.** The command used to write nothing at all to its source. Into one of 01c5657 or earlier it now writes these keys, and a killed run can leave one, whose token nobody has, until the next run. Each such file takes a fourth request.

**Test.** `TestACopyOfAnEarlierReleaseKeepsAForeignLinkClosed`, `TestLimitedKeysReadInACopyWhatTheyReadInItsSource`.
