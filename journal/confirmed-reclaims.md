# When a reclaim is done

**The problem.** `done` meant that no shard had a hold with deleted bytes. Outside tests found the bytes on three disks after it, in four ways, and reading found more:

| where deleted bytes can be | the step that waits for it |
|---|---|
| a file that a new rule or a rename has ended, of which its shard does not know yet | each shard's transactions, outbox and rules, before the reclaim begins |
| a file that waits in the expiry queue beyond the request | `ReclaimSweepsTo` follows such files |
| a slab that a shard holds | the holds, by `Summary.Reclaims`, which the repacker uses too |
| any staging slab of the time, whichever shard holds it, and a primer in one of the next 20 s | those slabs' records |
| the output of a repack whose swap was refused | the seal, or a look that shows all of the slab committed |
| a copy whose store missed the deletion, a draft, a spare, the padding of a reused spare | `store.Purge`, twice |

## Options

| option | why not |
|---|---|
| Count more holds in the status, such as staged ones of the next 30 s | It guesses, and knows nothing of the stores |
| Ask the stores on each `GET`, without any state | A busy cluster always has some condemned slab or spare, so it would never be done. And `done` would end whenever a store restarts |
| Let the gateway remember how far it has come | Each gateway would need half a minute of its own, and two would disagree |
| Record each step, and a mark of each shard's ids, in the shards | A request reaches the shards one by one, so the marks need a protocol of their own |
| **One job goes through the steps in memory, and records only its cause and its end** | Chosen. It runs in the leader of shard 1. A new leader starts over, which costs time only |

Each step takes stock when it begins, and waits only for that. The order matters: a repack keeps the old slab held until its swap is answered, so its output exists by the time that slab has gone.

## What it costs

- A reclaim takes at least 25 s, for the primers, where an idle cluster answered at once.
- It reads all slab records once, as fsck does.
- It waits for a store that is down until that is back or removed, and during an upgrade for the finish, as older stores cannot confirm.
- With no reclaim under way, it costs one local read a second on one meta node.

## What it does not cover

- A store that goes back to an old disk after it has confirmed, or a writer that wakes from a pause beyond its lease. The store's sweep deletes those copies within minutes.
- Copies whose records were lost with the end of a log. They are kept on purpose.
- An overwrite of a few bytes in a compressed chunk, made before version 11, if its share of the stored bytes rounds to none.
