# `get` takes another host's draft

**Found by** an outside test of the mount and of `sync`. [An earlier fix](sync-uploads-the-rest-of-a-killed-get.md) had caused it.

**How it showed.** Two hosts ran `quarry get` for one path in a shared folder. One or both failed, or one renamed the other's unfinished draft over the good file, and exited with 0.

**Cause.** A draft's name depended only on its target, and only `flock` guarded it, which does not reach other hosts on such a mount. `sync` and `restore --to` named their drafts in the same way, and `sync` removed all that seemed unlocked.

**Fix.** Unless the folder lies on a kind of file system that is known to be local, the name also has a hash of the kernel's boot id and the device, which is as far as a lock surely reaches. Another mount's draft is removed only once it has been unchanged for a day.
Random names were rejected, as each `get` would have to list its folder to find what a killed one has left.

**Cost.** In a shared folder, a draft that a crash of its host has left stays until a `sync` removes it.

**Test.** `TestTwoHostsDownloadToOnePath`.
