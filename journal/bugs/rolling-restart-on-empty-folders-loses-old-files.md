# A rolling restart on empty folders lost old files

**Found by** a tester of the fixes to repair, on real processes.

**How it showed.** All stores were restarted in turn without their disks, each once the status said healthy. Then old files went cold, or their slabs were compacted.
With the real disks back, all ten were lost.

**Cause.** With every store [emptied](unmounted-store-disks-lose-old-data.md) there is none to anchor a repack on, so the rule was off. It assumed that no old data could be read then.
But repair had copied that onto each wrong folder in turn. The repacker moved it into slabs that no real disk had, and the old slabs were condemned.

**Fix.** The roster notes the version at which each store became emptied. A chunk that is written while all are emptied carries the latest of those. While all are emptied,
no swap takes bytes out of a chunk with an earlier version, or with none (`placement.MustStay`). That covers merges, compaction, tiers, rescues and `?repack`. Plans go round such extents,
so later writes still move, and logs are merged behind their old parts. Letting all repacks wait was tried before: staging space then never returned to a small cluster whose disks had really been replaced.

Two relatives are fixed too:

- Once one store was trusted again, a repacker went on filling a slab that it had opened on emptied ones alone. It now leaves that slab.
- Repair released a [kept copy](repair-leaves-old-files-to-wrong-folders.md) as soon as a listed store was trusted again. That store now has to show its copy first.

**Tests.** `TestOldFilesOutliveARollingRestartWithoutTheStoresDisks`, `TestALogIsMergedBehindItsOldBytesWhileAllStoresAreEmptied`, `TestNoOldFileJoinsAnOpenSlabOnWrongFolders`,
`TestAKeptCopyStaysUntilATrustedStoreHasItsSuccessor`.

**Cost.** A field in the roster, and one in the chunks of that time. After all disks of a cluster were replaced within an hour of each other, older bytes are not merged, compacted, rescued or moved between tiers
until the operator vouches for a folder. The status asks for that only after an hour. Until then their dead space does not return, even to a full cluster, their files stay in the backlog,
and a `?repack` that would move them does the rest and answers 503.

**Staged bytes.** At first those moved whatever their age. So small writes from before the mistake were lost with the wrong folders, if no repack had taken them before the last store was emptied.
Now staged chunks carry the version too, and older ones stay. Those are a fixed amount, so staging space still returns from all later writes.
A file with enough of them counts as urgent for good, so the repacker puts it off for 30 s after each pass that finds nothing else to do.
Tests: `TestStagedBytesOutliveARollingRestartWithoutTheStoresDisks`, `TestAFileRestsWhileItsOldStagedBytesMustStay`.
Cost: after all disks were replaced, the small writes of the last half minute before, or of a pause of repacking, stay unmerged, and keep their slabs and reserved room until the operator vouches for a folder.
Nor are they rescued from a stopped home shard meanwhile.
