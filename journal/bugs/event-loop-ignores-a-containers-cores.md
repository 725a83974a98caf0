# The event loop's workers ignored a container's share of the cores

**Found by** an outside reading of the gateway. No run has shown harm from it.

**Cause.** Their number went by the machine's cores. With a quota of two cores on a large host, a backlog started up to one worker for each, and all of them competed with the writes that they had begun.

**Fix.** It goes by `task.Cores`, which follows the quota.

**Test.** None, as no test may change a cgroup.

**Cost.** None.
