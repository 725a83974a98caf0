# A meta node that needed a snapshot never caught up while its shard was busy

**Found by** the review of 0742b95.

**How it showed.** A meta node came back with an empty disk under load. It installed one snapshot after another, and the status said "It
is catching up" until the load stopped.

**Cause.** While a snapshot travelled, the leader kept 128 MiB of log, and only 8 MiB once the last page had left. If the shard wrote
more than that before the follower had installed the snapshot, the entries after it were gone.

**Fix.** Once a follower has taken the first page, the leader keeps all entries after the snapshot until that follower has caught up, or has been
silent for 20 s. All groups of a node share 2 GiB for this. If that is not enough, the status says that the node cannot catch up, and advises a lower load.
A transfer also ends as soon as the follower no longer needs it.

**Tests.** `TestFollowerCatchesUpFromASnapshotUnderLoad` and `TestALeaderNamesAFollowerForWhichItCannotKeepEnoughLog` in `metadata/raftgroup`.
`TestEmptiedMetaNodeCatchesUpUnderSteadyLoad` in `test/lifecycle` has real processes, 600,000 files and the real bounds. It runs only with `QUARRY_HEAVY_TESTS=1`.

**Cost.** Up to 2 GiB more of live memory on a leader while another node is rebuilt. One more field in a node's report.

**What remains.** A change of leader in the middle starts the snapshot over.

**Review.** The test on real processes had been deleted, and [is back](../replaced-tests.md). Reading the change found nothing else.
