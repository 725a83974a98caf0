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

**The status does not know of missing chunks.** In the control, fsck counted 223 while the status said `healthy`. The same
rollback in the simulation showed why: mostly the slabs' records were gone while shards still held them, and a survey walks only
records. Now a node reports the last few slabs that it wanted and found gone, and the status asks whether a file still needs one
(`inspect/lost.go`). Over 40 seeds, on a first version, fsck found chunks missing at 37 looks. The status had said so before 34 of them, and after 36; the
other was gone at the next look. A patrol of all holds would need no reader, and was not built: it is a second survey, for a fault beyond the promises.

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

## The wide workload on 25 machines

Three racks, each with two meta nodes, four stores, a gateway and a repacker, and a client; each on a virtual machine of one to
four cores, with TLS at both doors. Three meta nodes and nine stores founded the cluster, and the rest joined under load. The
metadata went from three replicas to five and back, three stores and two meta nodes were removed (one of each dead), and the
stripes narrowed from 6+3 to 4+2. There were 23 faults in 21 minutes. Power cuts drop what was not fsynced.

| commit | operations | result |
|---|---|---|
| a7b529b | 874,118, of which 104,278 at the S3 door | passed: all 33 promises were exercised, and held; whole, and no orphan, within a minute of the last fault |
| af2dfbe | 1,476,823, of which 183,696 at the S3 door | passed, with the same faults, clients and checkers: all 33 were exercised, and held ([below](#again-on-af2dfbe)) |

On a7b529b none of the 90 answers of fsck counted a missing or short-lived chunk, and no node logged an error. All seven `quarry node`
commands succeeded at their first try: six in 12 to 35 s, and the drain that narrowed the stripes in 155 s, through a power cut
of everything. The removed nodes that were started again ended by themselves. Gateways and repackers warned 327 times of a copy
that was "missing or too short", mostly in the minutes of drains and moves; that these were old addresses is a guess.

How often each promise was exercised on a7b529b:

| | | | | | |
|---|--:|---|--:|---|--:|
| `linearizable` | 4,542 | `appends` | 146,902 | `batch order` | 80,368 |
| `saved` | 271,975 | `at most once` | 48,963 | `compressed reads` | 35,172 |
| `one version` | 19,695 | `conditions` | 9,527 | `striped reads` | 14,135 |
| `slow reader` | 23 | `not early` | 12,869 | `tiers` | 12,891 |
| `chunks outlive` | 2,947 | `stays expired` | 561 | `spread` | 9,275 |
| `made permanent` | 334 | `identity` | 4,814 | `rules` | 780 |
| `repack unseen` | 6,583 | `follow` | 1,182 | `new keys` | 2,479 |
| `repack refused` | 7,708 | `listing` | 5,731 | `rights` | 3,343 |
| `writes pass repacks` | 25,168 | `errors` | 161,842 | `revoked keys` | 2,054 |
| `no orphans` | 89 | `both doors` | 14,867 | `removed stores` | 10,714 |
| `heals` | 23 | `uploads` | 535 | `keeps serving` | 17,152 |

### The pauses on a7b529b

In seconds, each from one fault. The machines' speed varies, and some meta nodes used nearly all of their two cores: **between
the faults the slowest append took 0.66 s, and the 99th percentile 0.20 s.** So the aim for a store is missed, but this run
cannot tell how much of that is the fault's doing. "Elsewhere" is the slowest answered attempt through the gateways that the fault
spared; through the other, a client loses the five seconds that it gives an attempt.

| fault | aim | slowest append | elsewhere | longest silence |
|---|---|--:|--:|--:|
| power cut: all, 14 s | | 18.00 | | 16.71 |
| the same, on the way to five replicas | | 17.14 | | 15.94 |
| each rack alone, 15 s, as a store joins | | 17.32 | | 15.81 |
| power cut: all meta nodes, 8 s, on the way to three replicas | | 11.03 | | 10.15 |
| power cut: all stores, 7 s | | 8.21 | | 7.63 |
| a rack paused, 70 s | 3 | 6.40 | **3.07** | 4.75 |
| a rack cut off and without power, five replicas | 3 | 5.32 | 1.62 | 1.22 |
| a rack cut off, three replicas | 3 | 5.16 | 1.64 | 4.75 |
| power cut: a rack, three replicas | 3 | 5.08 | 1.48 | 0.17 |
| a gateway cut off, 70 s | | 5.60 | 0.98 | 4.62 |
| a draining meta node cut off | 3 | 1.57 | | 0.05 |
| power cut: two meta nodes of five | 3 | 1.40 | | 0.08 |
| clock +5 h and power cut: a meta node | 3 | 1.38 | | 0.18 |
| a meta node's machine is gone | 3 | 1.13 | | 0.08 |
| power cut: a meta node that has just joined | 3 | 0.29 | | 0.06 |
| a meta node deafened¹ | 3 | 0.27 | | 0.06 |
| a store's machine is gone² | 0.2 | **0.90** | | 0.07 |
| power cut: a draining store | 0.2 | **0.59** | | 0.05 |
| power cut: two stores | 0.2 | **0.52** | | 0.05 |
| power cut: a store that has just joined | 0.2 | **0.43** | | 0.04 |
| a store at 20 IOPS | | 0.41 | | 0.04 |
| 20 ms, 2 % loss, reordering and duplicates between two racks | | 0.81 | | 0.06 |
| power cut: all repackers, as the stripes narrow | | 0.38 | | 0.07 |

¹ Too short for an election, so it probably led nothing; this says nothing of a leader that cannot hear.
² The client's machine was also checking the record so far, at low priority. That check judged half a record with no final
read-back, so `saved`, `made permanent` and `no orphans` objected; on the whole record they hold.

The 3.07 s was one batch, sent 0.8 s after the paused rack woke, not when it froze. Why it was slow is not known.

### Again on af2dfbe

The repeat after the last fixes, run once, with nothing else on the client's machine. None of the 88 answers of fsck counted a missing
or short-lived chunk, the last came 46 s after the last fault, and no node logged an error. All seven `quarry node` commands were done, in
9 to 84 s. The warning of a copy "missing or too short" came 263 times. These were other machines, so the larger number of operations
and the shorter pauses say nothing about the code.

| fault | aim | slowest append, in seconds |
|---|---|---|
| a store's power cut, or its machine gone | 0.2 | 0.12 (two at once), 0.14, 0.18, and **0.21** for a draining one |
| a meta node's power cut, gone or cut off; two of five | 3 | 1.04–1.57; 0.77 for one deafened, 0.15 for one that had just joined |
| a rack without power, cut off or paused | 3 | 1.39–1.61 elsewhere; 5.04–5.13 through its own gateway |
| a gateway cut off | | 0.24 elsewhere; 5.16 through it |
| power cut: all, twice; all meta nodes; all stores | | 16.09 and 16.23; 9.61; 7.84 |
| each rack alone, 15 s | | 16.97 |
| a bad network between two racks; a store at 20 IOPS; no repackers | | 1.06; 0.27; 0.17 |
| **none** | | **1.04**; the 99th percentile was 0.05 |

The bad network (0.81 before) and no fault at all (0.66) were worse this time. Twice some 15 appends stood still for up to a second with every
node up: about 19 s after the cluster's first start, and 25 s after its restart from the last power cut of everything. The logs name no cause; it was [very likely the network](slow-machines.md#the-pauses-that-had-no-cause).
The checker's table charges the second to the power cut of two stores, as 1.00 s, because it goes by planned times; it had ended 1.4 s before
that cut was made. The 0.12 s above is from the real times.

## Two tests that were run again

Around bb1ceed, `TestRepackThatWakesAfterItsChunksAreGoneCommitsNothingBroken` and `TestStripesOutliveThreeStoresAndAreMended` failed once
because their paused nodes died. They had been started in the background of a shell, like the void run of 5bacfbb above; that is the
likely cause, not a proven one. They were run once more, unchanged and under `setsid`, and passed, as they did in two later runs of `make test`.

## All of `make test` on two cores

There Go runs `test/faults` beside `test/lifecycle`: about 100 processes. The host was busy too, at a load of 40 to 150.

| commit | run | result |
|---|---|---|
| 48a7d53 | `make test`, 27 minutes | **failed** twice. In the wide trial 5 of 415 writes outlasted a bearable fault of 20 s; the other 32 promises held. The median append took 1 to 4 s then, also between faults. And `TestLateAttemptsLeaveNewerRulesAlone`, below |
| f918af4 | those two packages | **both trials failed:** both clusters stood still for the same three minutes. The wide one came back, and broke only `keeps serving` |
| cc2b589 | the same, with the test's goroutines sampled | **both failed** in the same way, and neither came back |
| cc2b589 with the proxy of fa6c9fb | the same | no standstill. The first trial passed. The wide one was broken off for lack of time near its end, and **has no verdict** |
| 6389134 | `make test TESTFLAGS=-p=1`, 38 minutes, at a load of about 300 on the other cores | **passed**, at the first attempt. `test/faults` took 901 s, and `test/lifecycle` 576 |
| c9a8f28 with the new Makefile | plain `make test`, 32 minutes; 16 small packages had not changed, and were not run again | **passed** |

**The standstill was the test's proxy again.** To name each caller it searched every node's descriptors. The test's process stopped answering, and the
first sample afterwards had 273 goroutines in that search. One search now serves all who wait. That had been my first guess, and I had dropped it: 60 busy
loops on those cores, and freezing the proxy for 25 s, did not bring the standstill about.

The first run's late writes were not looked into further than that median. One package at a time spares the trials their neighbour, and the Makefile now
chooses that below eight cores. Eight is a guess: only two and 32 were tried.

**The other failure had nothing to do with cores.** Since receipts moved to the root group, putting and deleting a bucket's lifecycle shared their invocation ids, so
the second got 400. The test failed every time. The S3 door now tells the two apart.

## After the last round of fixes

The documents had gained promises since fab3093, and some old ones had no checker. Five were added, and nothing was loosened: `calls once`, `whole life`,
`long files`, `rebuilt` and `full cluster`. `not early` now allows 250 ms, not a second. Each new checker rejects forged histories. The workload is heavier:
every few seconds it also makes a file of 9,000 to 14,000 pieces, faster than the repacker can follow, so that repacking need not be paused.

| commit | run | load | operations | result |
|---|---|---|---|---|
| ed351b9 | both trials as they were, seed 1 | about 55 | 200,284 and 542,817 | passed |
| ed351b9 | the new workload for 25 s, no faults, to try it out | | 42,884 | no verdict, as what needs a fault or stripes was not exercised. `heals` and `no orphans` count from the last fault, and so objected to a clean fsck; nothing else did |
| fab3093 | control: the same for 30 s, on the program before the root group kept receipts | | 45,224 | failed, as it must: `calls once` objected 133 times, 13 of them for buckets |
| c5df5a2 | both trials with the new checkers, seed 1 | 30–240 | 152,440 and 448,733 | passed, in 630 s. A store that was cut off cost 1.8 s; why is not known |
| c5df5a2 | 24 nodes on loopback, to try out the plan for separate machines; disks were filled, but no clock set and nothing cut | 60–240 | 938,591 | passed: all 38 |
| e34fa9d | both trials, seed 2 | 45–85 | 224,069 and 720,500 | passed, in 581 s |
| e8b3692 | both trials, seed 1, on two cores with no other test beside them | about 45 | 49,199 and 145,506 | passed, in 666 s |
| **7735593** | **25 machines**, 30 faults in 25 minutes | | 1,370,931, of which 160,041 at the S3 door; and 45,834 attempts and looks at buckets and keys | **passed: all 38 promises were exercised, and held** |

### On 25 machines

It was run once. The machines, the changes of nodes and the 23 faults were those of af2dfbe. Seven faults were added, the bold ones below. All eight
`quarry node` commands were done, in 2 to 80 s, and no node logged an error. The cluster was whole, with no orphan, 91 s after the last fault. Of 116 answers of fsck
none counted a short-lived chunk. One counted missing ones, while all stores were without power, and the status did not say healthy then.

| | | | | | |
|---|--:|---|--:|---|--:|
| `linearizable` | 9,429 | `conditions` | 15,116 | `tiers` | 19,843 |
| `saved` | 426,225 | `not early` | 22,956 | `spread` | 14,600 |
| `one version` | 30,243 | `whole life` | 4,377 | `rules` | 1,017 |
| `slow reader` | 38 | `stays expired` | 793 | `new keys` | 3,094 |
| `chunks outlive` | 5,438 | `identity` | 7,075 | `rights` | 4,523 |
| `made permanent` | 429 | `follow` | 1,571 | `revoked keys` | 3,013 |
| `repack unseen` | 11,571 | `listing` | 8,704 | `removed stores` | 19,392 |
| `repack refused` | 11,820 | `errors` | 263,353 | `keeps serving` | 20,338 |
| `writes pass repacks` | 38,473 | `both doors` | 21,830 | `calls once` | 8,055 |
| `no orphans` | 114 | `uploads` | 605 | `long files` | 877 |
| `heals` | 30 | `batch order` | 130,121 | `rebuilt` | 65 |
| `appends` | 208,530 | `compressed reads` | 50,649 | `full cluster` | 631 |
| `at most once` | 76,303 | `striped reads` | 23,974 | | |

While clocks were wrong, 560 files were made with a TTL. By the client's clock, each one's life counted from between 1 ms before its request and 17 ms after its answer.
The store that was lost for good was made up for in 137 s, through two faults of meta nodes. That was in 4+2; in 6+3 a dead store was only ever drained by the operator.

| fault | aim | slowest append, in seconds |
|---|---|---|
| a store's power cut, or its machine gone | 0.2 | 0.39, 0.46, 0.51, and 1.09 for two at once: all missed |
| a meta node's power cut, gone, deafened or cut off; two of five | 3 | 1.06–1.65; 0.54 for one that had just joined |
| a rack without power, cut off or paused | 3 | 1.27–2.46 elsewhere; 5.06–5.20 through its own gateway |
| a gateway cut off | | 0.34 elsewhere; 5.25 through it |
| power cut: all, twice, 14 and 15 s; all meta nodes, 8 s; all stores, 7 s | | 16.51 and 17.68; 11.40; 8.42 |
| each rack alone, 15 s | | 16.75 |
| a bad network between two racks; a store at 20 IOPS; no repackers | | 0.92; 0.42; 0.64 |
| **two clocks of five 5 h behind, and a third meta node off** | 3 | 3.04: missed, by one append |
| **one clock of three 5 h behind, then one ahead, and another meta node off** | 3 | 2.37; 1.46 |
| **power cut of all meta nodes; four return, two of them 5 h ahead, and the fifth after 22 s** | | 24.29: writes waited for the fifth, as documented |
| **all stores full for 40 s, and one's power cut** | | 40.17. The first 507 came within a second of the filling, and the last as the room returned |
| **one store's disk without a free byte** | | 0.56, and no 507 |
| **a store lost for good** | | not told apart from the clock faults beside it |
| none | | the 99th percentile was 0.16. The slowest, 2.12, was sent 4.5 s after a rack had come back |

The 3.04 s was sent 0.8 s before the two clocks were set right, and the 2.37 s two seconds after one was. That a jump of the clock stalls the machine is a guess; the cause is not known.
The meta nodes used 60 to 99 % of their two cores whenever they were looked at, and the 99th percentile without a fault was three times that on af2dfbe.
The load was heavier and the machines were others, so this does not tell whether the code is slower.

### By hand

On ed351b9: the limits of TTLs, sizes and links, conditions on reads, ranges, idempotency keys with other bodies and other owners, a link's lack of
rights, and the breaking off of a revoked key's follow. Also 2,100 deletions of a bucket that raced a write into it, 300 whose gateway was frozen on the
way, and five files of 204,800 pieces that were cut and made permanent at once, three as a meta node was killed. Nothing acknowledged was lost. Two answers
differed from the documents:

- A bucket that never held a file was called not empty, in 14 of 742 races with a link, a rename or a completion that then got 404. docs/s3.md now says so.
- An expiry at the very first instant of the year 2200 was accepted. 16d1693 refuses it.

## A dead node that still ran

`make race` failed once in CI: `TestEmptiedMetaNodesAreRebuiltInTurn`, "meta-2 still runs on its folder". The product had no part in it. The harness asks two things about
a node of `quarry up`: does it take a signal, and is it a zombie? `Kill` found a zombie and returned, and `Wipe` asked again. The zombie took the signal, its parent reaped it, and `/proc`
then knew of no zombie, so it counted as running. 6389134 remembers the end ([checked](replaced-tests.md#6389134-a-node-that-ended-stays-ended-accepted)).

Reading the tests with real processes for more of the kind found these. None had failed a test.

| race | how often, on a busy machine | now |
|---|---|---|
| `Pause` returned when the signal was sent. One thread gets it, and the others run on while that one waits for a core or a disk | no thread had stopped at the first look in 62 of 300 tries, once for 36 ms | it waits until every thread stands still |
| A child that another test forks keeps the listener with which a port was probed, until it runs its program | 11 of 2,814 ranges beside four loops of forks, for up to 14 ms | no fork during the probe: 0 of 2,694 |
| Totals were taken from a status that might lack a shard, or from a scrape while a lead changed hands | not measured | from a status with every shard |
| Chromium had 20 s to start | not measured | the usual three minutes |

Then the packages were run again and again, at a load of 50 to 350. One test failed once, in a form that CI does not run: `TestARepackOfALongLayoutCanBeWatched` with the race detector,
on eight cores that some 350 processes shared. One batch of 1,000 appends got 503 for three minutes. **That is a weakness of the product, and is not mended** (it was [later](slow-shards.md)). A gateway proposes again after
1.5 s without an answer, so once a shard needs longer than that for an entry, its queue only grows. Three meta nodes with the race detector, held to a thirtieth of a core, showed the same:
seven batches in a row got 503 with no election, while the unapplied entries rose from 18 to 345. With its cores back the shard answered after 9 s. The test is unchanged.

All else passed, on commits from 6389134 to f7ee2f4: both trials 5 times; `lifecycle`, `api`, `monitoring` and `console` 8 times; `s3` and `s3tools` 6 times; and `lifecycle`, `api`, `s3` and `monitoring` 6 times with `-race -short`.
The thinnest margins were left alone: the gateway took up to 325 MiB of the 351 that a long layout allows and 333 of a large body's 384, and the file that is saved at the last moment once spent 23 of its 35 s being set up.

## The repeat on bbeb0dd

Since 7735593 the rules for votes, the heartbeats, the detour around a store and the scrub had changed, and the documents no longer excuse a paused meta node that holds a
stale disk's vote. The checkers, the workload, the layout of the machines and the 30 faults stayed as they were. Two faults were added, the bold ones below.

| commit | run | operations | result |
|---|---|---|---|
| bbeb0dd | the two new faults alone, on loopback and with nothing cut, to try them out | 118,016 | no verdict: `removed stores` and `rebuilt` were not exercised. Nothing was broken |
| **bbeb0dd** | **25 machines**, 32 faults in 25 minutes, run once | 1,611,706, of which 191,771 at the S3 door; and 50,534 attempts and looks at buckets and keys | **passed: all 38 promises were exercised, and held** |

**Two old disks in turn.** Of five meta nodes, one was restarted on a copy of its disk that was 15 s old. Just after, the leader of 12 groups was paused, and cut off from the other four.
Once every group's leader reported that only one member lagged, a second went back by 38 s, where it could reach no meta node but the paused one. That one woke, and the two were left
alone for 12 s. From outside nobody can make the paused node hold a vote or an answer of the first disk, and it probably held none: that case rests on the simulation and the models.

All eight `quarry node` commands were done, in 1 to 103 s, and no node logged an error. The store that was lost for good was made up for in 124 s. The cluster was whole, with no orphan, 80 s after
the last fault. Of 111 answers of fsck none counted a short-lived chunk, and one counted missing ones: all stores were without power, and the status did not say healthy.
The thinnest counts were `heals` 32, `slow reader` 36, `full cluster` 48 (631 before) and `rebuilt` 77.

| fault | aim | slowest append, in seconds | on 7735593 |
|---|---|---|---|
| a store's power cut, or its machine gone | 0.2 | 0.33, 0.35, 0.40, and 0.34 for two at once: all missed | 0.39–1.09 |
| a meta node's power cut, gone, deafened or cut off; two of five | 3 | 1.17–1.55; 0.30 for one that had just joined | 1.06–1.65 |
| a rack without power, cut off or paused | 3 | 1.12–2.04 elsewhere; 5.05–5.18 through its own gateway | 1.27–2.46 |
| a gateway cut off | | 0.24 elsewhere; 5.17 through it | 0.34 |
| power cut: all, twice, 14 s; all meta nodes, 8 s; all stores, 7 s | | 16.12 and 16.72; 11.21; 7.71 | up to 17.68; 11.40; 8.42 |
| each rack alone, 15 s | | 16.97 | 16.75 |
| a bad network between two racks; a store at 20 IOPS; no repackers | | 0.91; 0.28; 0.21 | 0.92; 0.42; 0.64 |
| a minority of clocks 5 h wrong, and a meta node off | 3 | 1.28–1.94 | 1.46–3.04 |
| clocks split evenly after a power cut, for 22 s | | 24.63 | 24.29 |
| all stores full for 40 s; one store's disk without a free byte | | 40.23; 0.40 | 40.17; 0.56 |
| **two meta nodes frozen in turn, while their disks were copied** | 3 | 0.70 | |
| **a paused leader and two old disks in turn** | 3 | 1.80 at the first, 2.51 at the second | |
| none | | the 99th percentile was 0.11; the slowest, 2.40, is below | 0.16; 2.12 |

In the first three seconds after a store's power cut the slowest append took 0.10 to 0.23 s; the figures above came later. The meta nodes used up to 96 % of their two cores, and the machines
were others again, so the shorter pauses do not show that the code is faster.

**A meta node's return can cost as much as its loss.** Outside the faults, appends took over a second only three times: up to 1.32, 2.07 and 2.40 s, each within ten seconds after two meta nodes had come back.
At the last, the others had just handed over leads while those two still installed snapshots. That this is the cause is a guess.

"Commits are slow here" was logged eight times (13 on 7735593): five times within 11 s of that node's return, twice on the bad network, and once with no fault of a meta node. That one held all 65 groups
while two others held half, and had restarted 44 s before.

## Wrong bytes that were right

On f0885d3, `TestPromisesHoldWhileTheClusterChanges` reported wrong bytes in one log, among 687,321 operations. Every read that covered a certain 110 KB of it failed,
through each gateway, before and after a repack. The record keeps only a digest of each read, so nothing said which bytes were wrong.

I took it for a pooled buffer that was used twice, since the transport had just been replaced, and read the whole path of a body without finding one. The digest
can be run backwards, so I then searched for the damage that would explain it: one or two appends replaced, swapped, moved, or partly garbage. Nothing fitted. That was the clue,
because every such accident that I could think of would have fitted.

The fault was the checker's. A payload consists of cells that name their write, and some writes mask their cells so that they do not compress. The decoder tried
a cell as plain first, and one masked cell in about eight billion is also a valid plain one. Cell 300 of write 549756265987 is such a cell. Decoding the bytes that were *sent* gives
exactly the digest of the failed read, so the cluster had returned what it was given.

A cell's last byte now says which kind it is, and no cell can be read in both ways (`TestNoiseIsNeverTakenForAnotherWrite`). I should first have decoded what was sent.
With that, both tests of `test/faults` ran once on 36c1778, and passed.

## The new path of an append, checked from outside

Someone who had read only the documents wrote a load generator and a checker of their own, and ran them against b6c3093. The checker caught all 12 corruptions that were put into a record.
Seven runs recorded 5.08 million requests, of which 3.32 million were acknowledged appends, through three gateways. **No promise was broken,** and `fsck` was clean after each run.

| where | faults |
|---|---|
| one machine, three and five replicas | 54 kills, freezes of up to 52 s, old and empty disks; surges; 6 of 17 groups down for 90 s with a dead store |
| separate machines | power cuts of single nodes, of all stores, of all meta nodes and of everything, twice with two of five stores wiped; 12 partitions; lost packets; slow disks |

All 86,507 appends that got only 429 were absent, 140,000 repeats got their first answer, and 30,008 bodies that broke off stored nothing. The check did not cover S3, keys,
the cold tier, changes of members, clocks, full or rotten disks, or any timing. It found two sentences that promised too much or too little, about clients that hang up and about `?layout`
while a shard is down. Both are mended.

*A false alarm.* In that check, and in one run of `test/lifecycle`, frozen nodes died without a word. Each time, the shell that had started the run in the background had
just ended, and stopped processes then got SIGHUP. A stopped `sleep` dies in the same way, and a running one does not. Start such runs with `setsid`.

## Healthy too early

`TestAKeyAndItsRevocationSurviveFaultsUnderLoad` failed once on fb57a85: the appends stopped for good. It restarts a meta node, waits until the status is healthy, and kills the next.
The logs show the first node serving again a fifth of a second after it was killed. With three replicas, one dead and one unconfirmed stop a shard, as the documents say. But the status should not have been healthy.

The status went by the leaders' word alone. A leader that has not yet heard from a node's new incarnation still counts the old one as confirmed and answering, for up to 2 s. So an operator who
followed the runbook quickly enough could have stopped a shard in the same way. I found this by reading, and did not reproduce the timing. Each replica now also reports whether it is confirmed, and the status needs both to agree. The test is unchanged.

## The check of the promises on 0742b95

Someone who had not written the code listed 126 promises of the documents, and held the records of real processes against them. Each node had a network namespace and a file system of its own,
so the faults included power cuts, cuts of the network, and slow, full, failing and rotting disks. The code was that of 0742b95, with only the protocol's number raised, and the seed was 618129.
The machine had 32 cores and a load average of up to 190.

| part | faults | appends saved | verdict |
|---|--:|--:|---|
| three replicas; long faults | | | no verdict: the machine lacked `nft`, so neither began. Both were then started with the same seed |
| three replicas | 66 | 2,987,054 | held |
| long faults: beyond the leases, no meta nodes, drains, changes of replicas, rot | 21 | 516,481 | held |
| five replicas, nine stores in three racks | 50 | 1,966,976 | held |
| old and empty disks in turn | 6 | 179,005 | held |
| two meta disks 10 s old | 1 | 54,287 | held: the cluster stopped, and lost nothing |
| all meta disks 10 s old | 1 | 49,241 | held, in the same way |
| all meta disks 1 s old | 1 | 29,683 | held, in the same way |
| three stores of five empty | 1 | 69,466 | no wrong answer. 383 files lacked a slab of which no copy was left, and the status and fsck said so |
| two meta disks 0.1 s old, beside one that lagged | 1 | 52,051 | **broken**: 173 appends lost, and the status said healthy (`recent-meta-backup-loses-writes`) |
| all meta disks 10 s old, and no store had been told of those seconds | 1 | 90,955 | **broken**: 16,134 appends lost, and 124 files unreadable (`unwitnessed-writes-are-lost`) |
| all meta disks and three stores 10 s old, and the other stores late | 1 | 164,485 | **broken**: stale answers, and 23,452 appends lost (`most-stores-old-serves-stale`) |

In the broken parts versions repeated, repeats got other answers, and reads, followers and conditions went by the wrong content. The examples that were read all fit those rollbacks, and none showed a new bug.

### `faultload` on one machine

The same code, the wide workload, and seed 326152, on 24 nodes on loopback: five meta nodes with five replicas, twelve stores in three racks, four gateways and three repackers. There were 18 faults in nine minutes, at a
load average of 80 to 240: kills of a store, two meta nodes, a rack, all stores, all meta nodes and everything; pauses, one of 70 s; a store and a meta node that took no calls; lost packets; old and empty disks; a drain; and a store lost for good.
No power was cut, no clock set and no disk filled. **It passed:** in 418,374 operations, the 37 promises other than `full cluster` were exercised, and held.

## The drills

Within the documents' assumptions those checks found nothing on 0742b95, although an independent review had reproduced 123 bugs there. [The drills](../test/faults/PROMISES.md#the-drills) take the steps behind
some of the worst. Each ran once on 0742b95's code, with seed 1, and then as the fixes came.

| drill | on 0742b95 | bug |
|---|---|---|
| attempts with keys at a paused gateway | passed after a pause of 14 s; **failed** after one of 16 minutes | `frozen-gateway-replays-old-writes` |
| attempts without keys | **failed**: newer writes were undone | `short-pause-undoes-rclones-writes` |
| commands at a paused gateway | **failed**: both were carried out again | `late-admin-request-undoes-a-later-one` |
| a dead, a read-only and a hung disk | all three **failed**: not named, and copies not replaced, in five minutes | `dead-disk-stays-healthy` |
| a store that takes no calls | **failed**: 31 of 31 files kept their copy there | `unreachable-store-never-repaired` |
| an upload that outlasts the disks | **failed**: acknowledged, and unreadable | `long-upload-acknowledged-without-copies` |
| a change of class or metadata | **failed**: both live logs lost an append | `changing-a-logs-class-drops-appends` |
| rule commands together | **failed**: 12 of 24 rules were lost | `concurrent-bucket-rules-are-lost` |
| gateways that start first | **failed**: 404 for a bucket that existed | `restarted-gateway-denies-a-bucket` |
| a slow meta disk | **failed**: none of 48 names took a write in three minutes | `slow-voter-elections-never-end` |
| a full meta disk | **failed**: 12 of 48 took none | `full-meta-disk-stops-its-shards` |
| a revival elsewhere | **failed**: the wait did not end | `revive-elsewhere-never-elects` |
| a leader that no gateway reaches | **failed**: 21 of 48 took none in a minute | `leader-out-of-the-gateways-reach` |
| HTTPS, with senders that leave | **failed**: the first put was dropped | `https-drops-writes-of-clients-that-leave` |
| HTTPS, under kills and a pause | passed | |

The drill of the full disk was mended twice before it was committed. Its first draft passed on 0742b95: it rewrote the same thousand entries, and now writes new ones. The second failed on the fixed code,
because every panic fails a test, and a panic is how a meta node is meant to end on a full disk. It now accepts that one message from that one node.

On commits that still lacked their fixes, the drills without keys and of commands failed once more (5154bee), and that of the upload twice (5154bee, 211e7cd). With its fix in, each of the others passed every time:
three to six runs, at a load average of 100 to 220, and for twelve of them one on two cores. The drills of the leader and of the senders that leave are expected to fail until their bugs are fixed.

All of `test/faults` ran once on 211e7cd, in 589 s, which is the time of the wide trial: the drills run beside it. Both long trials passed, with seed 1 and 75,654 and 247,094 operations, and only the upload failed, as said above.
The pause of 16 minutes passed on that commit too, in 47,631 operations. On 0aa42dd the two drills that are expected to fail still did.
That of the senders that leave passed on a trial build of 0aa42dd without session tickets; that of the leader has never been seen to pass.

## The long tests on 9a0f7da

`make test-long` ran once, at a load average of 60 to 180, and **failed** in three tests. All else passed, the drills included.

| test | what failed |
|---|---|
| `TestPromisesHoldUnderFaults` | `repack unseen`, in 168 cases |
| `TestPromisesHoldWhileTheClusterChanges` | `repack unseen`, in 100 cases |
| `TestAFullClusterOfLogsInLongSlabsMakesRoomAfterRestarts` | its set-up ([replaced-tests.md](replaced-tests.md)) |

The first two had one cause, which a fix had brought: a rename over a file moved the HTTP API's `Last-Modified`. d649649 undoes that.

## The check of the promises on 8d8e331

The same check and the same list as on 0742b95, after some ninety fixes. It ran once, with the new seed 528932, on 32 cores at a load average of 20 to 390.
All eleven parts ran, and none found a wrong answer.

| part | faults | appends saved | verdict |
|---|--:|--:|---|
| three replicas | 70 | 1,744,846 | held |
| long faults: beyond the leases, no meta nodes, drains, changes of replicas, rot | 46 | 832,416 | held |
| five replicas, nine stores in three racks | 45 | 1,886,917 | held |
| old and empty disks in turn | 6 | 163,783 | held |
| two meta disks 10 s old | 1 | 55,952 | held: the cluster stopped, and with the right folders back had lost nothing |
| all meta disks 10 s old | 1 | 50,029 | held, in the same way |
| all meta disks 1 s old | 1 | 29,119 | held, in the same way |
| two meta disks 0.1 s old, beside one that lagged | 1 | 33,138 | held, in the same way; broken on 0742b95 |
| all meta disks 10 s old, and no store had been told of those seconds | 1 | 49,815 | held, in the same way; broken on 0742b95 |
| all meta disks and three stores 10 s old, and the other stores late | 1 | 49,929 | held, in the same way; broken on 0742b95 |
| three stores of five empty | 1 | 71,365 | no wrong answer. 383 files could not be read, since ten slabs had no copy within reach, and the status and fsck said so |

The check rolls back the nodes' folders, never their identities. So it says nothing of whole machines that go back, where `recent-meta-backup-loses-writes` is still open,
nor of the promises that it does not exercise: among them those on clocks, certificates, recoveries, and most of the command line.

Twelve commits later, on e15ab26, the part with three replicas ran once more, for two minutes, with the new seed 676930 and at a load average of 24 to 170.
It held: 56 faults, and 1,483,679 appends saved. Seven reads of a retired layout broke off during faults, which the check allows and does not judge.

## The CI on e15ab26

`.ci/run` passed lint, the models and `make test`, and **failed** in `make test-long`, in `TestStripesOutliveThreeStoresAndAreRepaired` alone.
The cause was [a bug of a fix](bugs/sweep-deletes-last-copy.md). Both long fault trials and the drills passed.

## New seeds of the simulations on e3737be

From seed 7310000, 2,000 seeds of `TestSeeds` and 1,000 of `TestWrongMetadata` passed. Of 1,000 of `TestReshaping`, one **failed**: in seed 7310367,
[a lead that went to and fro made sound nodes look down](bugs/bouncing-lead-takes-nodes-for-down.md).
With the fix, the same 1,000 seeds of `TestReshaping` passed, and so did 300 of each of the others, from seed 7320000.

## The check of the promises on e59de24

The same check and the same list. It ran once, with the new seed 627267, on 32 cores that were busy with other work. All eleven parts ran, and held: nothing was lost, and no file was unreadable.

| part | faults | appends saved | verdict |
|---|--:|--:|---|
| three replicas | 69 | 3,007,912 | held |
| long faults | 32 | 961,386 | held |
| five replicas, nine stores in three racks | 40 | 2,398,531 | held |
| old and empty disks in turn | 6 | 189,355 | held |
| two meta disks 10 s old | 1 | 53,336 | held: the cluster stopped, and with the right folders back had lost nothing |
| all meta disks 10 s old | 1 | 46,844 | held, in the same way |
| all meta disks 1 s old | 1 | 26,561 | held, in the same way |
| two meta disks 0.1 s old, beside one that lagged | 1 | 30,247 | held, in the same way |
| all meta disks 10 s old, and no store had been told of those seconds | 1 | 46,467 | held, in the same way |
| all meta disks and three stores 10 s old, and the other stores late | 1 | 46,878 | held, in the same way |
| three stores of five empty | 1 | 66,872 | held |

It has the same gaps as the run on 8d8e331. It did not meet [the sweep's bug](bugs/sweep-deletes-last-copy.md) that this commit had, and it came before a4d4cb2, which mends that,
and before cd4da87, which changes how the lead is handed over.

## New seeds of the simulations on cd4da87 and a4d4cb2

1,000 seeds each of `TestSeeds`, `TestReshaping` and `TestWrongMetadata` ran once on cd4da87, from seed 8451000, and as many once on a4d4cb2,
which changes the sweep, from seed 8461000. All 6,000 passed, in 345 simulated hours.

## The CI, the check and the reproductions on 389eabe

The code's author made these runs, so they are no check by someone else.

| run | result |
|---|---|
| `.ci/run`, twice | passed both times |
| the check of the promises, seed 97785 | ten parts held. That with three replicas gave **no verdict**: in its last seconds the checker's 10 GB for the nodes' disks were full |
| that part again, with the same seed and 24 GB | held: 128 faults, and 2,906,979 appends saved |
| on e59de24, the review's own reproductions of the 85 worst bugs and of seven others | 90 of 92 were gone. `restart-waits-for-dead-stores` and `lagging-replica-stops-other-shards` were still there |

### Did the fixes fill those disks?

No sign of that was found. That part ran on 0742b95 and on 1beb101 side by side, with seed 97785, and the files on the nodes' disks were measured every ten seconds.
1beb101 is 389eabe with the protocol's number raised. The seed does not fix the timing, so a second pair of runs had only power cuts of everything, the same 15 in each. All four held.

| | all faults, 0742b95 | all faults, 1beb101 | power cuts, 0742b95 | power cuts, 1beb101 |
|---|--:|--:|--:|--:|
| faults | 77 | 117 | 15 | 15 |
| appends saved | 2,281,528 | 1,884,791 | 224,890 | 236,387 |
| MiB that all clients wrote | 925 | 708 | 334 | 292 |
| MiB on all disks, at the most | 3,335 | 3,953 | 2,084 | 2,043 |
| that, for each byte written | 3.6 | 5.6 | 6.2 | 7.0 |
| bytes on the stores for each byte written, a minute after the load | 0.85 | 0.94 | | |
| the same for each byte that files still held | 1.88 | 1.83 | | |
| bytes on the stores once every file was deleted | 3,255 | 6,870 | | |

- **Nothing leaks.** Once the faults end, both come down to the same size for what the files hold, and to nothing when those are deleted.
- **Both keep their garbage for as long as leaders keep changing.** In the second pair neither freed much until 50 s after the last cut. In the first pair they grew alike for 160 s.
  Then 0742b95 did not turn healthy for 45 s, so the checker made no faults, and it used that calm to free a gigabyte. 1beb101 healed sooner, got half as many faults again, and had no such calm.
- **The meta nodes' logs did grow,** from about 360 to about 510 bytes for each small append, over three replicas. They are truncated, and never passed 300 MiB.

The 10 GB were not reached again. This machine was busy, and the general workload, which makes much of the garbage, ran at a fraction of its rate. The same 10 GB had run full twice on 0742b95.

## The check of the promises on 1beb101

Someone who had not written the code ran the same check against the same list, once, with the new seed 4798 and 24 GB for the disks, at a load average of 50 to 210. All eleven parts ran, and **no promise was broken.**

| part | faults | appends saved | verdict |
|---|--:|--:|---|
| three replicas | 50 | 2,306,828 | held |
| long faults | 38 | 695,630 | held |
| five replicas, nine stores in three racks | 49 | 1,540,714 | held |
| old and empty disks in turn | 6 | 242,951 | held |
| two meta disks 10 s old | 1 | 51,542 | held: the cluster stopped, and with the right folders back had lost nothing |
| all meta disks 10 s old | 1 | 48,218 | held, in the same way |
| all meta disks 1 s old | 1 | 29,532 | held, in the same way |
| two meta disks 0.1 s old, beside one that lagged | 1 | 30,761 | held, in the same way |
| all meta disks 10 s old, and no store had been told of those seconds | 1 | 48,048 | held, in the same way |
| all meta disks and three stores 10 s old, and the other stores late | 1 | 49,094 | held, in the same way |
| three stores of five empty | 1 | 68,767 | no wrong answer. One file could not be read, and the status and fsck said so |

The heavy load gave a verdict on 37 of the list's promises: 1 to 3, 18, 20, 25, 31, 42, 44, 45, 47, 48, 50, 53, 55 to 57, 61 to 63, 68, 70, 71, 74, 77, 81, 82, 85, 87, 89, 90, 103, 105, 107, 116, 118 and 119.
The general workload exercised all 32 of its own checks in each of the first four parts; those cover repacks, expiry, links, listings and orphans. The gaps are those of the run on 8d8e331, so this run says nothing of the known issues.

Twelve slow reads of a retired layout broke off during faults, which the check allows and does not judge. It does judge them where only meta nodes fail, and that had never been run by itself.
On e52a2e7, with seed 30551, it held: 70 faults, 325,889 appends saved, and no read broke.

### Files without any copy

With three stores of five empty, some slabs have no copy left, and the check passes over each file that it cannot read whole. So its "no wrong answer" did not cover those files, 383 of them in earlier runs.
A copy of the checker was made to hold every answer about them against their acknowledged appends. On 1beb101, with seed 97785, there were 256 such files among 384, and 71,189 appends saved.

| request, at both doors unless it says otherwise | right | 503 | wrong, short, or 404 |
|---|--:|--:|--:|
| `HEAD`, in the HTTP API | 256 | 0 | 0 |
| the whole file | 20 | 492 | 0 |
| the range of one acknowledged append | 1,529 | 7 | 0 |
| reads and follows during the load | 4,580 | | 0 |

Each 503 took 20 to 30 s. Ten files came whole at both doors after the check's own reads had failed. Another 105 reads during the load covered an append in doubt, and could not be compared.

### `faultload` on one machine

On dafc978, with seed 112232, the same 24 nodes and the same 18 faults as on 0742b95, at a load average of 135 to 430. **It passed:** in 270,633 operations, the 37 promises other than `full cluster` were exercised, and held.
No power was cut, no clock set and no disk filled.

## More drills

| drill | on 0742b95 | bug |
|---|---|---|
| copies that cannot be opened | **failed**: the store did not start | `one-bad-file-stops-store`, and behind it `unopenable-copy-never-replaced` |
| stores without their disks | **failed** twice: an old file was lost | `unmounted-store-disks-lose-old-data` |
| meta disks that go back by a moment, and machines by seconds | **failed**: 48 of 48 files were gone, and the status said healthy | `recent-meta-backup-loses-writes` |
| machines that go back by a moment as the gateways restart | passed, since a store had heard in time. It **failed** on 1beb101, with 48 of 48 files gone | the same |
| a recovery from old folders | **failed**: the revoked key was let in | `recover-revives-revoked-access` |
| a recovery on current folders | passed | none: nothing had checked that promise under load |
| rotations under load | **failed**: one key's append was taken for another's | `cluster-keys-share-idempotency-keys` |
| shards that stay down | **failed**: 41 of 99 files of running shards could not be read. On 1beb101, 57 of 105 | `stopped-shard-blocks-other-shards-files` |
| names, headers and conditions | **failed**: a bare plus was taken for a space | `plus-in-a-query-means-space` |

The first draft of the drill without disks had six stores, and passed once on 0742b95, since a repack's copies often land on the one real disk; a second run was broken off. It now has eight.
A drill of a rotation beside a gateway that is cut off was dropped. It passed on both commits, because it gave the command less time than that takes, and `test/lifecycle` has the case.

The seven drills that carry no mark passed every time: once on 1beb101, four times on 060d79d, three times on dafc978 with all seven on two cores of the busy machine, and once on e52a2e7. Each takes 10 to 40 s, beside the long trials.
All seven passed again on e7a6dfe, ab74598 and 527e738. On 527e738 the other two had their fixes, and they lost their marks: each passed four times or more, and twice on two cores.

## Shorter checks as the fixes came

Each ran once, at a load average of 150 to 250. None takes the place of the whole check, which has not run since 1beb101.

| commit | run | result |
|---|---|---|
| e7a6dfe | all of `test/faults` | passed, in 682 s. That is the time of the wide trial; the drills had ended after 200 s. The two long trials made 52,430 and 223,148 operations |
| e7a6dfe | the check with three replicas, three minutes, seed 71903 | held: 69 faults, 1,042,861 appends saved |
| ab74598 | the same for two minutes, seed 58214 | held: 9 faults, 504,223 appends saved. The faults were few, since repair took a minute after all nodes were killed |
| ab74598 | five meta nodes, with drains, changes of replicas and rot, seed 58214 | held: 47 faults, 515,176 appends saved |

## `make test-long` on e0bb6b7

The code's author ran it, at a load average of up to 250. **Four tests failed.**

| test | why |
|---|---|
| `TestUnreadAnswersWithRulesAreCharged` | a regression of the fix for [one-key-takes-all-rules](bugs/one-key-takes-all-rules.md), mended in edf7d7a |
| `TestStrangersCannotUseUpANodesFileDescriptors` | [idle-flood-closes-a-scrape](bugs/idle-flood-closes-a-scrape.md), mended in 177db96 |
| `TestALongPipelinedUploadKeepsItsTail/6000` | its sending outlasted the three minutes. Alone, at a load of 200, it took 72 s. Starvation is likely, and not shown |
| `TestReshaping`, seed 11 | [simulation-storms](bugs/simulation-storms.md) |

The fixes have also made that upload slower. Someone else ran it twice on two commits side by side, at a load of about 100: it took 40 and 37 s on 389eabe, and 85 and 55 s on 177db96.
That fits [what each write now costs](cost-of-the-fixes.md#telling-the-stores-and-macs). The test has since been [replaced](replaced-tests.md#testalongpipelineduploadkeepsitstail).

## The check of the promises on 177db96

Someone who had not written the code ran it with the new seed 47364 and 24 GB for the disks, at a load average of 50 to 220. **The run failed:** the checker called promises 74 and 103 broken
in the part with long faults. The cause is [in the checker](#eleven-minutes-without-a-meta-node), and neither promise was found broken. The other ten parts held, and nothing acknowledged was lost while a copy was left.

| part | faults | appends saved | verdict |
|---|--:|--:|---|
| three replicas | 112 | 2,433,031 | held |
| long faults | 32 | 466,210 | **failed** 74 and 103. None lost, and the general workload's 32 checks passed |
| long faults again, with the same seed and one line added to the checker | 25 | 574,938 | held |
| five replicas, nine stores in three racks | 67 | 1,092,888 | held |
| old and empty disks in turn | 12 | 151,987 | held |
| two meta disks 10 s old | 1 | 57,567 | held: the cluster stopped, and with the right folders back had lost nothing |
| all meta disks 10 s old | 1 | 51,117 | held, in the same way |
| all meta disks 1 s old | 1 | 28,198 | held, in the same way |
| two meta disks 0.1 s old, beside one that lagged | 1 | 36,389 | held, in the same way |
| all meta disks 10 s old, which could not call the stores in those seconds | 1 | 50,401 | held, in the same way |
| all meta disks and three stores 10 s old, and the other stores late | 1 | 50,391 | held, in the same way |
| three stores of five empty | 1 | 72,620 | no wrong answer. Seven slabs had no copy left, so 125 files could not be read, and the status and fsck said so |

The last seven rows are from runs of those parts by themselves, with the same seed, while the long faults stood still. They then ran again in their turn, and held again.
That time the three empty stores left 373 files unreadable, with no wrong answer from the others.

### Eleven minutes without a meta node

As the groups went from three replicas to five, a full disk ended meta-3, and meta-2 and meta-5 were restarted. Ten groups of 17 then waited for meta-3, the root group among them, and the status said so.
That is [as documented](../docs/guarantees.md#what-it-takes-to-keep-serving). The metrics showed that none of the ten had reached five replicas: each had three on living nodes, one of them on meta-2.
The three groups with four living replicas served. The checker sent its next order for eleven minutes, and did not start meta-3 meanwhile. Once it did, the groups went on within two seconds.

The checker expects no outage that long:

- **74.** It runs `quarry tail -f --retry-for 5m`, which gave up as it was told to, with exit code 6 and a message. Whether the 500,050 bytes that it had printed were right was not judged.
  The other 15,677 cases of that promise passed.
- **103.** It demands exit code 0 of `quarry append`. With `--split`, that waited out the outage, named five lines as perhaps stored twice, and exited with 7. Promise 105 allows that, and it is
  the recorded [cost of a fix](bugs/shipper-takes-others-bytes-for-its-own.md): on 0742b95 a file's only writer was promised each line exactly once. The checker then did not compare those twelve files.
  The pipe into one file stored each line exactly once through the same outage.

The added line starts any node that has ended between two attempts at an order. The limits, the load and the verdicts are as they were. That run had no such outage, so it says nothing of one.

## New seeds and the original reproductions on a67ae2c

- 1,000 new seeds of each of the three simulations, from 12000001: passed.
- 2,000 more of `TestReshaping`, from 12100001: two FAILED. 12100855 is [a storm](bugs/simulation-storms.md), which is open. 12101991 was [the checker's mistake](replaced-tests.md#the-simulations-contested-repack).
- `make race` on e0bb6b7, on a starved machine: FAILED `TestALongPipelinedUploadKeepsItsTail/6000` again, whose limit was then [replaced](replaced-tests.md). All else passed, as did `make test-tools` and `make models`.
- The review's own reproductions: 122 of 123 pass. `restart-waits-for-dead-stores` still shows.

## The CI and the check on 51acaee

`.ci/run` passed in a fresh clone, in 29 minutes.

Someone who had not written the code ran the check, unchanged, once, with the new seed 634. **All eleven parts held,** and no file was lost or unreadable.
The part with disks in turn got through only one of its two episodes.

A second reader accepted [the line that was added](#eleven-minutes-without-a-meta-node) to a private copy of the checker for the second run of seed 47364: it starts only nodes that have ended, and changes no limit, load or verdict.

## The check of the promises on dd4d159

dd4d159 is 51acaee with the protocol's number raised. Someone who had not written the code ran the check once, with the new seed 213032 and 24 GB for the disks, at a load average of up to 500.
**All eleven parts held,** and no file was lost or unreadable.

| part | faults | appends saved | verdict |
|---|--:|--:|---|
| three replicas | 106 | 2,538,332 | held |
| long faults | 24 | 729,640 | held |
| five replicas, nine stores in three racks | 54 | 504,171 | held |
| old and empty disks in turn | 6 | 120,883 | held, but only one episode fitted. On a7fc72b each then ran by itself, and held |
| the six parts with old meta disks | 1 each | 32,330 to 54,402 | held: the cluster stopped, and with the right folders back had lost nothing |
| three stores of five empty | 1 | 68,494 | held. No slab was left without a copy, so this says nothing of such slabs |

`faultload` ran on the same commit, with seed 84648 and the same 24 nodes and 18 faults as before, at a load average of 300 to 500. **It passed:** in 163,985 operations, the 37 promises other than `full cluster` were exercised, and held.

All of `test/faults` passed on a7fc72b, in 694 s. The drills had ended after about 320 s.

### What neither had tried

These ran on real processes. All but those marked *quiet* had the drills' light load beside them, and their record was judged as a drill's is. The first three are now drills.

| promises | steps | commit | result |
|---|---|---|---|
| 26, 41 | users fill three stores, another program takes the last byte of one, and all nodes restart | dd4d159 | passed. **Failed** on 0742b95, still full after ten minutes: `full-store-never-deletes-again`. A first draft without that last byte passed on both |
| 20, 21, 115 | meta nodes start on a backup of the stopped machines, on empty folders, and on those as founders | dd4d159 | passed, as on 0742b95 |
| 94 to 96, 103, 104 | a `Producer`, `AppendAll` and `quarry append` give up after 200 ms, in a storm | dd4d159 | passed, as on 0742b95. It fails if the client is made to hide its doubt |
| 41 | logs fill three stores, or seven in stripes, until no write has been taken for 70 s. Then two storms, a restart of all and an empty disk, and half of the logs are deleted | dd4d159 | passed: an eighth of what they had held could be written again within a minute. A first run ended on a mistake in its own steps |
| 25, 27 | two meta nodes of five stay down, all gateways and stores restart, and two stores lose their disks in turn; three such pairs | dd4d159 | passed: each file of a running shard could be read throughout, and writes went on |
| 110 | seven `quarry node` commands are each killed up to twelve times, at random moments, and run again | dd4d159 | passed |
| 111 | three meta nodes of five die, 100 s apart | dd4d159 | passed: the replicas moved off the first two, and every shard took writes |
| 29 | a rack of three is lost, with one store of three | dd4d159 | every file could be read, and writes got 503 ([below](#the-promises-that-fixes-were-said-to-narrow)). In a first run some reads went to that rack's gateway |
| 57, 58 | eight playlists are put as ffmpeg does, up to 100 times a second, through storms, pauses and a cut of 35 s | fd89129 | none went back. The run **failed** its last look, 30 s after the last put, when two were still behind. A second, which watched them, saw them catch up in order at about 60 puts a second, and passed |
| 97, 105 | twelve pipes into `quarry append` while all meta nodes and a gateway are paused for twelve minutes; *quiet* | fd89129 | passed: each line was stored exactly once. Eight named some as perhaps stored twice, and exited with 7 |
| 13, 61 | the three drills of abandoned requests, with `-freeze 16m` | fd89129 | passed |
| 23 | three stores of six are down for six minutes, and two more for the backup of the meta machines. The other four take a write, and the backup starts beside those two; *quiet* | dd4d159 | **failed**: the saved file got 404. 0742b95 waits instead, and so does fd89129, which has [the fix](bugs/restart-waits-for-dead-stores.md). A first draft let the two stores hear of later changes, and they stopped the backup |

The first runs of the playlists, the pipes and the long freeze were void: the shell that had started each ended during a pause, and the paused nodes died with it.
The three new drills passed three times on fd89129, and three times on a7fc72b, twice of those on two cores. They take 30 to 90 s each, beside the long trials.

The promises that were still left have since been [tried too](#the-rest-of-the-promises-on-dc6b631).

### The promises that fixes were said to narrow

| promise | is its wording broken? |
|---|---|
| 13, 57 | No. An abandoned request that would undo a later one is now refused, and 57 allows a refusal. What remains of 13 is in the known issues |
| 23 | **It was,** as shown above, and aba0655 mends that case. With all three of the stores that counted, and none of the three excused, old machines still start. That is open, under `recent-meta-backup-loses-writes` |
| 25, 27 | No. A shard that runs has two meta nodes up, or the root group has one replica. A node that reaches only one of them is cut off, which may cost time |
| 29 | Yes, if the other racks have fewer than three stores, as on 0742b95. Promises 17 and 26 forbid a write on two, so no fix can keep them all |
| 41 | Not in any run |
| 67 | **Yes,** beyond the first 64 GiB of one body: `long-body-makes-small-reads-large`, which is open. This was found by reading |
| 89 | Yes, for the seven fields in which tools describe the old content, which a change of the content drops. Keeping them was itself [the bug](bugs/stale-metadata-hides-an-overwrite.md), by which `rclone move` lost data, so it is no known issue. All other metadata stays |

## The check of the promises on a12e10b

It ran once more, in the same way, with the new seed 172324. **All eleven parts held,** and nothing was lost while a copy was left. It came before the later changes to reads after a rollback (fe81cf3) and to the clocks (538fa07, d3fea05).

| part | faults | appends saved | verdict |
|---|--:|--:|---|
| three replicas | 73 | 1,128,841 | held |
| long faults | 44 | 716,868 | held |
| five replicas, nine stores in three racks | 66 | 1,280,114 | held |
| old and empty disks in turn | 6 | 127,883 | held; again only one episode fitted |
| the six parts with old meta disks | 1 each | 31,172 to 56,715 | held: the cluster stopped, and with the right folders back had lost nothing |
| three stores of five empty | 1 | 72,209 | no wrong answer. 335 files could not be read, which the check does not judge; the status was not healthy, and fsck missed 1,041 chunks |
| 105 | No. More cases now end in "perhaps stored twice" and exit code 7, which the promise allows |

### The simulation's long outages, and its planted bugs

`TestOutages` found no lost data and no wrong answer. Each failure was the new test's own, and the test was mended. A run that was stopped early is counted by its highest failing seed.

| seeds | from | result |
|---|---|---|
| 40 | 13400000 | 30 FAILED on the first draft: a client slept for ever, and the check misread the status's words for a dead disk |
| 64 | 13400000 | passed |
| about 200 | 13401000 | 9 FAILED. In six, repacks waited for the operator's word on three new disks, as the runbook says they may; the simulated operator now gives it. Two were [a frozen node's backlog](replaced-tests.md). One history was too tangled to check in five minutes, and passed when it was checked again |
| 156 | 13402000 | 1 FAILED, as too tangled; it was not checked again. Clients now leave fewer changes open during a lull |
| 240, on 7e98c07 | 13403000 | 1 FAILED: two faults set the speed of one simulated disk, and the simulator panicked |

Two more runs, from 13400064 and 13404000, were stopped early without a failure.

All 42 planted bugs were caught, one of them only after it was [planted anew](replaced-tests.md#the-planted-bug-an-old-disk-trusted). "Parity taken for data" took 555 seeds.
Four are new: they undo the fixes for late requests, abandoned requests, dead disks and long uploads, and `TestOutages` catches each within 30 seeds. It was not run on 0742b95 itself.

## The rest of the promises on dc6b631

Someone who had written none of the code tried these with one-off scripts. Each node was a process, and clients spoke HTTPS. Calls between nodes were made by a client of its own, with copied certificates.
Trials marked *load* had two to twelve writers beside them, and each of their lines was then in its file exactly once. The machine was shared, with a load average of 200 to 450, so times are upper bounds.
Three promises were broken, and are mended. No trial lost data, gave a wrong answer or let anyone in.

| promises | sent | got | verdict |
|---|---|---|---|
| 24 | *load*. Each meta node, a gateway and a store restart in time namespaces, their counters between 20,000 s back and 10⁸ s ahead; then a meta node dies. 64 files live 3 s | each was last seen within 30 ms before its expiry, and gone within 32 ms after | held. **A jump of the time of day, or of a running node's counter, cannot be tried** on one machine: a time namespace makes neither |
| 32 | two meta nodes of five die, and stop four shards of eight. Two stores of six die 110 s apart, then two more at once. 45 files of the running shards are staged, uploaded or repacked. Again with a writing gateway dead | all 45 were read rightly after each loss | held, twice. Two earlier runs, in which only one more store died, also held. One was void: two clusters were given one folder |
| 34 | *load*. The meta node that leads most is killed four times, and frozen four times | longest append 0.12 to 0.24 s, and 0.58 to 0.64 s | held |
| 34 | *load*. A store in use is killed or frozen, eight times | 0.08 and 0.14 s. The other six took 0.21 to 3.4 s, on a busy disk: just before the fault the longest took 0.07 to 1.0 s | the aim of 200 ms was **met only twice**; this machine cannot tell why |
| 35, 36 | one key opens 9,000 follows, and then another 2,400 | 8,601 and 1,720, which are 70 % and 14 %; the rest got 429 with `Retry-After`. The operator got the status and revoked a key | held. S3's `SlowDown` was not tried |
| 36, 37 | all twelve attacks for 6 s each, with their usual numbers of clients, on six shared cores | no request of the other key or the operator failed. The gateway took at most 1,355 MiB, and any other node 351 | held. Ten attacks **missed** the benchmark's p99 of 100 ms, with up to 7.5 s, which these promises do not cover |
| 39 | 200 clients make files in batches in one shard, whose meta nodes are paused 95 % of the time | 115,500 appends succeeded and 438,500 got 429; exactly the former exist | held |
| 43 | each role starts with each `FORMAT` file older, newer, another cluster's or another node's, on another's folder, and with an older or newer identity. Also a newer `cluster.json`, and a folder that 51acaee wrote | all were refused; the 44 folders that were compared were untouched | held |
| 43 | four nodes start on another's folder whose top `FORMAT` has been deleted | three refused it, and the repacker, which uses no subfolder, ran. No file changed, but each added its own `FORMAT` | **broken**: [fixed](bugs/stranger-marks-an-unmarked-folder.md) later |
| 83 | *load*. A put under 19 host names | 11 went to the right bucket, 6 got 400 `InvalidURI`, and 2 named no bucket that exists | held |
| 86 | *load*. 420 requests with unsupported parameters, headers and elements | 376 got 501. Most others were heeded, or described a body that was not there. Two checksum headers were ignored | **broken**: [fixed](bugs/s3-ignores-checksum-headers.md) |
| 93 | *load*, a meta node killed. Copies onto itself and onto a link, with new metadata, checksum or class | the same bytes, chunk, expiry and `Last-Modified` | held |
| 98 | 1,000 appends at once to a stand-in that answers 429 with `Retry-After: 2`, at once or after 1.2 s; `RetryFor` is 10 s | no repeat within 2 s, at most 256 at a time, and all ended in `ErrOverloaded` after 7 to 13 s | held. But with prompt refusals one second had 656 repeats, where docs/go-client.md says 256: [fixed](bugs/repeats-exceed-their-rate.md) later |
| 99 | eight writers; each of two gateways is paused in turn, in two runs | most left after 1.5 s, but some after 4.5 s or more. The gateway was used again afterwards | **broken**: [fixed](bugs/frozen-gateway-keeps-a-request.md). With the fix, four pauses cost at most 1.6 s. Two more fell into a stall of the disk, when any append took a second |
| 100, 101 | 44 commands, among them 16 on a bucket's bare name, and 8 while all meta nodes are paused | the listed codes, 0 to 9. Nothing changed on 2. Five writes exited with 7; three of the four on files landed later | held |
| 106 | SIGINT with a store paused; a start with other flags; SIGTERM | no node was left, the same cluster came back, and `clients.json` had neither secret | held |
| 120 | *load*, a store killed. A key for one bucket tries 20 requests on a link to another's file, and guesses its size and ETag. Four keys use one idempotency key | 403 for all but one that was malformed; right and wrong guesses got the same 412; each key's write landed once | held |
| 122 | *load*. No certificate, TLS 1.2, a self-signed one, one signed by a store; heartbeats and Raft pages in another's name; a store's certificate at another's address; plain HTTP | all refused; the impostor was dialled 132 times and sent no byte | held |
| 123 | *load*. Every call with each role's certificate, and every command and query with a store's, a repacker's and a gateway's; two commands in one | nothing beyond the table in security.md | held. In a first run the shards' commands were malformed, so that part was void |
| 124 | *load*. A gateway and a store are removed and a meta node revived, with a connection open to every node; then all are killed and restarted | all refused within a second of the first, and one node of each role from its first answer after the restart | held, twice |
| 125 | *load*. Versions 0, 3 and 5; a store of 51acaee; an unknown command; a snapshot with an unknown field; 26,000 random messages from a store, a repacker and a gateway | refused, and the status named the store; the replica halted and started again unharmed; no other node ended | held |

One run of the client's tests **failed** during that stall of the disk: `TestAppendsSpreadOverTheGatewaysAndLeaveAFrozenOne` has three minutes for some hundreds of appends in a row, and ran out of them at its second pause.
It passed afterwards, with and without the race detector. To see whether the fix for frozen gateways was the cause, builds with and without it ran side by side on two cores, with six busy loops.
With it, eight runs took 49 to 57 s; without it, eight took 47 to 69 s. Then the whole machine stalled again, and runs took 182 and 223 s with it, and 208 and 217 s without, start and cleanup included. Those passed, and so did one more with it.
As the load average rose towards 600, with long waits for the disk, two runs with the fix and two without **failed** by running out of the three minutes. So the fix is not the cause. The test is unchanged, and can fail on such a machine.

An independent review then ran these, and [changed the test](replaced-tests.md#the-review-of-testoutages-and-of-that-planted-bug):

- 150 new seeds from 13900000 on 483acfb, which has the later changes to the clocks and to rollbacks: passed.
- Seed 13402087 again, on the code of that run. It is still too tangled for the whole search, and the narrower search shows that it is linearizable.
- 150 from 13901000, with the whole load back: 149 passed. 13901130 FAILED, as it never ended: the test waited for a gateway that it kept down itself. It passes now.
- The twelve default seeds gave the same traces twice. Their slowest history was checked in 0.6 s, at a load average of about 300.

## The check of the promises on 8169728

Someone who had written none of the code ran the check once, with the new seed 958693 and 24 GB for the disks, at a load average of about 40 to 200.
**All eleven parts held.** Together they judge 37 of the 126 promises by number, beside the general workload's own list.

| part | faults | appends saved | verdict |
|---|--:|--:|---|
| three replicas | 86 | 2,815,303 | held |
| long faults | 53 | 586,437 | held |
| five replicas, nine stores in three racks | 67 | 1,812,418 | held |
| old and empty disks in turn | 12 | 142,866 | held; both episodes fitted |
| the six parts with old meta disks | 1 each | 26,843 to 54,576 | held: the cluster stopped and said why, and with the right folders back had lost nothing |
| three stores of five empty | 1 | 69,584 | no wrong answer. 378 files of 384 could not be read, which the check does not judge; the status named 15 slabs without a copy, and fsck missed 4,042 chunks |

The reports and histories were also read for what the check allows without judging:

- Eleven slow reads of a retired layout broke off. In each case the read's own gateway was killed or lost its power meanwhile, so promise 8 held.
- With three replicas, the status once named four slabs with no copy within reach, just after two spoiled stores and five splits of the network. It was healthy 35 s later, and every file was read back.
- Writes stopped for at most 5.6 s, except for 58 s in the long faults, where all meta nodes are down for about that long.

`faultload` then ran once on the same commit, with the new seed 18538 and the same 24 nodes and 18 faults as before, at a load average of 26 to 187.
**It passed:** in 265,217 operations, the 37 promises other than `full cluster` were exercised, and held. The cluster was healthy within 6 s of each fault's end.
Its two pauses that include a gateway had silences of 3.3 and 4.0 s, above the aim of 3 s. These came from the workload's clients, which wait 5 s at the paused gateway:
each waiting append was answered within 0.2 s of its last attempt, and from 1.5 s into either pause no successful attempt took more than 0.6 s.

Both runs came before 42ac175, which changes a text of the status.

## The CI, the reproductions, the runbook and new seeds, from dc6b631 to 21978a9

- `.ci/run` in a fresh clone of dc6b631, at a load average of about 250: **FAILED** `TestALongPipelinedUploadKeepsItsTail/6000`, where one MiB took over a minute. That was during the stall of the disk
  which the trials above met too, when any append took a second. The rest of `make test-long` passed, as did the tests with other programs and that of memory.
- `make race` on ea7613c, at a load average of up to 640, was stopped halfway. Until then it **FAILED** two tests of the client, which led to [a fix](bugs/frozen-gateway-keeps-a-request.md),
  and five scripts of `cli` and `TestEachKeyCanDoWhatItMayAndNothingElse`. In those the root group did not answer in time, and the commands said so.
- `.ci/run` in a fresh clone of 8169728, beside the check: passed, in 34 minutes. The marked test of the storms did not show, and has two more seeds now.
- The 123 original reproductions on f0aec0f, beside that CI: 119 passed. restart-waits-for-dead-stores still shows. **healthy-too-early showed again,** and is [fixed](bugs/healthy-too-early.md) in 21978a9.
- The other two could not run. short-pause-undoes-rclones-writes passed when it ran alone. In last-revived-founder-cannot-find-its-cluster a control did not come back, and that run keeps no logs.
  It shares its ports with the CI's clusters, so a restarted node may have found its port taken. In 29 runs of that control with logs, 16 came back. The other 13 never started,
  and the five of those that were looked at had found their ports taken by the runs beside them. Two more runs of the reproduction did not start while those runs' nodes were left. Once they were gone it passed.
- New seeds from 14100000 on f0aec0f: 1,000 of `TestSeeds`, 700 of `TestWrongMetadata` and 150 of `TestOutages` passed. Of 700 of `TestReshaping` two **FAILED** as [storms](bugs/simulation-storms.md): 14100216 and 14100597.
- `make demo` and the runbook, in fresh clones of dd4d159 and f0aec0f, with twelve nodes or more, HTTPS and a writer: all went as written, and no acknowledged line was lost or doubled, apart from those that `quarry recover` gives up.
  That covered adding, draining, replacing and removing nodes, five replicas and back, the rotations, a lost `cluster.json`, a stolen gateway, a rolling restart, killing all nodes, lost disks, a revival, old folders and a recovery.
  It left out systemd, `excluded-stores`, and unmounted, sick and full disks.

## The check, the testers and the CI on b2cc4e2

A run of `.ci/run` on b2cc4e2 was cut short by a restart of its machine, and has no result.

**The check, seed 301532: all 11 parts held,** with 187 faults and 5.1 million appends. Six of its seven rollbacks held by stopping until the right folders were back. It restores no identities, and does not judge the
files that three empty stores make unreadable. `faultload` with seed 770153 and 24 nodes on one machine **passed:** 38 promises held in 188,340 operations.

Five testers who had not written the code then tried to break it on real processes, each with a checker of their own. What they found is in [bugs](bugs), under "Found by".

| part | runs under kills, pauses, cuts and disk faults | finds |
|---|---|---|
| every promise | eight, with 1.8 million operations. One failed on its own checker, and five showed the self-copy's checksum | two in S3. Five known issues were shown again. Promises 24, 39, 98, 123 and 125 were not reached |
| the core | about 250,000 operations, with right answers. In two runs the backlog stuck after three new disks | a paused writer's lost copies, a cluster that stayed full, and that backlog |
| the clients | 1.1 million operations of the Go client, 2,300 commands and 2,400 abandoned requests. One run on a saturated disk timed out, and 13 mismatches were put down to rclone | a cut upload that undid a later write, a false end of file, lost last lines, and four refusals |
| the operator's tools | 70,000 operations, over 40 recoveries, and upgrades from both earlier versions | a recovery that revived access, and four about disks, racks and new hosts |
| the latest fixes | outages and drains, with 6,000 writes | old files lost to wrong folders, a false `healthy`, and a removed gateway's return |

Not explained: one write at the edge of a recovered span gave 404, which its tester took for the checker's boundary. One run ended on a refused put whose status was not kept.

`.ci/run` on b2cc4e2 ran beside all that, at a load average of 500 and with the one disk saturated. It **FAILED** in `make test-long`, and was stopped. Four tests of the client and the script `rules_together`
got timeouts, or "may or may not have happened" from an update of rules whose first attempt had timed out. None got a wrong answer, and all five had passed in `make test` three minutes before.

## The fixes for those finds, from adc4990 on

Each fix went to a new tester. They found that the fix of the order of requests had caused four bugs, and that six other fixes were incomplete or had side effects. The entries of those bugs say what was mended.

- The stages of the CI on 9ce1dcd, under load: `make test-long` **FAILED** a new test that depended on the descriptors which its neighbours had left open, and seed 15 of `TestSeeds` as a [storm](bugs/simulation-storms.md).
- Seeds 15 and 27 **FAILED** as storms on several commits, and so did the new seeds 15500510, 15800142 and 15800168.
- About a dozen seeds of `TestReshaping` **FAILED** once drains and the status minded a rack's majority, until [its operator did too](replaced-tests.md). Then 700 new seeds from 16100000 passed.
- `TestTheLastFounderThatIsRevivedElsewhereFindsItsCluster` **FAILED** once beside the testers' clusters: `quarry node revive` ended without any output. The cause was not found, and six more runs did not show it.
- `TestAllMetaNodesOfALargeClusterTellTheSameNineStores` passes with its seed, and fails with 7 of 60 others: at the founding a tenth store may stand in for a slow one, as documented.
- The check's part with disks in turn held on bf0127b, with seeds 17730421 and 19204417.

## The last fixes, on f7f8d57 and bbaea58

- `.ci/run` on f7f8d57 **FAILED** in `make test-long`. Four drills could not move folders, as the run had been given two temporary folders on different file systems by mistake.
  `TestAFullClusterOfLogsInLongSlabsMakesRoomAfterRestarts` got 507 while it wrote its logs, before any fault. Its meta nodes ran in memory then, so the writes may have outrun the reclaiming of what was repacked.
  That is not shown: six more runs of it passed, two of them in memory, and two on b2cc4e2.
- **The check on bbaea58, seed 640217: all 11 parts held,** with 220 faults and about five million appends. With three stores of five empty, 379 files could not be read, which it does not judge.
- `faultload` on bbaea58, seed 583311, with 24 nodes and 131 faults, **FAILED:** `quarry node remove` of the lost store did not end. That was [a regression](bugs/repair-leaves-old-files-to-wrong-folders.md), which the next commit of the product mends.
- New seeds from 27100000 on bbaea58 all passed: 1,200 of `TestSeeds`, 700 each of `TestReshaping` and `TestWrongMetadata`, and 100 of `TestOutages`.
- Of the 123 original reproductions on bbaea58, 120 passed, and restart-waits-for-dead-stores still shows. The two longest had not ended when this was written.

Those two passed too. The failed `faultload` also broke "heals" and "no orphans", by the deadline that the stuck removal made it miss. It lost nothing, and had no wrong answer.

## 2d9e483

- **The check, seed 815442: all 11 parts held,** with 234 faults.
- `faultload`, seed 583311 again, passed. It met other faults, with only one emptied store, so it says nothing about the mend.
- `.ci/run` ran beside both, at a load average of over 200, and **FAILED** two tests in `make test-long`. `TestALongPipelinedUploadKeepsItsTail/6000` took over a minute for one MiB.
  In `TestPromisesHoldWhileTheClusterChanges`, a link and a rename of contended names waited out a dead rack ("keeps serving"). Both tests have failed on starved machines before.
  For the second, the new barriers were suspected, and [later ruled out](bugs/contended-renames-wait-out-a-dead-rack.md), where seven more runs are listed.

## ccc43f8

- `make lint`, `make race` and the default seeds of `TestSeeds` and `TestReshaping` passed. So did one more run of each of the two tests that had failed on 2d9e483, which does not show their cause.
- The whole of `.ci/run` passed on a quiet machine, in 27 minutes.

## More testers, from e3ffada on

e3ffada has the product of ccc43f8.

- **The check, seed 1059409698: all 11 parts held,** with 220 faults and 4.85 million appends. With three stores of five empty, 380 files could not be read, which it does not judge.
- `faultload`, seed 768206, with 24 nodes and 20 faults, passed. Its slowest append took 12.2 s, with a rack cut off; that was not traced.
- A tester's own checker explained all of 1,959 histories with about 4.1 million operations, under kills, pauses, cuts, bad disks, drains and stopped shards. It caught a planted bug.
  Two of its runs **FAILED** at first on an answer that is intended (404 for an S3 append to a missing object), and two lost a node to a signal from the tester's shell. One showed [a wrong status](bugs/cold-status-names-an-unused-code.md).
  It could not judge about half of the promises. One more part of the check held, with seed 4101.
- Two more testers tried the clients and the operator's tools. `make demo` and the runbook's procedures worked as written, but for their finds. The systemd unit, full or stalled disks and the loss of a rack were not walked.
- Each fix then went to a new tester. They found more bugs, and fourteen of those had been caused by a fix. Each has an entry in [bugs](bugs).
- Of the 123 original reproductions on 292aff4, 122 passed. restart-waits-for-dead-stores still shows.
- Default seed 15 of `TestReshaping` **FAILED** as a storm on every commit from 9342948 to e835ad5. Two small savings followed. It passes with them because its history is another, and [that bug stays open](bugs/simulation-storms.md).
- `TestPromisesHoldWhileTheClusterChanges` passed three runs under load. With 30 to 240 ms added to each fsync, all four runs **FAILED**, three of them on "keeps serving".
  So slow commits are the likely cause of its earlier failures: a contended rename takes 10 to 50 in a row. No loop and no wait for the dead rack was found.
- Neither the check nor `test/faults` has delays on the network, wrong clocks, memory snapshots, wrong folders together with drains, pipelines or stolen certificates. The simulation, the packages' tests and the testers' scripts have those.

## The last commits

- `.ci/run` on 8eede47 passed, in 34 minutes, beside other work.
- **The check on 9658596, seed 986151: all 11 parts held,** with 243 faults and 4.36 million appends. Three small fixes to the gateway's answers and the command line came after it.
- `faultload` on 9658596, seed 829477, with 24 nodes and 20 faults, **FAILED** on "keeps serving", for one write of 4,363. Its other 36 promises held, and nothing was lost. It was not repeated.
  A delete began one second into a rack's cut of 21 s, and ended just after it. Two of the four gateways were in that rack, and clients could still reach them. Its third attempt went to one of those, and probably its first two did.
  Such a gateway holds a request until the client's own timeout, as the guarantees say. The other two answered 2,814 attempts within 0.9 s each. One forced repack timed out there, which was not traced.
- New seeds from 52000000 on f4f2700: 900 of `TestSeeds` and 700 of `TestWrongMetadata` passed. One of 500 of `TestReshaping` **FAILED**, and is [open](bugs/moving-root-takes-nodes-for-down.md).
- Of the 123 original reproductions on f4f2700, 122 passed. restart-waits-for-dead-stores still shows.
- `.ci/run` on 80d5cc1 passed in a fresh clone, in 26 minutes. Only documents have changed since.
- **The check on 80d5cc1, seed 56949: all 11 parts held,** with 254 faults and 5.87 million appends. With three stores of five empty, 364 files could not be read, which it does not judge.

## A tester of rules and lost bytes, from bd77124 on

The promises: no file expires by a rule that no longer says so, goes early or comes back; an own expiry stays; only `--existing` shortens a life; no chunk is short-lived;
no bytes are called lost that may return, and a certain loss is named at once; no removal gives up a last copy without `--accept-loss`.

**Under load.** 16 real processes shared three busy cores, on tmpfs. Two admins changed lifetimes of 4 s to never from the command line, while twelve clients wrote through both APIs
(puts, appends, batches, copies, uploads in parts), linked, renamed, repacked, moved to the cold tier and read, and fsck ran throughout. Nodes were paused and killed one at a time, and stores drained,
unmounted and rolled back. Each read's bytes, expiry or 404 was checked against the rules' history. With every fifth change hidden from it, that checker found thousands of wrong answers.
Links and renames stayed within their prefix.

| seed | product | faults | changes of rules | files | reads | result |
|---|---|---|---|---|---|---|
| 7101 | bd77124 | 4 | 329 | 5,564 | 31,058 | no wrong answer, but the run **FAILED**: a paused meta node died as the tester's shell ended, and no fault followed |
| 7102 | with 9743ef1's fix | 36 | 418 | 9,161 | 51,523 | passed |
| 7103 | 2521598 | 32 | 355 | 5,939 | 34,460 | passed |

**Scripts on real processes.**

- 37 checks on files of 01c5657 after kill -9, with awscli, boto3 and the command line. Four **FAILED** on bd77124, all on [files with several names](files-follow-rules.md#what-a-tester-found). All passed on 2bf317b.
- Three stores of seven ran on empty folders, or had theirs moved away while they ran. Nothing was called lost, and all bytes came back. The first try of the former ended on an error in the tester's script.
- Three stores of seven were killed. A plain removal waited. After `--accept-loss` the run **FAILED**, twice: reads [still waited and got 503](calling-bytes-lost.md). It passed on 2521598.

**Simulations.**

| product | first seed | passed | **FAILED** |
|---|---|---|---|
| bd77124 | 83100000 | 600 `TestSeeds`, 150 `TestWrongMetadata`, 30 `TestOutages`, 149 `TestReshaping`, 99 `TestGivenUpHistory` | `TestReshaping` 83100062, `TestGivenUpHistory` 83100051 |
| with 9743ef1's fix | 83200000 | 60 `TestSeeds` | a first run, on a mistake in the tester's change of the model |
| e90ee08 with 0a3235c | 83300000 | 300 `TestSeeds`, 99 `TestReshaping` | `TestReshaping` 83300077 |
| 2bf317b | 83400000 | 60 `TestGivenUpHistory`. The four planted bugs of rules were caught | |

- In 83100062 most of a panel was lost for good, and the simulated operator never named a new one. Once it did, the seed failed on a slow answer, which 6bf5065 has mended. With both changes the same seed passes on bd77124.
- In 83100051 a panel of five shrank to three. It kept a store that had been dead for 15 s, and dropped a sound one. So the next failure stopped a cluster with three stores of five alive.
  A panel that shrinks now keeps those that answer, and with that the same seed passes on bd77124.
- 83300077 exceeded the limit on steps by 73 of 120,000. It looks like [the open storms](bugs/simulation-storms.md), and was not traced.

## The gateways behind proxies, from e90ee08 on

A model that had not written the code ran these on four cores, at a load average of 180 to 760. Each went directly and through haproxy and nginx, with and without TLS, in both APIs.

- 600 writes of 15 kinds lay in a paused gateway while their names were put or deleted through another. None undid that. Appends still land, as documented, and so can create a deleted name anew.
- With TLS on the gateway too, the first run of 540 **FAILED** for 62. A second one, which showed all requests in the gateway's sockets and paused for 4.2 s at most, had none.
  A pause of 8 s **FAILED** for 32 of 120, all through haproxy. That is [mended](order-of-requests.md#two-gaps-that-a-tester-found), and then none did.
  One round of the first run failed through nginx. A starved nginx may have held those requests back, but that was not shown.
- 17 writers and four slow uploads of 24 MiB shared one name through two gateways. None of 4,592 requests was refused as late.
- Clients that close at once kept their order in 90 of 90 sequences directly, and through each proxy with the documented settings, unless haproxy ended TLS. It then passed only 43 of 150 requests to a mock.
  With the proxies' defaults, about half of the sequences went wrong.
- `TestWritesKeepTheirOrderIfTheirClientDoesNotWait` **FAILED** once, on a batch delete. That is mended too.
- The tests of 01c5657's Go client passed against these nodes, and so did its API tests, but for the new `Last-Modified` of links and renames. So did 39 calls of its command line.

## A tester's runs against the panels

The machine was busy with other work throughout, and the check reached only about 2,000 appends a second.

- **The check on c15d35c, seed 70171: all 11 parts held.** In one, with two meta disks 100 ms old, the cluster was not healthy 40 s after the right folders were back. No group was outdated and nothing was lost.
  A part that holds keeps no logs, so this was not traced. With seed 70172 that part was healthy in five seconds.
- **The check on e90ee08, seed 132393: all 11 parts held.** With three stores of five empty, 280 and 361 files could not be read in the two runs, which it does not judge.
- New seeds from 7017100 on c15d35c passed: 200 of `TestSeeds`, 40 of `TestOutages`, and 100 of each other simulation.
- 500 random stories put meta machines or their memory back while stores stopped, returned and were drained. None denied a write or a bucket.
  One **FAILED** to restart on the right folders, as a backup that lacked nothing acknowledged had started. The guarantees now state that case.
- 190 random stories with four single faults each (a rack or a minority of the panel; killed, paused, cut off, hung, failing or old), as the cluster grew unevenly, had no failed request.
- The first drafts of those two **FAILED** in 7 and 10 stories of 40. The first put a third meta node back by mistake, and did not run the recovery that is documented after snapshots of memory.
  The second struck half of two different panels in four stories. In six it flagged requests of 0.9 to 1.9 s; the three that were read had struck a meta node too. Its later runs allowed 2 s.
- 40 partial recoveries under links and renames left no file nameless. In 40 stories with one clock suspended or set while another node came and went, no file expired early or was served late.
- On real processes these worked: three to six stores, a slow founding, reads and new buckets with each of the racks of 4, 1 and 1 stores frozen, four of six stores dying in turn, a rolling restart, all stores full,
  two disks of three emptied, every founding store replaced, all stores on new addresses, a power cut, a recovery without most of the panel, and an upgrade with two stores of five down.
- **FAILED, and fixed:** `quarry node add` and `quarry node list` needed the panel.
- **FAILED, and fixed:** while the root group was down, `quarry bucket list` printed the gateway's old list.
- **FAILED, and improved:** with 0.6 s for each fsync on all stores, 10 requests failed and one took 28 s. Now none fails. At 1.2 s, 31 of 589 still do, where none did on 01c5657.
- **FAILED, and is a limit:** machines from before a recovery run beside the stores that it gave up, if all others are down, and deny a later write.
- **FAILED:** one planted bug of the simulation, which [was planted anew](replaced-tests.md).

## A tester of ingest and search, from 680912a6 on

A model that wrote neither ran scripts against twelve real processes, with their folders in memory.

**Under faults,** once on 680912a6 and once on abf0b018. Four shippers retried NDJSON and Loki's JSON through either gateway. Both gateways, a meta node and a store were killed in turn,
and both gateways and a meta node paused, for 4 s each. Both runs passed:

| promise | checked on |
|---|---|
| each acknowledged line is stored once, and `tail -F` prints it once | 118,521 and 157,991 lines |
| the same through a rotation every 15 lines | 449 and 713 lines |
| `quarry grep` repeats and misses none, also with `--since` and `--until` | 135 searches |
| so do pages through either gateway, beside appends and repacks | 78 searches |
| ingested lines read right, whole and in ranges, between overwrites, truncations and repacks | 324 rounds |
| cold files are searched whole with a store dead | all lines |

A third run, on 6a87d022 with all the fixes below, passed too: 153,528 lines, 649 rotated ones, 117 searches and 185 rounds.

**Without faults** these passed: odd templates, values and times; malformed records in each protocol's JSON; four kinds of key; a rule's lifetime; 600 followed files;
one key's search beside 100 stalled ones of another; and retries through a full cluster, which is now a test. Protobuf and the real shippers were not tried.

These **FAILED** on 680912a6:

| find | now |
|---|---|
| A search that resumed in a file whose name was gone dropped the rest of it, and ended with `done` | `file_changed`. 120 paged searches beside renames, truncations, appends and repacks then passed |
| Files from `pzstd`, and those named `.GZ`, `.gz.1` or `.zstd`, gave "no match" | decoded |
| So did a file in UTF-16 | an error that names it |
| 16 of 156 patterns and flags differed from GNU grep | Ten had `\<`, `\>` or `{,2}`, which the command refuses. Six come from RE2's classes, which know only ASCII, as the manual now says |
| `tail -F` printed a byte order mark, and never took up a plain file that had once been named `.gz` | mended |
| `tail -F` goes on printing a file that was moved out of its prefix | stated in the manual |
| Ingest stored a gzip body without a `Content-Encoding` as lines, and scraps of indented JSON as records | mended by 70fc5deb |

## Panels and the new order: one broken check, and CI

**The outside check with seed 4711 on 51f9e4d6 FAILED** one part of eleven, on a saturated machine. In `long-faults`, one of 932 appends whose clients had hung up was not carried out,
four seconds before the first fault. It was never acknowledged. The cause was not found.

| `.ci/run` in a fresh clone | result |
|---|---|
| e90ee082, starved | FAILED: a module's sums, a model's counterexample, a client test's timeout, two tests of order, a batch that got 429, two attacks, and rsyslog's order. One attack and one test of order showed real bugs, which are mended. `idle-follows` did not fail again |
| 6a87d022, all stages overlapping | FAILED: [three tests](replaced-tests.md#three-tests-that-failed-in-ci-on-6a87d022), `batch-flood`, and `TestPutsOverHTTPSOutliveTheirSenders`. That drill lost an unacknowledged put while no append got through for 12 s. Neither was traced further; the floods now run alone |
| 8b4d9619 | FAILED one test of order, which led to [a real bug](order-of-requests.md#a-batch-held-up-every-other-name) |
| 003f61da, beside the outside check | FAILED the same test, and was stopped. That test is now a known issue |
| aec9d121 | Passed every stage before the race detector, and was stopped there. That stage, the attacks and the memory test last passed on 8b4d9619 |

**The outside check with seed 113083140 held in all eleven parts** on 8b4d9619, run by a model that wrote none of the code. Only 7cf3d7e0 has changed the product since.

## Backups, folders, media and two rounds

A model that wrote none of the code ran these, on ten cores that other work kept saturated. No run was repeated or left out.

| the outside check | new in it | result |
|---|---|---|
| seed 73519 on 3e5861e6 | backups, versions, media, appends as rows | held in all eleven parts |
| seed 2904417 on 5b74f102 | the marks hold the frame, and the witnesses the tail | held in all eleven parts |
| seed 880231 on 19ab6ee6 | a bare majority elects, and reads wait only for their own file | held in all eleven parts |

The fourteen outside cases of earlier faults were all right on 3e5861e6. Tries by hand, on real processes, found three bugs. Each is mended with a test, and was tried again:

| found | mended by |
|---|---|
| `quarry sync` wrote through a hard link in the cluster. It overwrote the file's other names, also outside the prefix, exited with 0, and undid its own work in the next run | a98d0ce8 |
| A restore gave a bucket whose files had all expired its removed rule and public prefix back, without a word | d9fcf920 |
| `restore --overwrite` removed a linked name, and only then found that the backup's file had expired | d9fcf920 |

| tried, and right | how |
|---|---|
| public prefixes and shared URLs | escapes, links from other buckets, listing, search, layout, writes, S3, ingest templates, a bucket that is made anew, CORS. Follows beside an admin's, through five ways of leaving the prefix |
| export, import and `upgrade finish` | refused to every key but the cluster's admin |
| streams | six, with 396 followers, through ten kills and pauses and 15 s without any meta node. Every file was whole. That outage broke off 24 follows, each after a right beginning |
| backups | twice 45 s of rotations, links, puts and repacks, with one or two backups and a prune killed at random, and the place taken away. The last 14 points had only whole versions, and the newest came back with every attribute. Also a damaged pack, encryption, and a second Quarry as the place while nodes of both failed |
| `sync`, `put -r`, `get -r`, `rm -r` | 36 odd names, rotated and truncated logs, and 6,020 files while nodes were killed or paused. `sync --from` copied every attribute |

Left as they are: of the keys `a` and `a/b`, a race decides which `restore --to` leaves out, and `sync` wraps a file's time after the year 2262.
Not tried by hand: a real change of version, browsers and proxies.

## Vouching and the held frame

A model that wrote neither change reviewed both. No run was repeated or left out.

| run | result |
|---|---|
| `TestForgetfulMachine`, 120 seeds from 770001, on e34806e4 | none failed. Its stores never go back, so it could not find what follows |
| a script in which one machine goes back with its meta node and its store, on e34806e4 | **an acknowledged write was lost.** 92defd72 mends that: a bare majority [needs its whole panel](vouching.md) |
| that script with five replicas, two of whose machines go back, with the fix | **an acknowledged write was lost.** No vouching takes part. It is open |
| the same 120 seeds with the fix | none failed |
| `TestSeeds`, `TestGivenUpHistory` and `TestOutages`, 40 seeds each from 880001, on 92defd72 | none failed |

The held frame was only read, for crashes around both fsyncs, new segments, large frames, votes, replaced entries, full disks and older marks. That found no fault.
Moves of members and recoveries with a bare majority were only read too.

## A review of the tails, the seals and the early time check

A model that wrote none of that code read it, and wrote a test for each suspicion. Each of these failed before its fix.

| found | cause | test |
|---|---|---|
| A read showed a change of rules that the panel lacked | Every command but a change passed for an append to another file, as a missing change reads as an append. The steps of renames and links did too. Now only listed kinds let a read pass | `TestAReadShowsNoChangeOfRulesThatThePanelLacks`, `TestOnlyCommandsThatCannotTouchItsFileLeaveAReadUnaffected` |
| A removed meta node's key and one store stopped a shard even after that store was excluded | A forged seal moved the replicas to the last term. One seal now moves a term by 2^30 at most | `TestAForgedSealDoesNotUseUpAGroupsTerms` |
| A shard whose fork only the tails showed stopped rightly, but the status blamed the network | Each refused election doubled the next timeout, until the replicas lost contact. A refusal no longer counts as a timeout | `TestAForkThatOnlyTheTailsShowIsRecognizedThoughItsLogIsGone` |

The first form of the first fix failed `TestAReadWaitsForTheWritesToItsOwnFileAlone`, as reads then waited for `forget_transaction`. The fix was changed, and the test was not.

| code | `TestSeeds` | `TestLastMoment` | failures |
|---|---|---|---|
| 19ab6ee6 | 120 seeds from 880001 | 120 from 890001 | none, so the simulation misses all three |
| with the fixes | 100 from 881001 | 100 from 891001 | none |

Only read, and found right: torn and wrapped rings, full disks, large entries, changes of the panel, older folders, the tails' cipher and secret, and the time check.
No test resumes a leader from memory within one term, since the rig's snapshot of a machine restarts it. A store that is down when it leaves a panel may keep its last tail, and so its ring.

## A storm of repair scans

On 284ed258, seed 45 of `TestReshaping` **failed**: meta-2 made 26,061 steps for 202 requests, one over its budget. Each step was counted by its stack. There was no loop.
Two power cuts within five seconds left every open slab in doubt, and after the second meta-2 led all groups. Each store that came back began a new scan of each shard.
A scan visited its slabs store by store, and each visit asked every shard that may name them and committed fences there. Each such read costs a call to a quorum of the panel.

A scan now gathers the slabs of several stores, up to 256 or one page, for one visit (`TestAScanAsksAboutTheOpenSlabsOfAllStoresAtOnce`, which fails without that).
Any change gives a seed another history, so the change was switched on in the middle of the failing one:

| gathering from | meta-2's steps up to 28.36 s | its looks at what the shards hold, from 27.8 s | result |
|---|--:|--:|---|
| never | 26,061 | 51 | failed |
| 27.8 s, after the second cut | 24,516 | 9 | **failed** at 29.17 s |
| 23.9 s, after the first cut | 19,354 | 1 | passed, with over 70 % of a budget used |

The last row's history differs from 23.9 s on, so only the second compares like with like. A scan still reads one page for each store, and a run of power cuts can still come near the budget.
The limit, the workload and the seed are unchanged. `TestASilentShardLeavesNoOtherOpenSlabUnfenced` has a second case, as its few slabs now fit in one visit.

`TestPlantedBugs` failed too, as the line on which "a new leader ignores the tails" is planted had changed. The same bug is planted on the new line.

## The long cluster tests on an overloaded machine

`make test-long-clusters` on 284ed258 failed four tests. In each the test was wrong, and was [replaced](replaced-tests.md#the-idle-ring-and-the-upgraded-repacker). The product is unchanged.

| test | what failed | cause |
|---|---|---|
| `TestRecoverGoesOnFromOldMetadata`, `TestOldMetadataTouchesNothingAndTheRightFoldersBringAllBack`, `TestMetaNodesThatAreFoundedAgainTouchNothing` | The stores' files differed after the standstill | Of 96, 81 and 57 files, three, one and one had gone, each a `WITNESS.ring0` or `WITNESS.ring1`. No other file came, went or changed its size. A store gives back a ring that has been idle for 10 s, if it has no tail and its points are saved in both files |
| `TestPromisesHoldThroughAnUpgrade` | No write both began and ended in the 253 ms for which the repacker was out | Writes were slow, not held up. Nine were acknowledged in that time. The eight that began in it and were acknowledged took 134 to 332 ms, and those of the two seconds before had a median of 340 ms. No other promise was broken |

After the change each was run once, on a calmer machine, and passed. The upgrade had 103,330 operations, and the slowest append took 72 ms while the repacker was out.

## CI on 284ed258 and f16140f7

| run | result |
|---|---|
| `.ci/run` on 4ac35f15 | did not compile: files were deleted from Go's cache to make room |
| the quick tests on 294c4ea8 | package `keyring` FAILED: the roster no longer took an empty command. Mended |
| CI's stages side by side on 284ed258, at a load of 280 | FAILED: the order of unawaited writes ([a deadlock](order-of-requests.md)), a simulated storm, a planted bug's text, three tests of old metadata, the upgrade's fault test and the linter. Each has its entry or its fix |
| `.ci/run` on f16140f7 | FAILED: `TestABarrierEndsWhenItsSenderLeaves` and `TestAFullClusterOfLogsInLongSlabsMakesRoomAfterRestarts`. The race detector, the attacks and the memory test passed. 26 minutes, beside other work |
| `.ci/run` on 79f4dd8d | passed, in 23 minutes |

In the first of those two, an append took 318 ms where 300 are allowed. A write that meets a barrier doubled its pause up to 200 ms, with up to half more at random, and so slept long after the barrier had gone.
Its pause now ends at 64 ms, and the same append takes 223.
## The outside check after the last fixes

Someone who wrote none of the code ran it once on f16140f7, with the new seed 81437, on a machine with a load of about 180. **Every promise held in all eleven parts.**

| parts | faults | appends saved | result |
|---|--:|--:|---|
| three replicas, five replicas, long faults, disks in turn | 181 | 2,945,438 | none lost, and no file unreadable |
| six with old meta nodes | | 208,382 | each stopped until the right folders were back, and lost nothing |
| three stores emptied at once, which is beyond the fault model | | 69,612 | 332 files unreadable, and both the status and `fsck` showed harm |

All 14 cases of earlier faults in clients and proxies were right too. [The last changes were also read](replaced-tests.md#a-second-reading-of-the-last-changes), which found two gaps.

## A burst of appends got 507 from disks that were half empty

`TestAFullClusterOfLogsInLongSlabsMakesRoomAfterRestarts` failed so on f16140f7, as it had on f7f8d57. Until its staging slab is deleted, a repacked byte counts three times: as staged, as reserved for and as repacked.
For the test's 672 MiB that is up to 2,016, and a disk of 2,048 gives users 1,792. So its writes race the deletions. The failed run's disks were not recorded; with disks of 1,600 MiB it fails in the same line.

Commit a767ac37 let writes of 64 KiB to 1 MiB wait up to 45 s for room. That passed this test, but a cluster that was really full then refused them later than the Go client waits, and
`TestAClusterFilledWithStagedBytesCanRepackThem` failed. It was taken back. Stores now [stop reserving room for what has been repacked](a-full-cluster.md#a-burst-counted-three-times).

## The outside check just before the trash

Someone who wrote none of the code ran it once on 5d947685, with the new seed 81712, on a machine with a load of about 190. **Every promise held in all eleven parts.** That commit lacks the trash, and the check does not know of one.

| parts | faults | appends saved | result |
|---|--:|--:|---|
| three replicas, five replicas, long faults, disks in turn | 192 | 2,673,171 | none lost, and no file unreadable |
| six with old meta nodes | | 223,833 | each stopped until the right folders were back, and lost nothing |
| three stores emptied at once, which is beyond the fault model | | 70,388 | 359 files unreadable, and both the status and `fsck` showed harm |

## A review of the trash

The same reviewer read [the trash](trash.md) just before it became 30f30322, and tried it on real processes. No fault was found.

| tried | result |
|---|---|
| 2,200 random operations through both APIs, with multipart uploads, repacks and the cold tier, beside `backup --follow` | the trash matched a model after each, all 286 restores had the right bytes, and the backup equalled the cluster. In the end 712 MB on the stores fell to 642 bytes |
| a file of 9,000 extents and 20 others in the trash, while all meta nodes were killed, a dead store and two live ones were removed, and slabs were emptied | all came back right |
| nodes of versions 8 and 9 side by side, one put back | the setting got 409 until the upgrade had finished. Answers were compared, but not the replicas' states |
| each right, a shared URL, a public prefix, expiry, the mount | as documented |
| 150 seeds of `TestTrash` and 60 of `TestUpgrading`, from 817000 on, and the model | passed |

A file escapes the trash if it is linked into a bucket without one, and loses that name last. Like a rename there, this needs the `write` right in both buckets.

## The outside check with the trash in the program

Someone who wrote none of the product's code ran it once on 82c908ce, with the new seed 174791, on twelve cores beside CI, at a load of 150 to 240. **Every promise held in all eleven parts.**
The check sets no trash, reads nothing by time, and has neither cells nor hard disks.

| parts | faults | appends saved | result |
|---|--:|--:|---|
| three replicas, five replicas, long faults, disks in turn | 218 | 4,295,777 | none lost, and no file unreadable |
| six with old meta nodes | | 213,656 | each stopped until the right folders were back, and lost nothing |
| three stores emptied at once, which is beyond the fault model | | 68,318 | 11 files unreadable, and both the status and `fsck` showed harm |

## A hunt for tests that fail by chance

On 4455ed40 it found none. The simulation's seeds are fixed, so only other tests can differ from run to run of one commit.

- Each property test outside `test/lifecycle` ran for up to 45 s, or 4 minutes for five of the catalog's and placement's. That gave 447 to 300,000 cases each, where CI draws 100.
  Two outlasted that deadline, and passed with 500 and 2,000 cases.
- `TestStoreAgreesWithAMap` fails at its 65,537th case, where its own prefix of two bytes comes round again. CI never gets there.
- The tests added to `internal` and `client` since 18509d1f passed eight times each. Those in `test` were not repeated.

## Limited keys, quotas, tags and Version 2 URLs, tried from outside

Someone who wrote none of them tried 46916c33 through HTTP, the command line, a mount, boto3, awscli and s3cmd. One run sent 18,145 operations of every kind, while meta nodes, a store and a gateway were killed and restarted six times, and a quota went on and off.

| promise | result |
|---|---|
| usage is what a recount finds | equal in all five buckets, with their trash |
| a 507 changes nothing, and a repeat is not refused | each of 3,280 confirmed appends is there once, and none of 2,706 refused ones. All 1,532 repeats of confirmed writes got 200 |
| of the keys that only create, one wins a name | so for all 1,840 names, with the winner's bytes |
| no prefix, expired key or Version 2 URL reaches further; only an admin leaves a trash | held, tried without faults |
| the command line of 01c5657 still works | so for buckets, keys, `append`, `ls`, `mv`, `cat`, `status` and `fsck` |

These were found by hand, and mended:

- `quarry up` stopped its cluster if the bucket `default` was at its quota, as its probe was refused. Nobody could then raise the quota.
- Ingest answered 200 and rejected every record, if a template such as `{date}/{service}` could never reach the key's prefix. Only the text before the first brace had been judged.
- A full bucket could be grown without end: by linking an empty file into it that then grew elsewhere, and by puts through a link from another bucket, which filled its trash. Renaming such a link within it was refused.
- A key that only creates could not list the parts of its own upload under a public prefix.

## The outside check with limited keys and quotas in the program

Someone who wrote none of that code ran it once on 46916c33, with the new seed 192711, at a load of 90 to 470. **Every promise held in all eleven parts.**
The 14 cases that replay faults which users have met were all right too. The check sets no quota, prefix or tag, and uses no mount.

## The paths of a heavy load, forced on

No fault test is busy enough for deletes to join batches, or for short records to be staged compressed. So the same reviewer lowered those thresholds in a copy, and ran each of these once.

| on | run | result |
|---|---|---|
| fdba06f5, compressing from 512 bytes | the outside check for two minutes, seed 193401 | held: 23 faults, 182,956 appends saved |
| e103b932, from 32 bytes, built with `-race` | the same, seed 194501 | 43 faults, 66,255 saved, none lost, and no race. **One promise failed:** see below |
| a9872d8f, from 32 bytes | 150 seeds of the simulation, from 2002000 on | passed |
| the same | `TestPromisesHoldUnderFaults` | passed |

The check demands that an append whose client has left is carried out, if it came four seconds before the first fault and no 429 had been seen. Of 101 such appends 14 were not, and none of those had been acknowledged.
They came in the last 2.5 s of that window. The cluster was overloaded though it shed nothing yet: other writes took up to 3.8 s, and some got 503.
So they were probably still waiting when the network was split. That was not proven, and the run was not repeated.
In a trial without faults, the same program on two cores carried out all of 1,059 such appends, but the last only 14 to 18 s after the load had ended, while kept connections waited under 2 s.

One more run of `TestPromisesHoldUnderFaults`, on 5deeaa08 with the usual thresholds, failed because its four paused nodes never came back. The shell that had started it in the background had ended during the pause.
A stopped `sleep` that was started in the same way vanished too.

`TestUsageIsARecountAndAFullBucketNeverGrows` failed at its 209th case on fdba06f5: a put could grow a full bucket's trash through a link. Commit cc36cc06 mends that, and 30,000 cases then passed.

## The outside check on 9bb0ce35

Someone who wrote none of the code ran it once, with the new seed 203707, on sixteen cores beside other work, at a load of about 55. **Every promise held in all eleven parts.**
The check sets no trash, quota, prefix or tag, and uses no mount. The thresholds were the usual ones, so this run does not settle the failure on e103b932 above.

| parts | faults | appends saved | result |
|---|--:|--:|---|
| three replicas, five replicas, long faults, disks in turn | 244 | 5,538,172 | none lost, and no file unreadable |
| six with old meta nodes | | 237,695 | each stopped until the right folders were back, and lost nothing |
| three stores emptied at once, which is beyond the fault model | | 69,062 | 162 files unreadable, and both the status and `fsck` showed harm |

## New seeds, and repeats under load

On 18c3dba3, eight of the simulation's tests each passed 96 new seeds: 16 from each thousand of 8,101,000 to 8,106,000. `TestWrongMetadata`, `TestLastMoment` and `TestGivenUpHistory` had only their fixed ones.
After [the failure of a full store's restart](bugs/full-node-cannot-finish-its-mark.md), all of `test/faults` ran four times at a load of 170 to 320, on commits from c02210e1 to 3d0cfe3b, and passed.

## Outside checks on 33b8e9e1

Seeds 90101, 90102 and 90103, with 94, 74 and 141 faults, found nothing new. A stale gateway denied a public prefix five times, which is known.

## Outside checks on 7ca48ee6

Seeds 101 to 109 had 824 faults, among them torn sectors, delays of up to 400 ms between nodes, snapshots under load, and TLS on three gateways. Every promise held, but for two known bugs.
Seeds 102 and 103 checked no streams or pipelines, and 109 had to be started twice, both through mistakes in the checker. Its new checks were not tried on planted bugs.
Four runs on two cells, with 76,091 appends and 4,001 renames, lost nothing. Of about 15 random recoveries from old folders, three did not finish.

## New seeds on b107d62d

Of 666 new seeds of the simulation, three **FAILED**.

| seed | how | what was found |
|---|---|---|
| `TestSeeds` 730212 | not linearizable: a file became permanent | The product kept its contract, and [the model was outdated](replaced-tests.md#the-simulations-model-remembered-one-origin-of-a-life). On the same commit, the seed passes with the new model |
| `TestUpgrading` 730038 | a storm of `store.Witness` calls | [Load from a lossy network](bugs/lossy-network-multiplies-metadata-work.md), with a panel of nine. It is open |
| `TestReshaping` 730105 | a storm of one meta node's steps | Most likely the same, while all meta nodes are replaced |

With the new model, `TestSeeds` and `TestUpgrading` each ran 100 more seeds, from 740000. Seed 740043 of `TestUpgrading` **FAILED** with a storm of 101,411 steps of the cluster for 321 requests.
It too has ten stores and a lossy network, and eight times an old or empty store. It was not traced.

## The outside cases on a2d85b9f

Of the 95 cases that showed bugs of 2bcc5d75, 91 were right. Three were wrong, and are among the known issues: `copy-that-lacks-two-writes-stops`, `playlist-is-stored-before-its-segment` and `hung-up-appends-queue-until-they-are-dropped`.
The one that needs OpenTelemetry's Python exporter did not run then. It had been right on an earlier commit.

## A file that escapes `existing`

With the withdrawn fix for `replaced-store-disk-blocks-restart`, which shifts every history, seed 56 of `TestSeeds` was not linearizable. A link overlapped changes of rules with `existing`, and the file got no expiry.
The seed passes without the check in `Entry.Follow` that spares a file whose names have changed since a missed change was stored. That check prevents a loss, so it stays.

## The outside checks on 690b8e7a

They shared four cores, so their rates were low. No run lost an acknowledged byte.

| check and seed | result |
|---|---|
| the main job, 910901 | All 11 parts held. With two meta folders ten seconds old, the cluster was still unhealthy once the right ones were back, which was not traced |
| the history, 910902 | **FAILED** on seven doubled lines. In a part without faults, requests still failed 90 s after the load, with five clusters on those cores. It was stopped there |
| the history, strict, 910903 | **FAILED** in all five parts, on 45 doubled lines of repeated OTLP and Loki bodies without a key, and 29 lines out of order that seem to lie behind those |
| the history with TLS, delay, snapshots, checkpoints and contended conditions, 910911 to 910918 | All held: 411 faults and 6.3 million appends. Bodies of under three records had keys |
| the same, 910910 | **FAILED**, as its new model demanded that a copy in parts keeps a file's id, which nothing promises |

Each doubled request had one doubled line. That fits bodies of one record, which [are stored again on purpose](bugs/equal-events-taken-for-retries.md), and the check still demands the old promise.
The record has no sizes of bodies, so that is not proven. The extended checks were not shown planted bugs.

## The fault tests on af84c429, at a load of 450

Three **FAILED** while other work saturated the cores and the disk. None broke a promise.

- `TestPromisesHoldUnderFaults` and `TestPromisesHoldThroughAnUpgrade` never exercised "conditions". That check judged only files with no write in doubt, and none with a condition was left.
  It now also judges each write that directly follows a known version. Both histories pass the stricter check, and exercise it.
- In `TestPromisesHoldWhileTheClusterChanges`, `quarry node replicas 5` gave up on a gateway that stalled. Healing took up to 86 s in that run. It was not traced further.

## New seeds after the fixes to rules and recovery

Of 534 runs with new seeds, three **FAILED**, and none of those was traced. Two are [shards that stay stopped](bugs/old-meta-disk-and-lost-store-stop-shards.md). `TestUpgrading` 910022 had a storm of messages, which came from [power cuts in a row](bugs/power-cuts-in-a-row-exceed-the-budget.md).

## The command that gave up at a load of 450

The history and the logs of that run were read later. All nodes had been killed, and came back to copy twelve replicas within 20 s on the one saturated disk. The median append, which had taken 2 s before, took 4 to 8 s in the last 18 s.
Appends kept succeeding. But no change of a key or a bucket, which takes several commits, was answered in the last 20 s, through any of the three gateways.
The command gives an attempt 15 s and repeats for 10 s, so it gave up as documented, and said that the change might have been made. The record does not have its own attempts. The test is unchanged, and can fail again on such a machine.

## The outside checks beside the fixes to the order of requests

They ran on four starved cores. No acknowledged byte was lost.

| check and seed | result |
|---|---|
| the main job, 14165 | Six parts held, two were stopped, and three **FAILED**. In one, 31 of 290 hung-up appends were missing, all sent within 9 s before their gateway was killed. In two, a file's writes ended only with a forced repack of 2 to 4 s. In the one that was read, plain reads of that file took up to 1.4 s too |
| the history, 27004 | **FAILED** in all five parts, on doubled lines as on 690b8e7a. Three parts also had reads by time that gave earlier bytes, which was not traced |

## The outside checks on eb9b13f4

With 32 cores, all 11 parts of the main job held on seed 14165. That points to starvation as the cause of the failures above, but does not prove it: the code had changed too.
Of the 95 cases, 93 were right. `copy-that-lacks-two-writes-stops` was wrong, and the one that needs OpenTelemetry's Python exporter did not run.

## An outside record on b18f060b

Sixteen runs on five cores lost no acknowledged byte. Their new checks were not shown planted bugs.

| seeds | faults | result |
|---|---|---|
| 31001, 31002 | all meta nodes away for 11 minutes; a node of each role paused for 12 | Held. `tail` was not tested, as it was given a wrong flag |
| 31003 | clocks off by up to 20 years | **FAILED**: [a slow gateway refused S3](bugs/gateways-clock-dates-lines-and-shares.md) |
| 31004, 31005, 31010, 31011, 31014 | none; torn power cuts; snapshots and checkpoints under 2.2 million appends; five replicas and cells with wrong clocks, delay and TLS | Held, through 871 faults |
| 31006 | clocks, delay, suspensions | **FAILED** once: a given-up deletion of tags undid a later put. The imitated suspension stopped a process's clock while its kernel took packets, which no real one does. That was not traced |
| 31007 | gateways paused for 16 minutes | **FAILED**: [a piece of a stream twice](bugs/paused-gateway-stores-a-piece-of-a-stream-twice.md) |
| 31008 | a restart, a slow clock and a slow link | **FAILED**: [expiry was off by 0.9 s](bugs/slow-link-sides-with-a-slow-clock.md) |
| 31009, 31013 | restores | **FAILED**: [a gap's time](bugs/restored-gap-keeps-an-old-time.md) |
| 31012 | storms, old disks, mounts | The check blamed `ENOSPC` while all stores were full, which is promised. The rest held |

## The history check, with equal bodies told apart

The check demanded that no keyless OTLP or Loki body is stored twice, though [one that chance could repeat must be](bugs/equal-events-taken-for-retries.md).
Its replacement notes for each body whether its times rule out chance, and lets only the others be stored as often as they were sent. Workload, timing and limits are the same.
A second reader found three places where it was looser around doubled lines, which were then mended.

| commit | the part "everything", strict | result |
|---|---|---|
| b18f060b | seed 27004 | **FAILED** once, in the check of backups, which did not know the rule yet |
| b18f060b | seed 27004, with the rule there too | Held: 60 faults, and 27 lines stored again |
| 15a6f4e7 | seed 37001, after the second reading | Held: 54 faults |

The earlier breaches of reads by time were the check's own: it gave both copies of a line the time of one request. With the repeat's own time, none of 28 remained.
The case that needs OpenTelemetry's Python exporter was right on b18f060b.
There, `test/api`, `s3`, `monitoring`, `backup`, `lifecycle`, `faults` and `upgrade` also passed once on four cores of a busy machine.

## The checks on a52af1c0

| check | result |
|---|---|
| the 95 outside cases | 94 were right, and `copy-that-lacks-two-writes-stops` wrong |
| the main job, 38011 | All 11 parts held |
| the replaced history check, strict, 38012 | Four parts held. The fifth **FAILED** on nine appends through a mount that got `ENOSPC`. All were sent within about a second of a fault that filled every store, for which that error is promised. The check was not changed or run again |
| seven simulations, 20 seeds each from 3301001 and 100 from 3302001 | Three of 840 **FAILED**: [a stopped root group](bugs/given-up-folder-stops-the-root-group.md), and [two storms](bugs/other-faults-exceed-the-budget.md) |

## New seeds around the fix for given-up folders

| commit | run | result |
|---|---|---|
| eaf6d8f9 | the same seven simulations, 100 seeds each from 4401001 | All passed |
| ccbb8ec9 | `TestGivenUpHistory`, 800 seeds from 4402001, and `make models` | All passed. The models were not changed for the fix |
| ccbb8ec9 | the other six, `TestWrongMetadata`, `TestForgetfulMachine` and `TestWrongFolders`, 200 seeds each from 4403001 | One of 1,800 **FAILED**: 4403128 of `TestReshaping` had [a storm](bugs/other-faults-exceed-the-budget.md) |
| 07b84ad4 | the seven, 100 seeds each from 4404001 | All passed |

## Requests without a body at a paused gateway

Seed 31006 had left open whether a deletion of tags is guarded. So 29 pairs of requests were tried on real processes. The first lay in a gateway under SIGSTOP, and the second went through another.
They covered deletes, truncations, expiries, times, tiers, links, renames, copies, tags, the trash, aborts, and a bucket's existence, rules, CORS and settings. Each ran on new and kept connections, closed and open.

Only [the abort](bugs/given-up-abort-drops-a-later-part.md) undid anything. With its fix all 116 held.

The failure of seed 31006 was not repeated, but reading explains it. A gateway whose clock has stopped sees no pause, so it dates a request when it reads it. If it has heard the shard's time by then, the request looks new.
A machine that is really suspended takes no packets. The request is then one that [the network holds back](../docs/api/order.md#where-the-order-is-unknown), with the same result.

## An outside record on eaf6d8f9

Its checker was corrected again for equal bodies and full stores, and a second model read that. Several runs upgraded 2bcc5d75 under faults.

| seeds | result |
|---|---|
| 41005, 41007, 41008, 41011, 41015, 41020 to 41022 | Held; 41015 once the stores' marks were removed, as the status advised |
| 41003 | Caught all planted bugs |
| 41001, 41002, 41006, 41009, 41012 | **FAILED** or ended by the checker's own errors |
| 41004, 41010 | **FAILED**: a write landed though its repeat got 412, probably by the unanswered attempt. Not traced |
| 41013, 41017 | **FAILED**: a mount gave `ENOSPC` for about a second after the stores had room again |
| 41014 | A reused client token renamed again, at an unknown stage of the upgrade. Not traced |
| 41016 | **FAILED**: [a repeat got 409](bugs/repeat-is-refused-before-the-finish.md) |
| 41018 | **FAILED** on one expiry. By reading its story, the model had missed which rule gave the life |

## The checks on 2e8be0e5

| check | result |
|---|---|
| the 95 outside cases | 94 were right, and `copy-that-lacks-two-writes-stops` wrong |
| the main job, 48011 | All 11 parts held |
| the corrected history check, strict, 48012 | All five parts held |
| seven simulations, 30 seeds each from 4801001 | All passed |

## The checks after the order between connections was deleted

On 105cbe54, once each, on four cores of a busy machine. [The decision](no-order-between-connections.md) has the figures from before.

| check | result |
|---|---|
| a saturated gateway with short pipelines, 40 s | The longest put of a waiting client took 441 ms, where it took 36.9 s |
| the main job with three replicas, seed 748053, four minutes | Held: 109 faults, 2,060,931 appends saved and none lost. Promise 57, which had broken with this seed, held in 2,199 cases |
| three outside cases: a playlist with refused segments, a delete behind its put, an old request behind a proxy | Right, also after the last change to playlists |
| five outside reproductions of earlier bugs about order | Right. None demands the order that was withdrawn: that of the 16,000 hung-up appends only counts them |
| the first two again, on 32d5cd31 | The longest put took 366 ms. The main job held: 87 faults, 2,088,246 appends saved and none lost, and promise 57 in 2,203 cases |
| `TestAbandoned…` and `TestPutsOverHTTPSOutliveTheirSenders`, on 2e7ac24a | Passed, unchanged |

The other parts of the main job, and the strict history check, were not run.

## S3's settings and long requests, by a second model

Once each, on four cores of a busy machine. The gateway of the long requests had the race detector, which reported nothing.

| check | result |
|---|---|
| copies, part copies and completions while the stores, the meta nodes or the gateway were paused; with boto3, directly and through nginx (HTTP/1.0) and HAProxy; a copy in a pipeline | Held. Copies of 63 s and completions of 13 s succeeded, and each late error reached the client. A copy whose client had left undid no later put |
| `mv` of awscli, rclone and s3cmd under those pauses | Nothing was lost. The first two try again after a late error; s3cmd exits with 1 and keeps its source |
| a gateway killed or stopped after the 200 | The client gets a broken answer or an `<Error>`, also in HTTP/1.0 and through nginx |
| links from a bucket that blocks public access into a public one | They open nothing |
| `--cors-origin` on a bucket with CORS rules; `PutObjectAcl` on a file with a public link; another document put as the block | **Failed:** the rules were dropped, the file stayed public after a 200, and the block was lifted. All three are fixed |
| OpenTofu with `and { prefix }` | It adds `ObjectSizeGreaterThan` 0. A transition settles. An expiry is still refused, as that filter spares empty objects; the error now says what to write |
| `TestPromisesHoldUnderFaults` and the drill of copies onto themselves, before and after those fixes | Passed |
| `TestSeeds` and `TestUpgrading`, 100 seeds from 910000 | **Seed 910028 of the second failed:** the simulation's own wait had finished the upgrade, which f406acb6 mends. 60 seeds of it passed after that |

Quarry's own S3 clients neither copy nor complete, so they meet no late error.

## The feed of a prefix, by a second model

Once each, on four cores of a busy machine.

| check | result |
|---|---|
| 400 random appends, puts, links, renames and deletions across two buckets, watched by three limited keys through the feed, `file=ID` and made-up search cursors | Held: 35,496 answers and records matched what plain reads showed those keys. Shared URLs and public prefixes get 401 or 403 |
| a new key for a bucket that was deleted and made again | **Failed:** it [learnt the old names](prefix-feed.md#names-from-before-a-key). Fixed |
| searches of 3,500 files beside constant renames, and with 200 to 1,500 renames between two cursors | None missed a file and ended with `done`. With 1,500 moved behind it, it said `search_incomplete`. Beyond 256 moved ahead, the rest came twice, as documented |
| a log that is rotated, compressed and deleted during a search | **Failed:** no match, and `done`. Fixed. The copy that `copytruncate` makes can still be missed |
| 90,000 deletions under another prefix, on one shard | A waiting cursor ended with `search_incomplete`, and a suspended `tail -F` warned and went on |
| `tail -F` of eight rotating logs, while a meta node was killed, one paused, all nodes killed, and the gateway killed | Each of 9,209 lines came once, also to a follower that was suspended twice. A key with a prefix lacked only lines of logs that had left it, and got warnings |
| a recovery from old folders | The follower warned and went on, and a search's cursor ended with `search_incomplete` |
| the old and the new `tail -F` at version 10, on old and new nodes, and through the finish | No line was lost or repeated |
| Live through compressing rotations | **Failed:** it repeated a log with `delaycompress`, lost lines beside a log of a similar name, and took a copy that was too old for the log's end. Fixed |
| `tail -F` over a round trip of 100 ms, beside 25,000 appends a second to 200 files | **Failed:** a new file was silent for over 25 s, as each append took a place in the feed's page. Now 0.5 to 1.1 s. **With 3,000 busy files it still takes over 25 s** |

## A second model's trial of recordings and pipelines

With real ffmpeg 5.1 unless another is named, on four cores of a busy machine, once each.

| trial | result |
|---|---|
| a saturated gateway with short pipelines, 40 s | The longest put of a waiting client took 340 ms |
| 18 recorders at full speed from one address: HLS, fMP4 and DASH, half of them through a proxy of 1.5 MB/s for each connection | All ended with the files that they write to a folder, but for two playlists that hold the time of day. Two live recordings beside them had no playlist for over 16 s |
| seven such recordings with ffmpeg 9.0 | The same files |
| six recordings through four pauses of their gateway | The same files |
| `-hls_flags single_file` | **An empty file,** as its bytes come in a plain `POST`. The manual now says so |
| ten recordings through a stop or a kill of their gateway | No playlist listed a missing segment. One segment was not deleted after the kill |
| 192 pipelines in a paused gateway, a third with a later put through another | Each kept its order, and none undid that put |
| 24 waiting clients on three names and two gateways; 5,000 appends whose clients hang up | None of 5,909 writes was refused; each append is there once |
| two `event` recordings through a full quota | Both stood still, and went on once empty files had the missing names. ffmpeg plays the result |
| a window of 1.5 MB under a quota of 2.7 MB | **Failed:** it never went on, [as its deletes were held back and would have been refused](no-order-between-connections.md#a-refused-segment) |
| four windows under 2.0 and 2.7 MB, after that fix | The two that were watched for long enough went on after five minutes. But **all four stood still again** while the machine was overloaded, so a quota still needs room for over two windows |
| a window with `-http_persistent 1` and two segments a second, under a quota of 8 MB | **Stood still,** as each delete waits for 8 MiB more from a connection that is never silent. Not fixed |

## Typed names, and a recovery's questions, by a second model

On real processes, once each unless a number is given.

| check | result |
|---|---|
| `share` and `restore --overwrite` of a file whose name ends in `*` | **Failed:** both reached its neighbours. [Fixed](one-name.md) |
| `restore --overwrite` of a file that is younger than the point, beside a folder of its name | **Failed:** the folder went back. Fixed |
| a whole restore into another cluster whose bucket has a shorter rule | No file was left out |
| one file's URL at a gateway of 87df9c45, also with a length in place of `file` | 401 for the file and its neighbours. That gateway refuses to sign one. At version 10 a follow outlasts a rename to `r.1` |
| `up` with its first flags, with none and with wrong ones, after an upgrade and four changes of nodes | It started with the first two, and refused the third |
| a recovery in which one store of four remembers two removals and a revocation: confirmed, partly denied, mistyped, repeated, and with that store restarted twice | Each answer was followed, and the key stayed out. A space after a comma gave an obscure error. Fixed |
| the same, with that store paused or dead for some seconds (4 runs) | **Failed:** the old metadata started, as it must when nothing that answers knows better. Back again, the store stopped it but no longer named the removals, and the recovery let the key and the gateway in. [Fixed](former-access.md), which only the simulated cluster has shown |

## Old versions, by a second model

Once each, with the real programs, on four cores of a busy machine.

| check | result |
|---|---|
| the folders of 01c5657, opened by this program | **Failed:** the cluster took itself for a new one and went to version 11, so its rules came to slide and nothing listed them. It now stops at 10 |
| a file that version 9 renamed between rules of two anchors, through the finish | **Failed:** it got its bucket's longest life, and the finish did not name it. It does now |
| the finish on nodes of 87df9c45; a backup of 2bcc5d75 and of 01c5657 | **Failed:** the first announced `ignore_pipelines`, and the second made its place before it refused, or spoke of a missing route. Both are fixed |
| `quarry recover` on meta folders of versions 8, 9 and 10, before and after a finish | Held: every file of the copy was read, and the finish could be repeated |
| rules, keys, ingest and backups at version 10, and then back to 87df9c45 | Held. A single file's URL gets 401 there. The old `backup` can still add to a place after the finish, though the changelog said that it cannot |
| expiries of renamed and linked files through the finish, `restore`, `restore --at` and `sync --from` | None came earlier. A backup with settings of version 11 is refused, bucket by bucket, at version 10 |
| new nodes that start before the old ones of a cluster at version 9, in five mixes | Their calls are refused, and nothing is changed under the old rules through them |
| the mounts and the command line of 87df9c45, at versions 10 and 11 | Held |
| `test/lifecycle` | 112 passed, and the two heavy ones were skipped |
| `test/upgrade` | **One failed,** [as it expected the former anchor](replaced-tests.md#a-guessed-rule-that-comes-to-slide) |
| `test/backup`, short, after these fixes | **One failed:** a new cluster was not ready within three minutes, at a load of over 400 on 32 cores. Its nodes logged no fault, and the cause is not known. 165 further foundings, twelve at once on two cores, each took under 6 s and reached version 11 |
| `TestUpgrading`, seeds 20 to 89, with the strict check of the gate | **Seeds 27 and 33 exceeded the budget for messages.** The others passed |

Real replicas were still compared only by their answers.

## Ingest and search, tried by a second model

On real programs, on four cores of a busy machine: first before a47c4d7d, and the first four rows again on 8a6361f6.

| check | result |
|---|---|
| syslog-ng, with 150 rejected lines before sound ones | **Failed:** it repeated the 400 and sent nothing more. With 422 it goes on. rsyslog went on in both builds |
| rsyslog with `pipelineName`, until the bucket ignores pipelines | **Failed:** it dropped the lines before the setting. Now it keeps them |
| retries between a gateway of 87df9c45 and a new one, both ways, and across the finish | **Failed** for OTLP with `9.0` or a name in another case: 409, or 503 with two files. Now they agree. An old gateway knows no retry by `_id`, so it doubles those |
| lines of up to 8.3 MB by Loki's protocol and with ids, beside 35 s of kills and pauses, two seeds | Held: 474 and 403 lines, once each and in order, by `cat`, `tail -F` and after a repack. `grep` found as many. The console was not tried |
| cursors through two gateways in misnamed gzip, zstd, bzip2 and lz4, each of two streams; such files cut short | Right, or an error. **But zlib and lzma gave "no match",** and are now named as errors |
| the OpenTelemetry Collector 0.165, in eight compressions and both encodings, with two kills of the gateway | Held: 1,200 records once in each of 16 files, and found by their text |
| `TestPromisesHoldUnderFaults` on a47c4d7d | Passed, with 19 faults |
| `quarry bench search` on plain lines, 87df9c45, 8a6361f6 and 87df9c45 again | 329, 379 and 383 MB for each CPU second with a rare literal. A time limit ended it there, so it neither shows nor rules out a loss of a tenth |

## A second model on refusals that bind, sliding rules, moves and streams

On c46d60b3 and the fixes that followed, with real programs, once each unless it says otherwise.

| tried | result |
|---|---|
| 21 keyed writes in a paused gateway, whose repeats are refused and whose causes then go | All five 412s bound. Ten 404s and two 409s were overtaken. **Four landed**: a link after 409 `exists` once that file had expired, a put and an append after `no_such_bucket`, and an append after `encoding_conflict`. Not fixed: binding those would break programs that repeat under one key. `docs/api.md` lists them |
| a stream and `quarry append`, paused within a line, against 11 kinds of change | **FAILED**: with another writer and then a rotation, both succeeded and the line was cut. Fixed, also at version 10. `quarry append` through an old gateway still misses it |
| five writers of 4 KiB blocks and 18,967 conditional batches, while each meta node and a store are killed | 25,891 lines, none torn or doubled, and no 412 |
| 87df9c45 with rules, links and renames: upgraded node by node, restored, copied, and `--anchor created` said anew | No expiry came earlier, and the anchor held. **A restore and a copy called a rule converted that they had left alone.** Fixed |
| a delete through another gateway after an earlier version was served: rotated, in a batch, after a restart of all meta nodes | Refused each time. So were `sync --delete` after a put over the object, and a move by AWS CLI 2.9 at rest, whose ranges name no ETag |
| the tests of streams, with that fix undone | All four that have a second writer failed |
| `TestPromisesHoldUnderFaults` and `TestPromisesHoldWhileTheClusterChanges`, with a 412 that binds | Passed, in 94,631 and 196,970 operations |
| `TestPromisesHoldThroughAnUpgrade`, likewise | **FAILED** with nothing broken: restarts had cut every slow read. [With a last slow read](replaced-tests.md#a-slow-read-after-the-upgrade), one run was stopped unfinished after eight minutes, at a load average near 900, and the next passed |

## All the outside checks, after the known losses were ended

By a model that wrote none of the code, on twelve cores of a machine whose load reached 1,500. Once each, unless it says otherwise.

| commit | run | result |
|---|---|---|
| 47a601da | the main job, seed 748053, all eleven parts | Held. With three replicas: 82 faults, 1,164,366 appends saved and none lost, at 4,523 a second of the 11,000 offered |
| 47a601da | the strict history check, seed 215203, all five parts | Held: 215 faults, 2,446,418 cases |
| 9cc6673e | the main job, seed 71680 | **Failed** with three replicas: not healthy four minutes after a storm, below. Eight parts held. Those with five replicas and with disks in turn were not reached |
| 47a601da | the 45 outside cases | 44 right. **In that of `quarry up`'s flags, the first cluster did not start.** The runner kept no cause. It was right three times afterwards |
| 9cc6673e | the 45 outside cases | All right |
| 47a601da | the 95 reproductions of the bugs of 2bcc5d75 | 92 right. The other three follow |
| | a copy from 01c5657 with a link in another bucket | **Did not run:** a starting meta node got SIGKILL from a sender that was not found. The kernel had killed nothing for memory. Right when run again |
| | a copy from 01c5657 with a sliding expiry | **Did not run:** it demands exit code 0, which now takes `--writers-stopped`. Right with that flag |
| | meta folders that lack two appends | **Wrong,** as it demands that they go on, which is no longer promised. Right in a copy that takes a 503, if the status names an old copy and the newest folders then give every byte. With one append it is right unchanged |

**The stop of seed 71680.** Within two seconds of one storm, meta-3 and store-3 came back on empty disks, store-5 on an old one, and meta-1 was killed and restarted, as it was again shortly after. Meta-2 ran throughout.
All 17 groups then waited, and the status said that store-3 might be the only node to know of a write. The documents describe that stop, and end it with `quarry recover --accept-loss`.
The check takes this storm for one that heals by itself, and runs no recovery. It went on waiting until it was stopped, 38 minutes after its start, so **its history was never judged.**
Neither the program nor the check was changed. Whether 87df9c45 stops there too was not tried.

## The rebuilt mount, by a second model

On four cores of a very busy machine, with two mounts.

| check | result |
|---|---|
| git, tar, rsync, cp, vim, sed and gzip under `--allow-other` | **Failed** for files of mode 0444, and a private file was open to all on the second mount. Both are fixed |
| a listing, then appends beside `stat` and another host's append | **Failed:** the other host's bytes were overwritten in silence, in five runs of five. Fixed. A random mix of such calls passed even without the fix, and was not kept |
| nginx with `sendfile`, with and without `open_file_cache`, cp, rsync and `tail -F`, beside four appenders and a hard link | No error or wrong byte in 227 reads and 7,695 appends. Two runs on a stalled disk were right too, but made only seven reads each. The third had its cluster in memory |
| `copytruncate` beside appends under two names, and nginx | No torn or misplaced line. 16 of 4,759 were missing, as that method allows; they were not traced |
| the outside record of logs and mounts, seed 748053, 92 faults | **Reported as broken:** four appends got `ENOSPC` within 1.5 s of all five disks being filled. That check demands that every append through a mount succeeds, but `ENOSPC` is the promised answer. Nothing else broke |

## The outside checks again, and a run of CI that failed

On c2b08bb4, on 32 cores that other work kept busy. Once each.

| run | result |
|---|---|
| the main job, seed 180125, all eleven parts | Held. With three replicas: 109 faults, 2,620,548 appends saved and none lost. With five: 82 faults and 2,019,644 |
| the strict history check, seed 90417, all five parts | Held: 213 faults, 3,374,837 cases |
| the 45 outside cases | All right |
| `.ci/run` | **Failed** in three tests, below |

**Seed 71680 was not run again.** Its storm joins four faults, which the [fault model](../docs/guarantees.md) lets stop the cluster, and 87df9c45's `docs/guarantees.md` already describes that stop:
a meta node's disk and a store's are gone, and another replica has restarted. The check expects it to heal, so it still counts as a failed run.

- **A pipeline over TLS stood still** under the race detector, and in nine of twelve runs on two shared cores. The gateway took the requests in its own buffers for a pause of the client, sent a first answer,
  and then waited for a client that reads only at the end. It now holds answers for as long as earlier ones are untaken. Twelve runs of twelve then passed.
- **A folder's lifetime of a second had passed** before the mount's test set it. The test now takes the shortest of four lifetimes that is accepted.
- **"Keeps serving" was broken** in `TestPromisesHoldWhileTheClusterChanges`, by the sixth append of one batch to a name that was being rotated. It ended 1.7 s after a dead rack had come back, and no other write was late.
  The record was not kept, and **the cause is not known.** Ten runs of those two faults, at a load of 60 to 160, had no append, link or rename of over 1.7 s. It looks like [the slow commits of a starved machine](bugs/contended-renames-wait-out-a-dead-rack.md),
  and the short tests had run beside it. They [no longer do](ci-time.md#back-to-taking-turns). The test is unchanged.

A run of `.ci/run` on ffe5696f was stopped after eleven minutes, as other work had driven the load to 700, and nodes took nine seconds to start. Over a hundred tests on real clusters had failed, and those were not traced one by one.
Three failures did not depend on the machine, or showed a fault of the test: the stripes' balance, the leader that is deaf to its peers, and the event loop's random clients.

## Zones, by a tester who did not write them

Real processes on one machine, 11 to 32 of them, with up to 75 files and four logs that were appended to and read throughout. No run gave wrong bytes or lost an acknowledged append.

| run | before the fixes | after |
|---|---|---|
| a meta node comes back empty, and another zone is paused as soon as `zones.redundant` is true | **Failed** in four rounds of four: up to 12 of 16 puts got 503. The status took an answer for a vote | all 64 puts succeed |
| `zone lost`, and then one of its four stores comes back | **Failed:** all cold files became three copies within 20 s | they stay stripes, also while each node is replaced in turn |
| a drain while another zone is away | **Failed:** one copy stayed for two minutes, until its stripe was repacked. The scrub waited 90 s at each slab | drained in 37 s |
| `zone set` with five crashes, and then each zone killed in turn | Held. Whenever the status said redundant, the layouts agreed | not run again |
| two cells, five replicas and both classes: `zone set`, and each zone paused in turn | not run | Held |
| `node add` with an `authority.json` from before `zone set` | not run | It learns the zones, and refuses what does not fit |

Not mended, and from reading alone: a zone in which one or two stores are up is not waited for, so after five minutes stripes are repacked into a narrower code or copies, as far as there is room.
Seen in a run: a drain that leaves a zone with two stores repacks them too, and while another zone is away the result is three copies until that is back.

## Searches with an index, against GNU grep and a script

On e3c351df and the two fixes below, with three gateways and nine stores on four cores. The script had its own copy of the bytes: generated text, CRLF, JSON and envelopes with escapes, and two real logs.
They had overwrites, truncations, holes and lines across chunks, and some were S3's copies. The searches were random, with case, Unicode, parts of ids, fields, event times, context, the newest order and cursors.

| run | result |
|---|---|
| 383 searches | Right, but **weak:** the Kelvin sign or the long s stood in most bands, so little was ruled out. The rows below had them rarely |
| 2,417 searches: after repacks, a later rule, 6+3 stripes, a restore, an ingest, and with two stores dead | All right. Indexes ruled out 11 to 60 % of the bytes |
| 75 searches for odd JSON, times and long lines, with an index and without | The same answers |
| an index overwritten in one, two and all three copies | Right, and with all three the file was scanned. A first try hit the data instead, and rightly gave `data_lost` |
| 29 searches in 270 to 300 MiB, against GNU grep, with gateways under the race detector. 18 were beside 16 kills and pauses of gateways | All right, and no race. In the first eleven, gateways did 112 shares |
| keys for one prefix, with another's prefix, file id and cursor, and two of them at once | No line of another file |
| 200 searches with random flags, against GNU grep | **21 differed:** [context](bugs/context-differs-from-grep.md). None did after the fix |
| `--newest` in answers of four lines, with renames between | **Failed:** [it repeated lines](bugs/newest-lines-repeat-after-a-rename.md) |
| after that fix, 8 searches of 288,000 lines with `--newest` or `-A1`, beside renames, appends, repacks and 8 kills and pauses of gateways | No line lost or repeated |
| `quarry bench index` | Not finished: it waited for repacks, which had been paused |

## The event loop, primed staging and rows, by a second model

Real processes on four busy cores, with data in memory: five stores, and two gateways, one of them with HTTPS. Up to 400 raw connections of four keys made 2,000 to 7,000 appends a second.
They mixed conditions, expiries, types, repeats, pipelines, requests cut at random places, and hang-ups. Each answer was held against a model, and each file's bytes against the record. Once each.

| run | result |
|---|---|
| no faults, three runs | Held for 160,552 successes. Each whole request whose client had left was carried out, and no partial one |
| gateways killed, stopped and paused; stores killed and paused | Held for 199,275 records |
| gateways with the race detector; they, stores and a meta node paused | Held for 56,491 records, and no race |
| each primer rotten in two of three copies; later a store emptied; gateways restarted | Every record was read, and repair healed the slabs. A backup restored the 852 files that were compared |
| one primer rotten in all copies | Reads used the same primer from another slab. `fsck` named the files once the slab was sealed, and a repack saved them all. A primer that is in no other slab was not tried |
| keys revoked on kept connections; puts that lay in a paused gateway | 401 within 0.3 s, also for half a body; 503, and no later write undone. The first check sent appends, and failed wrongly: those are carried out despite a later write |
| the same text under another key, and in another bucket | 349 and 411 stored bytes of 411, against 29 for its owner. Within 40 s of its deletion a plain search found it in no slab |
| 10,000 connections of one key, without a pause, at a gateway on one core, beside a quiet key | **Failed** in three of five runs: the quiet key got 37 to 48 refusals. With [the fix](the-event-loop.md), four runs had none, and a fifth had one answer that was no success, whose status was not recorded. It still waits 0.5 to 1.5 s behind the flood, as it did before the backlog stayed in the sockets |

## The rebuilt commit path, by a tester

The outside check with further episodes: kills and power cuts of all meta nodes as an image appears, repeats of thousands of old keys, faults of the leader, emptied folders, damaged side files and backups.
Three meta nodes, on a busy machine, once each. No run waited for orphans. The first two are of e3416c56, and the others have [the fix](bugs/catching-up-misleads-a-deposed-leader.md) that reading found.

| run | result |
|---|---|
| a trial at 540 appends a second | Held |
| 7,751 a second, 13 faults, two backups | Held: 2,001,389 appends. Only one fault met a save |
| 25,555 a second, 34 faults, seven of them in a save | Held: 9,267,264 appends |
| an upgrade from 87df9c45 node by node, then damaged side files | **No verdict:** the disks' images ran out of room |
| that upgrade alone, at 8,087 a second, with 680,438 answers of 429 | None lost or doubled, but **two checks failed.** 29 appends whose clients hung up were not carried out, while all nodes still ran 87df9c45. And a follow ended with `shutdown` after a SIGTERM that the new episode had not told the checker of |

A meta node refused to start on side files that were missing, short, older, flipped or another's, and named the file. In four further tries, and in four on a single node, it started.
Its store had probably not yet named those files, or they had not changed, but that was not verified. The 10,000 or so keys that were then repeated in the clusters got their first answers.

## Kept connections that reuse their memory

On 204ba894, at a load of 400 to 800. 36 connections mixed appends of 30 bytes to 18 kB, many around 4 KiB, with three keys, refusals, repeats, pipelines, batches, odd names and hang-ups.
Stores and meta nodes were paused for 20 ms to 1.5 s. Each file was then compared with the answers.

| run | result |
|---|---|
| 35 s each, plain and over TLS | Void: the checker repeated requests with another access key, and so found doubles |
| 60 s with 105 faults, six of them kills | Held: 14,651 appends, 50 hedges |
| All nodes under the race detector, three runs | No race. Two ran out of time while reading back, and a smaller one held |
| Only the gateway under it, plain and over TLS | Held, with no race: 3,402 appends, but too slow for any hedge |
| 1,500 idle connections, each after an append with 4,000 headers | **Failed:** the gateway grew steadily to 1.16 GB, as each kept its parsed head. With the fix it levels off at 0.42, and 637a263a at 0.39 |
| `TestClientsThatReadNoAnswersDoNotDelayAStop` under the race detector, alternately with 637a263a | Stops took 2.2 to 10 s, against 2.4 to 11.2 s. **Two of six were over its 8 s in each** |
| 40 s over TLS with the fix, and two kills | Out of time while reading back |
| `TestPromisesHoldWhileTheClusterChanges` | **Out of time** in its last reading, after all 17 faults. So `saved` and `lines kept` lack files; the others held, `primed reads` in 96 cases |

## Overload, and leaving a gateway

| run | result |
|---|---|
| 64 writers of the Go client over HTTPS to two gateways, each with 300 stalled handshakes. A gateway or a meta node was paused for 1.5 s, ten times | Held: 99,577 appends, each once and in order. None failed, and the slowest took 0.6 s |
| `test/attacks`, at cb8d386f | Passed |
| `-race -short` of `flow`, `httpserver`, `client/...` and `bench/...`, at a load average of up to 800 | **Two tests of `client` failed** with "the gateway stalled", which ended that package; the other packages passed. A second run of `client` was void, as its program did not build during a rebase |

## The outside checks on the rebuilt data and commit paths

On 32 cores that other work kept at a load of 100 to 600. Once each. The main job's 11,000 requests a second turn on primers, the event loop, hot files and the one leader.

| commit | run | result |
|---|---|---|
| bf7b21f4 | the main job, seed 402917, all eleven parts | Held. With three replicas: 92 faults, 2,258,340 appends saved and none lost |
| 093f2159 | the strict history check, seed 771203, all five parts | Held: 215 faults, 3,797,320 cases |
| a4b2d8cc | the main job, seed 615482 | Nine parts held, among them those with three and five replicas. Two **did not run,** as the checker's build cache had been emptied. Both held on c97e989b |
| 7f18ffca | `.ci/run`, beside the end of that check | **Failed** in 29 short tests and in the copy of a cluster of eca90d5, and was stopped. [The disk was overloaded](ci-time.md#back-to-taking-turns) |
| 2a995430 | `.ci/run`, alone | **Failed** under the race detector: [overloads in `test/api` and `test/s3`](ci-time.md#back-to-taking-turns), and a meta node whose folder was gone ended without naming that cause, as a side file missed it first. Six of eight pairs of runs showed that, and none of eight with the fix |
| e3c351df | `test/faults`, `test/lifecycle` and `test/upgrade` | Passed |
| 093f2159 | `test/api` under the race detector, beside both checks | **Failed** in eleven tests. Nine got "overloaded", as commits had waited for over three seconds. Two lacked appends whose clients had hung up, probably for the same reason. It found no race |

The outside checks know nothing yet of zones, indexes or checkpoints. Those have the runs above, and tests of their own.

## The audit trail and mass expiry, by a second model

On 004808e7, the first two rows with [the trail's fixes](audit-trail.md#what-a-second-look-found). Once each, on a busy machine.

| run | result |
|---|---|
| The trail turned on while a shard was down and a gateway paused; then 100 s of changes under 27 kills and pauses of gateways, meta nodes and stores | Held: 10,423 changes, each with its first line, and all seals right. Every change got its answer, so this shows nothing about those that get none |
| Full stores, also across a restart | Held: deletes got 503, and went on once the trail was off |
| Restores, an expiry on the trail's own file, a shared URL at the wrong port | **Failed,** and mended |
| ffmpeg's HLS with deletions, three times, and a mount, with the trail on | Held |
| 150,000 files expire beside 104 live or retained ones | Held: `ls`, `du`, `sync` and a mount of this program and of 87df9c45, a backup, rclone and the AWS CLI each found all 104, through empty pages |
| 12,000 files expire among meta nodes of both programs, and 50,000 after the upgrade, while meta nodes are killed | Held: just the 144 and 744 live files stayed. A first attempt at the second half made its files too slowly, and was void |
| `TestSeeds`, 30 from 7158500 and 200 from 7158600 | No seed failed. The second run **failed** as it had no contested repack, a gap that the stores' hedge had opened and that is closed since |

## Retention

Real processes, with four shards and two gateways, by a tester who had not written it. [What they found](retention.md#what-a-test-on-real-processes-found) is mended.

| run | on 02d4e3a6 | with the fixes |
|---|---|---|
| 32 renames onto files, their gateway paused, and then a rule for those | **Failed** in 7 of 8 rounds: 14 files were replaced after the 200 | Held in 12 |
| Batches to 40 retained files with a TTL of a second, while an admin tries seven kinds of change and removes the rule; 19 kills and pauses, one of all meta nodes; then 100 idle seconds | Held: 235,280 appends kept, 4,231 refusals | Held: 183,900 and 3,539 |
| A backup and a restore, three times over, of linked, sparse, empty and S3 files, some without their rule | **Failed** for a file whose type had changed, as did `sync --from` | Held |

## Standby slabs and hedged staging, by a tester

On cb8d386f, once each, on 32 cores at a load of 200 to 800. The real stores all stuttered, and the records were primed. A store with only a standby was restarted, wiped or drained, or lost its files.
Two stores of a slab were slowed, and the gateway was killed, and paused for 25 s.

| run | result |
|---|---|
| Real processes, seven stores and four | Held: 22,224 appends read back through a new gateway, no orphan, and no copy left after the deletes. **Only 59 batches were hedged,** as the load made all stores slow alike. No kill is known to have met a hedge |
| `TestAHedgedRecordFindsItsPrimerInTheSlabThatWon`, 16 seeds | Held, with a fifth to two thirds more appends to stores than copies. It also fills a standby's store. It fails if the winner's primer offsets are not set again |
| Simulated stores of 16 MiB with 2 MB of zstd ingest, restarted while repacking is paused | **They called themselves full,** and refused writes, which they did not without the restart. A minute after repacking resumed all was well, also when they were really full |
| `-race -short` of `chunks`, `placement`, `store` and `files` | Passed |
| `test/faults` | **Failed.** In `TestPromisesHoldWhileTheClusterChanges`, `node drain` ended with "the gateway stalled". `TestPromisesHoldUnderFaults` was cut off after 24 minutes. Neither came to judge its history |
| With the fixes of [the root group's forks](bugs/catching-up-misleads-a-deposed-leader.md#the-second-reading): `meta`, `raftgroup`, the simulation and 60 new seeds from 148000 | Passed |

## Reclaiming, merging and the stores' scrub

On 29c494e8, at a load of 200 to 850. Once each. A model of all files judged each read, and the nodes' folders were searched for marks in the deleted bytes.

| run | result |
|---|---|
| three SSDs and six hard disks: 2,481 writes and reads of all kinds, beside repeated reclaims and 12 kills and pauses of the repacker, meta nodes and stores. With a trash, retained files, links and unfinished uploads | Held. No wrong byte, no deleted mark left, and searches and reads by time were unchanged. But the reclaim **named a wait that did not exist** |
| the same from 87df9c45, upgraded node by node under that load, with 5 more faults | Held, with the same false wait |
| an idle cluster with lifetimes of 30, 37 and 38 days | **Failed:** [it merged two slabs again and again](large-slabs.md#what-failed). Mended |
| stripes of 6+3, after six of nine stores became hard disks | **Failed:** the reclaim did not end. Mended |
| a store is killed as its scrub finds rot | Held: the copy was replaced 34 s after its restart |
| a reclaim beside a frame that is lost in all copies | The other files were moved. The slab stayed until the hurt file was deleted, as documented, but `waits_for` did not name the cause. Mended, also for a slab whose stores are all down |
| `test/lifecycle` | **Did not finish** in ten minutes. `TestEveryFounderIsReplacedUnderLoad` **failed:** a removal was rightly refused, but with the exit code for an uncertain write, probably as a first attempt had got no answer |
| `-race -short` of `repack`, `repair`, `inventory` and `store` | Passed |

No merge of long slabs ran on real processes here, nor on a nearly full disk.

## The cheaper commit path, by a tester

Of 29c494e8, once each, on 32 cores at a load of 250 to 900. The outside checks had further episodes. **No run came near a peak:** none saved over 5,000 appends a second, so the longer log never filled.

| run | result |
|---|---|
| a folder's disk loses power just after `sync` has uploaded it | **Failed** twice of twice: a download called files of zeros unchanged. [Mended](sync.md); held with 3 and 1,000 files |
| the meta nodes' disks stand still, then they and all witnesses lose power, eight times | Held for 178,281 appends. Whether a leader adopted a tail was not verified |
| all witnesses lose power, and all meta folders go back by 2 ms to 1 s | Five runs held: the cluster stopped, and lost nothing on the right folders. A sixth **failed** by the checker's fault, whose copy of a folder was not durable |
| meta nodes and stores change between 87df9c45 and this program, both ways, by kills and power cuts | Held for 15 faults at 259 appends a second. A first run at 1,200 overloaded the old gateways, and has **no verdict** |
| the same with kills and pauses, against a model of overwrites, repacks and the trash | Held for 1,612 steps and 15 faults. At first it **failed,** as it does on 87df9c45 alone: the model put a file in the trash when an upload copied it onto itself |
| a meta node is paused for 25 s, without power for 100 s, and cut off for 45 s | Held for 255,768 appends. Writes nearly stood still for 30 s after the power came back; the cause was not found, and it [did not come again](slow-machines.md#a-meta-node-comes-back-under-load). A first run ended before its faults |
| one is paused for 170 s at 5,000 appends a second, beside a client that reads each of its appends | No stale read. The others reached 924 MB, but one took 876 MB without any fault. A run at 40,000 was overloaded before the pause |
| `make test-memory` | Passed |
| `test/upgrade`; the catalog under the race detector | **Stopped** after 23 minutes. The first had passed 25 tests and failed none, and the second has no verdict |

## The outside checks with standby slabs, long slabs, retention and the audit trail

Both ran on b3f8a78d, side by side on a busy machine. Neither knows of retention or the trail. The scripted cases were not run.

| run | result |
|---|---|
| the history check, seed 884129, strict | Every promise held, in all five parts |
| the general check, seed 553071 | 8 parts held. **One failed,** and the run was ended after 16 minutes, with 9 of its eleven parts done |

The failure, [since explained and mended](#stripes-on-marked-folders), is `-duration 3m -rate 5000 -meta 5 -store 6 -episodes beyond-leases,no-metas,drain,replicas,rot`, with 49 faults. Nothing was lost or unreadable, but four minutes after the last fault two slabs still had fewer than three good copies.
A store had come back on an empty disk 30 s before the faults ended. Repairs brought 147 such slabs down to two, and no node logged a failed repair after that, so those two were probably never tried.
The first suspects, both wrong, were a standby slab that stays open without being written, and the scrub's move into the stores.

### Stripes on marked folders

Three of the six stores had come back on empty disks, and nobody had vouched for them. A 4+2 stripe lies on all six, so one from before the third disk rests on marked folders, which counts as short of a copy.
Repair only knew how to move a fragment to an unmarked store, and each of those had one already. The run's report gave it away: a file still ended in 4+2, although no repack writes that code beside three marks of six.
The logs name no slab, so that the two were such stripes is an inference. `TestAStripeOnTooManyMarkedFoldersBecomesHealthyByItself` shows the same symptom without the fix, also for 6+3 with four marks of nine.

| option | verdict |
|---|---|
| do not count such stripes | The status would be healthy while a stripe could be lost with folders that may be wrong ones |
| wait for the operator's word | That is what it did, against the promise to become healthy by itself |
| **repack them in a code for which the unmarked stores suffice** | Kept. New cold files get that code already, and all return to the wider one after the operator's word |

The price is up to twice the room for cold data, and two rewrites, if disks are replaced without vouching for them. As after the loss of a store, a shard empties 64 stripes at a time, and none while a store is low on disk or a zone is away.
A stripe keeps its code wherever moves can save it.

The same command, once, with the fix and at a load of 40 to 100: **every promise held,** with 51 faults and 1,019,233 appends saved. Health came 89 s after the episode with the third empty disk, and no flooded file ended in 4+2.

## A starved cluster under the race detector

`test/api` failed twice in one run. A change of rules got 503, as a shard was overloaded; the gateway now tries that again. And three appends whose client had hung up were not stored, while the gateway had refused four requests.
The likely reason is that a few long batches filled its limit, so that 32 requests sufficed for a refusal. A single write is now refused only among 1,024 requests. The package then passed once, beside the checks above.
Why a shard of that cluster falls three seconds behind is not known. Eight places for a shard's commits, where there were three, may have a part in it.

## Backups that spill, and narrowed stripes

On f3d491c7, once each, with 77,000 to 168,000 real files in a cluster of 87df9c45. They had long and odd names, up to 1,735 sets of hard links, and 300 logs that grew and were cut over 16 passes.
Each restore was compared with a local copy, by names, bytes and links. **Nothing differed.**

| run | result |
|---|---|
| 87df9c45 and this program continue, verify and restore each other's backups, also after this one's prune | Held |
| 72,000 deletions, then 30,000 new files, renames and links | Held, also encrypted |
| `kill -9` of a first backup, and twice of `--follow`, while stores and meta nodes were paused | Held. The folder that was left had mode 700, and the next run removed it |
| `$TMPDIR` is missing, full, or emptied in mid-round | The command failed and named the cause. After a missing or emptied folder, the next round was whole |
| the tables' files are cut short in mid-restore | It stopped with that error after 18,141 right files, and a second run brought the rest |
| a base of over 8 MiB, in a folder and in S3; a restore into a new cluster, and a backup of that | Held |
| in simulated time, 48 seeds: 6 to 12 stores, with racks and hard disks, from three to all but one replaced, some with a further store dead or restarting | No stripe was rewritten in the last 15 of 40 quiet minutes. Each ended at its code's full width, with enough unmarked stores |

Two earlier forms of that last script **failed** by their own faults: one called the rig wrongly, and one stopped so many stores that the panel had no majority.
Not tried: a prune whose temporary folder fills, and narrowing in a cluster that is short of room.

## Checkpoints beside the log, and the end of a receipts' period, by a tester

Two clusters of three meta nodes and four stores ran b7ddfee1 for 17 minutes, each under about 4,000 keyed appends a second. Names of 800 bytes made checkpoints frequent.
When a meta node began to write a segment, it was paused, stopped, emptied or killed, alone or with one or both others. In the first cluster a start's segment counted too, so many faults struck a starting node.
**Every answer was right,** over 289 faults, of which 16 left a draft unpublished. That was 8.1 million appends, each at its expected offset, a read after each batch, and all files at the end.
1.5 million repeats got the first answer again, 189,000 of them after more than nine minutes. No node ended by itself. 136 new seeds of the simulation passed too.

The folders were in memory, so no power was cut, and the side files that were looked at were far too small to be freed in steps. Only simulated tests cover those two. No replica was dropped.

In simulated time, a leader whose own disk had paused took 16 batches of 2,000 puts and refused none, as `Overloaded` counts only saved entries. All were carried out.
That was left, since a group's 32 MiB of uncommitted entries bound it. A load from many gateways on slow disks is thus shed later than before; that was not measured.

## The 95 reproductions, after the data path and the commit path were rebuilt

On f2bc3446, by a model that wrote none of the code. **No old bug has come back: 93 are right, and two demand what has been withdrawn.**
All ran with their folders on a real disk, at a load of up to 150. Before that, all but the four that flood a gateway ran with their folders in memory, at a load of up to 500. No script was changed for these verdicts.

| case | verdict | why | on 87df9c45 |
|---|---|---|---|
| `copy-that-lacks-two-writes-stops` | **Wrong** in both runs | It demands that old meta folders go on, which is no longer promised. The read got 503, and the status named an old copy | the same |
| `sync-from-ends-a-sliding-expiry-unnamed` | **Did not run,** in both | It demands exit code 0 from a copy of 01c5657, which now takes `--writers-stopped`. A copy of the script with that flag was right: the log was named, and kept its 25 lines | right |
| `sync-stores-new-bytes-at-the-old-size` | **Did not run** in memory, at a load of some hundreds | The script changed its file only after `sync` had read it, so nothing was judged. Right in memory at a load of 40, and on the disk | not tried |
| `given-up-copy-undoes-a-put-behind-haproxy` | **Did not run** at first, in both | Python lacked boto3, and then a library of it. With those it was right, in memory and on the disk | not tried |

Under the three floods of memory the gateway peaked at 1,248 to 1,372 MiB, of the 2,048 that they allow. The scripts' controls were not run.

## Long reads that keep their version, by a tester

One cluster of f2bc3446, with four shards and two gateways, ran on two cores of a busy machine, with its folders in memory. Each run was made once. **Every answer was right.**

| run | result |
|---|---|
| whole files, ranges and suffixes, beside appends, overwrites, truncations, puts, renames, deletions, expiries and repacks; 50 s, and 120 s with 10 kills and 6 pauses | 12,961 reads had the bytes of the version that they named, and none was older than a write that had been acknowledged. 12,044 were of files of over 512 extents, and 3,845 of over 4,096 |
| four reads of 6,000 extents take 200 s, while their files are deleted, expire, are overwritten or cut, each with a repack | All had their version, whole |
| a log grows and is repacked while its reads and searches wait behind 600 clients of the same key | 12 reads and 16 searches were whole and right. 24 reads got 429, and 14 searches did not say that they were done |
| those clients read a file of 528 long pieces and then 30,000 tiny ones, which misleads `scanWeight`; three in ten hang up | The gateway peaked at 1.40 GB, and at 1.44 GB with 2,400 clients. That of 2c46a21f took 1.25 GB with 600. Every limit was back at zero afterwards |

A lead from the code, not tried: a meta node keeps 256 views for long layouts, whoever asks. With such files one key may now have 44 through each gateway, where it had three. So through six gateways it might cause 429s for other keys' long layouts.
Also not tried here: followers, exports and S3 on long layouts, and how much reads of up to 8 MiB of staged bytes slow a heavy load of writes.

## The outside checks on the code of f2bc3446

They ran side by side, with their folders in memory, at a load of up to 270. Each ran once, unless the table says otherwise. **No run lost data or answered wrongly.**

| run | result |
|---|---|
| the general check, seed 417263 | Every promise held, in all eleven parts |
| the history check, seed 905381, strict | Every promise held, in all five parts |
| the 45 scripted cases | All right |
| the scripts of earlier stalls: a moved slab, pipelines, 5,000 followers, `tail -F`, a follower that falls behind, a slow meta disk, a trickle of puts, a rebuild's fan-out | All passed |
| every store's fsync takes 10 ms more, at 200 appends a second | **Failed** on a quiet machine: p50 was 29 ms and p99 57, where 50 is the bound. Without the delay they were 3.5 and 6.8. The cause was not looked for; it had [passed narrowly](two-rounds.md), at 48.5. A first run had no verdict, as its control was too slow under the load |
| one node stutters, ten cases | **Failed** in the first, in which the leader stops for 100 ms in every 500: p99 rose from 202 to 404 ms. At a load of 70, and with that start, the timing is void, as is the second case's. The other eight stayed within the 10 ms, two stuttering leaders with 9.9. No request failed |
| a zone is lost, but only racks are declared, as the script was written | **Failed** in both forms. With four racks of twelve frozen, up to 87 % of the cold files could not be read. With one rack of three dead, all could, but they were rewritten as copies, at 2.5 times the room |
| the same with `--zones 3`, as the script's note asks, and with the nodes' own zones | Passed in both forms: every file could be read, no shard was silent, and the room stayed the same for seven minutes |

## The history check on 4346998f

Seed 71, strict, once, on a machine at a load of over 200. **Six of ten parts held.** It has not run again since the fixes for its cells, detour and zones.

| part | faults | cases | result |
|---|---|---|---|
| no faults | 0 | 97,112 | Held |
| everything | 40 | 292,965 | Held |
| overload | 6 | 788,068 | Held |
| feed | 69 | 84,598 | Held |
| newer | 62 | 1,045,668 | Held |
| light | 5 | 4,285 | Held |
| cells | 62 | 172,470 | **Failed** in 1 of 1,246: a `?mtime` that was given up undid a later one. [A likely cause](bugs/starved-reader-dates-a-write-late.md) is mended |
| detour | 2 | 106,341 | **Failed** in 18 of 81: the audit trail did not get around a paused cell in ten seconds. [Mended](bugs/trail-tries-stopped-shards-in-turn.md) |
| zones | 14 | 1,798,213 | **Failed** in 1 of 19: a slab counted as bound to one zone for six minutes. [A likely cause](bugs/slow-scan-leaves-a-slab-in-one-zone.md) is mended. The feed also **left out** a file that a rename had replaced, three times. [Mended](bugs/feed-omits-the-file-that-a-rename-replaced.md) |
| churn | 65 | 567,020 | **Failed:** the same gap in the feed, six times. And in 2 of 442 an attempt landed after its repeat had been refused, which is the open `append-outlives-a-simultaneous-refusal` |
| a further run with the trail's load, and requests given up behind a proxy | 85 | 450,444 | Held |
| a later run on d9e1b71e | 64 | 407,757 | **Failed** in 1 of 401, by that open bug |

## The outside checks on 05ad365c

Each ran once, on a machine at a load of 100 to 750, and was stopped before its end to leave the machine to CI.

| run | result |
|---|---|
| the general check, seed 530917 | Every promise held in the ten parts that ended, of eleven |
| the history check, seed 640211, strict | Nine parts ended, of ten. Four held. In five, one promise **failed** in 17 of 2,033 cases, each an S3 delete that got the 409 of [a guarded move](guarded-moves.md#tools-that-name-no-etag). The check's model is older than that guard. Whether each of them followed a download was not traced. Nothing else failed |
| 60 new seeds of six simulations, 1000 to 1059, on an earlier commit | Seed 1013 of `TestSeeds` **failed** its budget of steps, 108,092 to 108,070, under a bad network with nine stores. It looks like `other-faults-exceed-the-budget` |

## The outside checks on f706401f

The general check, with seed 731905, held in the seven of its eleven parts that ended in the time given to it. Those with five replicas, disks in turn and old or empty stores did not end. The check of the record was not run.
A surge of five seconds over delayed links left no refusal behind, in six runs of six.
