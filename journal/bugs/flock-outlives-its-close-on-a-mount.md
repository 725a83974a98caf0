# A `flock` outlived its `close`

**Found by** an outside test of the mount.

**How it showed.** With `--local-locks`, the next `LOCK_NB` got `EAGAIN` in a sixth of all rounds.

**Cause.** Such a lock ends with RELEASE, which the kernel sends in the background. FLUSH does not say whether a close is the last.

**Fix.** Once the process that took a lock has closed its descriptor, a lock that meets it waits for the RELEASE, up to a second after the latest close. Closes by its children before that do not count. RELEASE drops locks first.

**Tests.** `TestALockEndsWithItsLastClose`.

**Cost.** A refusal can take a second if another descriptor still holds the lock.
