# Suspicions

Later ones are in [suspicions/](suspicions), by the part that they concern.

A review of 0742b95 listed defects that it had seen without writing a test ("seen"), and others that it had only read
in the code ("read"), or expected only at a large size ("large"). This is what became of each. One that was real has its own file in [bugs](bugs).

- seen 11, an interrupted `node add` blocks later ones: real, fixed as `interrupted-add-blocks-later-ones`.
- seen 14, `File.Put` does not end with its context: real, fixed as `put-outlives-its-context`.
- seen 15, `File.Append` reads its buffer after it has returned: real, fixed as `append-reads-a-returned-buffer`.
- seen 17, a repeated `node remove` says "no such node": real by reading, fixed with `remove-spins-in-silence`.
- seen 19, `quarry append --retry-for 1h` is refused: real, fixed as `long-retry-is-refused`.
- read 13: fixed before. Whole requests in a pipeline were dropped at a stop; it now goes on with them during its grace ([what remains, and why](bugs/pipelined-writes-dropped-behind-a-refusal.md)). `TestAServerThatStopsGoesOnWithAPipeline`.
- read 38: real, and [fixed](bugs/held-refusal-leaves-with-the-reset.md). Under TLS a held refusal left only with the close. `TestAHeldRefusalLeavesBeforeTheLingering`.
- read 17: real. One store's claim of many recoveries disabled `quarry recover`. Fixed with one-store-stops-running-cluster; `TestAStoreCannotMakeUpAnObjection`.
- read 18: real. A store's report could hold metadata groups, or a NaN. Fixed with store-answer-crashes-gateway; `TestAStoresReportThatCannotBeTrueCountsAsNone`.
- read 34: real. A store could keep fsck listing for ever. Fixed with store-answer-crashes-gateway; `TestAStoreCannotKeepFsckListingForEver`.
- seen 5: real, and [fixed](bugs/s3-reads-can-run-script.md). S3's reads had no sandbox header. `TestAStoredPageCannotRunScript`.
- seen 6: real, and [fixed](bugs/append-key-makes-a-file-cacheable.md). An append key could set `Cache-Control: public`. `TestAKeyThatOnlyAppendsCannotLetCachesServeAFile`.
- seen 10: real, and [fixed](bugs/empty-overwrite-does-not-grow.md). An empty `PATCH` past the end left the size. `TestAnEmptyOverwritePastTheEndGrowsTheFile`.
- seen 21: real, and [fixed](bugs/s3cmd-cannot-modify-what-expires.md). A copy that repeated `x-amz-expiration` got 501. `TestACopyMayRepeatItsSourcesExpiration`.
- seen 22: real, and [fixed](bugs/logical-bytes-overflow.md). `logical_bytes` overflowed. `TestTheSumOfSizesOutlastsHugeSparseFiles`, `TestTheSumOverTheShardsDoesNotOverflow`.
- seen 23: real, and [fixed](bugs/empty-zstd-body-is-accepted.md). An empty body passed for zstd. `TestNoBytesAreNoEncodedBody`.
- seen 24: real, and [fixed](bugs/pragma-is-kept-as-cache-control.md). `Pragma` was stored as `Cache-Control`. `TestPragmaIsNotKeptAsCacheControl`.
- read 11: real, and [fixed](bugs/copied-parts-mix-versions.md). Parts of two versions of a source were joined. `TestPiecesOfTwoVersionsAreNotJoined`.
- read 12: real, and [fixed](bugs/presigned-put-ignores-its-sha256.md). A presigned put ignored an unsigned SHA-256. `TestAPresignedPutIsHeldToAnUnsignedSHA256`.
- read 29: real, and [fixed](bugs/failed-handshakes-fill-the-log.md). Each failed handshake logged a line. `TestFailedHandshakesDoNotFillTheLog`.
- read 31: real, and [fixed](bugs/huge-checksum-outlives-its-client.md). A checksum of 1 PiB outlived its client. `TestTheChecksumOfAHugeObjectEndsWithItsClient`.
- read 35: real, and [fixed](bugs/zero-byte-disorders-uploads.md). A zero byte disordered the listing of uploads. `TestAZeroByteDoesNotDisorderTheUploads`.
- seen 7: [fixed before](bugs/http10-chunked-put-empties-file.md). A request with both a length and chunks was served; it gets 400 and a close. `TestABodyWhoseEndIsInDoubtIsRefused`.
- seen 8: [fixed before](bugs/plus-in-a-query-means-space.md). A `+` in a copy's source was taken literally; it gets 400. `TestABarePlusInASourceIsRefused`.
- seen 9: fixed before. A copy ignored a checksum and a rename a body; both are refused. `TestACopyOrARenameIgnoresNoChecksumAndNoBody`.
- seen 20: no defect. A batch delete with a control character in a key gets `MalformedXML`, because XML 1.0 has no such character, in the request or in its answer. Nothing is deleted, and a single delete works; docs/s3.md now says so. No test.
- read 36: [fixed before](bugs/late-admin-request-undoes-a-later-one.md). A late copy of a pause of repacking could undo a resumption; the command now has a key and a term. `TestALateCommandUndoesNoLaterOne`.
- seen 13: real. A meta node died at its start under a limit on its data. Fixed as data-limit-ends-meta-node; `TestAskingForHugePagesEndsNoProcessWithALimitOnItsData`.
- read 16: true, and open. A store that claims to be huge or empty is dealt up to one copy of everything; see [store-draws-others-copies](bugs/store-draws-others-copies.md). `TestAStoreThatClaimsToBeEmptyGetsNoMoreThanItsShare`.
- read 14: a removed gateway's identity has the founding tokens in plain, and nothing says to rotate them. Real. A gateway knows every key of its time, so its removal now says what to rotate, and so does the runbook ([removed-gateway-derives-new-keys](bugs/removed-gateway-derives-new-keys.md)). `TestARemovedGatewaysIdentityOpensNoKey`.
- read 15: new gateways serve plain HTTP again after a move to HTTPS. Real, and fixed ([plain-http-comes-back](bugs/plain-http-comes-back.md)). `TestGatewaysStayWithHTTPSOnceTheClusterHasMovedToIt`.
- read 42: `quarry init` cannot add a node again whose id an old authority gave out twice. Real, and fixed ([clashing-node-is-not-added-again](bugs/clashing-node-is-not-added-again.md)). `TestANodeWhoseIDWasGivenOutTwiceIsAddedAgain`.
- known 18: a recovery brings back revoked keys and removed nodes. Fixed before ([recover-revives-revoked-access](bugs/recover-revives-revoked-access.md)). `TestRecoverLetsNobodyBackIn`.
- known 19: an identity that never ran cannot be removed, and a restarted store obeys a removed meta node while the root group is out of reach. Both real, and fixed. `TestAnIdentityThatNeverRanCanBeRemoved`, `TestAStoreThatMissedTheRemovalOfAMetaNodeIsNotCapturedByIt`. That a repacker's certificate can read and spoil every file is what its role needs, and stays.
- seen 4: real. A read with its layout broke without a slab's home shard. Fixed with [stopped-shard-blocks-other-shards-files](bugs/stopped-shard-blocks-other-shards-files.md); `TestAReadWithItsLayoutNeedsNoShard`.
- read 25: real. A write without a key waited for a stopped shard to which its name had lately led. [Fixed](bugs/keyless-write-waits-for-a-previous-shard.md); `TestAWriteWithoutAKeyDoesNotWaitForItsNamesPreviousShard`.
- read 33: real. A batch asked the root group once for each name in an unknown bucket. [Fixed](bugs/unknown-buckets-use-up-a-batch.md); `TestUnknownBucketsDoNotUseUpABatchsTime`.
- seen 3: real. Slabs that a killed gateway had left open were repaired only once its leases had lapsed. [Fixed](bugs/repair-waits-for-a-dead-writers-lease.md); `TestADeadWritersSlabIsRepairedBeforeItsLeaseLapses`.
- read 1: real, and fixed. A log that forked within one timeline passed the stores once it had overtaken their index; points are now compared by term and stamp ([memory-snapshot-of-one-meta-node](bugs/memory-snapshot-of-one-meta-node.md)). `TestMetaNodesThatResumeFromMemoryDoNotWriteOverALostChange`.
- read 3: slabs that would die with a rack are not counted. Already fixed; `TestTheStatusNamesStripesThatWouldBeLostWithARack`.
- read 4: a store that can be read but not sealed is no source. Real for a seal that hangs, [fixed](bugs/hung-seal-hides-a-source.md); `TestADiskWhoseWritesHangIsStillASource`.
- read 5: a second failure waits for the batch. Real for a store that comes back empty, [fixed](bugs/second-failure-waits-for-a-batch.md); `TestASlabThatLosesASecondCopyGoesBeforeTheRestOfABatch`.
- read 6: a store whose folder vanishes is called full. Already fixed: its probe fails, which makes it `unusable` whatever its space; `TestTheCopiesOnADeadDiskAreReplaced`.
- read 7: the scrub skips silently. Real, [fixed](bugs/scrub-skips-silent-copies.md); `TestTheScrubComesBackForAStoreThatDidNotAnswer`. Each copy already had a time limit of its own.
- read 19: ENOSPC from an fsync takes a disk out of service. True and intended: the kernel may have dropped the pages, whatever the error. Nothing is deleted, and a restart brings the disk back. The probe makes no fsync on a full disk.
- read 20: a store out of inodes or over a quota is not full. Real, [fixed](bugs/store-without-inodes-is-not-full.md); `TestAStoreWithoutInodesOrOverItsQuotaIsFull`.
- read 22: one starved shard keeps a repacker from the others. Real, [fixed](bugs/starved-shard-keeps-the-turn.md); `TestAShardWithoutRoomLetsTheOthersOfAFullClusterRepack`.
- read 23: with too few stores for stripes, a full cluster moves no cold file. Already fixed for slabs that are over half dead, by reading `Repacker.survey`. Copies of any other would take more room than they free, which guarantees.md says.
- read 27: no alert for slabs that the metadata has forgotten. Already fixed: `QuarrySlabsLost`, in `monitoring/alerts_test.yml`.
- read 28: any repair hides a stuck slab, and no alert names a full store. Real, [fixed](bugs/alerts-miss-stuck-slabs-and-full-stores.md); `monitoring/alerts_test.yml`.
- seen 12: an unfinished upload keeps stores draining. Real, [fixed](bugs/unfinished-upload-holds-up-a-drain.md); `TestAnUnfinishedUploadHoldsUpNoDrain`.
- seen 16: a failed disk gives 507. Already fixed: that now takes a store that is full; `TestDisksThatAllStallComeBackByThemselves`.
- seen 18: a read of a lost slab waits long. True and intended: it tries for 20 s, as a store may be restarting or a copy moving, and then fails. A slab whose record is gone fails at once. `TestAReadOfALostSlabCausesNoStormOfRequests` ends by that limit.
- seen 25: on disks of a few MiB a repack retries in vain. Batches already kept to the slab limit, and [chunks now do too](bugs/chunk-exceeds-a-tiny-disks-emergency-space.md); `TestTruncatingLongChunksMakesRoomOnTinyDisks`.
- known 17: other ways in which a full cluster stays full. All three were already fixed; `TestAFullClusterOfSmallDisksEmptiesALongSlab`, `TestAFullClusterMakesRoomWithoutOneStoresEmergencySpace`, `TestARacksOutageDuringADrainDoesNotFillTheCluster`.
- known 22: a read fails if three fragments are damaged in different frames. Already fixed; `TestScatteredDamageDoesNotAddUpInACompressedFile` with six stores.
- read 8: real. One group's wrong time passed to another ([wrong-time-passes-between-groups](bugs/wrong-time-passes-between-groups.md)), `TestAGroupDoesNotTakeAnothersTime`.
- read 9: real. Replacing a replica could give a group a majority of wrong clocks ([move-gives-a-group-wrong-clocks](bugs/move-gives-a-group-wrong-clocks.md)), `TestAMoveWaitsRatherThanGiveAGroupAMajorityOfWrongClocks`.
- read 21: real. A learner that had not heard of its promotion blocked every election ([promoted-learner-blocks-elections](bugs/promoted-learner-blocks-elections.md)), `TestAGroupElectsThoughItsNewestVoterTakesItselfForALearner`.
- read 43: mended with [full-meta-disk-stops-its-shards](bugs/full-meta-disk-stops-its-shards.md). The runbook had no row for a meta node's slow or full disk, and now has. The status names a node that has waited for its disk for five seconds, and one with a full disk ends, and shows as down.
- read 10: a long layout was read back from scratch space unchecked. Fixed before; scratch files have checksums.
- read 26: writes stop when a rack is lost and fewer than three stores are left. True, and no fix can exist beside the promise of three copies on three stores. The runbook now names that condition.
- read 30: one bucket's admin could take all rules. Real, [fixed](bugs/one-key-takes-all-rules.md).
- read 37: a field was added under the same protocol version. The version has been raised since, so those programs are refused.
- read 39: with few descriptors a long page always got 429. Real, [fixed](bugs/long-page-never-fits.md).
- read 40: `quarry up` stops all nodes if one cannot start. True and intended: it names the node with its last words, and leaves nothing running half way.
- read 41: a cluster without a gateway cannot add a node with `node add`. True; the runbook now says to use `quarry init`.
- read 44: the console said "Healthy" for 30 s of a frozen gateway. Real, [fixed](bugs/console-trusts-a-frozen-gateway.md).
- read 2: fixed before. File ids were thought to repeat after an unnoticed rollback; they go on from each timeline's floor. `TestAnUnnoticedRollbackSpoilsNoLaterWrite`.
- seen 1, 2: real, but no answer is wrong, even with one replica and a cut log. A rotten MANIFEST or SST file went unexplained; fixed as [rotten-state-goes-unexplained](bugs/rotten-state-goes-unexplained.md).
- read 24: the other ways in which a full cluster stays full, and many keys that fill a limit together, had not been run. Both have been since. The first are fixed (known 17 above), and the second is open as [many-keys-fill-a-limit](bugs/many-keys-fill-a-limit.md).
- read 32: appends to files with 256 long names outgrow a log entry's budget. Real, and open as [many-names-outgrow-the-budget](bugs/many-names-outgrow-the-budget.md); `TestAppendsToFilesWithManyNamesShareTheBudget`.
- large 1: an aborted repack's orphan waits behind a million other copies. Real, [fixed](bugs/orphan-waits-behind-missed-deletions.md); `TestAFreshOrphanDoesNotWaitBehindAMassOfMissedDeletions`.
- large 2: a listing has no deadline. Real, [fixed](bugs/listing-has-no-deadline.md); `TestAListingOfManySlowStepsEnds`. Its lookups still go one after another.
- large 3: each group that waits to send a snapshot keeps 128 MiB of log. Real, [fixed](bugs/waiting-snapshots-keep-the-log.md); `TestASnapshotThatWaitsForItsTurnKeepsNoLog`.
- large 4: a snapshot starts over after one failed page or a change of leader. The first is real, [fixed](bugs/one-lost-page-restarts-a-snapshot.md); `TestASnapshotGoesOnAfterALostPage`. The second must be so, as the new leader has another state.
- large 5: the commit of 2 TiB may not fit one command while many shards are down. Real, [fixed](bugs/long-commit-lists-excluded-shards.md); `TestACommitDoesNotListTheOtherShardsThatAreDown`.
- large 6: on a slow link the repacker wastes most of its writes. Real, also of its reads, and [open](bugs/slow-link-stalls-the-repacker.md); `TestTheRepackerGetsItsWorkDoneOnASlowLink`.

An independent review read the fixes of 0742b95..51acaee to `httpserver`, the making of room, `raftgroup` and the witnesses, and the commits 68cd088, 07d5460 and b4d3059.
It found no lost data and no wrong answer. Its random runs were throwaway tests, and are not in the project.

- Held answers could leave out of order, twice or never. Refuted by 600 random pipelines over each scheme, under the race detector: refusals, `Expect`, long heads, watches for a hang-up, pauses and half-closes.
- A client that leaves could lose whole writes behind a read or a broken answer. Refuted by the shorter of 600 such pipelines, with the socket closed and no answer read.
- Making room could move wrong bytes, or never end. Refuted by 150 histories of a full cluster of 3 to 9 stores, with all kinds of change, both tiers, power cuts, partitions, rot and drains. Each kept every file, got room, and ended empty.
- Repair or the rescue of a damaged slab could lose or alter what was still readable. Refuted by 237 histories with rot on all stores, 97 of them beyond repair. No byte was wrong, and each range that could be read stayed so.
- Marks, reverts and witnesses could fail each other. In 1,200 histories any of 3 to 5 meta nodes got old or empty folders, old identities or old memory, with all stores up. Two lost a write, as the script
  itself went back behind it and accepted the loss. Some stayed stopped, and one cause was real: [resumed-meta-nodes-mislead-stores](bugs/resumed-meta-nodes-mislead-stores.md). In the others that were read, the script had not put back the newest folders.
- A client that pipelines without a limit and reads gets no answers. Real, and open as [deep-pipeline-gets-no-answers](bugs/deep-pipeline-gets-no-answers.md).
- The loss of a command that does not wait for the stores could do harm. By reading, no: any later change that waits covers it. `TestOnlyHintsAndNotesOfFinishedWorkNeedNoWitnesses` now holds the list.
- By reading, no fault in: held proposals, a learner that learns of its promotion from a candidate, the log that is kept behind a snapshot, a repeated page, the marks' order of writes, and the stores' recent files.
- A read can see a change in the moment between its commit and the stores' hearing of it. True by reading. It vanishes only if whole machines fail in that moment and go back, and its writer has had no answer. Not run.

Testers read five more leads in the code. Four were real: [half-named-parts-mix-versions](bugs/half-named-parts-mix-versions.md), [replaced-log-refutes-a-true-point](bugs/replaced-log-refutes-a-true-point.md),
[pause-breaks-a-covered-read](bugs/pause-breaks-a-covered-read.md) and [long-folder-name-breaks-a-listing](bugs/long-folder-name-breaks-a-listing.md).

- `Quarry-TTL` on a rename or a `PATCH` gets 200 and changes no expiry. True and intended: docs/api.md names the three requests on which it counts, and the answer shows the expiry that the file has.
  A 400 would change the contract for clients that send it with every write. `TestOnlyTheCreatingAppendSetsTheExpiry`.

Four leads about the root group and recoveries were run in the simulation.

- A store could push true points out of `REFUTED`. Real, [fixed](bugs/store-fills-the-refuted-points.md); `TestAStoreCannotNameAChangeAsAcknowledged`.
- A drained gateway could be removed after the last other one had died. Real, [fixed](bugs/last-live-gateway-is-removed.md); `TestTheLastGatewayThatIsUpCannotBeRemoved`.
- A recovery with only some groups old leaves files without names. Real, and [fixed](bugs/partial-recovery-leaves-nameless-files.md); `TestARecoveryOfOneShardLeavesNoFileWithoutAName`.
- Waiting calls on buckets and keys get 503 at round trips of a second. True, and a limit of the timeouts, which guarantees.md now names. A throwaway test made 15 such calls and 15 writes at each round trip.
  None failed at 600 and 690 ms. At 800 and 950 ms, which is longer than a heartbeat waits, three calls and one failed, and no write. At one second all failed, as the gateway could no longer confirm which meta nodes are members.

Three leads about clients were real, and are fixed: [signal-cuts-a-long-line](bugs/signal-cuts-a-long-line.md), [untrusted-gateway-is-never-left](bugs/untrusted-gateway-is-never-left.md)
and [frozen-witness-keeps-a-frozen-gateway](bugs/frozen-witness-keeps-a-frozen-gateway.md).

## Testers' leads about stores and slabs

- After a silent shard, a scan skips all later open slabs. Real, and [fixed](bugs/silent-shard-leaves-open-slabs-unfenced.md).
- A demand to check a long body's copies raises no ticket without a lease. Real, and [fixed](bugs/late-lease-escapes-a-demanded-check.md).
- A restart that the roster has not recorded may go undoubted. Only until it is recorded, and the status is not healthy before the slab is fenced: `TestTheStatusWaitsUntilARestartIsRecordedAndDoubted`.
- Thousands of doubted uploads may outlast a scan's two seconds. By reading, nothing is lost: the shard then counts as under-replicated, and the next scan demands again. Not run.
- Suspect slabs that await their examination do not count against `healthy`. Real, and [fixed](bugs/healthy-with-a-backlog-of-suspects.md).
- Stores whose disks are missing at their very first start are trusted. Real, and open under [wrong-folders-hours-apart](bugs/wrong-folders-hours-apart.md#new-stores).
- A disk that is mounted over a running store's folder, or unmounted from over an old one, goes unnoticed. Real, and [fixed](bugs/disk-mounted-over-a-running-store.md).
- Two of four replicas in one rack, in the middle of a move, do not count against `healthy`. Real: the status looked only at the planned replicas, and only for a majority. Fixed, with `TestAMovingGroupIsJudgedByItsVoters`.
- A store with an unusable disk counts as down when it is removed. It no longer matters, as [a removal treats both alike](who-vouches-for-a-folder.md).

## Testers' leads about requests

- `?repack` may answer 409 after a swap whose answer was lost. Real, and [fixed](bugs/repack-refused-after-a-lost-answer.md).
- An S3 copy onto itself with `REPLACE` that races an append may bring back a stale `md5chksum`. By reading, no: it stores only the fields that its client sent, just as if it had come after the append. A client that must not describe a later content sends `x-amz-copy-source-if-match`, which the commit checks.
- The appends of a batch may be reordered at their deadline. Real, and [fixed](bugs/batch-splits-at-its-deadline.md).
- The Go client takes the 400 for a stalled body as final. Real, and [fixed](bugs/suspended-client-gives-up-its-write.md).
- An S3 append above offset 0 to a missing object gets 404. True and intended: `TestAppendNeedsTheObjectsSize` demands `NoSuchKey`. docs/s3.md had left that case out, and now has it.
- A rename that its shard's outage has caught blocks names in running shards. Real, and [open](bugs/caught-rename-blocks-its-destination.md).
- A head that is cut within three bytes is dated by its rest. Real, and [fixed](bugs/cut-head-is-dated-by-its-rest.md).
- An acknowledged `?expiry` just after `ffmpeg -http_persistent 1` has exited is reset by puts that were still in the client's socket. True, and no broken promise: they reach the gateway's machine after it,
  and a put starts the expiry anew. [The API](../docs/api/order.md#late-requests) says that a request which is held back whole cannot be told from a new one.
- An upload in parts may go wrong across `quarry recover`. Not in the simulation: a completion that names a lost or replaced part is refused, and succeeds once that is sent again (`TestAnUploadIsNotCompletedWithPartsThatARecoveryTookBack`).
  Not run: parts whose bytes were freed since the backup, and a recovery of only some shards. By reading, an upload then fares as any other file does.

## Testers' leads that nobody has followed

None was refuted. Unless one says that it was seen, it was not reproduced either.

- With 100 publishers on one name, 1 to 2 % of the renames get 503. Seen.
- ffmpeg's deletions of old segments overtake their queued uploads, so those segments stay. Seen; no promise covers it.
- Pipelined calls to the root group get no [leeway](bugs/pipelined-put-is-still-dated-by-later-bytes.md) for a date that may be that of later bytes.
- In a rotation, `QUARRY_TOKEN` overrides `authority.json`.
- A plain copy of running nodes may give a torn backup.
- The Go client's patient wait takes a dial's timeout for a sign of life.
- Three meta nodes of five on folders that a recovery gave up stop the groups, and the status gives the wrong advice. A second `quarry recover` ends it without loss. This was seen, and is beyond the one stale disk that is promised. The status now names the recoveries as the cause, but only a unit test shows that: in two simulated histories the groups healed by themselves.
- `quarry append` does not repeat a slow transfer that fails 20 s after a signal, as it counts the transfer as failing time. This was seen, on ccc43f8 too. The lines are named.
