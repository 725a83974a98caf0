# A node that had recovered kept a sick leader in place

**Found by** an outside test under load.

**How it showed.** Of three meta nodes, the leader stuttered, handed over and was well again. Its successor then stuttered, and kept most groups for the 35 s that were watched.

**Cause.** One flag meant both "slow now" and "was slow a minute ago". With the first node still counted as slow, too few seemed able to lead. A follower whose disk had once hung kept a leader with a frozen disk in place in the same way.

**Fix.** [One judge](../one-judge-of-who-leads.md) keeps the two apart. A node that rests is only the second choice.

**Tests.** `TestASickLeaderGoesWhateverHappenedBefore`, `TestEachLeaderInTurnGoesWithinThreeSecondsOfItsSickness` and `TestALeaderWhoseDiskFreezesGoesThoughItsFollowersHaveFrozenBefore`.

**Cost.** Before an upgrade is finished, the flag keeps both meanings.
