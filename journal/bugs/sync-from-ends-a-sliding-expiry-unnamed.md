# `sync --from` ends a sliding expiry unnamed

**Found by** an outside test of the operator's tools.

**How it showed.** A log of 01c5657 with a sliding TTL of its own was missing from the list of guessed expiries, and expired while it was written.

**Cause.** Any expiry that a rule from creation could have given was taken for that rule's, without a word.

**Fix.** Each such file is named. That release shows nothing that tells the two apart. Naming alone still lost the log of an operator who overlooked it, so the copy of each now slides, by what is left of its life. Only an expiry on a whole second is taken for a fixed moment.

**Cost.** The list has all files under such a rule. One that is written after the copy lives longer than it would have.

**Test.** `TestACopyNamesTheOwnersAndAnchorsThatItGuesses`, `TestACopyOfWhatMaySlideDoesNotExpireFirst`.
