# How files follow a change of their rule

**The problem.** A file took its expiry from a rule once, when it was made. So lengthening or removing the rule kept no file, where S3
keeps all. `quarry bucket rule logs/audit/ --ttl none` meant "take the wider rule", and `--cold-after` alone removed the prefix's TTL.
Each of these succeeded in silence, and then files were deleted, or kept, against the admin's will.

## Moving any number of expiries at once

The first three were rejected by argument, and not measured.

| option | why not |
|---|---|
| Rewrite the files, then answer | A shard of the target cluster has five million files. They would expire while the request waits |
| Store "ruled", and look the expiry up in the present rules | A shorter rule would delete what exists, and a longer one would bring back files that have answered 404 |
| Keep each earlier rule set, with its time | A read would decode up to a MiB for each change |
| **Built:** record each change by prefix, apply it when an entry is loaded, and let a walk store the results | |

The result depends only on the stored entry and the records, so it does not matter who works it out, or when. `entryTable.get` is the one
place. A replica puts the entry back even if nothing changed, because otherwise its stored bytes would depend on when it flushes.

| measured on three cores, with 100,000 files | |
|---|---|
| the commit of a longer rule (`BenchmarkLongerRule`, store in memory) | 51 µs |
| one step of the walk, which changes 64 files | 0.86 ms |
| `quarry bucket rule`, on a `quarry up` whose files 01c5657 had written (tmpfs, one run each) | 17 to 31 ms |
| `--existing` for all of them, until the status counted none | 21 s; they answered 404 at once |

**Holds** are raised by the walk, not in the commit that moves the expiry. Permanent holds for every ruled file would have been simpler, but older files
would still need the walk, and `?layout` would say nothing any more. A hold's lifetime deletes nothing, so until then `?layout` and fsck count the record as the longer hold.

**Two anchors** have no order: 30 days from the creation is longer than 7 from the last write for an idle file, and shorter for a busy one. So a file keeps both (`least_life`).

**A rename** keeps the rule that gave the expiry, and adds that of the new name if it has one. Going by the new name alone would make a file permanent
as it leaves `tmp/`. Ignoring it would let a file expire under a prefix that says never, if it came a second after the rule, and not if it came a second before.

**Older files** do not say where their expiry came from, and a replayed log cannot say it either. So only a request's own expiry is marked. Any other is compared with
the rule when that first matters.

## Shards that miss a revision

Comparing a shard's rules with the new ones is not enough. If one admin lengthens a rule and another shortens it, a shard may get only the second
set, and both calls succeed. Refusing a change until all shards have the last would end that, but one stopped shard would then keep an admin from
saving the files of all others. So the roster carries each change until all shards have it.

I had taken `Roster.Recover` to run only in `quarry recover`, and let it drop those changes. It also runs when a whole cluster restarts. The
simulation found that in one seed of 400, once its admin gave up calls after a few milliseconds. Before that a shard so seldom missed a revision that the
planted bug for it survived some minutes of seeds; now it takes four seeds. The three other planted bugs took 12 to 24.

A stopped shard cannot take a change, so the call gets 503. When the shard is back, the change counts from then, and the files that have expired meanwhile are gone.
Dating it back would revive files that a running, but lagging shard had called gone.

A file's first load applies each pending change of its prefixes. From 4,000 records on, a shard has gateways leave changes in the roster, and that refuses a bucket's next ones at 32 KiB.
The first version read each record once for each name. Now one scan serves all names, and names that share a record follow it once.

| `BenchmarkLoadUnderManyChanges`, 4,000 changes, one run each on three overloaded cores | at first | now |
|---|---|---|
| one name | 24 ms | 8 ms |
| 256 names of 1,000 bytes | 9.2 s | 28 ms |

That is paid once for each file, so a batch of a thousand files under such a backlog held its shard for seconds. Merging such records is not simple, as each
file may have died between any two of them. So following has a budget in each log entry and query (`catalog/followbudget.go`): about 4,096 records, and one file more.
Further commands on files that are behind get BUSY, and sweeps and pages end early. A file's first 32 records are free, so an ordinary change turns nobody away.
Old logs must replay as they were applied, so the budget begins with the first sweep that asks for it.
*The price:* under such a backlog, a shard takes only a few files in each log entry until they have caught up.

## Settings that S3 cannot see

A lifecycle cannot say "never". Showing such a rule without an action would make a lifecycle that S3's tools did not put, and a tool that puts
without reading would still drop it. So it is hidden, and the root group keeps it as it applies the put. Reading and merging in the gateway would give a repeat of the call another fingerprint.

`?expiry` without an anchor still counts from the creation, as documented. `quarry expire` sends the new anchor `same`.

## What a tester found

- **A put went by one name alone.** After `ln tmp/x audit/x`, a put of `tmp/x` made the file expire although `audit/` said never. So did a rename that turned a guest name into one of the
  file's own. The simulation's model had the same mistake. Now every put, link and rename brings a file under the rules of all its names.
- **An older file with two names** stopped following rules if it lost the name that had given its expiry. It is now settled before that. One that lost it before the upgrade keeps its expiry.
- **A recovery's search for lost names** read the stored expiries, and so passed over files that a rule had just kept. All scans of a view now follow the rules.
- **`quarry append --ttl none`** only warned of a file that would expire. It now makes that file permanent, by a second request. The header of an append still counts only for a new file, because
  programs send it with each append and may rely on that. So does any other `--ttl`: a client cannot lengthen a life without the risk of shortening one that was set just before.
