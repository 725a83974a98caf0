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
