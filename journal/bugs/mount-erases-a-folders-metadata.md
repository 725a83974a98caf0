# A touch or a rename of a folder erased its marker's metadata

**Found by** an outside test of the mount's fixes.

**How it showed.** After `mv` or `touch` of a folder, its marker had no S3 metadata or tags. `cp -a` left a trash entry for each folder.

**Cause.** The notes of [a folder's time](folder-time-misses-other-clients.md) and [former places](mount-emptied-folder-is-stale.md) were stored by a put, which replaces the marker.

**Fix.** `POST ?mtime` takes `Quarry-Type-Hint`, which changes only the content type, in the same command. The note joins the parameters of the type that the marker has.

**Rejected.** A put only on markers without labels: the HTTP API does not show them, and the trash would still fill. Dropping the notes would bring back two wrong answers.

**Cost.** Older replicas pass the hint over, so all do until version 10. Until then, and on a marker whose headers are full, there is no note: other mounts may show a later time than was set, and know a renamed folder only by its files.

**Tests.** `TestATouchOrARenameOfAFolderDoesNotReplaceItsMarker`.
