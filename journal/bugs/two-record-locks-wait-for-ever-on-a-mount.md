# Two record locks waited for each other for ever

**Found by** an outside test of the mount.

**How it showed.** With `--local-locks`, neither program got `EDEADLK`.

**Cause.** The mount keeps the locks, so the kernel's detection never sees them.

**Fix.** Before each wait it follows the waiting owners across all files.

**Tests.** `TestOneOfARingOfWaitersIsToldOfItsDeadlock`.

**Cost.** FUSE does not mark the locks of open file descriptions, so those get `EDEADLK` too, where a disk lets them wait.
