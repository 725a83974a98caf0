# Without the base of its last prune, a backup claimed to have no point

**Found by** an outside test of backups, on real processes.

**How it showed.** With both copies of the base deleted, `verify` and `restore` said that no backup was finished.

**Cause.** An index whose parent was pruned, and that had no base, passed for one that had come too late for the prune. It was void, with all after it.

**Fix.** A mark vouches for the base of its own id, and lists those of the other forks. Such a base that is missing counts as damaged.

**Tests.** `TestTheLostBaseOfAnyForkIsDamage`.

**Cost.** One read of the mark while a parent is missing. The mark of an earlier release lists no forks.
