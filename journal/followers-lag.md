# A follower's lag in applying

## The problem

A follower applied all its groups on one goroutine, and only queued bytes earned a group a worker. A sweep is a tiny command, and a costly one.
During a mass expiry one follower had 7,562 entries to apply, the status said healthy, and a failover took 3.9 s.

## The design

Each replica knows the age of its oldest committed entry that it has not applied, and counts 128 entries as 0.1 s too (`raftgroup/lag.go`).

| from | |
|---|---|
| 0.3 s | The group gets a worker, as a leader's does |
| 0.6 s | It is not handed the lead, and each further sweep waits for it, for up to a second |
| 3 s | It is not caught up: the status names it, and `quarry_raft_lagging_replicas` counts it |

The wait is bounded, so one starved node cannot stop expiry. Before version 11 a follower says only that it is slow, which leaders of the last release understand.
Sweeps do not wait on that word, as a node keeps saying it for two minutes after its disk has stalled. Busy followers no longer wait for up to a second before they apply.

## Measured

2.5 million files expire, and one meta node restarts. After 90 s another is killed. Four cores for everything, one run each; the second program also has other changes.

| | before | now |
|---|--:|--:|
| the restarted node's unapplied entries after 90 s | 368, rising | 47, level |
| the slowest append after the kill | 0.7 s | 0.2 s |
| files expired in a second | 3,300 | 2,500 |

So where the cores are short, expiry now goes at the speed of the followers.
