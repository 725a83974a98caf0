# `sync --from` misses a file behind every listing

**Found by** reading [the fix for renames during a run](sync-from-skips-a-file-renamed-during-its-run.md).

**How it showed.** In a source without a census, a file left each bucket just before that was listed. The run exited with 0 without it. `--delete` would have removed an earlier copy.

**Cause.** 01c5657 and earlier releases can be asked only by name, and their listings are no snapshots. The search for missed files was one more listing, with a request for each name, so a rename had a long time to fall into it.

**Fix.** In part. The search lists again until that brings no new name, up to five times, and asks only about the new names. A file now escapes only if it is behind each of those listings, or takes a name that the search has asked about already.

**Why the rest stays.** No route of those releases takes a file id. The only trace of a file that is never listed is the count of files in the status. A source that lacks that file gives the same answers if a short-lived one exists whenever it is counted, as in any busy cluster, and the count includes unfinished uploads too.
So a run could prove itself complete only on a source at rest, where nothing is renamed either, and would have to fail on all others. The last step of a move is such a run, and copies the file.

**Cost.** From those releases, one to four more listings for each search.

**Tests.** `TestAFileThatIsRenamedBehindSeveralListingsIsCopied`, and `TestAFileThatIsRenamedBehindEveryListingIsCopiedOrNamed`, which is expected to fail.

**Refused** since [the oldest version is 10](../the-oldest-version.md): the further listings are gone, and a run from such a source needs `--writers-stopped` to succeed or to delete.
