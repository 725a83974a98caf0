# Meta disks that all went back by under a second lost acknowledged writes

**Found by** the review of 0742b95, which reproduced it. It was known before: docs/guarantees.md had it as a limit. Who saw it first is not recorded.

**How it showed.** An independent review copied the meta nodes' folders, made a write, and started the nodes on the copies. The cluster called itself healthy, and denied the write.

**Cause.** Only the stores could tell that all folders were old, and they hear of a change up to a second after its client.

**Fix.** Each meta node keeps a mark of each replica in its identity: term, vote and the end of the log (`raftgroup/marks.go`). It is durable before the node acknowledges or votes.

- A replica that starts behind its mark takes its term and vote from the mark, and catches up as any other. Until then each of its votes says where its log once ended.
- A candidate needs a majority of voters that never had more than it has. One old folder therefore stops nothing, even if it has lost an entry that nobody else had.
- The mark rises after the log, and falls before it when a leader replaces entries. So a power cut between the two writes leaves a current folder current. Missing, damaged or older marks begin anew from the log.
- `quarry recover` overrides the marks as it does the stores. The stores' part is unchanged.

Whole machines that go back take their marks with them. So the answer to each change now names its place in the log, a gateway remembers the latest, and a candidate asks the gateways as it does the stores (`meta/acknowledged.go`).

Writing the mark beside the log, and not after it, would hide the second fsync. But a mark that is one write ahead could then mean a power cut or a rollback, and nothing could tell which.

**Tests.** `TestABackupOfTheLastSecondDoesNotPassForCurrent`, `TestRealMetaNodesOnAVeryRecentBackupDenyNoWrite`, `meta/marks_test.go`, `TestAGatewayStopsWholeMachinesThatGoBackByAMoment`, `TestAPowerCutBetweenTheTwoWritesLeavesAFolderCurrent`, `TestWrongMetadata` with the planted bug "the marks never rise", and `model/comeback.pml`.

**Cost.** Each fsync of a meta node's log is followed by a second, small one in its identity. A meta node stops if it cannot write there. Votes and the answers to changes have one more field, and gateways one more call. An election among restarted replicas always asks the other meta nodes and the gateways, which takes a second if one is silent.

**Second fix,** for whole machines. A leader holds back the answer to each change until a majority of the stores has its point on disk (`meta/witnessed.go`, `meta/polls.go`).
Restarted replicas ask a majority too, so one of those knows. The window of up to two seconds is gone, and so is the simulation's wait for it.

- Each store has one call from a meta node at a time, for all the changes that wait. It saves points that only move forward with one fsync (`store/recent.go`).
- After 10 ms two spare stores are told, and one that was late goes to the end of the line. Telling the spares at once took a busy seed of the simulation past its limit on messages. In a cluster of over nine stores five are enough, in different racks.
- A change goes on without a majority once all other stores have answered, failed or been silent for a second. A store that was silent is still told, but not waited for.
- The gateway's disk was the other candidate. But a start would then have to wait for every gateway, as any one may be the only one to know.

Its tests are `TestWholeMachinesThatGoBackByAMomentDenyNoWrite`, `TestAnyMajorityOfTheStoresKnowsOfAnAcknowledgedChange`, `TestStoresThatHangHoldUpAtMostOneChange`,
the planted bug "a change is acknowledged before the stores know", and `model/witnesses.pml`.
It costs each change one more round trip and one more fsync, after its commit, and up to five calls for each round of commits. When so many stores hang that no majority is left, the
changes of that moment wait one second, or two. Stores have two more files, and updates two more fields.

**What remains.** A change that no majority could be told of is protected only by the stores that were told, and by its gateway's memory. If all of those are down when the old machines start,
everything that is up is as it would be had the change never been made, so no rule at the start can tell. The change would have to be refused. But deletes must go on without stores, and writes with any three,
so that would trade a promise which holds for a case that the promises exclude.
`TestWholeMachinesThatGoBackDenyNoWriteThatNoStoreCouldBeToldOf` shows it, and is expected to fail.
What such a rollback can still spoil is under [slab ids](rollback-reissues-slab-ids.md), and one more way to it under [dead stores](restart-waits-for-dead-stores.md).

**Review.** Sixty power cuts of five meta nodes under load, at random moments, never made a current folder look old, and left no orphan. Four things were mended:

- A witness that knew of just one lost entry did not object once the old machines had started, because the new leader's empty entry had that index. A timeline now records its term.
- A gateway that was out of reach during an unnoticed rollback stops the next restart, however much later. The status then sent the operator for folders that do not exist, and now says to restart the gateway.
  `TestRestartingAGatewayEndsItsLateObjection` shows both.
- The status's advice for founding a cluster anew left the nodes with their old rosters, so that it never became healthy. It now asks for new identities.
- With two fsyncs in a commit, a stuttering leader went unnoticed in five seeds of eight. Other leaders' commits now count as nearly late from 85 % of the threshold, not 75 %.
  All eight seeds then find it, and none blames a sound leader.

**Review of the second fix.** In 120 power cuts of all nodes under load, each after a meta node's pause, with three to six meta nodes and up to seven stores, no current cluster was taken for old.
Drains of meta nodes under load gave no unknown outcome, also with slow stores. Three things were mended in `meta/polls.go`:

- A store counted as silent until the next request, however late that came. So after an outage that was long over, one change was acknowledged before any store knew, and one read asked none.
  A silent store is now asked again each second. `TestStoresThatWereOnceSilentAreWaitedForAgain`.
- One failed call, as on a broken connection, made a store silent. A call that fails within 50 ms is now repeated once. `TestOneFailedCallLeavesNoStoreUntold`.
- With nine stores or more, a silent rack could hold three of the seven that were told, and all changes then waited for a second. After 50 ms five spares are now told. `TestARackThatFallsSilentHoldsUpNoChange`.

One cost stays, by reading. Where the stores that are up are a bare majority, the slowest of them sets the time of each change, up to a second.

Two changes that the slower commits had called for now have tests. A joining meta node idled for two seconds (`TestAJoiningNodeAsksForAdmissionAsSoonAsItHasItsReplica`).
Renames that cross pause for as long as an attempt took, now also beyond 200 ms (`TestRenamesThatCrossGetPastEachOther`). Slower commits have [a fix of their own](crossing-renames-time-out.md).

**Third fix,** for readers. A read could see a change between its commit and the stores' hearing of it. If whole machines went back in that moment, what had been read vanished, with all stores up.
A read now joins the poll of the last change in its view (`awaitChanges` in `meta/witnessed.go`). It polls itself only for what no writer waits for: once in each term, and after an empty entry.
`TestWhatWasReadDoesNotVanishWhenWholeMachinesGoBack` shows it, also under a new leader. While a shard is being changed, its reads wait for the stores' fsync as its writers do, at most two seconds.

**Review of the third fix.** A simulated shard was read and changed without a break, while one, two or all of three stores were dead, paused, cut off, full, hung, failing or slow. No read failed.
One such store added at most about 10 ms, and more held up the reads of one moment for a second. Only slow fsyncs on a majority have a lasting [cost](../cost-of-the-fixes.md).

**Fourth fix,** for the roster. A gateway could get new buckets, rules or keys before the stores knew of them, and they vanished if the machines went back in that moment. There were four ways (`meta/published.go`):

- A heartbeat. It now gets the last roster whose edits the stores know of, and waits at most 100 ms for a later one. So slow stores make none time out, and starve none of news.
- A read of the roster, which waited for the stores and then took whatever had been applied meanwhile.
- A roster that a node borrows when it finds no leader. The lender now tells the stores first, even as a follower, but only moves a store along its own timeline.
- The reclaimer, which gave a shard the rules of its own node's replica. It now reads the roster first.

The states of nodes and the moves of replicas wait for nobody, unless they lie behind an edit. Stores get each roster at once, as one that has just started takes no update without it.
The tests are `TestABucketThatWasFoundDoesNotVanishWhenWholeMachinesGoBack`, `TestNoEditOfTheRosterReachesAGatewayBeforeTheStores`, `TestAShardGetsNoRulesBeforeTheStoresKnowOfThem` and `TestHeartbeatsBringNewsWhileSlowStoresHoldUpEditAfterEdit`.
It costs a poll in each term of the root group, and one for each replica that lends a roster with a new edit. News behind an edit comes as much later as that edit's answer, at most two seconds.
A shard that has missed new rules gets them from its reclaimer only while the root group answers.

Two more ways were seen by reading, and tests then showed both:

- Any node told a gateway that was out of touch which of the cluster's own keys had ended, and replicas and stores know that early. The roster now holds those proofs back until a second commit, which the rotating gateway makes once the first is answered
  (`releaseProofs`, `TestNoKeyEndsOnAGatewayBeforeTheStoresKnowOfIt`). That costs a field, and a commit for each key. If the gateway dies between the two, [the root group's leader makes it](held-proof-is-never-released.md).
- A restarted replica lent the roster from its identity, but told the stores only how far it had applied its log again. That [is fixed](kept-roster-is-lent-too-soon.md).

**Fifth fix,** for large clusters. Five stores are no majority of eleven, so old machines started on the other six. Telling a majority of hundreds is not affordable, but it is not needed: the five are among the same nine.
A start now also needs five of those nine (`areEnough`). `TestOldMachinesOfALargeClusterDoNotStartWithoutTheStoresThatWereTold` shows it.
It costs availability in clusters of over ten stores: if five of the nine go down with the meta nodes, the start waits for one of them, or for `quarry recover`. One rack has that many only in a cluster of two racks, or if it has most of all stores.
A change is still unprotected if five of the nine were down, or over 50 ms late, so that others stood in.
The nine [shifted while the root group ran](running-root-shifts-the-nine-stores.md), which is mended.

**Closed** by [panels](../panels.md): nothing is acknowledged or read without a quorum of named stores. The gateways' part is gone, and the marked tests [were replaced](../replaced-tests.md#tests-that-demanded-service-without-most-stores) or pass.
