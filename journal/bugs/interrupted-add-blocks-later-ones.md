# An interrupted `node add` blocked all later ones

**Found by** the review of 0742b95, which saw it and listed it as [a suspicion](../suspicions.md).

**How it showed.** A command that was killed between writing an identity and `authority.json` left an identity that the authority did not list. Every later run refused to overwrite it.

**Cause.** The two were written one after the other, under their final names.

**Fix.** An identity is written as a draft, and gets its name once the authority lists it. Each `Save` first finishes or removes the drafts of an interrupted one. A revived founder's identity no longer has its founding mark for a moment.

**Tests.** `TestAnInterruptedSaveBlocksNoLaterOne`.

**Cost.** None.

**Review.** Its test fails without the fix. Reading the fix found nothing.
