# A meta node died at its start under a limit on its data

**Found by** the review of 0742b95, which saw it and listed it as [a suspicion](../suspicions.md).

**How it showed.** Under `prlimit --data=2500000000` it ended with "out of memory allocating heap arena metadata".

**Cause.** `PreferHugePages` maps 3 GiB that it never touches. Such a limit counts them, and so does `vm.overcommit_memory=2`.

**Fix.** A process with a limit on its data or its address space, or on a host that never overcommits, does not ask for huge pages.

**Tests.** `TestAskingForHugePagesEndsNoProcessWithALimitOnItsData`. The setting of the host has no test.

**Cost.** Such a process is a little slower than one with huge pages.
