# Two monotonic clocks parted while the third node was down

**Found by** someone who is not recorded. It was first noted as what remained after the fixes of [leaps](leaping-leader-expires-files-early.md) and [suspensions](suspended-leader-expires-files-early.md).

**How it showed.** It was what remained of [leaps](leaping-leader-expires-files-early.md) and [suspensions](suspended-leader-expires-files-early.md). With one meta node of three down, the
leader's counter gained 25 ms again and again, and files expired early by the sum. Or the leader's machine was suspended while its only follower was paused, and new files were dated back.

**Cause.** The missing clock is carried on by the leader's monotonic clock, so one counter cast two votes. Each case has a twin with the very same messages and ticks, in which the other
node is the faulty one: a follower whose counter runs slow, and a follower whose clocks leap. So no single time is right in both.

**Fix.** Nodes count how far their monotonic clocks have parted (`raftgroup/parting.go`). If no majority of running nodes agrees, and that explains the difference, the leader stamps
two bounds. The log's time is the earlier, so nothing is destroyed on one clock's word. A file that is written then keeps the doubt about its dates, and expires by the later ones; so do receipts.
Between a file's earliest and latest expiry it gets 503 (`catalog/doubt.go`). All else is served, and the status says why.

**Tests.** `TestNoFileExpiresEarlyOrIsServedLateWhileTwoClocksPart`, `TestTwoClocksFarApartRefuseOnlyWhatDependsOnThem`, `TestTheTimeLiesBetweenTwoClocksThatPart`,
`TestAFastCounterDoesNotMoveTheTimeWhileANodeIsDown`, and `TestASuspensionIsNoticedThoughTheOnlyFollowerWasPaused`, which was [replaced](../replaced-tests.md).
`TestASuspensionRaisesDoubtUntilItsClockIsSet` and `TestClocksThatPartRaiseNoNeedlessDoubt` guard availability.

**Cost.** The twins pay too: after a counter's leap with a node down, files that would expire within the leap get 503 until that clock is set or the node is back. Files and receipts
of that time take their space for longer. A new kind of log entry and two fields of an entry change the format.

**What remained at first.** A counter that loses over a tenth of the time, and over 150 ms between two heartbeats, was taken for a suspended machine. If it is really the other that gains so much, in steps
that none of its ticks shows, nothing tells the two apart, and to doubt every suspension would refuse what is served rightly today.
`TestARacingCounterDoesNotMoveTheTimeWhileANodeIsDown` showed it.

The attempt raised `fastestDrift` from a tenth. At a half, that test passes, but the limit has only moved, and a plain suspension of one second can already raise doubt (`TestAPlainSuspensionRaisesNoDoubt`).
With no limit at all, a suspension of ten seconds does so too, and suspensions in turn put the time 20 seconds back (`TestSuspensionsInTurnDoNotMoveTheTime`). Neither was kept: a racing counter needs broken hardware,
whereas virtual machines are suspended as a matter of course. No limit can serve both. The two nodes see only the difference of their clocks, and each sees even ticks of its own, whichever of them is at fault.

A second attempt let a store's clock break the tie. The store compared monotonic clocks with both nodes ten times a second, as they do with each other. A node took its peer for suspended only if the store's
clock had not fallen behind too. The leader's counter raced as in the marked test, or its machine was suspended for ten seconds:

| the store runs on | racing counter | suspension |
|---|---|---|
| (no store is asked, as now) | 4.5 s ahead | right |
| a machine of its own, or the sound node's | right | right |
| the faulty node's machine | 4.5 s ahead | ten seconds of doubt, which means 503 |

It was not kept. A counter and a suspension belong to a machine, and [meta nodes share theirs with stores and gateways](../../docs/deploy.md). Of three such machines two are left, so the tie stays,
and an everyday suspension gets worse. A store on a further machine does help. But each meta node would have to know which stores those are, and to exchange clocks with them all the time, as a
comparison must reach back before the fault. And the guarantees say that the clocks of stores and gateways decide nothing.

**Review.** On real processes with one node down, the other two were paused at random for 200 seconds: singly, together, and in stutters. None of 455 files with a life of two seconds expired early, was served
late or got 503, and the status never spoke of the time. With bounds five minutes apart, files were appended to, renamed, linked and given a longer life, with the third node back and without. None was gone
early or served late, `fsck` found no short-lived chunk, and all space returned. Such a file can get 503 before its true expiry too, even once the clocks agree again; the guarantees now say so.

**Closed.** The first attempt was right, and was turned down for the wrong reason: it weighed a 503 against a lost file. `fastestDrift` is deleted, so every suspension counts as a parting.
The "20 seconds back" were only the earlier bound; the true time lay between the two. The racing counter's test passes. The cost: with one node down and another's clock ten minutes behind after
a suspension, a put that is to live five gets 503, and one that is to live fifteen is taken. Five seconds after the clock is set, nothing is in doubt. Three tests [were replaced](../replaced-tests.md).
