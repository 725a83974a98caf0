# A rolling restart on empty folders lost old files

**Found by** a tester of the fixes to repair, on real processes.

**How it showed.** All stores were restarted in turn without their disks, each once the status said healthy. Then old files went cold, or their slabs were compacted.
With the real disks back, all ten were lost.

**Cause.** With every store [emptied](unmounted-store-disks-lose-old-data.md) there is none to anchor a repack on, so the rule was off. It assumed that no old data could be read then.
But repair had copied that onto each wrong folder in turn. The repacker moved it into slabs that no real disk had, and the old slabs were condemned.

**Fix.** The roster notes the version at which each store became emptied. A chunk that is written while all are emptied carries the latest of those. While all are emptied,
no swap takes bytes out of a packed or uploaded chunk with an earlier version, or with none (`placement.MustStay`). That covers merges, compaction, tiers, rescues and `?repack`. Plans go round such extents,
so staged bytes still move, and logs are merged behind their old parts. Letting all repacks wait was tried before: staging space then never returned to a small cluster whose disks had really been replaced.

Two relatives are fixed too:

- Once one store was trusted again, a repacker went on filling a slab that it had opened on emptied ones alone. It now leaves that slab.
- Repair released a [kept copy](repair-leaves-old-files-to-wrong-folders.md) as soon as a listed store was trusted again. That store now has to show its copy first.

**Tests.** `TestOldFilesOutliveARollingRestartWithoutTheStoresDisks`, `TestALogIsMergedBehindItsOldBytesWhileAllStoresAreEmptied`, `TestNoOldFileJoinsAnOpenSlabOnWrongFolders`,
`TestAKeptCopyStaysUntilATrustedStoreHasItsSuccessor`.

**Cost.** A field in the roster, and one in the chunks of that time. After all disks of a cluster were replaced within an hour of each other, older bytes are not merged, compacted, rescued or moved between tiers
until the operator vouches for a folder. The status asks for that only after an hour. Until then their dead space does not return, even to a full cluster, their files stay in the backlog,
and a `?repack` that would move them does the rest and answers 503.

**What remains.** Staged bytes move whatever their age. So small writes from before the mistake are lost with the wrong folders, if no repack took them before the last store was emptied.
That takes a quick restart, or a paused or late repacker. `TestStagedBytesOutliveARollingRestartWithoutTheStoresDisks` is marked, under [wrong-folders-hours-apart](wrong-folders-hours-apart.md).
