# `quarry init` founded a second cluster over a live `cluster.json`

**Found by** the review of 0742b95.

**How it showed.** With `authority.json` in its safe place, running `quarry init` again replaced `cluster.json` and `clients.json` with those of a new cluster.

**Cause.** A missing `authority.json` was taken to mean that there was no cluster.

**Fix.** Neither `init` nor `up` founds a cluster in a folder that has either file. They ask for `authority.json`.

**Tests.** `TestInitFoundsNoSecondClusterOverALiveOne`.

**Cost.** None.

**Review.** Its tests fail without the fix, and the reproduction passes. Reading the fix found nothing.
