# Stores that started on empty folders by mistake lost old files when their disks came back

**How it showed.** After a power cut, seven of eight stores started before their disks were mounted. When the real disks
were put back two minutes later, some old files had no copy left, although every disk held them intact.

**Cause.** Repair gave the empty stores copies under new ids. Rebalancing then moved the last copy on a real disk to one of
them, or a repack wrote the file to three of them. No record named the copies on the real disks any more, so they were
not used, and were swept.

**Fix.** It has two parts.

- The old copies are kept and used: see [sweep-deletes-last-copy](sweep-deletes-last-copy.md). That undoes any repair or move.
- A repack cannot be undone, so it must not make a file depend on such stores alone. A store notes its first start with its
  identity. If it later finds its folder empty, it joins as ever, but marks that folder, and calls itself `emptied` in the roster
  until it has run on it for an hour. A repack then puts enough copies on other stores to read the slab from those (`Picker.Anchor`), or
  waits. No move takes them away. While slabs are unreadable, the status names the emptied stores, and says to check their mounts.

Pausing repacks while any slab is unreadable was the alternative. One lost slab would then stop them for good, and with
four of seven stores empty there may be no unreadable slab to go by.

**Tests.** In `maintenance/repair`: `TestOldFilesOutliveAStartWithoutTheStoresDisks`, `TestNoOldFileComesToRestOnWrongFolders`,
`TestAFolderCountsInFullOnceItsStoreHasRunOnItForAnHour`.

**Cost.** An empty file `started` in a store's identity, one in its folder (`WITNESS.emptied`), and a field each in the roster and in an append.
For an hour after three or more stores got new disks, the others take more than their share of repacked data. If they are too few,
repacks (above all into stripes) and drains wait for the end of that hour.

**What remains.** Throwing away three stores' folders at once is still the loss of three disks, for what only they hold. That is what
users wrote meanwhile, and old data that was repacked onto them after the hour, or whose last real copy was repaired onto them after one more fault.
The status and the runbook therefore say to keep those folders, and to move their `.slab` files into the real ones. A longer mark would only move the limit. A wrong
folder cannot be told from a new disk, on which a store must be able to start, and a mark without an end would stop all stripes once three disks had been replaced.
`TestOldFilesOutliveAnHourWithoutTheStoresDisks` shows it, and is expected to fail.

**Review.** An independent review lost old files in six more ways, all within the hour. The files went cold, and the stripes found too few other stores.
The last real store was down for a moment, or was drained. The repacker's roster lacked the mark. And since the mark lay with the identity, a real disk
that was mounted before the others still had it, and a wrong folder that was left from an earlier time did not. Now the mark lies in the folder, a repack
that cannot be anchored waits, all moves obey the rule, and an emptied store refuses a repack's slab whose writer does not know of the mark.
