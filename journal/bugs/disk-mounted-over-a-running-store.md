# A running store went on in whatever folder its path led to

**Found by** a tester, by reading, and then shown on real processes.

**How it showed.** The disks of three running stores were unmounted, and old `slabs` folders lay under the mount points. The status named no problem, and a write got 200.
With the disks back, its file had no copy. A disk that is mounted over a running store's folder exchanges the two in the same way.

**Cause.** A store judges its folder when it starts, and then uses it by path. Also, a marked store took the absence of its mark for the operator's word, even if the whole folder was away or covered.

**Fix.** While the path leads to another directory than the one that the store opened, its calls fail (`disk.OpenPinned`). It takes no append, the status calls its disk unusable, and its log says why.
It goes on when its folder is back, and judges the other one if it is restarted there. A mark counts as deleted only if its folder can be listed.

**Tests.** `TestAStoreUsesNoFolderThatTookThePlaceOfItsOwn` and `TestAFolderThatIsAwayIsNotVouchedFor`. In the run on real mounts the write now gets 503.

**Cost.** One more `stat` for each call on a store's folder, and so for each append. A disk that comes back as another device needs a restart of its store.
