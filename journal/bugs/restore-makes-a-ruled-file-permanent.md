# Restore makes a ruled file permanent

**Found by** an outside test of [the mending of old records](files-renamed-before-the-finish-expire-early.md).

**How it showed.** After its rule had become a shorter sliding one, a file that was restored through a draft never expired.

**Cause.** A draft names its rule, which made its record look like one that has lost a rule. An import mended such records too.

**Fix.** An import keeps the expiry that it is given. Such a file still follows every TTL of its bucket that is later lengthened.

**Test.** `TestAnImportKeepsAnExpiryWhoseRuleHasChangedItsAnchor`.
