# A pipeline of puts lost its tail for an expiry that was gone

**Found by** a tester of [the fix that lets a put yield](whole-put-is-dropped-for-a-later-tier.md), on real processes.

**How it showed.** 600 puts to one name were pipelined. An `?expiry` was answered while they waited, and their client left just after it. The file ended with an early put, and without the expiry.

**Cause.** The put whose turn came while the client was still there replaced the expiry, as it may. Those behind it were then dropped for that `?expiry`, of which nothing was left.

**Fix.** A file remembers such changes apart. They do not drop a put that leaves a permanent file permanent. Deletions, renames and changes of the expiry are judged as before.

**Still open** for puts that have an expiry, as `expiring-pipeline-loses-its-tail`. Such a put could end a file that a later request had made permanent, so it is dropped. None of the dropped puts was acknowledged.

**Left to try.** Have the file remember the replaced expiry itself, so that the puts behind can yield to it.

**Tests.** `TestAPipelineKeepsItsTailAcrossAnExpiry`. `TestAPipelineOfExpiringPutsKeepsItsTailAcrossAnExpiry` is expected to fail.

**Cost.** `Entry` has one more field, under protocol 6 and format 10.

**Closed** as [a limit](../../docs/guarantees.md#requests-without-an-answer). An `?expiry` of the same client now [takes its turn](../order-of-requests.md).
