# The trash

**The problem.** One mistaken `rm -r`, `PUT` or `> file` lost data for good, unless a backup had it. The trash was also to be the first change behind the gate of [the cluster's version](cluster-version.md).

## Where a lost file's extents go

A `PUT` keeps its file's id and links, and a layout's pages and back-references are filed under that id. So the old content needs a second owner. Only the last option was built.

| option | |
|---|---|
| The gateway renames the file to a hidden name first | Two commits, so a reader could find the name free, and a file's other links would keep the old content |
| The old entry goes to the trash, and the `PUT` makes a new one | Changes the file's id, and every link in other shards would have to follow |
| A new entry borrows the old one's pages | Constant work, but a back-reference then needs an index of a file's versions, and a chain of them after each restore |
| **A new entry takes the extents over** | Work for each extent, which a pending edit already spreads over commits. Afterwards it is an ordinary file |

A delete could have kept its entry. It takes the same way, so there is one way in, and followers, backups and late requests see the file end exactly as before.
The price is that a restored file has a new id, and a new ETag unless that was an MD5.

The entry keeps its old name in its link, so rules go on applying. A restore is a rename and a purge is a delete, both by pointer, so they get receipts and the two-phase commit unchanged.
The time in the trash is fixed at the deletion: a mistaken `trash_seconds: 0` must not empty the trash.

## A rename is answered before its victim is in the trash

The replaced file is retired when it thaws, and a gateway answers even if that step fails. A listing would then miss it. So a freeze binds a hidden name too, and looking that up ends the transaction.
At first those names had a range of their own, and each listing went through all shards twice. Now they lie among the trash's names, and a listing repeats only a round that met one.

## The gate

All that is new follows from the setting, so the gateway checks the version only there. It first sent `adopt_version` to every shard, which the policy rightly refuses a gateway. It now waits for them.
The simulation's old programs are the present one under another number, and would accept any field. So the fields of version N are numbered from 100 × N, and a checker fails at one that travels too early.

From a real earlier commit, under the fault test's load (67,167 requests, no promise broken), the slowest append took 546 ms while a meta node was replaced, 240 ms for a store and 162 ms for a gateway.

## Costs

20,000 files of 1,000 bytes, with a whole cluster and the command on three cores of a busy machine, in memory, twice:

| | seconds |
|---|---|
| `rm -r` without a trash | 2.8, 3.3 |
| `rm -r` with one | 3.3, 3.9 |
| `trash list` | 0.4, 0.7 |
| `trash restore -r` | 16.6, 21.0 |
| `trash purge -r` | 4.0, 6.5 |

A restore is slowest, as it takes all the commits of a rename. A file of 400 MiB is deleted, restored or purged in 50 ms. An append gains a few comparisons, and no byte in the log or the entry.

## What the new tests got wrong

- Seed 33 of `TestUpgrading` failed the check of the gate after a rightful upgrade, which a poll had finished once no old program was left. The check now asks whether one is left.
- Seed 7 of `TestTrash` passed the cluster's budget of steps, with 12 stores on a bad network. There was no loop, and the same seed of `TestSeeds` used 88 %. The second round of listings and a sweep for each emptied layout
  were taken out, and the budget stayed. Then none of 300 seeds failed, and 4 windows used over 80 %. But those seeds had other histories by then, so it may come again.
