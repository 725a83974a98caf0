# A store's calls in progress had no common bound

**Found by** a reading of the limits on memory. No run has shown a store being killed.

**Cause.** Each connection could have 128 MiB of calls waiting, and as much in answers that it had yet to take. So a few gateways in front of a slow disk, or a few that were paused, could exceed any cgroup.

**Fix.** Requests and answers of 64 KiB or more take from one share, which the peers divide as keys do. Beyond it a call is turned away, and its caller goes to another store.

**Test.** `TestLongCallsTakeNoMoreThanTheServersMemory`.

**Cost.** A mutex for each long call.
