# `--unstored` joined a line to an earlier run's half

**Found by** a tester of the clients, on real processes.

**How it showed.** One run of `quarry append --split` kept half a line, and the next added a whole one. Fed in again, the second went into the first one's file.

**Cause.** Nothing looked at how the file ended.

**Fix.** With `--split`, a run's first line begins on a new line. A plain stream's bytes are still kept exactly, as they all go to one file.

**Tests.** `TestAnUnstoredLineIsNotJoinedToAnEarlierRunsHalf`. The tester's script passes.

**Cost.** None.
