# Fault runs

Every run of the check from outside (`test/faults`), the failed ones too. Its promises, model and checkers were written from
the documents before there was a program to run, and tried first against a throwaway server in memory.

## On one machine

Twelve processes. The machine was shared with other work, so the times are upper bounds.

| commit | run | operations | result |
|---|---|---|---|
| 05edbdf | seed 1 | 216,719 | passed, in 355 s |
| 5716094 | seed 1, two cores | | **failed**: the test's own proxy collapsed (`replaced-tests.md`) |
| 5716094 | seed 2, three rounds | 604,310 | passed |
| 0748695 | seed 3, 14 storms and nothing else | 108,813 | passed |
| 0748695 | control: all three meta disks rolled back by 2 s, beyond what is promised | | failed, as it must: 14 of 20 checkers objected |
| 7c0a5ad | no faults, links and renames made more frequent | 69,331 | **failed**: the late version, below |
| 6c10238 | seed 1, two cores | 89,135 | **failed**: the late version |
| 7a66c08 | no faults, links and renames more frequent, four times | 194,402 | linearizable |
| 7a66c08 | seed 4, twice the clients | 366,771 | passed |
| 7a66c08 | seed 1, two cores | 96,335 | **failed**: the loser's copy, below |
| 5bacfbb | seed 1, two cores | | void: the shell that had started it ended during the long pause, and the paused nodes died with it |
| 5bacfbb | seed 1, two cores | 119,721 | passed, in 357 s |

## On fourteen machines

Three meta nodes, six stores, three gateways, a repacker and a client, each on a virtual machine of one to four cores; set up
by `quarry init`, with TLS on the public port. In 30 minutes of load there were 34 faults: power cuts that drop what was not
fsynced (of each role, of all stores, of all meta nodes, twice of everything), partitions, pauses of 70 s, delay, loss,
reordering, a slow disk, clocks five hours ahead and behind, an old meta disk beside a restarted peer, and a store's and a meta
node's machine replaced by empty ones.

| commit | run | operations | result |
|---|---|---|---|
| 5716094 | rehearsal of 75 s, four faults | 59,965 | passed |
| 5716094 | 30 minutes | 1,368,792 | **failed**: the late version, three times. The other 19 promises held; no orphan 47 s after the last fault |
| 1b8aeb2 | 30 minutes, the same faults and load | 1,211,545 | passed: all 20 promises were exercised, and held; no orphan 49 s after the last fault |

The late version had struck three times in as long a run; chance alone would spare a run of this size about once in fourteen.
None of the 123 answers of fsck counted a missing or short-lived chunk, and no node logged an error.

### The pauses on 1b8aeb2

In seconds: the slowest small append, retries included, and the longest time without any. Each is from one fault, unless it says
twice, on virtual machines whose speed varies. The five longest are faults that leave no majority of sound meta nodes, or no
store, and most of each is the fault's own length: 25, 15, 12, 5 and 5 s. Where a gateway is paused or cut off, the five seconds
are what the client gives an attempt before it tries another.

| fault | slowest append | longest silence |
|---|---|---|
| old disk meets restarted peer | 26.32 | 26.06 |
| each meta node alone | 16.02 | 15.78 |
| power cut: all, twice | 14.16 | 13.74 |
| power cut: all meta nodes | 7.30 | 6.82 |
| power cut: all stores | 5.68 | 5.33 |
| pause a gateway 70 s | 5.07 | 4.93 |
| cut off a gateway 70 s | 5.07 | 4.90 |
| split 4 from 9 machines 70 s | 5.07 | 4.82 |
| 200 ms delay: a meta node | 2.62 | 0.21 |
| delay 40-60 ms | 2.06 | 0.21 |
| bad network and power cut: meta | 1.96 | 0.11 |
| 5 % loss | 1.76 | 0.20 |
| pause a meta node | 1.57 | 0.61 |
| cut off a meta node | 1.55 | 0.03 |
| silent power cut: a meta node | 1.53 | 1.51 |
| replace a meta machine | 1.53 | 0.05 |
| deafen a meta node | 1.53 | 0.05 |
| clock +5 h and power cut: meta | 1.44 | 0.06 |
| power cut: a gateway | 1.06 | 0.19 |
| power cut: a meta node | 1.06 | 0.05 |
| pause a store 70 s | 1.01 | 0.06 |
| clock +5 h: a meta node | 0.51 | 0.03 |
| replace a store's machine | 0.30 | 0.06 |
| pause the repacker | 0.23 | 0.04 |
| power cut: the repacker, twice | 0.20 | 0.03 |
| clock +5 h: a store | 0.16 | 0.03 |
| power cut: a store | 0.16 | 0.03 |
| power cut: two stores | 0.11 | 0.04 |
| 15 % loss: a store | 0.10 | 0.04 |
| a store at 20 IOPS | 0.10 | 0.04 |
| clock +5 h: a gateway | 0.09 | 0.04 |
| clock -5 h: a meta node | 0.08 | 0.03 |

## What they found

**The late version.** File X has the names a and b. `rename c→a` takes a from X, and only then can `rename b→c` run; it answered
that X was at version 7. The next read said 8, and nobody had written: X's loss of a was counted after its rename had taken
effect, and so after later changes to X. No byte was wrong, and only `linearizable` saw it, about once in 100,000 to 500,000
operations. It needs no fault, only two racing changes of one file's names. The first guess from outside, that a link raises the
version too early, fell when it appeared without a link. Fixed in 68a59f3.

**The loser's copy.** When the nodes woke from the long pause, two meta nodes repaired the same slab at once. One lost the
compare-and-swap, and its copy, 50,690 bytes, was still there ten minutes later. The simulation found the same bug; 6111ae9 fixes
it. A run that passes says little about so rare a race, so the fix was tried on the failed run's own disks: restarted with
7a66c08 the copy stayed for the two minutes watched; with 5bacfbb it was gone within 30 s. (`heals` failed in that run only because
it judges the same last fsck, which came too late.)

**The status does not know of missing chunks.** In the control, fsck counted 223 while the status said `healthy`.

## The wide workload

Both doors, batches, the cold tier, rules and keys, on nine stores in three racks that fail, grow and shrink
([PROMISES.md](../test/faults/PROMISES.md)). The machine has 32 cores and was busy with other work; its load average is given.

| commit | run | load | operations | result |
|---|---|---|---|---|
| 6f54e0b | the first test, seed 1 | 42–128 | 142,556 | passed, in 367 s. A store that was cut off cost 2.6 s, where the aim is 0.2 |
| 77504ff | wide, seed 1, 16 faults; S3 writes sent once | 93–119 | 285,436 | **failed**: one rack, and the append to nothing, below. The other 31 promises were exercised, and held |
| 77504ff | 24 nodes on loopback, to try out the plan for separate machines | 93–190 | | broken off after eight of ten minutes. Only its layouts were judged: one rack again |
| 149068b | wide, 25 s without faults; S3 writes retried and repeated | 190 | about 19,000 | **failed**: the repeated delete, and the append to nothing. Stopped before it had settled |
| 522a8b4 | the first test, seed 1, beside the next | 42–107 | 124,091 | passed, in 364 s |
| 522a8b4 | wide, seed 1, 16 faults, after the fixes | 42–107 | 381,870 | passed, in 530 s: all 33 promises were exercised, and held |

In the second run `linearizable` also objected to every multipart upload, and there the model was wrong: it had a completion keep
the file's id, as a put does. docs/s3.md, which came during the run, says that it takes over the name. With that mended, the same
record leaves 26 families, each with an append to nothing.

**One rack.** Appends were acknowledged with all three copies in one rack, first while every node was up, and later beside a status
that said healthy. Layouts showed it 36 times. Nothing was lost, but that rack's loss would have taken them.

**The append to nothing.** An S3 append at offset 0 got `NoSuchKey`, 26 times, each while its name was renamed or deleted. It
should have created the object or got `InvalidWriteOffset`.

**The repeated delete.** An S3 delete of a missing key answers 204, but does not use up its invocation id. Sent again after someone
has written that key, it deletes the new object. Three requests show it, with no fault.

In the wide run, the slowest append took 10.2 s with a rack cut off and 13.0 s with one paused. Each rack has a gateway, and a
client gives an attempt five seconds, which [explains both](bugs-found-on-clusters.md#two-delays-that-were-no-faults).

On 522a8b4 a store that was cut off cost 191 ms. One that was killed or paused cost 225 and 238 ms, over the aim. A rack cut off cost
7.2 s and a paused one 5.1 s, again with a gateway in it. Killing a store that was being drained cost 2.4 s, and 3.4 s on 77504ff;
there all appends of over 1.5 s that were looked at were in batches. Why they were slow is not known.
