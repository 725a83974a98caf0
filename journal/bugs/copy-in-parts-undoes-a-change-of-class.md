# Copy in parts undoes a change of class

**Found by** an outside test of the relatives of earlier fixes.

**How it showed.** An object was made cold while it was copied onto itself in parts. The completion succeeded, and made it hot again.

**Cause.** The completion's guard covered the metadata and the tags, but not the tier.

**Fix.** `LabelsDigest` covers the tier too, so that completion gets 409.

**Test.** `TestACopyOntoItselfInPartsUndoesNoTagsOrMetadata`.
