# Who vouches for a folder

**The problem.** An empty folder is a new disk or a missing mount, and a store often cannot tell which. It marked such a folder, and trusted it after an hour, or once a
trusted store was drained. A store that was down was removed without a look at what it might hold. Each exception was there so that no operator would be needed, and
each [lost old files](bugs/wrong-folders-hours-apart.md): five tests failed.

## Options

| | the five tests | cost |
|---|---|---|
| keep the timers, and add more cases | all fail | each earlier fix of this kind had left another case |
| a store starts only on a folder that the operator has prepared | one passes, and four end with stores that do not start | an empty disk no longer heals by itself, which is promised |
| **only the operator ends a mark** | three pass, and one case of a fourth | the operator's word by the third replaced disk |

The third was chosen. Its remaining cases, three wrong first folders and backups that nothing betrays, look exactly like three right disks. They are a limit, and
their tests now show that the runbook's copying brings the files back.

## The rule for a removal

A store may go if every slab can be read from other stores' trusted folders. The scans only count slabs, so two cases stand in for that:
no folder is marked and no slab is unreadable, or at most two others are marked and no slab lacks a copy. It makes no difference whether the store is up.

- A first trial asked only for fewer than three marks and no unreadable slab. That is too little. A slab can be listed on two wrong folders and on a store that has just got its real disk
  back, and so lacks the copy (`TestBesideAMarkedFolderARemovalWaitsForFullRedundancy`).
- The trial counted the leaving store's own mark. It need not: no slab is listed there any more, and nobody can delete the mark of a dead store.
- The price of counting is a needless refusal beside three marks, even if each slab has a copy on a trusted store. Vouching for one folder ends it.

`--accept-loss` skips these checks. It also skips the drain of a store that is down, which would never end if that store has a last copy. Records may then list a store that is gone,
so a scan compares the removed stores too, as stores that have nothing. That is one more query in a batch for each of them.

## A missing mount

A store that saw its mount missing used to serve, and ask. It now does not start, so it takes no new writes there either. It refuses only a folder that it would mark:
a current folder that was moved off its mount on purpose starts as before.

The identity's file `joined` went. It was for a new store whose mark a drain could end, and such a store is now like any other.
