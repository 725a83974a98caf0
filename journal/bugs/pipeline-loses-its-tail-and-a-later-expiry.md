# A pipeline of puts lost its tail for an expiry that was gone

**Found by** a tester of [the fix that lets a put yield](whole-put-is-dropped-for-a-later-tier.md), on real processes.

**How it showed.** 600 puts to one name were pipelined. An `?expiry` was answered while they waited, and their client left just after it. The file ended with an early put, and without the expiry.

**Cause.** The put whose turn came while the client was still there replaced the expiry, as it may. Those behind it were then dropped for that `?expiry`, of which nothing was left.

**Fix.** A file remembers such changes apart. They do not drop a put that leaves a permanent file permanent. Deletions, renames and changes of the expiry are judged as before.

**Puts that have an expiry** were still dropped, as one could end a file that a later request had made permanent. But that request's expiry is gone already. From protocol 10 on, such a put is stored
if it gives the file the kind of expiry that it has, and no shorter one. Any other is still dropped.

**Not built:** having the file remember the replaced expiry, so that the puts behind yield to it. That would bring back a short expiry which an acknowledged put had removed.

**Tests.** `TestAPipelineKeepsItsTailAcrossAnExpiry`, `TestAPipelineOfExpiringPutsKeepsItsTailAcrossAnExpiry`, `TestAnAbandonedPutThatChangesTheLifetimeIsDroppedForAReplacedExpiry`.

**Cost.** `Entry` has one more field, under protocol 6 and format 10.
