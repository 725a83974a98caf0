# A restarted meta node lent a roster that the stores did not know of

**Found by** reading, after [the fourth fix for whole machines](recent-meta-backup-loses-writes.md).

**How it showed.** All meta nodes lose power between the commit of an edit and the stores' hearing of it. One returns alone, and a gateway borrows its roster and finds the new bucket, rule or key.
If the whole machines then went back to before the edit, nothing objected. The edit was never acknowledged.

**Cause.** The replica lends the roster from its identity, but tells the stores only how far it has applied its log again.

**First attempt.** 36572c7 lent only what had been applied. That [locked the operator out after a restore](stale-gateway-locks-out-recover.md), and was undone.

**Fix.** A replica tells the stores before it writes a roster to its identity, as it does before a loan (`RosterCache.Lender`). Whatever it has kept, it still lends, so a recovery finds what it did before.
Like a client's change, this does not wait for stores that are down. To keep the point with the roster would not have been enough: on an old folder, a replica cannot check the store's own point, and so may not move it.

**Its relative.** A follower may move no store to another timeline. So an edit was still lent and kept unnoticed if the leader died just after a restart, before the stores had heard of the new timeline.
While most stores answer from an earlier timeline, a replica now keeps nothing new, and lends only what it had kept. A recovery's timeline is exempt.

A tester asked about a loan for which some stores trail, but not most. By reading, that is within [the known issue](recent-meta-backup-loses-writes.md): the loan goes on with too few agreeing only if half of the stores
are silent or were never reached by the new timeline's leader. Those that the leader did reach are told, and must all be down too when the machines go back.

**Tests.** `TestNoEditIsLentFromATimelineThatTheStoresDoNotKnow`. `TestARestartedMetaNodeLendsNoRosterBeforeTheStoresKnowOfIt`, for a leader and a follower, each on its own and on an old folder. `TestAGatewayThatMissedARotationLearnsItBeforeARecovery` still passes.

An independent tester accepted the replaced test, and showed on real processes that the kept roster holds where ccc43f8 failed.

**Cost.** After an edit, each follower of the root group makes two calls to most stores (five at most), at most once a second. While stores are silent, its identity gets the roster up to two seconds later.
