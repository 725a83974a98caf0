# After `quarry zone set`, `quarry init` could not add a gateway when none was left

**Found by** an outside test of the operator's tools.

**How it showed.** It called the plan's zones wrong, and demanded a command that needs a gateway.

**Cause.** `authority.json` had the old zones, and was believed although the cluster could not be asked.

**Fix.** `quarry zone set` and `clear` update an `authority.json` beside them. Without the cluster, `quarry init` still adds a gateway or a repacker, and writes a lost `cluster.json`.

**Tests.** `init_zones.txtar`.

**Cost.** None.
