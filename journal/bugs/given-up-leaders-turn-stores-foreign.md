# Leaders of a given-up history turned stores foreign for good

**Found by** a tester of [the fix for given-up histories](given-up-history-overwrites-a-recovery.md), on real processes. The bug is older than that fix.

**How it showed.** Groups had moved to two meta nodes since the backup. These were paused during `quarry recover`, and resumed. Up to four of five stores then
served nothing until they were restarted. The status advised emptying them, and an operator who did so lost files.

**Cause.** The two were a confirmed majority of the groups that were given up, and led them for a moment. They lacked the stores' points and said so.
A store ended such a dispute only for a new timeline, and the true leaders had no reason to begin one.

**Fix.** A store remembers if only leaders with fewer recoveries than its point have disputed it (`store/witness.go`). Such a dispute ends once a leader in the point's
own timeline has checked that very point. Leaders tell a foreign store each second, also of idle groups. The status advises a restart of the store before an empty folder.

The store does not simply ignore those leaders. It cannot tell them from a whole cluster that runs on folders from before a recovery, and there it must stay untouched.
Any other dispute lasts as before, since a leader in the same timeline could later reach the point's index with other entries.

**Test.** `TestLeadersOfAGivenUpHistoryTurnNoStoreForeignForGood`.

**Cost.** The stores still serve nothing for the seconds until the true leaders have spoken. A call a second from each meta node that leads to each foreign store.
