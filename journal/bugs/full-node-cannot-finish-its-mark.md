# A node with a full disk could not make its first restart

**Found by** `TestAFullClusterMakesRoomAfterARestart`, which failed in CI on 34f6e228 after it had passed on the same code.

**How it showed.** The store ended with "migrate from format 12: write FORMAT: no space left on device". So deleting files could never free its disk.

**Cause.** A new node knows no version of the cluster yet, and takes the oldest format. A second later it marks its folders with the next one, and leaves the migration to its next start.
That converts nothing, but wrote the mark again. So this met every node of a new cluster, and every node after `quarry upgrade finish`. The drill restarts its stores on fresh folders first,
and met it only if they had not yet kept a roster by then.

**Fix.** A folder in which nothing is to be converted opens although its mark cannot be written. The running node tries to raise the mark each second. Meanwhile the roster that it keeps with its identity
keeps older programs out. Programs of formats 10 and 11 do not look at that, so their folders still need a few KiB.

Considered: founding a cluster in the newest format, which would have left the upgrade's case; and a file of reserved space in each folder, which another program can take as soon as it is freed.

**Tests.** `TestAFullDirectoryOpensIfNothingInItIsToBeConverted`. The drill is unchanged. By hand, a new cluster's store, gateway and repacker each started on a full file system. A meta node still needs room.
