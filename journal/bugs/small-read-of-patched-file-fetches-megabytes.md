# A small read between overwrites fetched megabytes

**Found by** a tester of the core, on real processes.

**How it showed.** After 100 overwrites of one byte within 64 KiB, a read of those fetched 6.4 MiB from the stores, where 512 KiB are promised.

**Cause.** Each piece between two overwrites asked for its whole frame again.

**Fix.** Neighbouring pieces that need the same frames share them, in copies and in stripes (`spanList`).

**Tests.** `TestASmallReadOfAPatchedFileFetchesLittle`. The tester's script passes: 117 KiB for 100 overwrites, and 436 KiB for 500.

**Cost.** None.
