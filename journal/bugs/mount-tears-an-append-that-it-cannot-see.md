# A hidden append can be torn (open)

**Found by** a review of the mount.

**How it showed.** With the mount in another PID namespace, another host's line landed after the first 256 buffers of a durable `writev`.

**Cause.** The kernel's `fuse_direct_io` cuts a call into pieces, and sends each only once the last is answered. `fuse_send_write` puts into a piece its offset, its size, the descriptor's flags, those for durability, and a lock owner that all threads share. It leaves out how much of the call is left.

**Why no fix is possible.** A durable call of 256 buffers, and the first piece of one with 300, are the same request. The first must be stored before it is answered, and the second must be answered before it is stored.
Refusing both would refuse every hidden durable append of 256 bytes or more. Bytes that are stored cannot be taken back, as readers may have seen them, and another host's may follow.
Without durability the mount can hold a piece back, but nothing tells it that no sequel will come. So a `stat` or a read beside an idle writer would wait for ever, and any bound on that wait tears a call that stalls for longer.

**Tried.** [Six ways to find a call's end](../mount.md#where-a-call-ends), of which two are in use, and [a condition on the rest of a line](mount-misses-the-end-of-a-writev.md), which turns the tear into a failure under Yama.

**Tests.** `TestAWritevThatIsHiddenFromTheMountTearsNoLine` is expected to fail.
