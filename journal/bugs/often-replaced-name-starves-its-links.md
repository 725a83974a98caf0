# A name that is often replaced could not be linked or renamed from afar

**Found by** a tester of [the mended barriers](barrier-outlives-a-refused-rename.md), on real processes.

**How it showed.** One client published a name by put and rename, 13 times a second. Another, whose gateway was 20 ms from the meta nodes, got 503 after 20 s for each of 8 links and renames of that name. Before that mend all 43 were served, the slowest in 5 s.

**Cause.** Only a transaction's decision set a barrier, and only while the source's link still existed. If the source had been replaced since the beginning, the request started over without one.
A request that lost the race between its name's shard and its file's never asked for one either. With an idempotency key it also asked the name's previous shards one after another,
and the name had changed again by then. So from further away even a put or an append starved, before that mend too.

**Fix.** A write that has lost two such races, and has tried for a second, **steadies** its names (`files/race.go`). That is a barrier in each name's own shard, which ends with the request or after four seconds.
The previous shards are asked all at once. These rules keep [the bug before](barrier-outlives-a-refused-rename.md) from coming back:

- It holds off only newer deletes and renames of that name, and links and renames onto it. No append, put or read waits, nor anything under another name of the file.
- So a key delays only names that it may write, and could as well delete. A guest link gives it no hold on another bucket.
- Nobody waits for a barrier that was made after they began, so for four seconds in all. A name has at most four, which leaves room in the table.

In simulation, beside 15 replacements a second with files of other shards, the longest of three requests with a key took:

| from gateway to meta nodes | a link | a put |
|---|---|---|
| 20 ms | 1.7 s (before: 503) | 1.5 s |
| 100 ms | 3.4 s | 2.8 s (before: 503) |
| 300 ms | 14.8 s | 8.0 s |
| 400 ms | two got 503 | 21.3 s |
| 600 ms | 503 | 503 |

**Tests.** `TestANameThatIsOftenReplacedCanStillBeLinked`, `TestANameThatIsOftenReplacedCanStillBeWritten`, `TestASteadiedNameHoldsOffOnlyNewerRequestsThatWouldTakeIt`,
`TestTheManyWritersOfOneNameLeaveRoomForOtherBarriers`. The tester's run on real processes was not repeated.

**Cost.** A new command and a field of the summary, so protocol 6 and format 10. A starving write makes two more commits for each of its names. The publisher waits for that write,
about a second at most at 20 ms, and four if its gateway is very far or fails. A repeat of a request waits for all previous shards that are not known to be down, also if one has its receipt.

**Review.** A tester ran it on real processes. At 20 ms, links, renames and appends took 1.2 to 1.6 s, where ccc43f8 gave 503. A killed or frozen holder delayed the publisher by at most 4.6 s, and no key stalled another bucket's file.
It costs speed: with 40 publishers on one name, 640 to 960 renames were made in 25 s, against 1,320 to 1,460 before.

## Reads, slow commits and crowds

Three ways to starve remained. A read lost the race from about 100 ms. From about 400 ms, or on slow disks, a write's commits did not fit into the fixed times.
And among 100 publishers a barrier held off only requests that were newer than itself, so the rest drew lots until some had used up their 20 s.

**Fix.**

- A read that has lost twice has the leader of the name's shard ask the file's shard (`meta/follow.go`), also for a layout of several pages. It steadies nothing, or a key that may only read could hold up writers.
- A gateway keeps a mean of its commits' times. A steadying barrier and a transaction get nine of those, up to ten seconds. A request keeps trying for 100, from 20 to 90 s.
- A barrier is dated back to a second after its request began, and a name keeps the four oldest. So writers take turns by age.
- The barriers end with the decision. While they stood until the tidying was over, a link from 400 ms held the publisher up for 8.3 s.

In simulation, with one run each, and a put before each rename:

| clients | a commit | renames with 503, before | after | the longest, before | after |
|---|---|---|---|---|---|
| 3, among three names | 300 ms | 0 of 450 | 0 | 18 s | 15 s |
| the same | 600 ms | 4 | 0 | 29 s | 33 s |
| the same | 1 s | 37 | 0 | 46 s | 53 s |
| 3, onto one name | 600 ms | 6 of 90 | 0 | 28 s | 23 s |
| 100, onto one name | 5 ms | 8 of 800 | 0 | 20 s | 13 s |

**Tests.** `TestANameThatIsOftenReplacedCanBeReadFromFar`, `TestANameThatIsOftenReplacedCanBeLinkedFromVeryFar`, `TestALongLayoutIsReadUnderANameThatNeverRests`,
`TestNoRenameStarvesWhileCommitsAreSlow`, `TestNoneOfAHundredPublishersStarves`.

**Cost.** The new reads and barriers need version 10. The 800 renames of the last row take 81 s where they took 60, and their median rises from 5.4 to 9.8 s.
A rename now waits for all older ones that starve, and no longer for four seconds in all. So more publishers than one name can serve in 20 s still get 503.
