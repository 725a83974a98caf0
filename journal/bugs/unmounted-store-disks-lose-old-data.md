# Stores that started on empty folders by mistake lost old files when their disks came back

**Found by** the review of 0742b95.

**How it showed.** After a power cut, seven of eight stores started before their disks were mounted. When the real disks
were put back two minutes later, some old files had no copy left, although every disk held them intact.

**Cause.** Repair gave the empty stores copies under new ids. Rebalancing then moved the last copy on a real disk to one of
them, or a repack wrote the file to three of them. No record named the copies on the real disks any more, so they were
not used, and were swept.

**Fix.** It has two parts.

- The old copies are kept and used: see [sweep-deletes-last-copy](sweep-deletes-last-copy.md). That undoes any repair or move.
- A repack cannot be undone, so it must not make a file depend on such stores alone. A store notes its first start with its
  identity. If it later finds its folder empty, it joins as ever, but marks that folder, and calls itself `emptied` in the roster
  for at least an hour. A repack then puts enough copies on other stores to read the slab from those (`Picker.Anchor`), or
  waits. No move takes them away. While slabs are unreadable, the status names the emptied stores, and says to check their mounts.

Pausing repacks while any slab is unreadable was the alternative. One lost slab would then stop them for good, and with
four of seven stores empty there may be no unreadable slab to go by.

**Tests.** In `maintenance/repair`: `TestOldFilesOutliveAStartWithoutTheStoresDisks`, `TestNoOldFileComesToRestOnWrongFolders`,
`TestAFolderCountsInFullOnceItsStoreHasRunOnItForAnHour`.

**Cost.** An empty file `started` in a store's identity, one in its folder (`WITNESS.emptied`), and a field each in the roster and in an append.
For an hour after three or more stores got new disks, the others take more than their share of repacked data. If they are too few,
repacks (above all into stripes) and drains wait for the end of that hour.

**Review.** An independent review lost old files in six more ways, all within the hour. The files went cold, and the stripes found too few other stores.
The last real store was down for a moment, or was drained. The repacker's roster lacked the mark. And since the mark lay with the identity, a real disk
that was mounted before the others still had it, and a wrong folder that was left from an earlier time did not. Now the mark lies in the folder, a repack
that cannot be anchored waits, all moves obey the rule, and an emptied store refuses a repack's slab whose writer does not know of the mark.

**After the hour.** The mark used to end after an hour whatever the folder was, so a later repack could still lose old files. Now it ends by itself
only if that is harmless. The file `started` names the mount point of the last trusted folder.

- If the empty folder lies on a mount above that one, the disk is missing. The mark stays, and the status says so at once.
- Otherwise the store cannot tell. The mark ends after the hour if at most two stores are marked, as every slab outlives two.

A mark that stays ends when the operator deletes `WITNESS.emptied`, which the status asks for. The store joins and is refilled as ever.
Tests: `TestOldFilesOutliveAnHourWithoutTheStoresDisks`, `TestAStoreTellsAMissingMountFromANewDisk`. Cost: a field in a node's report, and the operator's
word after three stores have lost their folders within an hour.

**What remains.** Throwing away three stores' folders at once is still the loss of three disks, for what users wrote to them meanwhile. The status and the
runbook therefore say to move their `.slab` files into the real ones. The same holds for wrong folders that no mount betrays, and that came into use [hours apart](wrong-folders-hours-apart.md).

**Review of the mount points.** A folder on the same mount point as the old one counted as a new disk, however many stores were emptied. But a container's volume is always
mounted, also when the host's disk is not. An independent review lost old files that way (`TestOldFilesOutliveAnHourOnEmptyVolumes`), and removed that rule.
