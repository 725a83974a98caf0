# A distant read starved behind the locks of renames

**Found by** an outside test of [the fix for names that are often replaced](often-replaced-name-starves-its-links.md).

**How it showed.** Three clients published one name by renames. Reads through a gateway 95 ms away took 3 s at the median, and a few got 503.

**Cause.** One rename or another nearly always held the name's lock. The read looked once in two round trips, and did not count that as a lost race.

**Fix.** It counts. After two losses, the leader of the name's shard keeps looking for 300 ms before it answers, also if the file has lost the name meanwhile.
In one run of that test, none of 1,200 reads failed. The median was 1.4 s, and the slowest took 1.9 s.

**Cost.** Up to about twenty lookups for each such attempt. A read still holds up no writer, so it needs a moment in which the name is free. Listings are unchanged.

**Test.** `TestANameThatIsNearlyAlwaysLockedCanBeReadFromFar`.
