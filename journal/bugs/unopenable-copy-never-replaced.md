# A copy whose file could not be opened counted as good

**Found by** the review of 0742b95.

**How it showed.** One inode of a store went bad. The scrub and the readers met the error and ignored it, so the slab
kept two usable copies for good, and the status was healthy.

**Cause.** Only a failed read counted as damage. The errors of open and stat were passed on unmarked, and taken for
silence. One failing stat also failed the whole call, ended the recount, and one failing removal ended a deletion.

**Fix.** Any error of opening or cutting a copy's file is `ErrDamaged`, unless it is a lack of space, descriptors or
memory (`fileError`). A file that cannot be described is absent, and the other copies of the call are still described. A
seal that meets damage reports the slab as a suspect. A deletion goes on past a file that it cannot remove.

**Tests.** `TestACopyThatCannotBeOpenedIsReplaced` in `maintenance/repair`.

**Cost.** A passing error can have a sound copy replaced.

**What remains.** Like rot, such a file is noticed only when something opens it: a reader, a seal or the scrub.

**Review.** An independent review read the change, and saw the shortened test fail without it. It found nothing.
