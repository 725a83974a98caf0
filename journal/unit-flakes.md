# Looking for flakes in the packages' own tests

One race in a test fails a whole run of CI. So the tests under `internal/` and `client/` were read for whatever a seed does not decide, and
those were provoked, on 6389134 and a host at a load of about 300.

**The simulated ones are deterministic.** `sim.World.Run` was made to print its trace, and every package that uses it was run with 2, 4 and 32
threads. Of 1,886 worlds all but two had the same trace each time. Those two make a key, whose id is random; their steps and times were the same.

| what | how | runs | failed |
|---|---|--:|--:|
| `patient`, `bench`, `bench/wire`, `config`, `disk`, `node`, `metrics`, `task`, `slab`'s engine | 1, 4 and 32 threads, with and without `-race` | 120 each | 0 |
| `rpc` | the same; its silent partition 20 times | 72 | 0 |
| `raftgroup` on real goroutines | the same | 210 | 0 |
| `client`, `cli`, `httpapi`, `s3api`, `launch` | on real clusters; six or more with `-race`, and all but `s3api` eight more with `-race` on one core | 26 to 36 each | 0 |
| `patient`, `bench`, `bench/wire`, `rpc`, `client`, `raftgroup` | the test's process frozen again and again, for up to 1.2 s | 20 to 300 each | 0 |
| the twelve properties | 50 to 1,000 times their checks | 1 each | 0 |
| `client`; `httpapi` | two nodes at a time frozen, for up to 2 s; 1 s | 20; 3 | 0 |
| `cli` | the same, for up to 0.5 s | 60 | 0 |
| `cli` | the same, for up to 2 s | 40 | **3** |

**The scripts of `cli` assumed that no election happens.** Twice `quarry status` said, truly, that a group had no leader. Once a refused write
ended with code 7, "may or may not have happened", and not 4: the client says so after any attempt that got no sure answer. Both are as documented, and a
busy machine can bring them about. The scripts' `exits` now runs a command again after those two codes, and the status goes through it. What each must
finally say is unchanged, and any other code fails at once. With nodes frozen for up to 2 or 2.5 s it then passed 90 of 90; with a store killed it fails.
A first batch of 90 is void, as I had given the program a name that the scripts could not find.

After Raft's messages began to leave from whoever posts them (84fce6e, f7ee2f4), `raftgroup` on real goroutines passed 174 more runs, half with `-race`, and the five
packages on real clusters 21 each. Of 2,045 worlds, run twice on the first of those commits, the same two differed.

Left as they are:

- Every other test that expects a refusal from a real cluster can meet the same doubt, if a meta node stands still for seconds at that moment. None did.
- `rpc`'s tests listen again on a port that the kernel chose, and another process could take it in between.
- Under `-race` one run of `rpc` takes 2.7 GB, and repeats in one process add to it: I broke off 21 of them at 8 GB.

## Three failures at a load average of 700

One `make test-long` on 0742b95 failed in three tests, and starvation was suspected. To see whether it is enough, two of them ran on that commit with no other fault,
while the test and its nodes were stopped together for half a second at a time.

| they ran for | `TestAppendsSpreadOverTheGatewaysAndLeaveAFrozenOne` | `TestFileMadePermanentAtTheLastMomentStaysWhole` |
|---|---|---|
| 20 ms in between, on two cores | passed, in 135 s | passed |
| 8 ms in between, on one core | **failed** at its deadline of three minutes, as it had | **failed**, as it had: the file expired before it was made permanent |

So starvation alone brings about both, once a cluster gets less than about a twentieth of a core, and neither gave a wrong answer. Beside 20 to 130 busy loops for each core, both passed
three times of three. The tests are unchanged. The third, `keeps serving` in `TestPromisesHoldWhileTheClusterChanges`, also bounds a time; it was not tried in this way.

## Two changes of buckets under starvation

On 8a4b1296 the race detector's run shared its 32 cores with other tests, at a load of about 250. `TestConditionsOnABucketAreHeededOrRefused` got 503 in place of 412, and in `rules_together` two commands exited with 7.
Each had an attempt of unknown outcome, and said so, which is the right answer. That starvation caused those attempts is inferred. Neither test was changed.

## A probe that came behind its body

`TestAStallThatIsOverLengthensNoLaterWait` failed on 69670c03. The probe that is to go in front of a repeated body was only started, so it could arrive after that request had ended. The body now waits up to a second for it. The test is unchanged.

## The race detector starves itself

On 69670c03, `TestIdempotencyInABatchRefusesAnotherBodyAfterARotation` got 503 with an unknown outcome in place of 409, under the race detector with 32 packages side by side.
That is the right answer after an attempt of over 1.5 s, which starvation is inferred to have caused. `make race` now runs eight packages at a time. No test has changed.

## A rotation beside a mount's appends

`TestNoAppendFailsHoweverOftenItsLogIsRotated` failed once on a busy machine: its own rename got 503, as overtaken by a later write. That is promised for a request that has stalled, but its time was not recorded.
The test went on failing on any refusal, but said how long the rename took. Under 250 ms it is a bug, and under a second too unless the gateway stood still.
Beside 140 busy loops on three cores, one of four runs failed so. The gateway had not stood still, and one step of the rename had taken 1.13 s. Which one was not recorded, but [one was too long by design](bugs/waiting-write-is-refused-beside-renames.md).

With that fixed, seven runs passed beside 140 busy loops. A build that logs each long step then ran while nodes were paused again and again, 60 ms apart:

| paused | for | runs that failed |
|---|---|---|
| the gateway | 0.1 s; 0.3 s | none of 3; none of 3 |
| all meta nodes | 0.6 s | none of 3 |
| all meta nodes | 1.2 s | **3 of 3**, each just after a single commit of 1.16 s or more |

The guarantees demand that refusal, so [the test was replaced](replaced-tests.md#a-rotation-after-a-commit-of-over-a-second).
