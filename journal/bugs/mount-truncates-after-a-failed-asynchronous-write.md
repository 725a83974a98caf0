# A refused asynchronous append erased other hosts' lines

**Found by** reading the kernel's `fs/fuse/file.c`.

**How it showed.** Another client appended a line to a log that was open on a mount. An append through `io_submit` then met a full bucket, and the log was empty.

**Cause.** After a failed write that would have lengthened the file, `fuse_direct_IO` truncates it to the size that the kernel has. That lacks what other hosts have appended. The mount carried the truncation out.

**Fix.** A descriptor that has been refused a write, or has lost one, truncates nothing.

**Cost.** A program that cuts a failed write off with `ftruncate` must open the file again for that.

**Tests.** `TestARefusedAsynchronousAppendErasesNoOtherHostsLines`.
