# All meta disks stale at once: the stores as witnesses

**The problem.** On eca90d5 a cluster was stopped, its meta folders were copied, and it ran on and took writes. With the copy put back, the
stores went from 190 MiB to 10, and the newest folders no longer helped. A shard takes every id below its counter for deleted, and the old
counter climbed over live slabs. Meta nodes that were founded again on empty folders did the same, and called it "healthy: 0 files".

Mending that one rule would not be enough. Old metadata also expires a file that was made permanent since, cuts a slab back to an old length,
lets a revoked key in, and answers 404 for files that exist. None of these is visible in the ids.

## Options

Only the last was built. The others fell to a counterexample on paper.

| option | what it misses |
|---|---|
| Random slab ids, and a record of each deleted slab | The file that was made permanent: its deletion looks proper. |
| Stores remember each shard's highest log index, and refuse verdicts from below it | An old copy that runs renews leases, so its index climbs past the stores' mark. It would also take writes and give old answers meanwhile. |
| An elected leader asks the stores, and refuses requests if it is behind | It has already added entries to its log and committed them. The folder is then a fork, no longer an old copy, and Raft does not expect to meet a fork when the right folders return. Asking at every election would also make each failover wait for the stores. |
| **Ask the stores before the election** | Chosen. |

The chosen rule is Raft's own election restriction, with the stores as further voters: a candidate must have every entry that they have seen.
It applies only when the confirmed voters are no majority, which is exactly when the quorum rests on disks that may be old. An outdated
group never has a leader, so nothing else had to learn to refuse anything, and the append path is untouched.

**Timelines.** The election rule cannot help if the stores that answer are empty too, as after a redeployment with most disks unmounted. The wrong metadata
then runs, overtakes the right one, and meets the real stores later. So each such election begins a timeline with a random id, and a
store follows only a history that contains its own point. The first timeline's id doubles as the id of the founding.

**How often to tell the stores.** The first plan was to tell all stores every second. By arithmetic that is 12,000 calls a second with 400 stores and 30 meta nodes, each with
two fsyncs. Now each meta node tells three stores a second, chosen at random among those that lack a change, which costs the same at any size. Renewals of leases do not count
as changes, so an idle cluster writes the file only after each minute's empty commit. The price is the window in `docs/guarantees.md`.

**Any one store may object, and a majority must answer.** With "a majority must agree", one intact store could be outvoted by empty ones. The price is that
a single store with a foreign folder stops the cluster until it is stopped itself. The status names it.

## Wrong guesses

- I first judged each group alone. While writing the simulation's scenario I saw that a copy of a *running* cluster is current for every group in which nothing has changed since,
  the root group above all. Such a group would start, take writes and begin a timeline, and the right folders would then be the outdated ones. Now no group starts while
  the meta nodes know of an outdated one, and idle groups commit an empty entry each minute. The planted bug "an idle group starts from a backup" keeps this.
- The first version of that rule waited only if a whole quorum of some group was known to be outdated. It passed the 67 seeds of an ordinary run, and failed 9 of the next 500:
  with one meta node late or one call lost, the root group started. Now one outdated replica is enough unless a current one answers too, and every voter must have answered.
- I expected running nodes to follow the right metadata after wrong metadata had run (the case of the empty stores). They do not, because they have seen higher
  versions of the roster. The stores go back into service by themselves, but the status now advises a restart of all nodes.
- A restarted store makes callers wait up to a second for its first roster, which needs the root group, which now needs the store. The question to a witness is exempt from that wait.

## What the check from outside found

With all stores up, it could not make old folders do harm. With stores down it could, in four ways. The simulation had missed them, because it waits until every store has heard of a change.

| what happened | why | now |
|---|---|---|
| Old metadata deleted a file that had been made permanent, and the right folders were then refused | I had let *half* of the stores suffice, so that two of four could serve reads after a power cut. Three of six were down during the change, and the other three at the restart | A majority must answer. Two stores of four no longer start a cluster |
| `quarry recover` accepted folders that were founded again | It refused only if a store objected, and all were down | It refuses any group that has never had a timeline |
| Empty folders without `founding` got "wait, as an election takes a few seconds" | Nobody campaigns on them, so no store was asked | The status names them |
| Wrong metadata acknowledged thousands of writes after a store that knew better had returned | I had only the store withdraw, so that one store could not stop a running cluster | The groups stop too. Each further write would have been lost with the right folders |

**The majority has a price, which seed 5295 of `TestReshaping` showed.** Two of four stores were lost for good around a power cut of the meta nodes, and the cluster
waited for ever, where eca90d5 went on. Letting half suffice passes that seed, and brings back the first row above. I found no rule that serves both: two stores that
agree with the folders look the same whether the other two are dead or know better. So the cluster waits, its status names `quarry recover`, and the simulation's operator
now follows that advice. The seed's checks of every acknowledged write then pass. Requests that are in progress may fail, as the command ends all leases.

## Going on from old folders

`quarry recover --accept-loss` begins a timeline that counts as a recovery, which every store of the same founding follows. Ids and the roster's version jump
by 2⁴⁰, so that no id of the lost part is used again and every node adopts the roster. All leases end, also in groups that were not outdated, because a running gateway may be
writing into a slab whose record was lost. The command refuses folders of another founding, where going on means deleting everything.
