# A meta node did not say that its key-value store had rotted, or what to do

**Found by** the review of 0742b95, which saw it and listed it as [a suspicion](../suspicions.md).

**How it showed.** An independent review flipped bits in Pebble's files. With one in the MANIFEST the node started without a word, and fetched its groups anew.
With one in an SST file it ended with a panic that gave no advice, at every start.

**Cause.** Pebble takes a damaged record of its MANIFEST for the end of the file, and opens as it was before. Nothing reported a store that is behind the start of its log.

**Fix.** The node logs an error for each such replica. The panic says to start the node on an empty folder, and the runbook has both cases.

No answer was wrong. A lone replica whose store has gone back behind its log is behind its mark too, and elects no leader. Ten flips in the files of a real cluster with one meta node
ended it seven times, stopped its groups once, and twice changed nothing.

**Tests.** `TestALoneReplicaWhoseStateHasGoneBackAnswersNothingAndSaysWhy` and `TestADamagedTableEndsTheProcessWithAdvice`.

**Cost.** None.

**What remains.** Nothing scrubs those files, so damage is found only when it is read. A group of one replica has no other copy, and needs a backup.
