# A long append with O_RDWR and O_SYNC was torn

**Found by** a review of the mount.

**How it showed.** Another host's line landed after the first 256 buffers of a `writev`.

**Cause.** A durable call's last piece must be stored before it is answered, and FUSE does not mark it. So each piece was sent by itself.

**Fix.** The mount reads the call's length in `/proc`, and holds pieces back until they add up to it.

That needs the right to trace the writer. Without it the same request can be a whole call or the start of one: `fuse_direct_io` sends the next piece only once this one is answered. So the mount must either risk a loss or a tear, or refuse every durable append of 256 bytes or more. It chooses the tear, which stays open as `mount-tears-an-append-that-it-cannot-see`.

Where the thread's count of calls shows that a piece goes on with a line that was sent, as it does under Yama, that piece is conditional on the file's size. So the call fails if it was torn (`TestTheRestOfALineFailsIfAnotherHostHasComeBetween`). From another PID namespace, that would also fail every buffered logger beside a second host.

**Rejected.** The page cache ends each call with an fsync, but would mix versions in the handle's reads, and cannot be chosen for one call with `RWF_DSYNC`.

**Cost.** Holding pieces back made [a failure return a short count](failed-synced-append-returns-a-short-count.md), so a durable call is now stored ahead instead.

**Tests.** `TestASyncedWritevOfAFileThatIsAlsoReadTearsNoLine`.
