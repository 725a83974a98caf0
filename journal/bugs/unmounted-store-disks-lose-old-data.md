# Stores that started on empty folders by mistake lost old files when their disks came back

**How it showed.** After a power cut, seven of eight stores started before their disks were mounted. When the real disks
were put back two minutes later, some old files had no copy left, although every disk held them intact.

**Cause.** Repair gave the empty stores copies under new ids. Rebalancing then moved the last copy on a real disk to one of
them, or a repack wrote the file to three of them. No record named the copies on the real disks any more, so they were
not used, and were swept.

**Fix.** It has two parts.

- The old copies are kept and used: see [sweep-deletes-last-copy](sweep-deletes-last-copy.md). That undoes any repair or move.
- A repack cannot be undone, so it must not make a file depend on such stores alone. A store notes its first start with its
  identity. If it later finds its folder empty, it joins as ever, but calls itself `emptied` in the roster for an hour. A
  repack then puts enough copies on other stores to read the slab from those (`Picker.Anchor`), and rebalancing does not take
  them away. While slabs are unreadable, the status names the emptied stores, and says to check their mounts.

Pausing repacks while any slab is unreadable was the alternative. One lost slab would then stop them for good, and with
four of seven stores empty there may be no unreadable slab to go by.

**Tests.** `TestOldFilesOutliveAStartWithoutTheStoresDisks` in `maintenance/repair`.

**Cost.** Two empty files, `started` and `emptied`, in a store's identity, and a field in the roster. For an hour after three or more stores got new
disks, the others take more than their share of repacked data.

**What remains.** Throwing away three stores' folders at once is still the loss of three disks, for what only they hold.
That is what users wrote meanwhile, and what was repacked onto them: after the hour, in the second before the roster
has the mark, or into stripes for which too few other stores were left. The
status therefore says to keep those folders. Their `.slab` files can be moved into the real ones.
