# The log that a leader kept for a slow replica outgrew its cgroup

**Found by** an outside test of rebuilds.

**How it showed.** One meta node was rebuilt behind a link that was slower than the log grew. The sound leader passed 1 GiB.

**Cause.** A leader kept up to 2 GiB of log for replicas that catch up, whatever its memory. It also kept 128 MiB for each snapshot that it was sending, and nothing added those up.

**Fix.** The usual log, that for absent replicas and that for snapshots each have a share for the whole node. Beyond it the leader gives up on the replica for now, and the status says so.

**Test.** `TestTheLogThatAHostKeepsStaysWithinItsShares`. The outside test now peaks at 359 MiB.

**Cost.** None without a limit. In 1 GiB, a rebuild ends only if less than about 100 MiB of log is written while its snapshots travel.
