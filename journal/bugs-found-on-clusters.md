# Bugs found on real clusters

## fsck lost sight of dead bytes in shared slabs

`TestChangedInputRefusesTheSwap` waits until the stores take no more than the live bytes plus fsck's `dead_bytes`, and
that never came: the disks held 302 MB, against 250 MB live and 26 MB dead. The other 25 MB were three copies of one
deleted 8 MiB file in a staging slab. fsck added up written minus live bytes over the slab's holds, but a shard whose last
byte in a slab dies releases its hold, and its share of the dead bytes went with it. Writes that were refused never had a
hold at all. For a staging slab, fsck now takes the copy's size less what is live. Nothing had leaked; only the report was
wrong. `TestFsckCountsAllDeadBytesOfASharedSlab` fails without the fix.

## A handler's panic would have gone unseen

A paused gateway's connection ended without an answer, and its log said nothing. `net/http` recovers a handler's panic and
reports it to its error log, which stood at the debug level; it is now a warning, and the cluster tests fail on it. The
guess of a panic was wrong, though: 57 more such pauses showed none. The tests had been left running by a shell that
then exited, and a stopped process did not survive that; a stopped `sleep` went the same way.

## A version told another story than the names

The check from outside found one history in about 3,000 that was not linearizable, on 14 machines, with no fault
active. Names `a` and `c` were file X. `rename b -> c` committed, which freed `b`; `link a -> b` then made X's version 9;
and only after that did the rename's tidying take `c` from X, as version 10. By the names the rename came first, by the
versions last. No byte was wrong. A rename froze only the link that it replaced, so X could still be seen and changed
through its other names between the decision and the thaw. A frozen link now holds the whole file still.
`TestAFileIsStillUnderAllItsNamesWhileOneIsReplaced` fails without the fix. The simulation had not found it.

## Unhealthy for the sake of garbage

After a store was emptied, `healthy` stayed false for up to a minute after `fsck` had found nothing lacking. One cause
is that the survey counted open slabs whose bytes had all been repacked away; it no longer does.

## Successes that left no receipt

The S3 door turned a shard's "not found" into 204. To the shard that was a refusal, which uses up no key, so a late attempt
deleted an object written since. The first fix had the shard remember any refusal of an S3 delete, but then a failed condition
used up its id too. Now the shard itself calls the deletion of nothing a success, and issues the receipt.

Reading every route of both doors found four more, each of which ignored the key altogether:

| a repeat of | did |
|---|---|
| setting or deleting rules, at either door | brought back old rules, and with them an expiry for new files |
| deleting a bucket | deleted a new, empty bucket of that name, with its rules and uploads |
| creating a bucket | got 409, or brought back a deleted one |
| beginning an upload | began a second, which stayed for a week |

Receipts in the root group would be atomic with these changes, but its whole state is the roster, which every node is sent.
So the receipt lies in a shard, and is written before the answer (`files/once.go`). An attempt looks for it again between
reading the roster and its compare-and-swap, which stops one that had stalled. What is left: an attempt that dies between
its change and its receipt is made again by its retry, and a stalled one may still create an empty bucket. An upload's id
holds the time, so it cannot be derived from the key; the receipt carries it. `test/s3/retry_test.go` and
`files/once_test.go` fail without the fixes. Aborts, parts, completions, copies and renames had their receipts.
(Those receipts [later moved to the root group](calls-that-take-effect-once.md), and `once.go` went.)

## The append to nothing

S3 has three codes for what a shard calls a failed condition, and the door chose one by looking at the name afterwards. If
the object had gone by then, an append at offset 0 was told that it was missing. The refusal now carries the file as its
commit saw it, and there is no second look.

## A write that waited for a silent store

An append took 2.6 s with one store cut off. That run's record was gone, but 40 ms doubled six times makes 2.52 s, and that
is how a lane waits. It tried another slab only on stores that had not been slow lately, and on a loaded machine few are
left. In simulation, with four stores of which one had been slow once, a write waited 1.25 s. That this was the cause of the
2.6 s is likely, not proven.

The same lines held a worse fault, which no run had shown. With three racks every slab has a store in each, so when one falls
silent a write gave all its three flights to stores of that rack, and then just waited. With three stores to a rack they are
soon all known to be silent; with ten, the simulated write failed after 20 s. From its second timeout on, a write now leaves
out the stores that it waits for and any rack with two of them, and takes stores that were only slow. Both cases take under
200 ms (`chunks/lane_test.go`). Doing so from the first timeout was not tried: it would add writes whenever all stores are busy.

## Two delays that were no faults

**10.2 s with a rack cut off, 13.0 s with one paused.** Each rack has a gateway. The test's client gives an attempt 5 s, and
goes back to a failed gateway after 3 s; the appends of a failed batch are then retried one after another, so two timeouts add
up. The 13.0 s was such a timeout, and then a wait for the paused gateway to wake. Through the other two gateways no
answered attempt at an append took over 1.54 s and 1.82 s, which is the failover. The record keeps only a write's last attempt,
so the requests that are sent just once were counted too: of 1,736 through those gateways, two took over 3 s, both reads of
cold files (4.3 and 4.5 s); of 211 through the rack's own, 98.

**A dead store not removed after 170 s.** Of its 657 copies that were rebuilt, 570 took three seconds. The last were of slabs that a killed
gateway and repacker had left open. Those close once the writer's lease has lapsed in every shard, and a shard's 45 s start anew
with each leader. The rehearsal ran at double pace: a meta node was lost, replaced, another restarted, a rack paused and woken,
and all meta nodes killed. The logs show the leases lapsing shard by shard, and copies being rebuilt right after; two shards had
not got there when the run was broken off. Carrying the time over from leader to leader would shorten this, and was not done.
