# Keeping a batch's appends in order

A batch promises that its appends to one name land in the order sent. The write path promised no order at all: three
workers stage at once, three send to each shard, and each write takes its own detours.

| option | why not |
|---|---|
| one append after another for each name | a round to the stores and one to the shard for each; a batch of 1,024 to one log takes seconds |
| join a name's appends into one | each needs its own key, receipt, condition and version |
| a new command that holds several changes | changes the state machine and the log, for what one log entry gives already |

So a request's writes became one item of the staging queue, a parcel. They share a slab and, in each shard, a log entry.
What sends one append on a detour (a pointer, a former shard, a transaction, a fence) then stops all behind it to that
name, and they take the detour together, as a convoy. Only a name on a detour costs a goroutine.

Two cases broke that argument on paper. A shard checks conditions before the fence, so behind a fenced append one with
`Quarry-If-Size` is refused for a size that only the detour has kept from it: such a refusal is not final.
`TestAFencedBatchIsStagedAgainAndKeepsItsOrder` fails without that rule. And an empty append has no slab to be fenced, so
it could overtake: a batch refuses it, and the Go client sends it alone.

A bad value in a header first refused the whole batch. The client's `Batcher` mixes callers, and one caller's
`IfSize(-1)` would have failed the others; now only what makes the body unreadable does.

## A wait for holds is a refusal too

Found by reading. An append that waited for its file's holds to be raised left no receipt for its attempt, while one behind it, whose `If-Size`
counted on it, left its refusal. If that entry was proposed again, the first landed and the second got a false 412
(`TestARepeatedEntryRepeatsItsWaitForARaise`, which failed). The wait now leaves a receipt as well.
