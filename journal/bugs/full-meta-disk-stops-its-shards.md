# A meta node with a full disk kept the lead, and its shards stopped

**Found by** the review of 0742b95.

**How it showed.** One meta node's disk filled up. Its shards then answered 429 for good, although two sound replicas were there. If
the Raft log failed first, the process stayed up without any running replica, so it never counted as down.

**Cause.** Pebble retries a failed flush or compaction for ever, and blocks commits meanwhile. The Raft log reuses its files, so it went on
working, and a leader watched only that log. When the log did fail, `Host.Run` waited for a goroutine that was blocked in Pebble.

**Fix.** A background error of Pebble ends the node, as its other errors always did. A disk that hangs gives no error, so a node also
watches its appliers. If committed entries have waited for 2.5 s without any being applied, it counts as slow, like a node with
[a slow log](slow-voter-elections-never-end.md): it is handed no group, and a second later hands over its own. The status names a node whose
applier has waited for 30 s, or whose log has for five, and is then not healthy. A host whose log has
failed waits only five seconds for its calls to the store.

**Tests.** `TestAFlushThatFailsEndsTheProcess` in `base/kv`, `TestANodeWhoseStateHangsGivesUpTheLeadAndIsNamed` in `metadata/meta`, and
`TestAHostWhoseLogHasFailedEndsThoughItsStoreHangs` in `metadata/raftgroup`.

**Cost.** One more field in a node's report. A meta node now ends at the first flush or compaction that fails, even if room would have returned a
moment later, and must be restarted.

A follower whose store hung still [gathered its log in memory](hung-replica-gathers-its-log.md).

**Review.** Pebble's sources of background errors were read. All are failures of the disk or its files; a cancelled compaction is not among them, so a sound node is not ended. The handovers were [tried on starved nodes](slow-voter-elections-never-end.md).
