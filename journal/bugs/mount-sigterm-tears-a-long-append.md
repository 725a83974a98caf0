# SIGTERM tore a long append

**Found by** an outside test of the mount.

**How it showed.** The mount got SIGTERM during an append of 3 MB. It stored the first pieces, which ended within a line, and exited with 0.

**Cause.** While unmounting it refused every piece, even one that went on with a call.

**Fix.** A call whose pieces are held back may end, and the mount waits for it. A writer that stalls can so delay the exit by 30 seconds.

**Tests.** `TestASigtermAmidALongAppendTearsNoLine`.
