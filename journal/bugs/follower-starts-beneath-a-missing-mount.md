# A follower starts beneath a missing mount

**Found by** reading the code of backups.

**How it showed.** Started while its folder was away, `quarry backup --follow` began a new backup in its place.

**Cause.** Only a running backup knew that the place had been occupied. The unit cannot ask for the mount, as the place is in a variable.

**Fix.** The cluster's status knows each backup's place and host. If it has this one, and the place is empty, `--follow` exits, and the unit tries again. A single backup only warns, because scripts empty a folder and fill it again.

**Cost.** To follow into an emptied place takes `quarry backup forget` or `--full`.

**Test.** `TestAFollowerBeginsNoBackupWhereOneIsAway`.
