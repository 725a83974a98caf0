# `upgrade finish` called files on a legal hold ambiguous, in a cluster that never had an old record

**Found by** an outside test of backups and upgrades, on real processes.

**How it showed.** A log was rotated, and then made permanent by a rule. Each finish listed it among the files to give an expiry.

**Cause.** Any renamed file that was permanent under a rule with a TTL passed for one that the mending had made so.

**Fix.** A shard remembers when it mended its files. A census marks a permanent file only if it is older than that, or a copy, and the finish reads only the marked ones.

**Test.** `TestOnlyFilesFromBeforeTheMendingCountAsMended`.

**Cost.** Files that an earlier release has made permanent were listed by its finish, and are not listed again. A held file that a restore or a copy has brought is still listed, as nothing shows its source's version.
