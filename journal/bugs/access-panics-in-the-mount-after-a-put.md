# `access` and `SEEK_HOLE` panicked in the mount

**Found by** an outside test of the mount.

**How it showed.** They gave `EIO` for a file that had been sent with `sendfile` and then rewritten.

**Cause.** The library answered both through `Getattr`, which asserted flags that only the kernel's own request has.

**Fix.** A file answers both itself, and missing flags count as none. `SEEK_HOLE` at the end gives `ENXIO`, and `X_OK` gives `EACCES`, as on a disk.

**Tests.** `TestEachCallFindsARewriteOfAFileThatWasSent`. The random comparison with a local folder now has `access`, seeks and `statfs`.

**Cost.** None.
