# `rm -r` ends when one gateway dies

**Found by** reading, after [the same fault in `sync`](sync-ends-when-one-gateway-dies.md).

**How it showed.** A file went away after `rm -r` had listed it, and the answer to its deletion was lost. The repeat was refused, and the run ended with "no such file (the write may or may not have happened)".

**Cause.** That error counted as an outage. It could not simply be ignored: the deletion had no condition, so the attempt without an answer might still have hit a later file.

**Fix.** Each deletion is conditional on the id that was listed, so a refusal settles it. If another file has the name by then, that one is deleted in the same way.
A link that the key may not read shows no id. A doubt about it is reported with its name, and the run goes on.

**Cost.** Two more requests for a name that has gone to another file since the listing.

**Test.** `TestARemovalGoesOnWhenTheAnswerToARefusalIsLost`, which also delivers the deletions once more, after a name has got a new file.
