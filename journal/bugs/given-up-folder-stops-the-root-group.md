# Given up folder stops the root group

**Found by** seed 3302030 of `TestGivenUpHistory` on a52af1c0.

**How it showed.** One meta node of three got back a folder that a recovery had given up, and a second was paused a moment later. The root group then had no leader for the remaining eleven minutes, though two replicas had equal logs.

**Cause.** Not traced. The first node's replica had given up what it held, and had no snapshot yet. The log then says that no replica may lead, as that node's identity has seen later changes. Whether earlier commits have the bug is not known.

**Fix.** None has been tried: this is open.

**Test.** `TestAFolderThatWasGivenUpStopsNoGroup`, which is expected to fail. Any change of timing can give the seed another history.
