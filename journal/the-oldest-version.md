# The oldest version is 10

**The problem.** 87df9c45 speaks versions 8 to 10, so a cluster could serve under the rules of 8 or 9 for as long as its operator left the finish undone. About 55 places in gateways, meta nodes, stores, the launcher and the copying
commands checked for that, and guessed where the old rules could lose data. Five known issues lay in those guesses: a moved name restored as a plain link, a public prefix closed in a backup, a 409 for a repeated copy,
a batch's id that two programs note in different shards, and new copies without a note.

**The choice.** `protocol.Oldest` is 10. A cluster below it restarts as a whole, and the root group's first record of a node raises the version, which mends the old records as the finish did.
The checks in the state machines stay, since old logs are replayed.

**Where the one gate stands.** The rise takes a moment, and nothing may be changed under the old rules meanwhile.

| option | verdict |
|---|---|
| Each gateway refuses until its roster has version 10 | Not enough: the shard's leader may hear later than the gateway, and apply the change in the old way. It also takes a check for files, for batches and for the root group |
| A shard adopts `Oldest` before any command, whatever the roster says | No refusal at all, but a shard would take a step without return that the root group has not decided |
| A meta node proposes nothing until its roster has version 10, or the shard has adopted it | Chosen. It is one place, the adoption goes ahead of the first command, and clients wait as they do for a leader |

The price: after such a restart no shard serves until the root group has had a leader once.

**Sources that cannot be followed.** 01c5657 and earlier have no census. `sync --from` listed them up to five more times, and a file that was renamed behind each listing was still missed, with exit code 0.
No number of listings ends that, so they went. A run now needs the operator's word that the writers have stopped. It still lists once to find a file that it has met and lost.
A script that demands exit code 0 from such a source without that word now fails, on purpose.

**Naming the files that are kept in doubt.** The mending leaves no mark on a file that it makes permanent, and adding one would make old logs replay differently. So `quarry upgrade finish` reads all descriptions,
and names the ruled files with a presumed rename, and the renamed ones that are permanent under a rule with a TTL. The second kind includes files that are merely older than their rule.
50,000 files took 1.2 s on four cores that the cluster shared, so 300 million would take hours. A filter in the shards would be quicker, and was not built.

**The gate of version 11** is held in two ways. The simulation looks at every call, answer and stored record before the finish. With real programs, 87df9c45 takes a snapshot from the new one, and refuses any field that it does not know.
Only the first sees into the pages of receipts. Real replicas are compared only by their answers, as they flush their records at different entries.

## The oldest version is 11

c42108a5 is released, so version 12 has the changes after it, and 30 checks for version 11 went, with the leaders' scrub. A restart from an earlier version now reaches 11 with no finish, which had two side effects.
It [sets no `ignore_pipelines`](bugs/upgrade-has-buckets-ignore-pipelines.md), and it [notes the rules that it changes](bugs/restart-slides-rules-without-a-word.md). Both hang on a new field of the command, so that a meta node which was left with c42108a5 stops, and does not diverge.

Some fields of version 11 have numbers up to 6,000, so the simulation's gate now goes by that release's listing, and not by a field's number.
