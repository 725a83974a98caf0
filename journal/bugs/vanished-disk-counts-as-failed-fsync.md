# A disk that was away for seconds counted as failed

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Three stores' file systems were unmounted for 25 s, during which a slab was deleted. They stayed out of service afterwards, and the status said to replace the disks, which had the only copies.

**Cause.** The deletion took the missing file for removed, and then opened the folder to fsync it. That open's failure passed for a failed fsync, as [the lack of a descriptor](no-descriptor-fails-disk.md) once did.

**Fix.** The fsync uses the descriptor that it keeps if the path leads nowhere. A deletion fails while the folder is away, so that it is made again. For a failed disk the status now advises a check and a restart first.

**Tests.** `TestAFolderThatIsAwayForAWhileDoesNotFailTheDisk`.

**Cost.** One more system call for each batch of deletions.
