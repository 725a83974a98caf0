# `sync --from` undoes a later expiry

**Found by** an outside test of the copying commands.

**How it showed.** A client of the new cluster made a copy permanent. The next run with `--overwrite` gave it the source's expiry again, and it was deleted.

**Cause.** A file counted as a client's only if it was modified or named later. A change of the expiry, the tags or the tier moves neither time.

**Fix.** A file without a copy's note is also spared if it has the source's time of creation or modification, and another expiry of its own, other tags, a tier that was set later, or other metadata on the same version. That still holds after the source has appended to its file. A put or a rotation in the source took [a further fix](sync-from-replaces-a-pinned-copy-after-a-rotation.md).

**Cost.** A copy that never had a note cannot be told from a changed one. If the source changes such a file's own expiry, metadata or tags, the run names it, and the operator must delete the copy. That is [open](sync-from-spares-a-copy-without-a-note.md).

**Tests.** `TestAClientsChangeOfACopysSettingsStays`.
