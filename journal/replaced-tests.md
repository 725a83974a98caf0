# Replaced tests, checked by someone who did not replace them

Each was asked two things: was the test at fault and not the system, and is the replacement as strict?

## 6c10238, the partition proxy: accepted

The test was at fault. The failed run's goroutine dump has 2,167 goroutines in the proxy's own `farSocket`, reading
`/proc/net/tcp`; every call between nodes waits behind that. The change touches no limit, timing, workload, seed or
check. Both versions name a caller by its socket's inode and drop one they cannot name, so a failed lookup cuts more,
never less. The five attempts went because a lookup cannot skip a line, as reading the table could. The commit also
removes each backup after its restore, which its message does not say; each is restored once, so nothing is lost.

The new lookup is faster, so the proxy no longer delays connections that much. A network that takes seconds to accept a
connection was tested by accident, and now is not.

## 2fa9f1a, "a file may be born expired": not as strict, and reverted

It was written from the contract before any run, and the contract then spoke of `expiry_in_past` only for `?expiry`. But
it is a pure exemption, and wider than its reason: it excuses any last write that carries the file's own
`Quarry-Expires-At`, also an append to an existing file after its expiry, which is what the `lapse` workload sends. Only
the model was left to catch that. Nor is it needed: the shard refuses a put or a first append whose expiry has passed.
With the original check back, two recorded histories of real clusters break "stays expired" in 0 of 158 and 0 of 149 cases.

## `TestSlowUploadOutlivesTheOrphansOfADeadOne`: accepted

The first version was never committed, so this judges the replacement, and the first only by its author's account. That
account fits the code: an upload has up to three lanes, each with a slab, so "a file that appeared on disk since" may be the
live upload's, and waiting for it to go demands that the system lose data.

The replacement asks for what the name says. The slow upload is the older; the dead one's bytes must leave every disk
before it finishes; then it must be whole, the dead name missing, and fsck without an orphan. The first marker is seen on
three stores before the kill, so waiting for it cannot pass idly. The other five may never have been written, and the
fsck covers them. The trickle lasts 1,024 s, longer than the ten minutes that reclaiming may take.

The upload of `TestWritesOfUnknownOutcomeAreNotCleanedUpAfter` had to grow from 8 to 12 MiB: `uploadSlowly` now waits for
bytes on disk, a chunk is written once 8 MiB have come, and the last 4 KiB are held back. At 12 MiB the upload has a
chunk on the stores when the metadata nodes stop, which is the case that the test is about.

Both tests pass. The second failed once during this check, with its meta nodes gone and nothing in their logs. That run
was detached from its shell, which ended while the test had those nodes stopped. Done again on purpose, the three stopped
processes vanished as the shell ended, before they ran again; in the foreground the test passes unchanged.

## 5bacfbb, a lost machine takes no disk: accepted

The test was at fault. The version without the guard was never committed, and its four seeds have other histories now, so the
failure was made again: on 1b8aeb2, with the guard taken out and only the two faults "old or empty store" and "store lost for
good". Three of 223 seeds failed with `no file is left, but store-N still has`, and each log shows the same order: a backup is
taken, that store is lost for good, and it never starts again. The simulation itself put the backup into a machine on which
nothing runs, and no system could have emptied it. With the guard the three seeds pass.

The guard draws no random number and acts only on a machine that never boots again, so no node can tell the difference. Every
other store's disk must still become empty, within the same ten minutes. A store that does come back with an old disk is still
tested, by the first of the two faults.

## fae6626, the planted bugs run on to the failure that they want: accepted

The test was at fault. On the commit before, "a vote from an old disk" fails because seeds 6, 8 and 9 end in a storm of messages
and the search stops there. The product under test is broken on purpose, and was caught three times; the failure says nothing
about the real one.

Taken literally the new test accepts more, as its limit of three failures is gone. But that limit only ended the search early, and
how many seeds it let through depended on the number of cores. What the test claims is that the right checker catches each bug
within seeds 1 to 3,000, and the seeds, the expressions and the checkers are unchanged. A storm still does not count as a catch.

The danger in a longer search is that it meets a failure which the planted bug did not cause. It has not: on 1b8aeb2 and two cores
all 15 bugs are caught, by seed 319 at the latest, each among its first three failures, as the old test demanded; and the product
without a planted bug passes every seed that caught one. Neither version of the test makes that last comparison itself.

## Every change to an existing test from 2c9e789 to 3b82a22

Read by someone who made none of them. No limit, timeout or first seed of a fault test changed. Changes that only add a
check or a helper, or follow a signature, are not listed.

| change | verdict |
|---|---|
| `catalog/invariants_test.go` counts the repack queue from where scans begin | **Not quite as strict, and restored.** It caught a file queued before that point, but no longer a stray key there. Both fail now |
| The same test sums live bytes from pages, and compresses some swaps | Stricter: garbage and saved bytes are checked too |
| `slab/engine_test.go` closes idle files itself, as `Engine.Close` is gone | As strict: the same loop, and a file in use still counts as leaked |
| `disk/claim_test.go` expects format 2 | Stricter: an older and a nameless format are refused too |
| `config/roster_test.go` expects a second gateway's port one higher | As strict: the S3 door took the port between |
| `test/faults` takes `-stores` | As strict: five unless told |
| `lifecycle/cold_test.go` awaits the mending of rot before the killed store is back | Stricter |
| The simulation gives a third of its seeds 6 to 12 stores | Each seed demands as much. The old shapes get two thirds of the runs, and every fault must still be exercised |
| It loses a store for good only if stripes keep their width | As strict: always true with up to five stores. With exactly six or nine, that loss is never simulated |
| Three quarters of its writes compress | As strict, but for a read that is off by a multiple of 64 bytes, in the quarter that repeats: that shows only if it meets one of 4 bytes in 64 |
| Half of its contested repacks are of a cold file | As strict: the verdict is the same, and a contest must still be exercised |
| It awaits rules and tiers before the end | Stricter: they share the one deadline of ten minutes |
| A node may give up as removed; removed nodes are not checked | As strict: only once the operator of `TestReshaping` has asked for that |
| It checks racks whenever a layout is seen, and no longer of every stripe at the end | **Not as strict, and restored.** A slab that no layout showed went unchecked. It does both now |
| Its operator gives up waiting for a new store that was lost before it joined, and adds another | The test was at fault: no system could list that store. Seeds 800480 and 801037 failed so on 149068b |
| `test/faults` also judges S3 requests, which name no file id or version | As strict: for a native request the model, the codes and the random draws are as before. Its two trials now run side by side |
| The planted bug "a rack takes too many fragments" edits a new line | The same bug |

With a third of the seeds in new shapes, all 21 planted bugs are still caught, within 200 seeds: sixteen on cc4f951, the other five on 149068b.

## The first fault test, after it came to share its body (ccf4fce)

Read line by line by someone who wrote neither version. **It is as strict.** Its cluster, its 19 faults and their lengths, its
scenarios, seed, timeouts and 20 checkers are the same, and each promise must still be exercised. Every new branch in the model
and the checkers is for an S3 request or an upload, and this workload sends neither; for a native answer `reveal` demands
the same six things in another order. No random draw was added. A cell may now decode as noise, but then names a write that nobody
made, and fails as garbage did. The switchboard welcomes strangers only while the other test adds a node. An audit also asks for the
nodes, which stamps it one request later.

What did change is the company: it now runs beside the wide test. That loosens no limit, but on a small machine it gets fewer
operations done, and its pauses, which are reported and not judged, may be longer.

## Every change to an existing test from 3b82a22 to 608a5c3

Read by someone who made none of them, with the whole history of the simulation's operator. No limit, timeout or first seed changed, and
`test/faults` is untouched. Renames and added checks are not listed.

| change | verdict |
|---|---|
| The operator restocks: after healing, it replaces lost stores if their loss narrowed the code that the stores allow (seed 820525) | The test was at fault: the guarantees ask for a store more than the stripes are wide. No draw, checker or deadline changed, and it acts only where a loss met a replacement. It does step around a real limit: such stripes stay a fragment short until a store is added or the lost one is drained |
| The operator resumes repacking when a change is still not over two minutes after the faults (c09f3ec) | **Not as strict, and restored.** A drain that narrows the code does need the repacker, which the test had paused for good. But it resumed for any change, so one that wrongly waited for the repacker would have passed. It now resumes only if a stripe is too wide for the stores that stay. Seeds 1 to 1,400 pass so; of the last 800, two waited that long and one needed the repacker |
| An upload begins under an idempotency key | Stricter: all attempts must name one upload. A tenth are still abandoned. One begun without a key is no longer simulated |
| `test/rig` takes `Racks`, and can restart, wipe and isolate a node | As strict: unless told, each store has its own rack, and a first start founds as before |
| `catalog/invariants_test.go` | Unchanged. Its restored check for a key before the queue's start is there |
| The simulation checks the racks of every stripe at the end | Stricter: the restoration named above |
| `disk/claim_test.go` expects format 3 | As strict: the formats on either side are refused |
| `patient/conn_test.go` uses the product's own server | As strict, with the product's limit on a stalled writer |
| `test/testcluster` lists the program's sources | Stricter: Go no longer repeats a cached pass after the program has changed |

## e5a7bff, the operator resumes repacking only for stranded stripes: accepted

Read and tried by someone who wrote neither version. It is stricter than the one that it replaces: it resumes in fewer cases, an
error leaves the pause in place, and no deadline, checker or fault changed. The stores that stay are the simulation's own count, not
the product's word. Of seeds 601 to 1,400, which all pass, two had a change still open two minutes after the faults. Seed 618 resumed,
and fails if it may not: its drain leaves five stores, and one copy cannot move. So the test was at fault. Seed 661 was
not resumed and had to end by itself, which it did 273 s after the faults. Its last two copies lay still for over four minutes
after moves had failed; that is within the limit, and why it took so long was not looked into.

Against the version before c09f3ec, which never resumed, one allowance is left: while a stripe is stranded, a drain that also waited
for the repacker for a wrong reason would pass. All other seeds would still catch that.

## 2d03bc1, the served metrics are awaited: accepted

The test was at fault. In the failed run only `quarry_cluster_nodes` was missing, which the root group's leader alone serves, and the
logs do not show elections. So five new clusters were scraped for 20 s each, from the moment that they were healthy. In two the
metric changed nodes within 0.3 s, and in a third the very first scrape lacked it and the next had it. The other 2,234 scrapes were whole.

It is as strict about what it claims: the queries and both checks are the same, and one scrape must have everything, as scrapes
are not added up. With a metric misspelt in a rule and a label's value in a panel, it fails and names both, though only after three minutes.
It is looser about time: a metric that came late, or only now and then, would pass, where the old test might have met the gap.

The served-metrics test's wait was then cut from three minutes to 20 s.

## A bad network also touches the nodes that join during it: accepted

`TestReshaping` failed on seeds 58, 168, 174 and 355 of 400: a new meta node was "taken for down, though no fault has touched it". Each had
joined after the network began to lose a tenth of all messages, and that fault marked only the machines that there were at its start. The checker now
also marks those that it finds while the network is bad. The four seeds then pass, with the same product and histories. The 400 had passed
before joining nodes asked for their own admission, which changes every history; seed 1332 had failed in the same way without that change.

Checked by someone else: the test was at fault. A network that loses a tenth of all messages does so for a node that joins later too, and the checker
speaks only of nodes that no fault has touched.

## Every change to an existing test from fab3093 to 16d1693

Read by someone who made none of them. Renames, added checks and changes that follow a signature are not listed.

| change | verdict |
|---|---|
| The limit on a storm grows with the requests (71953bf) | **Looser beyond 857 requests, and restored.** That threshold was chosen after the failures. The lower limit for quiet windows stays, under the old ceiling of 120,000. See below |
| `check_hearing.go` excuses all nodes once any cut is mended during another (278e665) | **Wider than its reason, and narrowed** to a mend that opens a way between two meta nodes which another fault is still cutting. For that case the test was at fault: the nodes' links to the leader are cut. See below |
| It excuses a machine that `takeAway` cuts off | The test was at fault: that is a fault of that machine |
| The new fault "full cluster" excused reads that lost their data, on every gateway | **Wider than its reason, and taken out.** Full stores keep nobody from renewing a lease |
| Stores are lost with none to spare, and the operator no longer restocks | Stricter: the cluster must now become whole alone, in the same ten minutes. A paused repacker is resumed in every kind of run, but still only for a stripe that is too wide: 21 times in 1,000 seeds of `TestReshaping` |
| `disk/claim_test.go` expects format 4, and still tried 2 as the older one | **Not quite as strict, and restored.** It tries 3, which real folders have |
| `catalog/parts_test.go` asks whether an eviction finds each extent, not where its tenant says it is | As strict for what tenants are for. It fails if an assembled file is not marked so |
| The catalog's harness repeats a change that waits for a raise | As strict: a gateway does the same, and the invariants are unchanged |
| `files/once_test.go` became `buckets_test.go` | Stricter: the attempt stalls after each exchange in turn, and comes again at the end of the window |
| Rules for a bucket that is deleted meanwhile may succeed | As strict: they are one commit now, which comes before the deletion. They must go with the bucket, and the next call must be refused |
| `meta/leaders_test.go` counts late commits, not slow ones; `news_test.go` also asks from older versions | As strict, and stricter |
| The checks of `ChangeMembers` moved into `raftgroup/export_test.go` | As strict: the product's `members.with` still decides what is impossible. `Steer`'s own guards against a second change, and a leader that is not established, can be taken out and no test of the package fails; the model has the first |
| `test/testcluster` decodes with the client's types | As strict: they are still a second spelling of each field |
| Two planted bugs edit moved lines | The same bugs |
| `test/faults` gains calls, long files, a lost store and a full cluster | Stricter: an expiry is early by 250 ms, not a second. The one new excuse is for the new kind of put. The wide trial's ten minutes now count from the lost store's end, a minute or two after the older faults |
| `model/` | Only additions |

With all of that restored, seeds 1 to 2,000 of `TestSeeds` passed, and 2,999 of 3,000 of `TestReshaping`.

**Seed 2137 of 784fd16 fails, and is not mended:** 120,681 steps for 587 requests, which the loosened limit would have failed too. With the limit lifted
it passes every other check, and its window comes to 144,507 steps. I looked for a loop and found none: after a power cut, the operator is replacing all meta
nodes, and Raft's heartbeats and appends are two to three times those of the first minute. Slower retries of heartbeats during the root's election, tried
on that very history, saved nothing. So work also grows with replicas and moves, which neither limit knows. The limit was left as it is.

**Is a false death a defect?** With six stores cut off from the root's leader alone, the two whose relay it is were taken for down until the cut was mended;
with a single meta node, all six. Writes and reads went on. It costs needless repairs and no answer, so it is now among the limits in the guarantees.
Mending it takes a second relay, and relays that also carry a node's return. That was not built.

## A detour's one commit

`TestADetourOnABusyClusterCostsOneCommit` failed from cc2b589 on, which added a timer to each node: 949 ms against its 900. It timed one write in one
history, and each of the write's two commits may queue behind another's fsync of 300 ms. With 100 to 123 appends before the fault instead of 100, it fails 7 of
24 times now, and 5 of 24 on e03f0e1, where it was written. So it passed by luck. It now runs all 24, holds their mean to the same 900 ms, and each to 1,250,
which is both commits queueing once. With the bug put back, the fastest of the 24 takes 1,303 ms.

It failed again, with 1,478 ms in one history, when the probes of meta nodes were changed. A trace of the gateway's commits showed that the timed write had come just as its
staging slab turned ten seconds old. It opened the next one (548 ms), which included the paused store, went around that (443 ms), and committed (442 ms). The first commit
would have been paid without any fault. Such a history then made one more append before the fault, which was [not accepted](#every-change-to-an-existing-test-from-eca90d5-to-b78bf4b).

## fa6c9fb, the proxy names all waiting callers by one search: accepted

It stalled both trials on two cores ([fault-runs.md](fault-runs.md#all-of-make-test-on-two-cores)). A caller is still named by a search that began after
it called, and dropped if that does not find it. No limit, timing, workload, seed or check changed.

## Every change to an existing test from b2b29d5 to 24febcb

Read and tried by someone who made none of them. Besides these three, there are only new tests.

**The detour (24febcb): the old test was at fault; the new one was looser for a single write, and that is restored.** The write that failed opened
one slab, as it should, and 3 of 24 histories exceed 900 ms without the new timer too. But a needless commit on top of 645 ms stays under 1,250. Three
defects were planted that add one to a twelfth of the detours. The new test caught all three, but let three of the six writes that they touched
pass. `TestNoDetourCostsASecondCommit` now delays the answers instead of the disks, so that nothing queues, and holds each of 24 histories to 900 ms.
They take 646 to 652, and it catches the first bug and each of the three at the first write that they touch. A fourth, which struck at random, passed
both tests; no write of the added one was slowed by it.

My first version of it failed on one history, at 951 ms. The trace showed that the slab had reached its age, so the write opened a new one, met the silent
store there, and then made its one detour. The test now times only writes to a young slab. One of the other test's 24 also opens two slabs, so its 1,250 still
leaves a little to luck: a change of histories may fail it without a defect.

**The operator replaces a lost store when two are left (cc2b589): accepted.** Seed 2027957 fails on a8fdc31, and passes there with this change alone. Of three
stores and one new one, one was lost for good and one removed, and writes are promised only with three. The operator acts on the simulation's own count, and only
below three, where no product could pass. No checker or limit changed, and other histories draw nothing more.

**The proxy (fa6c9fb): accepted.** Cuts are applied as before, and a search that began before a call is never used for it. In five rounds of 600 calls at once from six
processes, each was named rightly, and those of the one that was no party were not named. The stall itself was not reproduced for this check.

## The command line's scripts wait out an election

`exits` ran a command once, and the status had to be healthy at that instant. Neither is promised during an election ([unit-flakes.md](unit-flakes.md)).

## Every change to an existing test or model since 6389134

Read, and tried with planted bugs, by someone who made none of them.

| what changed | verdict |
|---|---|
| `TestASlabThatIsDeletedDuringASurveyIsNotCalledLost` | **Accepted.** With deleted slabs examined like others, the old test passes and the new one fails. It does not notice if only those that are condemned, and not yet deleted, are; a test added since does |
| `TestALeaderIsJudgedAgainstTheOthers`, moved onto a helper | **Accepted.** Its load and times are the same. It fails if nobody rests, if a resting node keeps its groups, and if leaders are not compared |
| the scrub's round, from two minutes to three | **Restored.** A round takes 88 to 109 s over 12 seeds, and two minutes held on 30. A round without an end fails it |
| short copies as sources lost its read | **Restored.** The read waits 3 s for the repair that it sets off, passed on 30 seeds, and fails without the fix |
| a suspect's rest counts both copies | Right, as both are read. But **it passed with the rest taken out:** 464 MiB, under a limit of 480. Sound code reads 240 to 320, and the limit is now 400. No test noticed if a store's return did not cut the rest short; one added since does |
| `WITHOUT_VOTELESS_ANSWERS` took out two rules | It was needed: without either alone, the model holds. But it no longer showed that this rule is what makes the difference. **Restored:** it takes out one, in bounds where strangers' answers count, and those bounds must hold with it. In the code, taking out either rule fails a test |
| `WITHOUT_STRANGERS_ANSWERS`, on five voters | **Accepted.** It replaces a saved write there, and the same bounds hold with the rule |
| `WITHOUT_ANSWERS_LAPSING`, removed | **Accepted.** Its bounds now hold without the assumption, which is stricter, and `WITHOUT_STRANGERS_VOTES` breaks in them too |
| the command line's scripts wait out an election | **Accepted,** since both answers are documented. A refusal that always ends with code 7 fails. One that does so only now and then would pass |
| a pause waits for the standstill, and a status for every shard | **Accepted** by reading alone: they wait for what the tests had assumed, and no limit or check changed |

The reading of the product beside them found one defect, [a sound leader that rested at its peak](slow-machines.md#a-sound-node-at-its-peak). For the strangers' rule, 360 seeds
of `TestChaos`'s faults with leads handed over at random, and 1,800 rolling restarts of one to five replicas that waited for nothing, all passed. After the last start all had caught up within 1.3 s.

## 6389134, a node that ended stays ended: accepted

Checked by someone who did not write it. The harness was at fault ([fault-runs.md](fault-runs.md#a-dead-node-that-still-ran)), and no test's limit, workload or check changed.
With the old `process.go` the new test fails 10 times of 10, and with the new it passed 14 of 14. What first counts as an end is as before: the process is reaped, or is a zombie with
no other thread. Only the later answers are now the same. A process with a listener, a locked file and four threads in fsync was killed 300 times, half of them
with a parent that reaped it at once. At the first instant that it counted as ended, its port and its lock were free every time.

## That check's own changes

Read, and tried with planted bugs, by someone who made none of them. No existing test changed from f7ee2f4 to f7ca3d8.

| change | verdict |
|---|---|
| ae65ce2, one of three meta nodes is judged only under a light load | **Safe, but it mends less than it seemed to.** It only makes a rest rarer, so no answer depends on it. Its test fails without the rule, and if commands or queries go uncounted. But the test's commands take 0.5 ms, and [at the 2 ms that showed the defect](slow-machines.md#a-sound-node-at-its-peak) a sound node still rests. The tests of slow leaders also passed with the load never reset, and with the rule applied to any number of nodes; `TestAPeakShieldsOnlyOneOfThreeAndOnlyWhileItLasts` fails on both |
| 4871abb, three tests of repair | **Accepted: each is stricter.** They fail if a round has no end, if a short copy is no source, and if the rest is taken out or halved. They pass on 20 seeds |
| 6b6bd9c, the model's variant | **Accepted.** In its bounds the model holds with both rules (3.8 million states), without the strangers' (4.3) and without the voteless' (4.0), and breaks without both. So it shows that the rule suffices there, not that it is needed beside the other, and the README says so |

The two bugs that no test had noticed now fail one each. `TestASlabWhoseRecordOutlivesItsCopiesIsNotCalledLost` holds back the stores' answers to the deletion, and
fails on all of 60 seeds if a condemned slab is called lost. In `TestAStoresReturnCutsASuspectsRestShort` health comes 4 to 5 s into a rest of 12, and with the bug after 14. Its first two
drafts failed on sound code, as their bytes lay in several slabs with short rests; it now fills one.

Trying other seeds showed that the older test of a deletion passed by luck: on 6 of 20 it held a survey that had begun before the store was taken for down, and
the status rightly said that the shard had not checked since. Both tests now wait for that first. No check or limit changed; it passes on 60 seeds, and fails on all 60 with its bug.

## f027c96, the two tests of repair that were adjusted after failing: accepted

Checked by someone who did not write them. Both times the test was at fault, and neither is looser.

**The deletion during a survey.** On sound code the old test fails 11 of 40 seeds. Each time it held a survey from before the store was taken for down, and the one extra
problem was that the shard had not checked since. That was true, and gone about half a second after the survey was let go. The new test passes all 40. If deleted slabs are examined
like others, it fails all 40 with the false loss, and the old one fails all 40 too. If only condemned ones are, neither notices, and the test beside it fails all 40.

**The suspect's rest.** The drafts were not kept, so each adjustment was undone instead. One put makes three slabs of 16 MiB, whose rests of 4 s are right and too short to show the bug.
After one grace instead of two, the grace's end cuts the rest short (6 of 6 seeds), as any change in the stores is meant to. As it stands it passes 20 seeds, with health after 3.8 to 4.8 s.
It fails all 20 if a return does not cut the rest (13.3 to 14.4 s, against a limit of 12), and 3 of 3 if there is no rest.

## 50db9d7, the operator and the last rack of three: the test was at fault, and its mending is tightened

Checked by someone who did not write it. In 9002691 two racks of three are lost for good, and the guarantees have said since 74b802e that writes then wait. No append or overwrite
was acknowledged after the second loss, reads and renames went on, and all five waiting appends had their answer within 1.4 s of the first new store's start.
Of the 1,000 seeds from 9,002,001 the new step fires in that one alone, and the other 999 have the same trace as before.

**But it was looser than it had to be.** It brought back both racks, and writes are promised with two. I forced that loss in 40 seeds, and planted a bug by which writes need
three racks: all 40 passed. The operator now adds **one** store. With the bug all 40 fail, and without it all pass, as does 9002691; the other 999 traces are still the same.

## Every change to an existing test from eca90d5 to b78bf4b

Read by someone who made none of them. Renames, added checks and changes that follow a signature or the format's number are not listed.
The tests in `test/faults` are untouched.

| change | verdict |
|---|---|
| `TestADetourOnABusyClusterCostsOneCommit` appends once more if its slab is old (1b9e97e) | **A changed workload, and restored.** See below |
| `TestARepeatedEntryRepeatsItsWaitForARaise` became a test of the wait for an edit | **Not as strict, and restored.** An append can still wait for a raise, when the budget is used up. If that refusal was not recorded, all of the package's tests passed. There is now a test of each wait, and each fails with its bug |
| `TestHoldsRaisedInStepsCoverTheirFile` became `TestTheHoldsOfALongFileCoverIt` | As strict. It fails if holds are not raised, if a file grows long and they stay short, and if a long file's new holds are short |
| `TestAppendsThatWaitForARaiseKeepTheirOrder` became `TestAppendsThatAreTurnedAwayKeepTheirOrder` | As strict: it covers both new refusals, and fails if an empty append overtakes. It no longer counts the steps of a raise, as there are none |
| `checkInvariants` allows extents past the end during a pending edit | **Wider than its reason, and narrowed** to those that the edit has yet to clear. It now also demands that a long file's holds are permanent |
| The catalog's harness and the test of parts finish edits, and the latter sweeps before it counts | As strict about the result. The test of holds leaves half of its edits pending |
| The test of listing also counts the names that a skipping scan visits | As strict |
| `patient/conn_test.go` asks for the hang-up with `UntilHangUp` | **As strict for the package, but it no longer spoke for the product,** whose routes must now ask too. With that call taken out of the routes, the tests of follows passed. `TestFollowEndsWhenItsClientHangsUp` fails |
| The simulation's check for empty stores, and the rig's counts, leave out `WITNESS` | As strict: that one name is left out, and a temporary file beside it would still count |
| The list machine of `raftgroup` skips the history's key | As strict: all of its own keys have eight bytes, and are read |
| The tests of `raftgroup` have witnesses that never object | As strict: the quorum rule alone must still pass them |
| The rig exempts its gateway from the policy | As strict, as there was no policy. A right that gateways lack shows only in the simulation, which exempts no node and fails on a refusal |
| The simulation verifies copies under a meta node's identity, and half of its seeds have small limits | Each seed demands as much. The default limits get half of the runs |
| The planted bugs "holds not raised" and "cleanup after an unknown commit" | The same bugs. The second also switches off the two new defences that would stop it. They were caught by seeds 1 and 5 |
| The planted bug "what lay between chosen parts kept" | **Wider than before, and narrowed.** It also leaked after a truncation, so its catch no longer showed that unchosen parts are simulated. Confined to uploads, it is caught by seed 4 |
| `content.txtar` expects the line after a bad key, and exit code 9; `names.txtar` uses a key that is no bucket's name | The behaviour was meant to change. The first is stricter, and `buckets.txtar` checks the refusal that the second avoids |
| `routes_test.go` tries `HEAD` on another route, and `rights_test.go` lets any right ask for a bucket's `HEAD` | As strict: that route is new, and a key must still be for the bucket |

**The detour.** The test was at fault: its limit allows for two commits, and a write whose slab has just aged out pays a third even without a fault. But the extra append
took that case out of the test, and out of the mean. The workload is now the original one again, and the mean is over the whole times. Where the slab had aged out, the
opening of the next is held to one commit that queues once, and the rest of the write to the old limit. On 1b9e97e one history of the 24 is such a one. With a second commit planted
in the detour, the test fails. The wait for a new slab every ten seconds is real, and remains.

**Found on the way.** No test of the catalog failed if a longer expiry passed over the pieces that a pending edit had yet to put in place. One does now. A new property test has changes, stale
swaps and sweeps meet edits at any step, within shared log entries, and compares the bytes with a model and the keys with a second replica. It fails with three planted bugs, and found none in 4,500 histories
of the real code. It passes if a swap ignores a pending edit and goes by its digest alone, so it does not show that this refusal is needed.

## Every change to an existing test or harness from b78bf4b to 056d014

Read by someone who made none of them. Renames, added checks and changes that follow a signature are not listed.

| change | verdict |
|---|---|
| `TestADetourOnABusyClusterCostsOneCommit`, against eca90d5 | **Wider than its reason, and narrowed.** The workload and the mean are the original ones. But any write that found its slab too old was allowed the opening of the next on top of the limit, even if that slab avoided the paused store and no detour followed. The allowance now needs both. On 8ea28df one history of the 24 has an old slab; it takes 626 ms, and the slowest of all takes 1,149 against the original limit of 1,250 |
| A killed process of `internal/sim` closes its connections | **Kinder than before, and restored.** Replicas now suspect a node whose connection closes, and the power cuts of the simulation and the rig were kills, so each announced itself as no real one does. After a power cut the peers now learn of it only after 15 s of silence, when the node may be back. The 200 seeds pass so, as do the rig's tests that cut power |
| `rig.Copies` leaves out every name that begins with `WITNESS` | **Wider than its reason, and narrowed** to that file and its one draft |
| `TestFsckCountsAllDeadBytesOfASharedSlab` leaves out the stores' `WITNESS` | As strict: that one name is left out, and the limit is the same |
| The rig and the simulation's count of steps unpack a round into its proposals | As strict: a round is always answered with one response for each. The rig's delay and the ambushes match by prefix, which adds only `meta.propose_all` |
| The tests of a slow and of a silent server moved from `internal/bench/wire` to `client/balance` | As strict: the same loads and limits for the first. The second allows 260 of 1,000 requests, where it allowed 500 |
| `FuzzCutRecord` became `FuzzRecordReader` | Stricter: the same seeds and checks, for every record of a stream, and a bound on what a header can allocate |
| The test of buffers in `internal/rpc` runs on both lanes, and that of a silent partition beside others | As strict: no limit changed |
| `checkInvariants` and the planted bug "what lay between chosen parts kept" | Stricter: these are the narrowings of the section above |
| The tests of `client` | Only added to |

**Found on the way.** No test of the policy sent a forbidden command in a round. One does now, and fails if only a round's first proposal is checked.

## Every change to an existing test or harness from 056d014 to 00495c6

Read by someone who made none of them, together with two earlier changes that had no verdict.

| change | verdict |
|---|---|
| The last byte of a cell of noise is inverted, in `test/faults/content` | **The test was at fault, and is as strict.** The bytes that were sent, decoded with the old code, give the recorded digest of all 17 reads of [that file](fault-runs.md#wrong-bytes-that-were-right), among them all 14 that were reported. With those digests corrected, the whole record of 687,321 operations keeps every promise. Each place in a write still has exactly one valid cell, and no limit, timing, size or seed changed |
| The operator of `TestReshaping` runs `quarry recover` when half of the stores are lost for good (seed 5295) | **The test was wrong. Its replacement was wider than its reason, and is narrowed.** It expected a cluster to start by itself after a power cut with two of its four stores destroyed, where [the design has it wait](witnesses.md) and say why. Letting half suffice passes the seed and fails `TestHalfOfTheStoresCannotVouchForOldMetadata`. The checks of the data, the faults and the ten minutes after healing are unchanged. But the step overrode any objection. It now acts only if every waiting group gives the lack of stores as its reason |
| `TestAStoreKeepsItsCopiesFromMetadataThatStartedWithoutIt`, changed in 234e1aa | **Looser, and restored.** The behaviour was meant to change, as the groups now stop. But the wait grew from 5 to 10 s without need, and the test passed if no store ever withdrew, or if none ever came back. It now fails with either bug, waits 5 s, and checks the status's reason and the copies of all three stores |
| `awaitReclaimed` counts spare files in full | Stricter: since staging files are reused, a copy that had only been renamed to a spare had counted as reclaimed |
| Two tests of the witnesses expect new wording | As strict: the steps and limits are the same |
| The power cuts of the simulation and the rig are silent; `rig.Copies` and the test of the detour are narrowed | Stricter: these are the narrowings of the section above |
| The test of the benchmark's attacks shares its body with a new test on one CPU | As strict: the attacks, clients, rate, duration and conditions are the same |
| The writers of the new `TestStagedAppendsSurviveInReusedFiles` wait 50 ms after a failed write | Stricter: the draft was wrong, and the wait hides no defect. On seed 20 a failed fsync took the disk out of service, as designed, and the writers used up all slabs on instant refusals, which left nothing to check. With the wait, 1,450 of the 1,500 power cuts fall during writing, where 801 did. Three planted defects are caught with and without it |
| The tests of `internal/slab` pass an `Addition`, and two fixtures have new hooks | As strict: only new tests use the hooks |
| The benchmark's driver divides by the time until the last answer | Stricter: a cluster that falls behind is no longer credited with the offered rate |
| The driver keeps up to 3,072 spare connections | As strict: the rate, the requests in flight and the limits are the same. It dials less often, so figures from before and after do not compare exactly |

**Found on the way.** The status no longer showed a withdrawn store as `foreign`, because the root group stops before it can record that. It now goes by the store's own report.

## Changes that came with the gateway's own loop

The verdicts are [below](#every-change-to-an-existing-test-or-harness-from-9ecb012-to-b6c3093).

| change | why |
|---|---|
| `TestTheWatchAfterABodyIsRecognised` is removed | It checked that `patient` could tell net/http's watch for a hang-up from other reads. That watch no longer runs ([the gateway's CPU](the-gateways-cpu.md)). `TestAHangUpIsNoticedOnAConnectionThatHasCarriedBodies` stays, and `TestAWatchForAHangUpLeavesTheNextRequestWhole` is new |
| The other tests of `internal/patient` start their server with `Serve`, read `r.Body`, and pass a context to `UntilHangUp` | The functions that they called are gone or changed. No step, limit or expectation changed |

## Changes that came with the package `raftgroup/wal`

The verdicts are [below](#the-changes-to-tests-that-came-with-the-new-packages-and-words).

| change | why |
|---|---|
| The four tests of replay and `FuzzReplay` moved to `raftgroup/wal`, and their frames hold plain bytes | That package does not know Raft's records. They cut and flip the same places, and now compare the replayed payloads where they compared the log's last index. The new `TestReplayJoinsRecordsAndRefusesAGap` checks that index |
| `FuzzReplayFrame` also passes its input through the check of the schema | It calls the function that a restart calls, which now includes that check |

## Every change to an existing test or harness from 9ecb012 to b6c3093

Read by someone who made none of them.

| change | verdict |
|---|---|
| `TestTheWatchAfterABodyIsRecognised` is removed | Nothing is lost: it guarded a saving of CPU in code that is gone, and no promise. A hang-up after bodies is still tested, with the same steps |
| The other tests of the HTTP server use `Serve`, `r.Body` and the new `UntilHangUp` | Stricter: the steps and limits are the same, and they now run the server that a gateway runs, with its bound on a head and its way of stopping |
| The catalog's `Limits` gained `DecodedRecords`, which most small limits of the tests left at zero | **A different workload, and restored.** With zero, a shard forgets its decoded records at every flush. So two of the four limits of the property tests, the scripts with a `budget`, and half of the simulation's seeds no longer met a record that had stayed in memory, where a change that is never stored would hide. The scripts and the simulation keep 1,024 records, as a node does, and the property tests draw both values for every limit. All pass so. A second reader checked the restoring change: it brings back the earlier workload, and the property tests keep the other one too |
| The catalog's harness encodes each batch and decodes it with the `Decoder`, where it cloned it | Stricter: every test of the catalog now also meets the reuse of commands |
| `Flush` takes no callback, `Committed` became `Applied`, and the throttle is told of one repacker | As strict: only the calls changed |
| The tests of receipts and of outages, and the planted bugs | Only added to. The two new bugs, about closing a slab without a silent shard, are caught within 145 and 115 seeds |
| A process of the simulation can have a core that takes time | As strict: it has none unless a test asks |

**Found on the way.** When an answer began before its request's body had been read, the server skipped the rest of the body, and the handler's next read gave a clean end. No handler answers that early, but one that did would have stored a part as the whole. That read now fails, as it does in net/http (`TestABodyThatTheAnswerHasOvertakenFails`).

The simulation was also run with the newest code forced on: every run left its batch open, a cadence was kept half of the time, and a generation of the record cache held 600 bytes. 600 seeds of `TestSeeds` and 24 of `TestReshaping` passed.

## The changes to tests that came with the new packages and words

From bbadd92 to 781df11, read by someone who made none of them. No limit, timing, workload or seed changed.

| change | verdict |
|---|---|
| The tests of replay moved to `raftgroup/wal` | As strict: they cut at every length and flip every byte as before, and compare whole payloads. `FuzzReplay` no longer reaches Raft's records, which `FuzzReplayFrame` does with the same seed and checks |
| The tests of buckets and of latency outliers moved, and one of them was renamed | As strict: only names changed, and no test is missing |
| The planted bugs name the code's new places | As strict: each makes the same edit, and still fits the code |
| `make test` passes `-short` and leaves out the attacks, faults and life cycle, and the shedder's simulated tests are skipped under `-short` | **`make test` is now weaker, and CI is nearly as strict.** `make test-long` is the old command, and CI runs it. The shedder's simulated tests, which run one goroutine at a time, no longer run under the race detector as well |

## Spare files in the tests of wrong metadata

`TestMetaNodesThatAreFoundedAgainTouchNothing` failed once under the race detector, because three spare files were gone after the stores had restarted. `wantStandstill` now lets a spare that was there before disappear.
**Accepted** by someone who did not write the change. A spare is made only of a copy that is being deleted, and a store removes all of them when it starts. A copy that is wrongly deleted still fails the test, as does any new or resized file.

## Three tests of the client that required a bug

- `TestErrorsSayWhetherAWriteMayHaveHappened` ("refused after silence") and `TestOnlyUndecidedAppendsAreRepeated` required that a write with an unknown
  outcome also match the code of its last refusal. That is the cause of [rm-force-deletes-a-later-file](bugs/rm-force-deletes-a-later-file.md). They
  still require `ErrUnknownOutcome`. The second, and `TestARefusalAfterSilenceDoesNotPassForARefusal`, require that `errors.As` finds the code and `errors.Is` does not.
- Two cases of `TestAShipperOutlastsItsIdempotencyKeys` required that a Shipper take bytes in the file for its own, which is
  [shipper-takes-others-bytes-for-its-own](bugs/shipper-takes-others-bytes-for-its-own.md). They now require the exact content with the second copy, and `Repeated`.

**Accepted** by someone who did not write the change. The old expectations were the bugs themselves. The batch test now checks more than before, and the Shipper's cases still
check the exact content and offset. "Refused after silence" alone no longer checks the last refusal's code, but the new test does, for three codes.

## Tests that required a request with two meanings to be guessed

- `TestRenameSourceIsFirstOfAllAKey` required the guess that is the cause of [rename-source-is-guessed](bugs/rename-source-is-guessed.md).
  `TestRenameSourceWithoutASlashIsAlwaysAKey` has the same steps and checks. It requires `NoSuchKey` where the guess was, and then goes on with `/bucket/key`.
  The test of a rename's conditions spells its source with the first slash, and is otherwise unchanged.
- The tests' helpers send a space in a query as `%20`, because [a bare plus is refused](bugs/plus-in-a-query-means-space.md).
- One seed of `FuzzServesAsNetHTTPDoes` required that a request with both `Content-Length` and `Transfer-Encoding` be served, and its connection kept, as net/http
  does and RFC 9112 forbids. `TestABodyWhoseEndIsInDoubtIsRefused` sends the same bytes, and requires that neither it nor the next request is served.

Checked by someone who did not replace them. **The first two are accepted:** the rename's test keeps every step and check, and the helpers name the same keys.
**So is the seed,** as its test was at fault. But the two exemptions that came with it **were wider than their reason, and are narrowed.** They excused every write in HTTP/1.0, also
with a length, and every conversation with a length in one request and chunks in another. `leavesAnEndInDoubt` now looks at one head at a time, and both of those cases are seeds.

One row of `TestABodyWhoseEndIsInDoubtIsRefused` required 411 for every `POST` in HTTP/1.0 without a length, which [turned sound requests away](bugs/http10-chunked-put-empties-file.md).
It now requires that the body cannot be read and that nothing behind it is served. `TestAPostInOldHTTPNeedsALengthOnlyForABody` requires the 411 of appends and batches.

**That row is accepted** by someone who did not replace it. The test was at fault: a rename or a truncation has no body to lose. What the row guarded against, a body taken
for an empty one and then served as a request, is still checked for a handler that reads and for one that does not. A `POST` in chunks still needs its 411.

## Tests that the marks in the identities changed

- `TestAStoreKeepsItsCopiesFromMetadataThatStartedWithoutIt`, `TestHalfOfTheStoresCannotVouchForOldMetadata` and `TestStoppingAStoreWithAWrongFolderLetsTheClusterGoOn`
  are about what only the stores can notice. They now roll the identities back with the folders, and have the gateway forget what it has passed on, or those would stop the cluster first. Their checks are unchanged.
- `TestWrongMetadata` and `TestGoingOnFromOldMetadataTakesTheOperatorsWord` no longer wait for the stores to hear of a change. The former keeps that wait for three new mistakes, in which whole machines go back.
- `TestBatchesArePacedUnderLoadButNotForALoneWriter` makes all fsyncs instant, and now does so for the identities too, which a commit did not touch before.
- The trials of `slowleader_test.go` do the same for the identities alone, so a commit takes as long as it did. Without that, "one of eight" under a light load
  no longer found its slow node within seven seconds: a stutter stands out less from commits that take two fsyncs.

Checked by someone who did not change them. **The first three are accepted:** the tests of the stores keep every check and still reach it, the tests without a wait are stricter,
and the test of pacing was always about instant fsyncs. So are the three helpers that now leave `WITNESS.copy` out of a store's copies, as they did `WITNESS`.
**The last is not accepted, and is undone.** The test was right, and failed in five seeds of eight. The trials run as they did before, and [the system was changed](bugs/recent-meta-backup-loses-writes.md).

## A rotated key's namespace

The test of rotation in `keyring` required that a new version's namespace of idempotency keys be the empty one, which is the cause of
[cluster-keys-share-idempotency-keys](bugs/cluster-keys-share-idempotency-keys.md). It now requires that it be the old version's.

**Accepted** by someone who did not replace it. The empty namespace was the bug. What it stood for, that a request can be repeated across a rotation, is now checked
directly, and `TestTheKeysOfClusterJSONHaveIdempotencyKeysOfTheirOwn` checks that two keys differ.

## `TestEmptiedMetaNodeCatchesUpUnderSteadyLoad`, deleted with its bug's fix: not accepted, and brought back

The test was not at fault, only heavy, and its simulated twin is not as strict. Only this one has the real bounds, and a real store that takes seconds to install a snapshot.
It is back with the same workload, limits and checks. It writes 600,000 files and then 20,000 appends a second, which would starve the tests beside it, so it
runs only with `QUARRY_HEAVY_TESTS=1`. CI never required it to pass: it had only been there as an expected failure. CI runs the twin.

## Sealing a damaged copy after a restart

`TestRestartKeepsTheFramesBehindDamage` in `storage/store` required that a restarted store seal a copy with a damaged frame without
complaint, which is the cause of [torn-snapshot-passes-for-whole](bugs/torn-snapshot-passes-for-whole.md). It now requires that the
seal be refused as damaged, before and after another power cut. Its checks that the frames behind the damage are kept are unchanged.

Checked by someone who did not write it, and **accepted.** A store cannot tell that rot from a torn append, so the old expectation and the fix exclude each other. The seal was only
the step that might cut the sound frames off, and it is now tried twice, with a restart between. `TestSealLeavesAnOrdinaryFile` still requires that a sound copy be sealed after a restart.

## The reproductions of lost copies

The project's versions of five reproductions (a dead disk, a copy that cannot be opened, an unreachable store, a slow store, a long upload) wait less than the first ones did.
Checked by someone who did not write them, and **accepted:** each still fails on 0742b95, and a shorter wait for a repair is the stricter test. The slow store's has fewer slabs and one meta node,
but asks for three quarters of the possible copies instead of one. Its control, a quicker store, only showed that the old code could pass. The dead disk's control, a failed fsync, guards
a rule that the probe touches, and **is restored.**

## The set-up of the full cluster of logs

`TestAFullClusterOfLogsInLongSlabsMakesRoomAfterRestarts` shrinks each disk to 1,088 MiB before its first fault. Once, on a busy machine, the kernel refused that
because the disk still held more. The likely cause, not shown, is a status in which the only shard was silent, and so had no backlog. The set-up now waits for
the shard's own answer, and until each disk can shrink. The sizes, the faults and the checks are the same.

**Accepted, with one addition,** by someone who did not change it. The set-up was at fault: a status leaves silent shards out of its totals, and the remount checks nothing of Quarry's.
But as the cause is not shown, a disk might shrink while it still holds bytes that are about to be freed, and those would pass for the room that the test asks for. So the stores' use
of their disks is now checked once more, after they have shrunk.

## The restart beside dead stores, and a gateway that forgets

`TestMetaNodesRestartWithoutStoresThatHoldNothingNeeded` had three cases under one mark. The one that [stays open](bugs/restart-waits-for-dead-stores.md) is now `TestMetaNodesRestartThoughHalfOfTheStoresDoNotComeBack`.
The rig's `GatewayForgets` also hides the gateway's roster from a recovery.

**Both are accepted** by someone who did not change them. The three cases keep their shapes, steps, waits and checks, and two of them must now pass. Hiding the roster takes help away from
the cluster, and only in a call that is new. It now applies to the script's gateway alone, as a test may have a second.

## The tests of clients that pipeline or leave

An independent review accepts these changes, and saw each of the tests fail on the code before the fixes.

- `TestAWriteBehindARefusedOneIsCarriedOut` and `TestALongPipelinedUploadKeepsItsTail` poll instead of sleeping. A dropped write never turns up, so the longer wait hides nothing. The former now
  also checks the content, and fails where it skipped.
- The subtests of `TestAPersistentUploadOverHTTPSOutlastsAHiccup` and `TestClientsThatReadNoAnswersDoNotDelayAStop` run side by side, each with a server of its own and the same limits.

## `TestAnUnfinishedHeadIsChargedEvenBehindAnotherRequest`

It failed now and then under the race detector. It took its first connection for the oldest, but a connection's age counts from its last charge, and that follows the answer for which the test
waited. If the server's goroutine was held up there, others were older and were rightly closed instead. The test now waits until every byte of the first connection is charged, which is
one check more. The rest is unchanged.

An independent review accepts this as stricter than before. Its workload, limits and last check are the same, and the wait fails the test if it runs out. With the charge
for an unfinished head taken out, it fails over HTTP and HTTPS. With it, 100 runs under the race detector passed on a busy machine.

## `TestRenamingOneOfTwoNamesLeavesNoBackDoor`

Its last step demanded the bug `planted-link-leaks-deleted-file`: that deleting a file's last own name opens it to a guest link's bucket. It now demands 403 there.
`TestOnlyARenameIntoABucketMovesAFileThere` checks that such a file is still whole, and how it does move.

An independent review accepts this. The old step and the bug's reproduction cannot both pass, the other steps are unchanged, and both tests fail on the old code.

## `TestAMetaNodeStaysUnderAGibibyteWithManyFiles` runs only on request

It is unchanged, but its floods would starve the tests beside it, so it needs `QUARRY_HEAVY_TESTS=1`. CI had it only as an expected failure. CI runs
`TestAMetaNodesLimitKeepsItsStatedMemoryAndLeavesRoomForGarbage`, which checks the rule and not the process.

An independent review does not accept that as a replacement: it would pass if the limit were never set, or if a cache grew. CI now runs the unchanged test alone, as `make test-memory`. It took 127 s on a busy machine.
The same review accepts the other changes that came with the bounds on peers: the format numbers in tests follow the raised formats, and `rig.Overhear` sees the same answers as before.

## The tests of a rotation that a gateway misses

- `TestARotatedKeyEndsOnAGatewayThatIsCutOff` only logged what `quarry key rotate` said, slept for 25 s, and required that the old token delete nothing. That cannot be asked of a gateway which
  no node can tell, but here the stores reach both sides, so the demand stays. It now also requires that the command fail and name the gateway, and that the old token get 401 within those 25 s, where a timeout used to pass.
  The command's `cluster.json` now lacks that gateway, which it must name all the same.
- `TestRotationUnderLoadSurvivesRestartsAndSparesOtherKeys` required a rotation to succeed, and to say that the old secrets had ended, while a gateway was down. That was the bug. It now requires the failure and the gateway's name. All its other checks are unchanged.

**Both are accepted** by someone who did not change them. The first keeps its cluster, its faults and its 25 s. Its deletes now wait 2 s and not 10, but they follow a 401, and an ended
version never comes back. The second changes one expectation, which was the bug, and still requires that the gateway refuse the old keys when it returns.

## Tests that met the stores being told before each answer

- `TestBatchesArePacedUnderLoadButNotForALoneWriter` bounds the time of an append, to see whether it was paced. Each now has [one more round trip](bugs/recent-meta-backup-loses-writes.md).
  The test measures that round trip, takes it off both times, and keeps its limits.
- `TestAGatewayStopsWholeMachinesThatGoBackByAMoment` cuts the meta nodes off from the stores during the write, or a store would object before the gateway. Its checks are unchanged.
- `TestWrongMetadata` no longer waits before whole machines go back. In half of its runs the stores and gateways lose power too, and in some only the marks can tell.

An independent review checked these three. The second and the third are as strict as before. The first was not: with pacing taken out it still passed, where the old test failed, because many writers also wait for each other's calls to the witnesses.
It now also counts their batches, which must be over 2 ms apart. They are 2.7 ms apart, and 0.4 ms without pacing. It fails, as before, if a lone writer is paced.

## `TestTruncatingLongChunksMakesRoomOnTinyDisks`

It shrank the disks under running stores and wrote its files before their next heartbeat, so no gateway could know of tiny disks. A real store tells its size
before it takes a byte. The test now waits five seconds after the shrinking, and is otherwise unchanged. With the wait it still fails on the code before the fix.

An independent review checked this. The workload and the limit are unchanged, a store's limit is part of its first heartbeat, and the changed test fails on the old code
("made room for 0 KiB"). It is as strict as before.

## `TestAStoreTellsAMissingMountFromANewDisk`

It expected three empty folders on their old mount points to be trusted after an hour, which [loses files](bugs/unmounted-store-disks-lose-old-data.md). It now expects the
status to ask about them, confirms them, and goes on with its former checks.

## `TestAPipelineOfWritesWithLengthsKeepsItsTail`

When its bug was fixed, its wait changed from 15 s in all to 15 s after the last new file, so that a starved machine cannot fail it. It sends the same bytes and demands all 1,000 files.

## `TestALateCommandUndoesNoLaterOne/finish_a_rotation`

Its timely command kept an older version and ended a newer one, which was [a bug](bugs/rotate-finish-keeps-the-leaked-token.md) and is now refused. Each attempt but the repeat
now names the newest version, so that nothing but its lateness can stop it. The steps and the checks are the same.
An independent review accepts this. The test is about loss, and no document promises a rate; a file that its client's kernel has dropped never comes, however long the wait.
With this wait, a connection whose answers are not held still fails it, with 962 and 970 files (`TestAPipelineBehindAnAnsweredWriteKeepsItsTail`).


## The tests of a stopped shard's bystanders

An independent review accepts these changes.

- `TestMessagesForAStoppedShardHoldUpNoOtherSlab`, `TestARuleThatIsRemovedAndAddedAgainCoversEveryFile`, `TestADeadWritersSlabIsRepairedWhileAnotherShardIsDown` and
  `TestASlabIsRepairedAlthoughItsHomeMissedTheWritersReport` wait one to four simulated minutes, not 30. Each only requires that something has happened by then, and nothing else
  changed, so each is stricter.
- `TestFilesOfRunningShardsCanBeReadWhileOtherShardsAreDown` is unchanged, but is skipped under `-short` and `-race`, because it waits for over a minute. It still runs in the full
  tests, and `TestAFileIsReadWhileItsSlabsHomeIsDown` covers the same code under the race detector.

One case of `TestNoOldOrSingleCopyDecidesASlabsLength` required that three restarted stores which agree decide a length. That [lost bytes](bugs/dead-writers-slab-waits-for-every-shard.md),
so it now requires that they do not. What that costs has [a marked test](bugs/unmeasured-slab-waits-for-a-shard.md).

An independent review accepts this. Three stores that started on backups of the same moment give exactly the old case's answers, so no rule can take that length and be safe.
The new case demands an exact result too, and fails on the old code. The other cases are unchanged, and two new ones bound from both sides what a restarted store may confirm.

## Two more checks

Someone who made neither change read these two, and accepts them.

- `TestALateCommandUndoesNoLaterOne/finish_a_rotation`: the abandoned attempt now names a version that could be kept, so only its lateness refuses it. The repeat is still the first request.
- `TestAStoreTellsAMissingMountFromANewDisk`: it demanded that a mount in the old one's place ends the mark, which lost files on a container's volume. It now demands the operator's word for each, and still that all ends healthy.

## The simulation's check that no honest node is refused

Seed 881002 of `TestReshaping` failed because a leader refused a removed store's request, which a follower had forwarded. That is what it must do. The check took the follower for the one
who was refused. It now passes over a forwarded request only if the refusal names a node that the operator has removed.

An independent review accepts this. A removed node that calls directly was always passed over, and this is the same refusal. One of the forwarder itself, of a member,
or for any other cause still fails. On the commits that showed them, seeds 881002 and 5510273 fail the old check and not the new. The first then passes. The second goes on,
and meets the limit on steps, before those were cut. Neither fails today with either check, as their histories have changed.

## The count of batches, and a skip in the short run

Someone who made neither change accepts both.

- `TestBatchesArePacedUnderLoadButNotForALoneWriter` only gained a check; its load and its limits are the same. Without pacing that check fails, at 0.36 ms.
  With a fixed pace of 3 ms the older one fails, as a lone append takes 2.5 ms.
- `TestAFollowerWithASlowDiskDelaysNoWrite` is unchanged but for its skip under `-short`, and passes. CI still runs it, in `make test-long`. It is no longer run under the race detector,
  which has little to find where one task runs at a time.

An independent review accepts this change to the check of refusals. It passes over one route, and only where the node that is named has been removed.

## `TestALongPipelinedUploadKeepsItsTail`

Its 6,000 uploads commit one after another, and the harness gave the sending of all of them three minutes. This round's fixes took the test from about 40 s to 55-85 s on a busy
machine, probably because [the stores are told of each change](bugs/recent-meta-backup-loses-writes.md). It then ran out of time twice, beside the other tests at a load of over 200.

An independent review agrees that this limit was wrong. The harness's timeout is meant to catch a hang and is no measure of speed, but here it demanded a rate that no document promises.
The review refused a first replacement, three minutes for each 16 MiB of any raw request, because that also loosened the control and other tests that send over 16 MiB.

Now only this test changes. It has three minutes for each thousand files, so the control's limit is the same, and that of the 6,000 is six times as long. In return each MiB must be taken
within a minute, where a standstill could last for three. At a load of about 200 the slowest took 1.6 s. The bytes, the close without reading, the wait after it and the demand for
every file are the same. On 0742b95 the test still fails, with 5,743 of 6,000 files stored, and its control passes.

Someone who did not write the final form of `TestALongPipelinedUploadKeepsItsTail` has read it, and accepts it: only its own limit on the total grows, and a standstill fails it sooner.

## The simulation's contested repack

Seed 12101991 of `TestReshaping` on a67ae2c called a swap wrongly accepted. A fault held the contesting link up for ten seconds. The repack's write, which waits for the link, gave up after
five; it planned again with a narrower code, found nothing to do, and ended before the link committed. So there was no swap. A repack that succeeds while its writes are all still held
now counts as a contest that could not be carried out, which fails the run unless a fault excuses it.

Someone who did not write the change has checked it, and accepts it as it is.

- **The test was wrong.** A trace of the seed shows the link begun at 32.2 s and answered at 42.9 s. The first plan, for 4+2, failed in its write and swapped nothing. The second, for copies,
  had no range to swap. The repack ended at 37.3 s.
- **It is as strict.** A swap needs a finished write, each write runs under its own repack's context, and none is let through before the change has ended. So a repack that
  swaps is judged as before. One that does not was counted as a good contest if the change was an append, and now needs a fault to excuse it too. 100 seeds of `TestSeeds` had 608 contests, and none ended this way.
- **Wrong swaps are still caught.** The planted bugs "extents dropped from the digest" and "tier dropped from the digest" are each caught as a wrong verdict within six seeds. With a shard that
  overlooks every input but the extents, 38 of 40 seeds fail: 12 after a link, 18 after a new expiry and 8 after a new tier.

## The snapshots of all meta nodes waited for nothing

`snapshotAllMetas` in `meta/witnessed_test.go` returned before the copies of the machines listened. The next write then also waited in a snapshot, which carried it out again after the revert.
So `TestMetaNodesThatResumeFromMemoryOutOfTheStoresReachDenyNoWrite` found the file or not, as the timing fell, and had come to pass in 20 runs of 20. The helper now waits a second. No check has changed.
In `TestMetaNodesThatResumeFromMemoryDoNotWriteOverALostChange` that repeat was the change after the revert, so the test now makes one itself.

Someone who did not write the two changes has checked them, and accepts them.

- **The wait weakens nothing.** With it, `TestMetaNodesThatResumeFromMemoryAcknowledgeNothing` still fails if a store's doubt is ignored, and `TestStoresThatWereOnceSilentAreWaitedForAgain` if silent stores are not asked again.
- **The added write hides no wrong answer.** Without it, the first read and the first write are refused all the same, whether they come 0, 3, 30 or 180 seconds after the stores. Only the status of an idle cluster takes longer, 56 s, until the next idle commit.
- **The test shows less than its name says, and did so before.** Old and new both pass if the log is never compared by term and stamp, because the rig's snapshots begin a timeline. `TestAForkIsRecognizedHoweverOftenItRestarts` covers that comparison.

## A node that was to miss a removal could hear of it

In `TestARemovedNodeGetsNothingThroughAMetaNodeThatMissedItsRemoval`, the forwarding node asks the others for a roster at random. Whether it missed the removal was luck, and any change of timing could fail the test's own precondition.
The test now takes the roster out of the answers to that node. Its checks are the same.

Someone who did not write the change has checked it, and accepts it. It only secures the precondition, and the test still fails if the leader does not ask whether a forwarded request's sender is a member.

## `TestASuspensionIsNoticedThoughTheOnlyFollowerWasPaused`

It was marked as expected to fail, and wanted a leader to tell the one true time. No system can pass both it and `TestAFollowerWhoseClocksLeapDoesNotMoveTheTimeWhileANodeIsDown`, as the leader sees
the same in both. It now wants the true time between the leader's two bounds, under either leader, and one time again once the clock is set. What users see is checked by
`TestNoFileExpiresEarlyOrIsServedLateWhileTwoClocksPart`.

**Checked by an independent review.** The old test was wrong, for the reason given. The new one has the same fault, timing and 200 ms, fails on the old code, and also bounds the distance between the two times.
It is as strict as a test can be that its twin allows. The two planted bugs about late requests were given new anchors in `catalog/late.go`; each still switches off the whole check, as before.

## The backlog of a frozen node in `TestOutages`

Seeds 13401097 and 13401114 of the new `TestOutages` failed as storms, with about 97,000 steps for under 50 requests. In both, a meta node woke after 13 minutes or more, and
worked off tens of thousands of calls and messages that had been sent to it meanwhile. The test was wrong: it charged them all to one half minute. A real connection
holds little, and is closed after 15 s of silence. `TestOutages` now allows three steps for each task that a pause has held up. The limit of the other three tests is unchanged.

## The store that claims to be empty

`TestAStoreThatClaimsToBeEmptyGetsNoMoreThanItsShare` compared the liar with store-1 alone. But writes are placed by lot: with the fix, the liar has 19 copies, store-1 has 10, and
the honest stores have 7 to 22. So the test was wrong. Its first replacement waited 5 minutes instead of 15, and had a higher limit, smaller disks and two shards.

An independent review refused that as less strict. The test has its cluster, its 15 minutes and its factor of 1.5 back, and compares with the mean of the eight honest stores. Without the shards' counts
it fails, with 44 copies against 11. The shorter form serves only the new tests of stores that claim to be huge. A third reader accepts this form.

## The commit of the longest body

`TestTheCommitOfTheLongestBodyFits` excludes 200 shards instead of 16, and passes each chunk through `NewChunk.For`, as the gateway now does. An independent review accepts it: the body, the
command's limit and the check are the same, and it fails if `For` shortens nothing. That the gateway calls `For` is checked by `TestACommitDoesNotListTheOtherShardsThatAreDown`.

## The planted bug "an old disk trusted"

It was no longer caught: not in 20 minutes of CPU, nor in a few more with the marks switched off too. The marks in the identity and the stores now each stop an old disk
that passes for confirmed. The planted bug takes out both as well, and is then caught within about 100 seeds, by the same checker. So the simulation no longer shows
that the unconfirmed state is needed by itself. "A vote from an old disk" is still caught as it was.

## The tests of polls, and of a removed gateway's certificate

An independent review checked the changes that came with the stores' seals and their word in a poll. `TestARecoveryKeepsOutWhatWasEndedSinceTheBackup` lost an exemption, and is stricter. The fake network of `vetting_test.go` now reports versions,
and does not answer under a certificate that its node lacks, as a real one; no expectation changed.

`TestClientsRefuseARemovedGatewaysCertificate` could not have passed: on a pipe without a buffer, the client's refusal and the server's handshake both waited to write. It now uses a socket, reads the written files, and also wants a member to be trusted. Another reader finds it stricter than the old.
`TestClientsRefuseARemovedGatewaysCertificate` could not have passed: on a pipe without a buffer, the client's refusal and the server's handshake both waited to write. It now uses a socket, reads the written files, and also wants a member to be trusted.

## `TestAWholeSlabOfAStoppedShardIsLeftAloneForAnHour`

It wanted files moved out of a whole slab after an hour, while repacking was paused, which broke the pause without need. `TestASlabOfAStoppedShardIsLeftAloneUntilItRots`
wants them left alone beyond that hour, and moved within an hour once one copy has rotted. That was what the move was for.
Another reader agrees: the old test demanded what a pause forbids. The new one has the same cluster and the same last check, forbids a move for 62 minutes instead of 55,
and rots the third copy, which only a reading of all copies is sure to find. Rot is still escaped within an hour. It is as strict.

## The review of `TestOutages` and of that planted bug

- **"An old disk trusted": accepted.** The new plant is a coarser bug, so it proves less of the simulation. But with the old edit alone, `TestOldDiskAndDeadPeer`, `TestOldDiskAndTwoDeadPeersOfFive` and
  `TestOldDiskAndPausedOldLeader` each fail on their first seed, with a lost command. They leave the group to the quorum rule, so they still show that the unconfirmed state is needed.
- **The backlog: accepted.** Only `TestOutages` sets `long`, so the other tests add nothing to their limit. The allowance ends with the half minute in which the node woke.
- **The operator's word on new disks: accepted, and narrowed.** That repacks wait after three new disks is [a recorded cost](bugs/unmounted-store-disks-lose-old-data.md), and repair must finish before the word is given.
  The status asks for it only after an hour, which the test skips. But the word was also given after one or two new disks, when nothing may wait. It is now given only for three or more.
- **The calmer clients: refused.** After two histories were too tangled to check, clients made only appends and puts in a lull. That changed the load to suit the checker, and left no other change to be begun in
  the middle of an outage. They have their whole load back. If the search takes more than five seconds, the checker now tries the orders in which each unanswered change takes effect soon or never, and then the whole search as before.
  Those orders are among the ones that it always allowed. In 423 checks of histories with one operation taken out, the two searches agreed, and 182 of those were illegal. A second reader accepts it: the narrower search can only confirm, and a change that does nothing is one that the whole search orders last.
- **A run without an end.** With all gateways kept down by one outage, "stopped shard" waited for ever for a roster (seed 13901130). It is now left out in that case.

## `TestSeveralRepackersRescueEveryKindOfFile`

It is about the running shard's files, but its upload's random id could put that one into the stopped shard, whose files nobody rescues. An unrelated change shifted the
simulated history, and that happened. It now begins uploads until one lies in the running shard, as the one of its passing runs did. Its faults, times and checks are unchanged. A second reader accepts that.

## `TestAShardThatGoesBackUnnoticedCostsNoOtherShardItsBytes`

It now keeps the repacker off for the first minute, whose rescue would hide a record that has not returned. An independent review accepts it: its checks and times are the same,
it still fails if a shard does not make the record again, and the repacker runs for the last 15 minutes as before.

## The simulation's search for orphans

It now also passes over `WITNESS.generation` and its draft, which a store [keeps for good](bugs/wrong-folders-hours-apart.md). An independent review accepts it as just as strict: the two names are exact,
the files hold 16 bytes and nothing of a slab, and any other file that is left, a draft of another name included, still fails the run.

## `TestADrainThatWouldBreakRedundancyIsRefused`

Its case "its successor stands beside it" drained a node of c from the racks a, a, a, b, c and c, which is [the bug](bugs/drain-gives-one-rack-the-majority.md). That drain must now be refused, and the case has the racks a, a, b, b, c and c.
A tester who had not written the change accepts that as stricter.

## The operator of `TestReshaping`

In about one seed in a hundred it left three of five replicas to one of three racks. It then expected that drain to be allowed, or the cluster to be called healthy, which is [the same bug](bugs/drain-gives-one-rack-the-majority.md).
In just those cases it now first adds a meta node in a new rack, as the refusal and the status advise. Its faults, limits and checks are unchanged, and so is the history of every other seed.
A tester who had not written the change accepts it. With the old operator 9 of 481 seeds from 201 failed, and with the new one only 631, a storm under both.

## Four tests of meta nodes that resume from memory

Since 36572c7 a leader refuses on the word of the test's own gateway, so these passed whatever the stores said: `TestMetaNodesThatResumeFromMemoryAskAStoreThatWasTold`, `TestStoresThatWereOnceSilentAreWaitedForAgain`,
`TestMetaNodesThatAllResumeFromMemorySnapshotsDenyNoWrite` and `TestMetaNodesThatResumeFromMemoryAcknowledgeNothing`. Each now sets `GatewayForgets`, and is otherwise unchanged.
That is the proposal of the tester who found it, and who had not written the commit. The first two fail again if a read takes a store's doubt for agreement.

## A restarted meta node's loan

`TestARestartedMetaNodeLendsNoRosterBeforeTheStoresKnowOfIt` was expected to fail. It demanded that a follower keeps the roster before the gateway has its answer, which is the very thing that [the fix](bugs/kept-roster-is-lent-too-soon.md) rules out.
That precondition is gone. The test now asks for the loan itself, where it used to pass if none came about, and it has three more cases. All four fail without the fix.
A tester who had not written the change accepts it, and saw the four fail too.

## `TestAShortStallDoesNotBackdateARequestOnAnIdleConnection`

While it was expected to fail, it looked at a request's greatest possible age, which was also its place in the order of writes. [The fix](bugs/half-closed-put-on-an-idle-connection-is-backdated.md) parts the two,
and the test now looks at the place. Its input and its limit are unchanged. `TestAWriteOfUncertainAgeIsNotUndoneByAnEarlierOne` shows that the shards go by that place.
A tester who had not written the change accepts it.

## The operator of `TestReshaping`, among emptied stores

[No store is removed while all are emptied](bugs/drain-of-an-emptied-anchor-loses-old-files.md). On that refusal alone, the operator now deletes the marks, as it advises. Its faults, limits and checks are unchanged.
A tester read the change and finds it as strict about safety. A seed that meets the refusal runs on without those marks, and so covers a little less.

## `TestAnAbandonedRequestIsCarriedOutIfItIsTheLatest`

Its abandoned puts came before an acknowledged change of the expiry, and it demanded that they are carried out. That undid the change, which is [a bug](bugs/abandoned-write-undoes-later-expiry-or-self-copy.md).
They now come after it, and so are the latest. All its checks are unchanged. `TestAnAbandonedRequestUndoesNoLaterAdjustment` has the other order, and demands that an overwrite, a truncation and a link are still carried out.

That change has been taken back, and the test is as it was before: [such a put is now stored under the later expiry](bugs/whole-put-is-dropped-for-a-later-tier.md).

## `TestAnAbandonedRequestUndoesNoLaterAdjustment`

It demanded that a put is dropped for a later change of the expiry or the tier, which is [a bug](bugs/whole-put-is-dropped-for-a-later-tier.md). Those two cases have moved to
`TestAnAbandonedPutIsStoredUnderALaterExpiryOrTier`, which demands both the put's content and the later setting. Its other cases are unchanged.

## The keeper in `TestNoEditIsLentFromATimelineThatTheStoresDoNotKnow`

It chose a meta node that had sent the stores nothing, and panicked in histories in which each led some group. It now asks which does not lead the root group. Its checks are unchanged, and both cases still fail if no store counts as trailing.
A tester finds it as strict, by three faults planted in the fix. The panic had needed another fix to be taken out.

## `TestARecoveryWithAnEarlierSaltLeavesAnAdminTokenThatSomebodyHas`

It demanded that the roster keeps the old or the new admin token, so that the operator is not locked out. The new one cannot be had, and to keep the old one is [a bug](bugs/recover-keeps-an-admin-token-that-locks-out.md) that let no operator in.
`TestARecoveryWithAnEarlierSaltLetsTheAuthorityMakeAnAdminToken` has the same history, and demands that the operator gets in and makes an admin token that works.
A tester accepts it. It passes without the fix too, but its sibling `TestARecoveryWithAnEarlierSaltBringsNoAdminTokenBack` does not. The way in now takes `authority.json`.

## `TestANewStoreAnchorsNothingWhileThreeOthersAreEmptied`

It demanded that a new store, which had marked its first folder, trusts a second empty one at once. That is [a bug](bugs/marked-new-store-trusts-its-next-folder.md).
It now demands that exactly this store is marked, and that none is once the operator has vouched for it. Its check of the file is unchanged.
A tester finds that right and as strict: it failed for each of three planted faults.

## The marked `TestOldFilesOutliveARemovalWithOneDiskBack`

It no longer showed its bug. It asked for the removal just after the store's power was cut, which [is now refused](bugs/removal-beside-a-dead-or-drained-store.md) while the roster has the store as up.
It waits 30 s first, and fails again for the lost file. Its check is unchanged.
A review by someone who had not made the change accepts it.

## Three tests of suspensions while a node is down

They demanded the exact time after a suspension. That [cannot be known](bugs/two-clocks-part-while-a-node-is-down.md), as a racing counter looks the same.

- `TestAPlainSuspensionRaisesNoDoubt` is now `TestASuspensionRaisesDoubtUntilItsClockIsSet`. It and `TestSuspensionsInTurnDoNotMoveTheTime` demand that the true time lies between two bounds
  which are no further apart than the suspension was long, and the exact time once the clock is set.
- `TestALeaderWhoseMachineWasSuspendedDoesNotExpireFilesEarly` accepts the refusal of a file that would expire between the bounds, but not in its control. It now also demands that a file with a longer life
  is taken, that each has the right expiry, and that the short one is taken once the clock is set.

## `TestNoAppendOutlivesItsReceiptAfterASetback` and its two siblings

They sent one command by hand, and demanded success. They now ask again after the refusal that brings the time, as a gateway does. The check that the held-up copy is not made twice is unchanged.

## `TestAWriteThatMeetsALeaderAsItWakesGetsTheRightTime`

With `Proposal.Dated` ignored, its pause of a minute still passed, and so does one of ten seconds. It now also pauses for 1.5, 2, 3 and 5 seconds. All four fail with that fault planted:
the file's life is short by the pause.

## Nine tests of the timers and removals of marked folders

They are in `internal/maintenance/repair`, and were wrong once [only the operator vouched for a folder](who-vouches-for-a-folder.md). Every check of a file's bytes is unchanged.

| test | demanded | demands now |
|---|---|---|
| `TestOneStoreOnABackupIsTrustedAfterAnHour`, `TestAFolderCountsInFullOnceItsStoreHasRunOnItForAnHour` (both renamed) | an hour ends the mark | it does not, and the operator's word does |
| `TestAStoreTellsAMissingMountFromANewDisk` | a store without its mount serves and asks at once | it refuses to start, twice, and is marked after the way out that it names |
| `TestTheStatusWarnsOfOverwritingSlabsWithOldCopies` | the warning, for a missing mount | the same warning, for three marks beside a drain |
| `TestTheLastTrustedStoreCanBeReplaced` | a drain ends the new store's mark | the status asks, the removal is refused, and it succeeds on the operator's word |
| `TestADeadStoreCanBeRemovedWhileOthersAreEmptied`, `TestAStoreThatIsStoppedIsRemovedBesideSlabsThatAreLostForGood` | a plain removal succeeds | it is refused with advice, and succeeds when the loss is accepted |
| the marked `TestOldFilesOutliveStoresThatRanOnBackups`, and "three new stores" of `TestOldFilesOutliveDrainsOntoNewStoresWithoutTheirDisks` | files outlive three dropped folders that nothing betrayed, which [nothing can](../docs/guarantees.md#stores-on-wrong-folders) | they are whole once the slabs are copied as the runbook says |

## The check "repack unseen", and the versions' test in `test/api/version_test.go`

Both held `Last-Modified` to the last write across a link or a rename, which [now move it](bugs/rename-sets-last-modified-back.md). The check demands exactly the time that the last write, link or rename
in that version answered, and has a planted fault for it. The API test still compares all names, and `TestALinkMovesLastModifiedUnderAllNamesButNotTheExpiry` checks the time.

## The marked `TestARecoveryOfOneShardLeavesNoFileWithoutAName`

It demanded one of the two old names, or no file. It now runs [the recovery's last step](bugs/partial-recovery-leaves-nameless-files.md), and demands the bytes under `lost+found/`, no old bytes under the lost name,
and no file once the new name is deleted.

## Two tests in which a version outlived a rotation of `admin_token`

Such versions [now end](bugs/begun-version-outlives-the-admin-token.md). `TestAnOldAdminTokenGetsNoVersionThatOutlivesTheRotation` expected a refusal and a second run, and now demands that the first run ends the thief's version.
`TestARecoveryWithAnEarlierSaltEndsTheVersionsOfATokenThatHadEnded` spares its two versions of `s3`, and its checks are unchanged.

## `TestWhatIsNotSupportedChangesNothing`

It demanded 501 for a private ACL, and for deleting tags or a policy, which [ask for nothing](what-clients-send.md). It now demands that these succeed, and 501 for a public ACL and for a delete with an unknown parameter.
Its check that the object is unchanged stays.

## Three tests that followed a new form

- `TestEachKeyCanDoWhatItMayAndNothingElse` in `s3api` has an attempt for each setting's route. From a key with the right, it also accepts the 404 that says that a setting is off. Its checks of wrong keys are unchanged.
- `TestAFollowerNoticesARewriteWhileItResumes` cuts the stream at the same byte of the file as before, and so counts the frames' lines too.
- The helper that makes keys in `httpapi`'s tests sent `"buckets": null` for all buckets, and now sends `[]`.

## Four tests of rules and lifecycles

They were wrong once [a change of one setting left the others alone](files-follow-rules.md).

| test | demanded | demands now |
|---|---|---|
| `internal/cli/testdata/rules.txtar` | `--ttl none` removes a rule | `--remove` does, and `none` keeps files under a wider rule |
| `TestARuleKeepsTheSettingsThatHaveNoFlag` (renamed) | a prefix's rules are merged, and keep their name and limit for uploads | they keep those, and their anchor and time for going cold too |
| `TestLifecycleBecomesTheBucketsRules` | 501 for a disabled rule | 501 for a filter by size. `TestObjectsFollowTheirLifecycle` demands that a disabled rule expires nothing |
| `TestGettingAndPuttingALifecycleChangesNoRule` | edited days reset the anchor | they change nothing else |

## Tests that demanded service without most stores

A group now [waits for its panel](panels.md). Unless a line says otherwise, the checks of data are unchanged. In `metadata/meta`:

| test | now |
|---|---|
| Ten tests of unnoticed rollbacks and forgotten slabs, and `TestOldFoldersStopThoughNoStoreWasToldOfTheLaterWrites` (now `…Remembers…`) | They wrote while the stores were cut off. Now the stores agree and then forget (`forgetfulStores`) |
| The marked `TestWholeMachinesThatGoBackDenyNoWriteThatNoStoreCouldBeToldOf` | `TestNoWriteIsAcknowledgedThatNoStoreCouldBeToldOf` demands a refusal, no loss, and service afterwards |
| `TestAGatewayTakesNoAnswerFromBeforeItsOwnWrite`, and the marked one with another gateway | `TestAChangeThatTheStoresDoNotSaveIsNeitherAcknowledgedNorRead` does the same |
| `TestStoresThatHangHoldUpAtMostOneChange`, `TestRestartedMetaNodesWaitForMostStoresButAFailoverDoesNot`, the marked `TestMetaNodesRestartThoughHalfOfTheStoresDoNotComeBack` | So do `TestAHungMinorityOfThePanelHoldsUpNothingAndAMajorityEverything`, with the same times, `TestBothAFailoverAndARestartWaitForMostOfThePanel` and `TestMetaNodesThatRestartWithoutMostOfThePanelWaitForIt` |
| `TestStoresThatWereOnceSilentAreWaitedForAgain` | Its first write must be refused |
| `TestHalfOfTheStoresCannotVouchForOldMetadata` | The halves are swapped, so that the change has its quorum |
| `TestOldMetadataDeletesNothingWhenTheStoresThatKnowBetterAreDown`, `TestAStoreWithADamagedWitnessFileVouchesForNothing` | One of the stores that were down for the change hears of it, and goes back. As few know of it as before |
| `excused_test.go` | Its stories of old machines are `TestOldMachinesDoNotStartOnAnEarlierPanel`. Half of the stores dying at once now takes the operator (`TestARecoveryNamesANewPanelAndLosesNothing`) |
| `panel_test.go` | Three tests expect other words in the status, one of which also drains a member. Five of nine die in turn, not at once. Urgent calls are counted, not files. `TestAStoreThatLostItsPlaceCeasesToCount` gave way to `TestAWholePanelCanBeDrainedAndRemoved` |
| `TestAGatewayStopsWholeMachinesThatGoBackByAMoment`, `TestRestartingAGatewayEndsItsLateObjection`, and `TestAStoreCannotNameAChangeAsAcknowledged` in `node/policy` | Deleted with the gateways' part. The first one's checks are now in `TestWholeMachinesThatGoBackByAMomentDenyNoWrite` |

Elsewhere:

| test | now |
|---|---|
| `TestStatusAndFsckFollowACopyCount`, `TestTheSweepKeepsTheLastCopyOfALiveSlab`, `TestADiskWhoseWritesHangIsStillASource`, `TestAStoreThatWasGivenUpIsStillASource` | All groups must wait, and then the operator names new panels |
| `TestADeadWritersSlabKeepsAStoppedShardsBytes`, `TestADeadWritersSlabIsRepairedBeforeItsLeaseLapses`, `TestCompressedFilesMoveAwayFromALostFrame` | A dead store returns with an empty disk before the read |
| `TestEmptiedStoreIsRefilled`, `TestRolledBackStoreIsBroughtUpToDate`, `TestRotIsNeverServedAndIsRepaired`, `TestCopiesThatCannotBeOpenedAreReplaced` | The same, on real processes. The third also does so while its reads are to meet the rot, as they would otherwise be refused before |
| `TestAReplacedCopyOutlivesARottenSuccessor`, both cases "away" | The report comes just before the last two stores stop, and the operator names new panels |
| `TestAReplacedCopyOutlivesListedOnesThatAreLostAfterTheirCheck` | It has a second case, in which the emptied stores return at once, so that the shard runs on |
| `TestAStoreThatRestartsOutOfTouchKeepsRoomForItsStagedBytes` | Only the stores' questions to the shards are dropped, not all that they send |
| `TestALostSlabKeepsNoOtherFromBeingRead` | Seven stores, not six, of which three die |
| `TestAWriteThatLacksRacksDoesNotBlameTheMetadata` | Its four stores die in turn |
| The simulation's "copies of the running nodes" | The stores' records go back, where the stores were cut off. As before, only the marks can tell |

## `TestStatusAndFsckFollowACopyCount`

It compared fsck's whole report with one of counts alone. The report now [names the unreadable file](calling-bytes-lost.md) too, so the test demands the same counts and that one file.

## The order of requests

These went with [the new dates and turns](order-of-requests.md). Nobody else has checked them yet. Other tests changed only in how they ask a `Sender` for its ages.

| test | why it was wrong | now |
|---|---|---|
| `TestAOneOffUploadThatWasPassed…`, `…WhoseBodyWasPassed…`, `TestOneOffUploadsNeverCommitSideBySide`, `TestNoUploadWaitsForOneThatHasBeenOvertaken`, `TestAOneOffUploadIsDatedByItsConnection` | The gateway refused an upload that was passed. Now the shard does, so the two may commit side by side | The same statuses against a stand-in for the shard, and the newer upload stays whichever commits first: `TestAOneOffUploadThatWasPassed…` (two), `TestNoUploadWaitsForOneThatHasBeenPassed` |
| `TestAOneOffUploadThatIsStoredWithoutASuccess…` | `NoteStored` is gone | `TestAOneOffUploadOfUnknownOutcome…` demands the same of any 503 |
| `httpserver/age_test.go`, `pulse_test.go`, `TestAHeadAmongMergedSightings…`, `TestBatchesAreMergedOnlyWithoutRoom…` | They fed made-up reads into fields that are gone. The marked `TestARequestThatWasGivenUpLateSupersedesNoLaterOne` demanded a date that nobody has | On sockets: `TestBytesThatCameInAPauseAreAsOldAsThePauseAndNoOlder`, `TestOnlyTheGatewaysWaitsCountAsStalls`, `TestARequestBehindTheEndOfTLSIsNotDatedByThatEnd`, `TestAPipelinedWriteFollowsOnlyOneThatHasChangedItsName`, `TestAConnectionEndsAfterARequestThatLayUnreadForVeryLong`. Also `TestALongGapStaysKnownAmongManyBatches`, `TestAnUploadThatHasStalledPassesOnly…` |
| `TestASlowWayBackDropsNoAbandonedPutForAnEarlierOne`, `TestAPipelineOfExpiringPutsKeepsItsTailAcrossAnExpiry` (both marked) | The contract refuses the request without an answer | The same stories demand the refusal, and that the acknowledged write stands |
| `TestAPipelineBehindAnAnsweredWriteKeepsItsTail`, `TestAClientThatKeepsItsPipelineFullIsAnswered` (both marked) | Each is now a stated limit | Each client does what that limit asks: it closes only its half, or waits for its first answer |
| `TestALongPipelinedUploadKeepsItsTail` | Its limits on the sending timed the disk | The same bytes and files. It fails if a file is missing, or none is stored for a minute. After the close that was 20 s; a lost file never comes, so the longer wait hides none |
| `TestADeleteWaitsForItsPutInAnotherConnectionsPipeline`, as first written | It failed 4 of 60 starved runs on an early file. Its client had probably been so slow that it looked like one that waits | Each connection begins with two writes in one packet. The checks are the same |
| `TestHLSUploadEqualsWhatFFmpegWritesToAFolder` | Not wrong | Renamed. It also has deletes, DASH and haproxy, and fails on a file too many |

## Two tests of lost bytes

- `TestNothingIsCalledLostBeforeTheRosterKnowsOfAnEmptyFolder` cut off all stores, which stops a panel. The cut also dropped their answers, so it did not test their refusal. It now silences only one store's own calls, and fails if that refusal is taken out.
- `TestAFileWithoutCopiesIsCalledLost` destroyed three fragments of six, and demanded that fsck names the whole file. It named three quarters, which fits the repacker saving the fourth data fragment. It now destroys all six. Three of six are still tested by `TestAcceptingTheLossOfADeadStoreMakesItCertain`, but without the ranges.

## Checks that failed sound clusters

Nobody else has checked these yet.

| test | why it was wrong | now |
|---|---|---|
| The simulation's limit on steps, and the marked `TestBusyHistoriesStayWithinTheLimitOnSteps` | It took a large, busy cluster for a loop | Budgets for each node, each route and the cluster. They fail more seeds with planted loops, but miss two that the old limit caught: [the numbers](bugs/simulation-storms.md#closed-the-check-measured-load). The marked test is deleted, as its seeds have other histories |
| The 20 s of a bearable fault in `TestPromisesHoldWhileTheClusterChanges` | On slow disks it [failed with no fault](bugs/contended-renames-wait-out-a-dead-rack.md#the-check-failed-without-a-fault-too) | The same while an append takes under 200 ms. Beyond that the fault lasts as long as 100 appends |
| The same test left three emptied stores to a timer | Only the operator vouches now, so its first drain waited for ever | It vouches for them, once they have healed without that |
| The simulation's operator | It repeated for ever the drain of a store that was lost before it joined (seed 57 of `TestReshaping` on 0723eab5) | It takes "no such node" as an answer, for such a store alone |
| The simulation's model of times | It took equal bounds on a file's creation and modification for equal times. Two unanswered appends that were sent in one instant were committed 2.6 ms apart | It notes whether one change did both |
| Tests on `test/rig`, and most of `raftgroup`'s simulated ones, under the race detector | [It sees nothing there](ci-time.md) | They skip themselves under it. CI runs their short and their long form without it |

## A second model's review: panels, clocks, the rename's time, lost+found and the admin token

The reviewer wrote none of these changes. It read every difference in their tests since 01c5657, and planted faults to see whether the replacements still fail. No seed was changed, and no check of safety was dropped.

| tests | verdict |
|---|---|
| Those that demanded service without most stores, in `metadata/meta` | **Accepted.** With one store as a quorum, all nine that were tried fail. So do all four with reads that ask nobody, and both with marks that never rise |
| The unnoticed rollbacks, on `forgetfulStores` | **Accepted.** With counters that do not skip ahead, nine of eleven fail. The other two passed with that fault on 01c5657 as well |
| `TestAHungMinorityOfThePanelHoldsUpNothingAndAMajorityEverything` | **Tightened.** It passed with writes that wait for no panel: `wantRefusal` reads first, and the leader has stepped down when the write comes. Now a write comes first once, and the fault is caught |
| `TestADiskWhoseWritesHangIsStillASource`, `TestAStoreThatWasGivenUpIsStillASource` | **Loosened by up to 80 s, and restored.** Their limits began only after the recovery. They count from the fault again |
| The simulation's planted bug "outdated metadata is elected" (not listed above) | **Broken, and planted anew.** It also skipped the first panel, so none of 3,000 seeds founded a cluster. Now only the objections are ignored, and the first seed catches it. Four other planted bugs of rollbacks were still caught |
| The simulated operator's recovery (not listed above) | **Accepted.** It recovers when most of a panel is lost, where it took half of all stores. It may still lose nothing |
| `TestAGatewayStopsMetaNodesThatResumeFromMemoryOutOfTheStoresReach`, `TestStoresThatDieInTurnAreNotExcusedWhileAShardIsDown` (not listed above) | Only renamed |
| The three deleted tests of gateways as witnesses | **Accepted.** The field and the route that they used are gone |
| The rest of the table "Elsewhere" | **Accepted,** by reading. Each restores a quorum without restoring a copy, or has one store more, and its checks of bytes are unchanged |
| `TestAReplacedCopyOutlivesARottenSuccessor`, `TestAReplacedCopyOutlivesListedOnesThatAreLostAfterTheirCheck` | Their author found what this review had missed: with the shard stopped, no copy could be deleted, so they proved nothing. **The repair is accepted,** by reading. Other tests were not searched for this |
| The three of suspensions | **Accepted, though weaker by design:** bounds where they had the exact time. The true time must lie within them, the slack is the same 200 ms, and each file's expiry is now checked too |
| The setbacks, and the waking leader | **Accepted.** The second is stricter |
| "repack unseen", the versions' test, and `dateByName` in `test/upgrade` (not listed above) | **Accepted.** The first and the last still demand one exact time. The versions' test compares it under all names |
| `TestARecoveryOfOneShardLeavesNoFileWithoutAName` | **Accepted.** It is stricter: the old one allowed the file to vanish |
| The two of `admin_token` | **Accepted.** The thief's token must still get 401, and now after the first run |

## A second model's review: rules, marked folders and lost bytes

It read the changes since 01c5657 of these tests and of the simulation. None changes a seed, or raises a limit.

| tests | verdict |
|---|---|
| Four of rules and lifecycles | As strict, or stricter |
| Seven of the nine entries on marked folders | Right under the new contract, and as strict. Each keeps its checks of bytes and its times, and most now demand a refusal or a lasting mark too |
| `TestOldFilesOutliveStoresThatRanOnBackups`, and "three new stores" | **Weaker:** the test itself now copies the slabs back. Neither ever passed, and the guarantees state the limit. They show that the runbook works, and not that the loss has ended |
| `TestStatusAndFsckFollowACopyCount` | As strict |
| `TestNothingIsCalledLostBeforeTheRosterKnowsOfAnEmptyFolder` | Stricter: it first shows that the file would be called lost otherwise |
| `TestAFileWithoutCopiesIsCalledLost` | The old one was wrong: the layout shows the fourth fragment in a new slab. But the new one is **weaker**, as no test checked the ranges of a stripe that is partly lost. `TestAFileWhoseStoresWereAllGivenUpIsCalledLost` now does |
| The simulation's model and `check_linearizable.go`, which were not listed | They add rules, and judge all other files as before. `check_reads.go` is stricter |

The reviewer made three changes of its own, which nobody else has checked yet:

- The simulation's model let a put under one name end the longer rule of another, as the product did. It now demands the longer life.
- `rules.txtar` demanded a warning from `append --ttl none`. It now demands that the file is permanent, and that another `--ttl` leaves it so.
- The simulated operator also names new panels while it repeats a command, and not only while it adds a node. The conditions for that, and all checks, are unchanged.

## A second model's review: the order of requests, HTTP and S3

It read each changed or deleted test against 01c5657, and planted no faults. No seed was changed.

| test | verdict |
|---|---|
| `age_test.go`, the case "held up by the window" | **A check of safety was dropped, and the behaviour with it.** After a pause of over ten minutes, a long body was dated by its end. Mended, with `TestABodyThatLayUnreadForVeryLongIsNotDatedByItsEnd` |
| `pulse_test.go` | **Looser.** Behind the end of TLS, no late date was allowed for three lengths of pause. Now there is one length, and a quarter of slack |
| `TestOnlyTheLatestWaitsDateTheEndOfALongBody`, `TestRequestsBehindTheEndOfTLSKeepTheirOrder` | No direct successor. The first one's sum is gone. The second is left to ffmpeg's tests over HTTPS |
| `TestALongPipelinedUploadKeepsItsTail` | **Its timing is looser:** a minute for 20 s, and no limit on the whole. The workload and the check for loss are the same |
| The one-off uploads that were passed | Slightly weaker. The row in which the newer one gets 503 is gone, and a stand-in now makes the refusal |
| The four marked tests that became limits | Not as strict, and they cannot be: two expect the opposite, and two have a kinder client. None passed before. The guarantees state each limit |
| `TestADeleteWaitsForItsPutInAnotherConnectionsPipeline` | **Its workload was eased after it failed,** for a cause that is only probable. Nothing tests a pipeline's very first files on starved cores now. Its first form passed 60 starved runs once [the line had gates](order-of-requests.md#a-flood-held-up-the-listener), which does not show the cause |
| ffmpeg's uploads | Stricter. The floor of 7 files became 4, but the count must now be exact. haproxy runs with one thread, which is not its default |
| Those that only ask a `Sender` differently, `TestWhatIsNotSupportedChangesNothing`, the three that followed a new form | As strict |
| Not listed: `TestStoredPageRunsNoScript`, `TestWatchedBytesArriveWhole…` | Moved, not deleted |

## Two tests that sent an expiry in vain

Such a write got 400 for a while, until [that was undone](#three-tests-that-failed-in-ci-on-6a87d022). `TestOnlyTheCreatingAppendSetsTheExpiry` demands that of its `PATCH`, and still that the file has no expiry.
`TestFollowOutlastsChangesThatLeaveTheContent` sends the header only with `?expiry`. Nobody else has checked these yet.

## A second model's review: storms, sieges and the simulated operator

The reviewer wrote none of these, and judged them by reading. None changes a seed or a load. Three loosen a limit.

| commit | verdict |
|---|---|
| 27bf16e9, the budgets for storms | **Looser for large or busy clusters,** and stricter for small ones and for one node's loop. The ceiling of 120,000 steps is gone: six meta nodes with three shards and 1,000 requests get 226,800. A marked test of seven seeds is deleted. Accepted, as by its author's count it fails 166 seeds with planted loops where the old limit failed 136. It misses two real loops that the old one caught |
| a32c329b, the length of a bearable fault | **Looser on slow machines, and tightened.** It had no bound, so it could outlast the minute after which a dead store is repaired around, and a write that waited for that could pass. It now lasts a minute at most; the trial was not run again with that. Where an append takes well over a second, it may again fail a sound cluster. Appends that the previous fault slowed still lengthen the next |
| 2e48a6f2, a follower's timeout | **Looser:** three minutes for 10 s. Accepted: a follower that misses the rewrite still fails, and only a late one passes now |
| ddd0cbf7, vouching for emptied stores | As strict. The stores must still heal first |
| cd38cde8, 0a3235c3, the simulated operator | As strict. The first excuses one error for a store that was never seen to join, and the second keeps the conditions for a recovery |
| 6a37a401, `Last-Modified` after an upgrade | As strict. It demands one exact time |
| fe4c99a4, the model of times | It drops only an inference that was false |
| 9743ef15, c563a1c8, rules | As strict under the new contract. The model demands the longer life, and the script the file's expiry in place of a warning |
| 51f9e4d6, stores cut off both ways | The same checks and times. The gateway now loses the stores too, so a roster that goes back while it reaches them is no longer this test's case |
| d8408437, the two tests that sent an expiry in vain | As strict. They keep every check, and one adds the refusal |
| 9fd05ccf, the changes of the review in f5b4aea4 | Stricter: two limits begin earlier, and the rest is new checks |
| 78afc9cd, the planted election | As strict. The plant is narrower, and must be caught by the same checks |
| d05e2632, the checkers of ingest | Sound, and they loosen nothing. They do not check the order between one shipper's requests. Their load has no protobuf, and at most 20 lines for a file, so none takes several appends |

7b700727 has its verdict above.

The reviewer replaced one check. [A second reader accepts it](#a-second-reading-of-the-last-changes), and the bound above. `TestACursorStaysInItsVersion` demanded that a search goes on silently when its
cursor's file is gone. So a gateway's failure during a rotation could drop half a file from an answer that ended with `done`. It now demands `file_changed`, and then the same lines behind `skip`.

## The order of rsyslog's lines

`TestShippersLoseNoLineWhileNodesAreKilled` failed once in CI, on e90ee082, with "line 1057 of 1429 is missing or out of order" for rsyslog, whose log showed several failures in a row.
The message did not say which of the two it was, and twelve further runs passed. Against a mock that broke two requests and took the rest, rsyslog 8.2302 sent
lines 0 to 5, then 0, and then 1, 2, 3, 4, 5 and 0 singly. So the test demanded an order that rsyslog does not send, which explains the failure but does not prove its cause.

For rsyslog the test now demands every line, and the order of the requests that were acknowledged, each with a message of its own. The other shippers' check is unchanged.

## Three tests that failed in CI on 6a87d022

| test | cause | now |
|---|---|---|
| `TestNoChunkIsShorterLivedThanItsFile` | It sends an expiry with every write, as programs may, and d8408437 had made that a 400 | The test is unchanged. That refusal is undone and its test deleted, and the two tests that it had changed are as they were |
| `TestFilesOutliveTheRuleThatWasRemoved` | Under the race detector its set-up took 18 s, so its first file rightly expired under the rule of 10 s | If the set-up outlasts the rule, it is repeated with a rule twice as long. The checks are the same |
| `TestTheChecksumOfAHugeObjectEndsWithItsClient` | No answer in a minute, on a starved machine. By reading only: a write whose client has left now waits up to a minute behind the pipelines and batches of its address and key, which all tests there share | It has an address of its own. Its limit is the same |

A second model read these, and the change for rsyslog. It accepted them, and found each looser in one respect: the rule's doubling has no bound; a duplicate can hide a misplaced
line of rsyslog; and the checksum's test was eased without a reproduction. The likely cause of that one was [found and mended afterwards](order-of-requests.md#a-batch-held-up-every-other-name).
It also noted that the cap of a minute on a fault's length leaves no slack before repair begins.

## Nodes of different versions

`TestNodesOfDifferentVersionsRefuseEachOtherAndSaySo` started three nodes with a program of another version, and wanted them to run and be refused.
Such a program now asks the meta nodes first, and ends without touching its folder; `test/upgrade/gate_test.go` holds that. So the old test now pauses the meta nodes
until the three have started. All its checks are the same.

`TestPromisesHoldThroughAnUpgrade` failed in its first run, though it broke no promise in 52,138 operations: orderly restarts left no shipment in doubt, so "lines once" was never
put to the test. It now also kills the leader, a gateway and then all nodes while the programs are mixed. Its load, seed, checkers and other steps are the same.

`TestUpgrading` failed in 2 of its first 300 seeds (15 and 235, on e46679c9). In both, one store of six was lost for good while repacking was paused, so stripes had to wait for the repacker.
Every run resumes repacking in that case and then demands health, but this test's own check demanded health one step earlier. That check now looks only at the versions,
and the later one is unchanged, with the same deadline.

## Two tests whose lost write the marks bring back

`TestRecoverOverridesTheMarks` and `TestAGatewayShutsOutNoMetaNodeInARecovery` put back folders that lacked one write, so that a recovery was needed. The marks now hold that write, and the cluster
goes on without a loss. Each test now loses two writes. Their checks are the same, and `TestTheMarksFinishOneFrameAndNoMore` has the case of one.

## Tests whose lost write the tails bring back

With [tails](two-rounds.md), whole machines that lack only the last write take it from the stores and go on. Five tests demanded that they stop.

| test | change |
|---|---|
| `TestAnyMajorityOfTheStoresKnowsOfAnAcknowledgedChange`, `TestWhatWasReadDoesNotVanishWhenWholeMachinesGoBack`, `TestOneFailedCallLeavesNoStoreUntold`, `TestWholeMachinesThatGoBackByAMomentDenyNoWrite` | The faults are the same. The file must now be found, or the status must call the metadata an old copy. "Not found" fails at once |
| `TestTwoOldFoldersCatchUpUnlessTheThirdLags` | It loses two writes, and has the same checks |
| `TestAForkIsRecognizedThoughItsLogIsGoneBeforeItMeetsAStore` | It forges the first update that has no tail, as only that names the change's own position |
| the simulation's `copyWitnessRecords` | It puts the ring back with the other records |

## Tests that stopped a group by a restart

These made a group wait by having one replica of three down and another restarted. [Such a group now goes on](vouching.md). Their checks and limits are the same.

| test | makes the group wait by |
|---|---|
| `TestRevivedMetaNodeEndsTheWait`, `TestMetaNodesRevivedAtOtherAddressesEndTheWait`, `TestTheLastFounderThatIsRevivedElsewhereFindsItsCluster`, `TestARevivalElsewhereEndsTheWaitAndLosesNothing` | restarting that node without its marks. The first also demands service after a plain restart |
| `TestAfterAPowerCutStoresLeaveTheShardsAloneUntilTheRootIsBack` | starting one meta node, and not two |

`TestStoresWithVerySlowDisksOnlySlowTheClusterDown` became stricter: it no longer allows a 429.

## The check of the last four sections

A model that wrote none of these changes read them, and planted bugs under the tests of the tails. **One test had become looser, and is mended. The others are as strict as before.**

`TestWhatWasReadDoesNotVanishWhenWholeMachinesGoBack` passed with reads that do not wait for the panel, which it had caught before. The file that was read did vanish. But the gateway
was still repeating the put, so a file of that name was found. It must now have the id and the time that were read, and the planted bug fails again.

| planted bug | fails, of the changed tests |
|---|---|
| a change is acknowledged before the stores know | `TestAnyMajority…`, `TestOneFailedCall…`, `TestAFork…` |
| a tail is not saved | `TestAnyMajority…`, `TestOneFailedCall…` |
| a failed write to the ring counts as saved | `TestOneFailedCall…` |
| a new leader ignores the tails | `TestAnyMajority…`, `TestWholeMachines…`, `TestWhatWasRead…` |

The rest was only read:

- The tests that lose two writes, restart a node without its marks, start one meta node, or pause the meta nodes reach the same states as before, and keep their checks and limits.
- `TestPromisesHoldThroughAnUpgrade` only gained faults. `TestUpgrading` still demands health, under the same deadline, and passes its seeds 15 and 235.
- `copyWitnessRecords` does not put the old ring back: it fills the ring with bytes that are no lap. The stores forget at least as much that way.

Two changes had not been listed. `TestRestoreAfterEveryNodeIsDestroyed` had become looser, and [is mended](#the-backups-fault-test-and-the-slow-link);
[a run by hand](fault-runs.md#backups-folders-media-and-two-rounds) also killed backups at any moment. `TestFollowersShareOneReadAndEachGetsItsOwnBytes`, which has no faults,
allows 62,500 writes a second to 2,000 followers, where it allowed 25,000 to 500.

## A second check of the tests that vouching and the held frame changed

Another model that wrote none of these changes read them. **Each is as strict as before.** No check, limit or seed was loosened.

| test | verdict |
|---|---|
| `TestRecoverOverridesTheMarks`, `TestAGatewayShutsOutNoMetaNodeInARecovery` | The second lost write restores the need for a recovery. The first still demands exactly the old content |
| `TestRevivedMetaNodeEndsTheWait` | Stricter: it adds service after a plain restart, and still demands a refusal before the revival |
| the three other tests of revivals | A node without marks is not vouched for, so the groups wait as before. They never asserted the wait, and would also pass without it |
| `TestAfterAPowerCutStoresLeaveTheShardsAloneUntilTheRootIsBack` | Same checks. One meta node, and not two, now answers the stores without a root group |
| the two tests of `away_in_recovery_test.go` that lost their marks as known bugs | Stricter: they now run |
| `TestStoresWithVerySlowDisksOnlySlowTheClusterDown` | It allows no error. Another commit made that change |

## The backup's fault test, and the slow link

A model that wrote neither change checked both.

**`TestRestoreAfterEveryNodeIsDestroyed` had become looser in two ways, and both are taken back.** Its checks of what is restored never changed.

| added after it failed | what that hid | now |
|---|---|---|
| each new backup was awaited until its first point | No kill, prune or node's death met a backup that was starting | It waits only before the place is moved away. There the test was wrong: a backup that starts then rightly makes a new place, which is in the way of moving the old one back |
| `--retry-for 1m` | `--follow` gave up for good if the cluster was away for its first 10 s, as after a power cut | The flag is gone, and `--follow` waits if its place already has a backup. `TestAFollowingBackupThatStartsInAnOutageOutlastsIt` failed before that |

The one wait that stays was placed by this check's author, and [a second reader accepts it](#a-second-reading-of-the-last-changes).

**`TestTheRepackerGetsItsWorkDoneOnASlowLink` is as strict as before.** It has the same 128 MiB from the same seed, the same 20 Mbit/s and the same ten minutes. That the
largest count of extents is at most four says the same as that each is. It has lost its mark as a known bug, so it must now pass.

## A second check of the tests that the tails changed

Another model that wrote none of them read the changes of 75269ea6, 5de21812 and 5b74f102. bab49146, 0edf1c39 and 982b3bc6 replace no test.

| test | verdict |
|---|---|
| `TestAnyMajorityOfTheStoresKnowsOfAnAcknowledgedChange`, `TestWholeMachinesThatGoBackByAMomentDenyNoWrite` | As strict about what is promised. Both fail if leaders ignore the tails |
| `TestWhatWasReadDoesNotVanishWhenWholeMachinesGoBack` | It fails then too. It was looser until [the first check](#the-check-of-the-last-four-sections) mended it |
| `TestOneFailedCallLeavesNoStoreUntold` | As strict. Its fault now hits the ring, so it tests that the stores fall back on positions |
| `TestTwoOldFoldersCatchUpUnlessTheThirdLags` | The same checks, on the same standstill |
| `TestAForkIsRecognizedThoughItsLogIsGoneBeforeItMeetsAStore` | The same checks, but it left out what is now the usual case: a fork that only tails show. `TestAForkThatOnlyTheTailsShowIsRecognizedThoughItsLogIsGone` adds that, and [found a bug](fault-runs.md#a-review-of-the-tails-the-seals-and-the-early-time-check) |
| `copyWitnessRecords` | As strict, as the stores forget their rings altogether |

## The idle ring and the upgraded repacker

Both failed [on an overloaded machine](fault-runs.md#the-long-cluster-tests-on-an-overloaded-machine). These changes were read by someone else, and are as strict as before.

| test | why it was wrong | what it does now |
|---|---|---|
| `wantStandstill`, for three tests in `test/lifecycle/outdated_test.go` | It took the removal of an idle ring for harm | `WITNESS.ring0` and `WITNESS.ring1` may go, as spares may. They may not appear or change their size, and all other files are compared as before, the witness's too. It cannot see whether a ring that went held a tail: `removeIdleRing` keeps such a ring |
| `TestPromisesHoldThroughAnUpgrade` | The repacker was out only for as long as its restart took, so a whole write had to fit into a moment of any shortness. That measured the machine, and nothing promises it | The repacker stays stopped for 4 s, as when it is killed or paused. The checker, the load and the other steps are the same |

## A second reading of the last changes

A model that wrote none of these read them on f16140f7. It planted no bugs, and reproduced none of its doubts. No limit or seed was loosened.

| change | verdict |
|---|---|
| 92defd72, a bare majority needs its whole panel | Right. It only adds a test |
| d7b4895d, so do four restarted replicas of five | Right for shards, and its test must now pass. **Two gaps:** see below. It also moves one case into row 4 of the fault model |
| 06fc8d1d, writes that outwait a stalled one | Right. A wait is now bounded for each earlier write, and not in all. `TestNoUploadWaitsForOneThatHasBeenPassed` has the same checks. Its stalled upload has now begun and is whole, as one that has not begun is no longer passed |
| 0c5accc0, no wait for a connection that waits | Right, and it only adds a test. `precedes` does not ask whether the later turn really waits. So a pipeline that is recognized late, and is slow for 250 ms, may be passed |
| 99c227c7, one visit for several stores | Right. `Holdings` keeps the running shards' answers beside a silent one's error, so their slabs are still examined. The changed test keeps its checks, and gains a case |
| `TestWhatWasReadDoesNotVanishWhenWholeMachinesGoBack` | Stricter: it only gains the check of the id and the time |
| `TestRestoreAfterEveryNodeIsDestroyed`, 46f1e83b | Stricter than just before. The wait that stays is right, and fails if a backup has ended. No backup starts while its place is away |
| the rig's `BeforeListing`, f9edc5da | As strict. The buffer turns every scan into a `SkipScan`, so the hook now picks those of names. Its two constants are copies, and match. Two of its three tests fail if it never runs |
| `TestACursorStaysInItsVersion`, f50f228e | Stricter: it demands the error, and then the same lines |
| the minute's cap on a bearable fault, dd89fd2d | Right. It only keeps a repair from freeing a write that waits |
| `TestAnAbandonedRequestUndoesNoLaterAdjustment`, 1d7975ec | As strict under the new contract. The moved cases demand the content and the later setting |

The gaps of d7b4895d:

- `needsWholePanel` counts an empty voter as present. So the documents' advice to start the missing meta node on an empty folder ends the wait without the missing store,
  and would lose the write in the story of that commit's test. The documents should prefer the store, and warn as they do for a revival.
- `countVotes` loads the witnesses' report twice, for objections and for its completeness. If a whole report is stored in between, its objection is not read.
  A shard's seals still catch that, but four of five in the root group take none.

## The ended salt

`TestARecoveryDoesNotBringBackAnEndedSalt` revoked an identity, put the meta folders back, and waited for the status to call them an old copy. In 8 of 25 worlds that never came:
the cluster was healthy, and still had the revocation. That is right for folders that lack only one write, which the marks hold. So the test passed by the luck of its one world.
It now makes a second change before the folders go back, and reaches its recovery in 40 worlds of 40. Its checks are the same.

Checked by someone else: accepted. A cluster that loses nothing need not stop, and the added key only makes the recovery certain.

## A group spans the racks of its cell

`TestPlansEndWithGroupsThatOutliveARack` and the simulation's `reshaped` demanded that a group span as many racks as all meta nodes do. With [cells](cells.md) they demand as many
as its cell has, and three if the cluster has three. `reshaped` also demands that all replicas are in that cell. Below ten meta nodes both ask what they did before.

Checked by someone else: the old demand cannot hold in cells, and the guarantees do not make it. But **the new one is not as strict, and was added to.** With four racks or more, the old one
implied that no rack has three of five replicas; "three racks" allows 3, 1 and 1. `TestGroupsOutliveAnyOfLopsidedRacksWhileNodesComeAndGo` now demands the promise itself, wherever the
nodes in service could keep it, also while a cell borrows nodes. The planner passes.

## Two allowances in the tests of cells: accepted

Read by someone who wrote neither. Both stories take most of a group's machines back, where the fault model lets the cluster stop if it says why, loses nothing and answers nothing wrongly.
So the first versions, which demanded health without an operator, asked for more than is promised.

- `TestACellThatResumesAfterItsShardsHaveLeftAnswersNothingOld` restarts only the stores that the status calls foreign, as it advises, and only after 30 right reads. A store cannot simply believe the
  next leader that claims its point: the resumed one could reach that index with other entries.
- `TestCells` runs a recovery only where the former panel knew of nothing later. That does nothing unless some replica reports an objection, and no checker excuses a loss after it.
  It is looser in one way: a stop in those 15 s for a wrong objection would be recovered from, and not reported.

The reverse story was tried once: a cell goes back to before a shard came to it. Everything stops and the status says why. With the right machines back, and a restart of the stores that it names, nothing is lost.

## e5dfbeb5, the player may cancel a segment: accepted

The test was at fault, by reading: hls.js reports `aborted` when it cancels its own request, which a seek does. A status, a broken connection or a timeout has another name and still fails the test, as does every fatal error.

## The bound of `TestAFoundingDoesNotCostTheSquareOfItsStores`: accepted

Its author loosened it twice before it was committed. Each of 40 stores gets 50 calls, and each of 160 gets 72, where the bound is twice as many. A cost of the square would be four times.
So the test holds what its name says, but not that the calls to a store are constant: they are not.

## A panel of three SSDs

`TestHardDisksWitnessOnlyWhileTheOthersAreTooFew` expects five members where it expected three, because [the design changed](cells.md). `TestFullOrLostSSDsCostNoWrite` gained the case of two dead SSDs. [A second reader accepts this](#a-second-reading-of-the-tests-that-changed-with-the-trash).

## With the classes of disk, and the release of reserved room

| test | change |
|---|---|
| `TestAStoreAsksNothingThatNamesAFile` | Stores may now ask for `holds`. A hold has a slab's id and counts of bytes, and no name |
| the planted bug "a rack takes too many fragments" | The same edit, of a line that has moved |
| the simulation's `tiered` | A cold piece's code must lie between what the hard disks allow and what all stores allow. Without hard disks those are one code, as before |

Someone who did not write the three changes has checked them, and accepts them.

- **`holds`.** The answer has only numbers and flags, with no name or id of a file, and the query changes nothing. A store learns how full any slab is, and when it expires.
  It may ask for no more than with `slabs`, which `TestAStoreCannotAskMoreThanAClientDoes` now checks too.
- **The planted bug** lifts the same limit, and seed 37 catches it by the same checker.
- **`tiered`** is as strict without hard disks, and seed 66 still catches "cold files forgotten while stores are few". With them it refuses copies and too narrow a code.
  It does not ask on which class of disk a piece lies.

## With the pace that spares writers who wait

`TestBatchesArePacedUnderLoadButNotForALoneWriter` demanded that 50 writers who each wait for their answer be paced. [They no longer are](rows-of-requests.md#the-pace), on purpose.
The same number of appends now comes at random, at 20,000 a second, against the same limits. [A second reader accepts this](#a-second-reading-of-the-tests-that-changed-with-the-trash).

## Upgrades across a real version

`TestPromisesHoldThroughAnUpgrade`, `TestTheGateOfTheClustersVersion` and `TestUpgrading` crossed a made-up next version. They now go from version 8 to 9, the first two from an earlier commit.
Each keeps its steps and checks, and gains the trash's. Two planted bugs were fitted to changed lines. [The trash's entry](trash.md#what-the-new-tests-got-wrong) has two seeds that failed on the way. [A second reader accepts this](#a-second-reading-of-the-tests-that-changed-with-the-trash).

## A thief that was given no repair

`TestAStoreThatFeignsProgressIsSoonRemoved` failed before its story began: all 20 slabs were repaired, after 66 s, on the two honest stores (5 and 15), and none was sent to the thief.
That happened in one of 16 simulated worlds, and the trash had moved the test into that one. It now plants 80 slabs, against the same limits, and passes in 24 of 24 worlds.

## A second reading of the tests that changed with the trash

Someone who wrote none of them read the changes to existing tests and models from 18509d1f to da98ff6a, but for those of cells, which are judged above. **No fault test has a looser check or limit.**

| test | verdict |
|---|---|
| `TestPromisesHoldThroughAnUpgrade` | Stricter: a real old program, two more kills and two more promises. Each step now waits until every gateway serves, so the next restart comes a little later |
| `TestTheGateOfTheClustersVersion` | Stricter. Version 9 raises the folders' format, so their marks are still tested |
| `TestUpgrading` | As strict: the same steps, one version lower. No test now runs this program as the older of two, beside a later version's nodes |
| the gate's checker, after seed 33 | The check was wrong, as the version may rise once no old program is left. **It had a gap:** it saw a proposed command only as bytes, so a new field in the log showed only if some answer repeated it. With those decoded, 40 seeds pass, and the planted bug is caught in its proposal |
| the two planted bugs that were fitted to new lines | By reading, the same bugs. They run in `TestSeeds`, which has no trash |
| `TestARecoveryDoesNotBringBackAnEndedSalt` | The test was wrong, and is as strict. It fails if a recovery leaves the salt out |
| `TestBatchesArePacedUnderLoadButNotForALoneWriter` | As strict about the pace: without one, its batches are 0.26 ms apart and it fails. It passes if writers who wait are paced too, but `TestWritersThatWaitForTheirAnswersAreNotPaced` then fails |
| `TestAStoreThatFeignsProgressIsSoonRemoved` | The test was wrong: nothing promises the thief a repair. Each repair draws one of four rings. If one of them leads to the thief, 20 repairs all miss it once in 300 worlds, and 80 practically never. Four times the work now has the same limits |
| `TestReadersOfTheFeedAgreeWithACensus`, e63279da | The test was wrong to read one page. It is stricter now, as it excuses an expired file only in the two cases that the manual names |
| the panel of three SSDs | As strict under the new design, and the case of two dead SSDs is new |

These were not listed, and have no faults:

- `TestAPeriodLeavesNoAppendOut` went with the code that it tested. `TestWriteTimesOutlastAllChanges` demands the exact bytes of each second, and not a superset, but has six fixed seeds.
- `TestEachKeyCanDoWhatItMayAndNothingElse` accepts 404 from its two new requests to the trash.
- `TestNamesAreOnlyEverText` no longer counts the listing's entries, as that has folders now. It still opens every name.

## The loss of most of a panel lasts until the recovery

Seed 13 of `TestUpgrading` failed on a4845b95: "no fault excuses" a change of rules that took 124 s. Two of a panel's three stores had been lost for good within 13 s, so that shard
rightly waited for `quarry recover`, which the simulated operator runs two minutes after the faults. The checker of promptness had taken the fault for over. It now counts the time from the last loss
to that recovery as disturbed, and only if the simulation's own count finds that no majority of a panel can return. No draw or other check changed, so the history is the same.

A second reader replayed the seed, and accepts this. The stores go at 16.0 and 29.0 s, within the 25 s in which a panel replaces a member, and [the shard must then wait](../docs/guarantees.md#the-panel).
The allowance is a little wider than its reason. Like any fault it excuses delays in all shards, and lets the cluster's time lag by two network delays. It excuses no lost or misordered write, and no read that loses its data.

## A rescue must not end the story of a vouching copy early

`TestACopyThatVouchedForAKeptOneIsKeptInItsTurn/compared` failed on 909e9600, because the copy that it meant to forge again was gone. A gateway's rescue, which comes every ten seconds during a drain,
had met the slab while a store was down, and rightly moved the file out. The script now loses rescues' questions until its last forgery, so that the story always takes place. Its steps and checks are the same.

## A second reading of the changes from 34f6e228 to a9872d8f

| changed | as strict as before? |
|---|---|
| The story of a vouching copy, above | Yes. With `LastUnconfirmed` left unset in `releaseCopy`, both of its cases still fail with lost bytes |
| The checkers `lines kept` and `lines once`, split up for mounts and backups | Yes: the same demands and the same counts |
| `TestPromisesHoldUnderFaults`; the simulation's last checks; the tests of upgrades and of a following backup | Stricter. They keep their faults, seeds and limits, and judge more |
| The planted bugs of the trash's gate and of the cleanup after an unknown commit | Yes. Their patterns follow the code. The first now opens the gate for quotas too |
| The slow link of the repacker's tests | Yes. It has only moved |
| The catalog's rows | Yes. They also draw compressed chunks now, and decode the rows of both versions |
| S3's `TestEachKeyCanDoWhatItMayAndNothingElse` | **It was not:** any wrong key could get 200 for a batch delete, with each name refused. Now only one with a prefix may |
| That test of the HTTP API | Yes. It accepts 400 only from two new requests. Its put through `..` now also sets a TTL |
| Comparisons of a bucket's settings; refusals of S3's tags | Yes. They leave out only the new usage, and what is now supported |

## A playlist can come before its newest segment

`TestALiveRecordingPlaysAndSeeksFromAnotherOriginWhileItIsRepacked` failed on b65d3a67 at a load of about 200. The video played to its end, but the player had reported one `fragLoadError`. The test did not keep its status, so **the cause is inferred.**
ffmpeg sends a segment and then the playlist on two connections, and waits for neither. Quarry promises an order only among the writes to one name. By hand, a reader that polled the playlist
got 404 for the last listed segment in two recordings of six, and 200 afterwards.

So the test demanded more than is promised. It now accepts a 404 that is not fatal, for a segment from the eleventh on that the player has never had. Any other status or failure still fails it, now with its details.
It also demands that all twenty segments exist at the end.
A second reader accepts this, and notes that the excuse has no bound in time: a late segment that vanished briefly before its first read would go unnoticed here.

## Equal bodies are retries only with fine times

Two tests demanded [a loss](bugs/equal-events-taken-for-retries.md). `TestEachProtocolStoresItsGoodRecordsAndReportsTheOthers` now wants two copies of a body with whole seconds,
and one of a body with fine times. A second reader found that justified.

The fault tests' shippers of OTLP and Loki were given fine times, or a key for a single record. The second reader found that **not as strict**, because the old kind of body no longer met faults.
A third of those shipments are now of the old kind again. They may be stored once for each attempt, and never be lost. That amendment has not had a second reading.

## Expectations that changed with version 10

A second reader found these as strict as before: the two tests of upgrades expect `protocol.Version`; OTLP's overload is 503 in place of 429; and `quarry append` holds an unfinished line, with more cases.
The test of the known issues no longer looks for a test's name in each line, since the README gives none. It still ties each line to a mark, and each mark to a line.

## With the shared rules of copying

A second reader found these justified: the fixtures of drafts have the exact reserved form; the tests of `localtree` bring their own `Replace`; and the random test of `sync` lets a late link move its file's time.
The test of a restore's quota no longer demands that it is set last. **It had dropped the repeated making of the bucket,** which is back, with a check of each outcome.

## 6f8e6a1e, the shippers' backlog meets smaller disk queues: accepted

Read and tried by someone who wrote neither version of `TestShippersLoseNoLineInAnOutageThatFillsTheirQueues`. Its 105,000 lines would not fill the recipes' new queues of 1 GiB,
so it shrinks them. The backlog, the outage, the deadline and the check are the same. It is as strict, as it fails without each of these settings:

| taken out of the recipe | first missing line |
|---|---|
| rsyslog's `queue.timeoutEnqueue`; syslog-ng's `flow-control` | 36,528; 11,028. So both queues do fill |
| syslog-ng's `response-action` | 0 |
| `OTEL_BLRP_MAX_QUEUE_SIZE` | 512 |

The OpenTelemetry program now takes its queue and timeouts from the page. That is stricter: before, the test passed with a recipe that lost lines. The queue is as long as it was.
A batch is now retried without end, and no longer for five minutes, but the test's own deadline still bounds that.
One weakness is left: if the page came to spell a queue's size otherwise, the test would leave that queue large, and not say so.
The fault tests again send shipments with one time and no key, and hold that none of their lines is lost. A second reader accepts that.


## The simulation's model remembered one origin of a life

A second reader accepts this: outside an upgrade the model still allows exactly one life. Seed 730212 of `TestSeeds` was not linearizable on b107d62d. A trace of the file's record showed this:

1. The wide rule gave the file 13 s from its last change, under the name `c`. It was linked as `a`, and then lost `c`.
2. The narrow rule of `a` gave it 86 s from its creation. It now had both spans, each from another rule.
3. The wide rule became "never", and the file permanent.

[The manual](../docs/api/buckets.md#a-buckets-rules) says that a linked or renamed file "still follows the rule that gave" its expiry, and only the wide rule had given the span from the last change.
The model forgot that rule at step 2, as the product did before e6008421. So it demanded that the file end by a rule that no longer said so.

The model now has an origin for each span. It also has that commit's two other changes to origins: an origin stays one when another rule only becomes as long, and `existing` makes the first of several names the origin.
It still computes one life, and refuses both a longer and a shorter one. In `TestUpgrading` it demands the former behaviour until the operator first may finish, and the new one once every shard has applied the version.
Only an operation that overlaps the time between may show either. No workload, limit, timing or seed has changed. `TestTheModelFollowsTheOriginOfEachSpan` has the case.

## The simulated operator gives up two lost disks

A seed of `TestReshaping` demanded that [an empty voter shorten a wait](bugs/empty-voter-outvotes-a-saved-write.md), so `giveUpLostDisks` was added to recover there.
A second reader found it justified, but **not as strict**. It ran after any rollback or rot of a meta node and a store, even long healed, and waived the checks of promptness, contested repacks and finished reads back to the meta node's loss.

Now the seed fails if, between the earlier loss and the stop, the cluster was seen whole or had 30 s without a fault. Only the stop is excused: from the first request
for a name that got no answer afterwards, and never from before the later loss. `TestOnlyLossesThatOverlapExcuseAStop` covers the first rule. A second reader accepts this amendment.

The simulation's list of a store's files that are not copies has gained [`WITNESS.doubts`](bugs/replaced-store-disk-blocks-restart.md) and its draft. A second reader accepts that: neither holds a slab's bytes.

## An upload reads its file back

`TestAnUploadReplacesALogThatKeepsGrowing` appends before each of the run's requests, and expected nothing behind the uploaded bytes. The put is no longer the last request, as [the file is read back](bugs/copies-are-not-read-back.md).
The workload is the same, and the test now demands exactly the one later append.

## The open test of s3cmd's MD5

`TestAnOverwrittenFileShowsAnMD5` demanded an MD5 for Amazon's SDK after an overwrite, where `TestAPutThroughTheHTTPAPIShowsItsMD5WhereToolsLook` demands none. It now asks as s3cmd does, and also after an append and for a long file.

## Three allowances made narrower

- `TestACellThatResumesAfterItsShardsHaveLeftAnswersNothingOld` restarts no store any more. That form failed, and [the system was fixed](bugs/resumed-leader-leaves-a-store-foreign.md).
- `TestCells` still runs its recovery, for the reason of [an open bug](bugs/resumed-meta-nodes-mislead-stores.md). But it first fails if a group is stopped for a store that had agreed to that metadata.
- A lost panel excuses no slow request that was settled before the recovery, as that has needed no stopped group. It still excuses a request that fails, in whatever shard.

## A second model's review of the changes since 690b8e7a

A model that wrote none of these changes read each one. Its verdicts come from reading.
The two limits that were put back held in ten runs each on a busy machine. Eight runs of the rotation then failed on lines of the run before, as `-count` reuses its folder.

**Weaker**

| test | verdict |
|---|---|
| `TestNoAppendFailsHoweverOftenItsLogIsRotated` | It repeated a refused rename that had taken 250 ms. [The stall was inferred](unit-flakes.md#a-rotation-beside-a-mounts-appends), and a gateway that runs may refuse only after a second. **Put back**, and a failure now gives the time |
| `TestAStoppedShardHoldsUpOnlyItsOwnLinesOfASplitPipe` | It checks more, but its 10 s had become the general timeout, with no cause given. **Put back** |
| `TestNoSoundNodeIsTakenForDownWhileTheRootGroupMoves`, `TestALossyNetworkKeepsTheCallsToAPanelWithinTheirBudget` | Only their marks have gone, but their seeds have other histories, so a pass says little. Each bug has a new test of its own |

**Other demands, as exact as before**

| test | verdict |
|---|---|
| The simulation's model of rules | It follows the mending of files that version 9 renamed. It accepts their longer lives, which the docs now state, and only in a run that upgrades |
| `TestKeepOldIsRefusedIfAnOldSecretWouldHaveToEnd` | It demanded the bug. `TestKeepOldEndsNoSecretOfAnotherCopy` covers the rotations without the new flag |
| `TestAnUploadReplacesALogThatKeepsGrowing` | Accepted: it still compares all bytes |
| `TestAnOverwrittenFileShowsAnMD5` | Accepted: it contradicted another test. Only a client without a `User-Agent` gets the MD5 |
| `TestAQuotaCountsAStoppedShardAfterTheRootGroupRestarts` | Accepted for its stated cause. The case of one replica has no test now |
| `TestFilesOutliveTheRuleThatWasRemoved` | Its fixed ten seconds are back. Its puts go at once, which the first form's did not |
| The contract's model of the trash | Accepted: it demands the trash in more cases |
| The stand-in shard of `httpserver` | It now orders queued appends itself. `TestABurstOfAppendsWhoseClientHangsUpKeepsItsOrderAmongOtherWrites` checks the real handlers |
| The bulk API's answer, `TestALineInDoubtIsNotReportedWithOneThatWasNeverSent`, `WITNESS.doubts`, one planted bug's text | They follow the product |

**Moved.** `TestAPutMovesItsFoldersTime` is the first step of `TestAnotherClientsChangeOfNamesMovesItsFoldersTime`. `TestAFileThatVersion9HasRenamedFollowsItsFirstRule` is unchanged.
The tests of drains and of stores that ran on backups keep all their cases, and have their strict forms again as an open bug.

**Stricter or the same.** All others, among them the checker of conditions, the three allowances above, the HLS player, the scripts' `exits`, and the skips that now fail.

**Promises in the docs that are weaker**

| page | change |
|---|---|
| `api.md` | "Nothing in it is changed or dropped" has become "changes only where users gain" |
| `availability.md` | A node that starts or was cut off needs three meta nodes, or most of five stores. An S3 batch delete with an id needs most of its shards |
| `security.md` | The thief of an ended meta node needs one store, and no longer two, to end keys in a recovery |
| `api/buckets.md` | `existing` spares some files that are written meanwhile. A file that version 9 renamed can become permanent |
| `command-line.md` | A gateway that hangs delays the end of `quarry append` by 30 s, where it was 15 |
| `internals/time.md` | A dead gateway's barrier stands for up to ten seconds, where it was four |
| `mount.md` | `ls -l` makes up to four requests for a file, where it made two. Readers get `ESTALE` in two more cases |

Row 4 of `guarantees.md` now names a hostile repacker. That page assumed honest ones before.

## The rule of ten seconds is back

`TestFilesOutliveTheRuleThatWasRemoved` no longer doubles its rule. Its twelve puts go at once, as in a row they took 18 s under the race detector, and a file that outlasts its rule must expire. The checks are the first ones.

## A quota after the root group's restart

The marked `TestAQuotaCountsAStoppedShardAfterTheRootGroupRestarts` had one replica for each group. A restarted root group then waits for the stopped shard, as availability.md says:
it answered nothing for 200 s, and the status gave that reason. No bucket becomes full without it, so the test could never pass. It now has three replicas on five nodes, with the same
sizes, times and check, and fails if the root group stores no charges.

## Tests of order, put back or replaced

Nobody else has checked these yet.

| test | now |
|---|---|
| The HLS player's | It fails on any 404 again |
| `TestAPipelineOfExpiringPutsKeepsItsTailAcrossAnExpiry` | As before c9be3ec2, and it passes |
| `TestAClientThatKeepsItsPipelineFullIsAnswered` | As before c9be3ec2, and marked: [its fix lost writes](bugs/deep-pipeline-gets-no-answers.md). The client that waits once has a test of its own |
| `TestAPipelineBehindAnAnsweredWriteKeepsItsTail` | As before c9be3ec2, and marked. The client that closes one half has a test of its own |
| `TestASlowWayBackDropsNoAbandonedPutForAnEarlierOne` | Not put back: [no system can pass both it and its mirror image](bugs/slow-round-trips-blur-the-order.md) |
| `pulse_test.go` | Its fields are gone. `TestNoBytesOfAPauseAreDatedByTheirClientsLeaving` again allows no late date, for three lengths of pause |
| `TestALongPipelinedUploadKeepsItsTail`, `TestAFollowerNoticesARewriteWhileItResumes`, `TestTheChecksumOfAHugeObjectEndsWithItsClient` | They have their 20 s, their 10 s and the shared address again |
| `TestAServerThatStopsGoesOnWithAPipeline`, and the two of `one_off_place_test.go` | Where they skipped on a slow machine they try again, and fail after ten tries |
| `TestAppendsWhoseClientHangsUpDoNotWaitForEachOthersCommits` | Unchanged. Its stand-in for the handlers now heeds `Queue`, as the real ones do |
| `TestAnAbandonedPutIsStoredUnderALaterExpiryOrTier` | It demanded [the lost tail](bugs/pipeline-loses-its-tail-and-a-later-expiry.md). It now demands that the last put is stored, and still that the file then expires |

`TestADeleteWaitsForItsPutInAnotherConnectionsPipeline` failed in CI on af84c429 with a missing delete. On starved cores it did so 88 times, and each time that it was paused on purpose.
Every refused delete had met a pause of the process. In the eleven that were read, the put had reached the gateway after the delete. The first of [the guarantees' three rules](../docs/guarantees.md#requests-without-an-answer) demands that refusal.
Taking such a refusal for a delete that has waited, with a client that began with two writes in one packet, was judged **weaker** by a second reader.

The test has its first workload again, and passes only on a round that meets its first check for all 60 files. One cause of its failures was [a bug](bugs/write-on-an-answered-connection-is-passed.md).
With that fixed, the first form still failed 13 of 150 starved runs, from about the sixth file on, and 4 of 4 if the client paused after the first file.
Those puts had not left the client's kernel when their deletes were sent, and their connection had carried an answer. The same bytes reach the gateway at the same times from a client
that reads its answers and sent the delete first, whose acknowledged put must stay. The test now asks the client's kernel whether each put has begun to leave.
It repeats a round only for such a put, or for a refusal after a pause. Any other fault fails it at once, also in a round that is repeated. A second reader objected that most rounds may swap, so the workload with two writes in one packet is kept too, and excuses no swap.

`TestAnAppendOnAKeptConnectionSharesTheCommitOfAHungUpOne` closes its connection before the gateway can accept it, since its first form failed on starved cores. By reading: an append that is begun
before its close has come looks awaited, and shares no commit, though it keeps its order. Two tests of order that had got the same client have their first one again.

## A seed whose check takes minutes

`TestALostStoreBesideAnOldMetaDiskStopsNoShardForGood` ran two seeds while it was expected to fail. Both pass with [the fix](bugs/old-meta-disk-and-lost-store-stop-shards.md).
But in 990141 of `TestReshaping` requests overlap for minutes, and finding their order took 142 s on a busy machine, where the search gives up after five minutes.
A story that fails without the fix, and that no change of timing can shift, takes that seed's place. A second reader counts the missing seed as a weakening, as the timeout is only feared.

## `TestACopyOfAnEarlierReleaseKeepsAForeignLinkClosed` and `TestACopyNamesTheOwnersAndAnchorsThatItGuesses`

Both copied from 0742b95, where a file that is left with one name moves to that name's bucket. So the first demanded 403 of the copy where the source answers 200, and the second a warning about a file that has no other owner.
They now copy from 01c5657, in which [the bug](bugs/sync-from-opens-a-foreign-link.md) was found, with the same steps and demands. The first also demands the 403 of the source. At a second reader's request, anchors are still checked on 0742b95 too.
`TestLimitedKeysReadInACopyWhatTheyReadInItsSource` holds the copies of all three early releases to their sources' answers.

## Tests of the metadata, put back or replaced

A second reader found these as strict or stricter, but the remaining cause in `TestCells` only inferred. Each of the first four was seen to fail without its fix.

| test | now |
|---|---|
| `TestCells` | Its form without a recovery failed, and [the system was fixed](bugs/stores-object-for-unwitnessed-entries.md). One seed in 50 still needed it, so it stays, but only a store that was entering a panel may object |
| `TestNoSoundNodeIsTakenForDownWhileTheRootGroupMoves` | Its seed had another history. The story `TestNoSoundNodeIsTakenForDownAfterAShortSilence` takes its place |
| `TestALossyNetworkKeepsTheCallsToAPanelWithinTheirBudget` | Likewise, `TestBrokenConnectionsToStoresAddLittleToTheCallsToAPanel` |
| `TestAShardAppliesItsFirstWriteInTheClustersVersion` | Unchanged. A real cluster can take longer to start than the bug lasted, so `TestAShardHasTheClustersVersionAfterItsFirstCommand` sends a command during a simulated founding |
| `TestAFoundingDoesNotCostTheSquareOfItsStores` | Each of 20, 40, 80, 160 and 320 stores gets about 55, 62, 75, 81 and 83 calls. Only the questions grow. The test now also demands that the last doubling adds at most a third |
| The simulation's old limit on steps | Not put back. With no fault at all, five replicas, three shards and twelve stores passed it in one of 30 seeds, with 126,165 steps, and came within a tenth of it in four more |
| The 20 s of a bearable fault | Not put back, as [a control with no fault](bugs/contended-renames-wait-out-a-dead-rack.md#the-check-failed-without-a-fault-too) failed five times of five on slow disks. It holds wherever an append takes under 200 ms |

## A second model's verdicts on what was not put back

A model that wrote none of these changes read them, and ran the experiments.

| test | verdict |
|---|---|
| `TestAFullRestoreLinksTheNamesThatAPartialOneHasBrought` | **Accepted.** Its first form demanded a replacement that [was shown to lose writes](bugs/restore-replaces-a-partial-copy.md). It still demands one exact result for each name, and the same links at the end, now of `--overwrite`. `TestAFullRestoreReplacesNoFileOfAPartialOne` adds a folder's inodes |
| `TestADeleteWaitsForItsPutInAnotherConnectionsPipeline` | **Accepted, with an open bug.** It failed at once on both planted faults: no wait for pipelines, and none for unsent bytes. It passed 22 runs beside twelve busy loops on three cores. The one swap that it excuses is a known issue, but had no test. `TestNoDeletePassesAnUnsentPutOnAConnectionThatHasCarriedAnAnswer` is now marked for it |
| `TestAnAppendOnAKeptConnectionSharesTheCommitOfAHungUpOne` | **Accepted, and its cause is now shown.** With its first client, 21 of 576 starved runs shared no commit. They were exactly those in which the gateway had begun the append before the client's close returned. All 576 kept the order, which `TestAKeptAppendWaitsForOneWhoseClientLeftDuringItsCommit` now demands of that case |
| Seed 990141 of `TestReshaping` | **Put back.** It has another history by now, and takes two seconds |
| `TestCells` | **Put back:** it runs no recovery. Without one, 100 of 100 seeds of that story passed, and no store objected. An earlier commit failed one of 50, and that cause was only inferred, so a new seed may yet show it |
| `TestACellThatResumesAfterItsShardsHaveLeftAnswersNothingOld` | It is back already: it demands health, and restarts nothing |
| The budgets for storms | **Not as strict** for large clusters. The flat limit has a marked test again, as [an open bug](bugs/simulation-storms.md#open-again-for-large-clusters) |
| The length of a bearable fault | **Accepted.** [A control with no fault](bugs/contended-renames-wait-out-a-dead-rack.md#the-check-failed-without-a-fault-too) has shown the cause. The test is the old one unless the median append takes over 200 ms, and only there could a wait of 15 to 45 s pass. On three shared cores all five faults lasted 20 s, and all 2,488 writes ended in time. It also passed beside twelve busy loops, with one fault of 35 s. One append, begun too late in its fault to be judged, then took 21.6 s beside the rack that was cut off, and was not traced |

## A rotation after a commit of over a second

`TestNoAppendFailsHoweverOftenItsLogIsRotated` failed on any refusal of its own renames, also on [one that the guarantees demand](unit-flakes.md#a-rotation-beside-a-mounts-appends).
It now sends a rename again if that has taken a second and was refused as overtaken. Any other refusal fails it, as does any failed append or missing line, and it still makes 80 rotations.

That alone would pass a rename that is refused for many short steps. So the simulated `TestNoRotationOfABusyLogIsRefusedWhileCommitsTakeUnderASecond` allows no refusal with commits of up to 0.9 s,
which the old test met only by chance. It found [a bug](bugs/wait-for-a-hang-up-counts-as-a-stall.md).

A second model **accepted the two together**. The simulated one failed when a step of 0.8 s was made to count as a stall. The mount's test was only read.

## A long pipeline whose client is made to pause

`TestAClientThatReadsOnlyAtTheEndOfALongPipelineGetsAllItsAnswers` stood still once on four busy cores. A pause of 0.6 s in its client's sending does the same every time:
the gateway then answers, as it promises to, and 30 MB of unread answers fill the sockets. The first handler now waits until the client has sent all, so no pause can show.
Its workload, limits and checks are the same. It passes with that pause, and still fails if held answers cannot overflow into a file.

A second model repeated both experiments, with the same results, and **accepted** it. By reading, the test now needs socket buffers that hold all its requests, as Linux's defaults do.

## Two results of a restore that fixes have changed

Both comparisons stay exact.

- `TestOverwritingSparesOtherNamesAndNeedsAllBytes` demanded `restored` for a name that had the file already, which was [the bug](bugs/restore-cannot-bring-back-a-first-name.md). It demands `present`.
- `TestTheLastReleasesStateAndBackupOutliveAnUpgrade` demanded that a plain link of version 9 come back without a say. Its point cannot be told from that of [a renamed link](bugs/old-copy-takes-a-moved-name-for-a-link.md), so it demands the presumed say.
  The old demand lives on in the marked `TestAPlainLinkFromAnOldBackupKeepsNoFile`.

A second model **accepted the first**, which fails with the fix undone. It **accepted the second, with an open bug**: the old demand was right, so the new one is exact but pins a worse result.
That is the price of not losing a renamed file, and is [a known issue](bugs/upgrade-keeps-some-renamed-files-too-long.md). No fault was planted for it.

## Marked tests that asked for what no system can do

These known issues are limits, or were promises that went too far. Nothing was fixed. Each now stands on the page about its subject, and a test pins what does hold.

| issue | why it cannot be otherwise | the marked test | what is pinned |
|---|---|---|---|
| `three-unnoticed-wrong-folders-lose-files` | The history equals that of three right disks until the operator drops them | both removed | The two `TestTheRunbookSavesFilesFrom…` play the same stories, and get every byte back |
| `removed-meta-nodes-vouch-for-each-other` | A thief sends the same bytes as the true node | replaced | A gateway that has heard of the removal never believes that node again, also after a restart |
| `older-files-trust-a-removed-gateway` | A client cannot refuse what it has not heard of | removed | `TestAClientWithOnlyTheCARefusesARemovedGatewaysCertificate` |
| `removed-meta-node-seals-objections` | An honest store that knows better looks the same | removed | `TestExcludingAStoreEndsWhatARemovedMetaNodesKeyCanDo` |
| `resumed-meta-nodes-mislead-stores` | The last stores to know of a lost write look the same | removed | `TestARecoveryLosesNothingAfterResumedMetaNodesHaveMisledStores` |
| `lagging-replica-stops-other-shards` | A backup that was taken while the replica lagged looks the same | rewritten | The shard is unavailable, the status names the node, and starting it ends the wait |
| `copy-that-lacks-two-writes-stops` | Going on would risk writes that the newest folders lack | rewritten | The cluster stops, says why, and has all three appends on the newest folders |
| `caught-rename-blocks-its-destination` | It is two-phase commit | rewritten | The names are unavailable, another name is not, and all are unchanged afterwards |
| `small-read-of-overlapping-writes-fetches-megabytes` | Each piece lies in a frame of its own | rewritten | A frame for each overwrite at most, and 512 KiB after the repack |
| `long-body-makes-small-reads-large` | Such a chunk has one MAC | rewritten | No more than that chunk |

A second model **accepted all ten.** Each removed test demanded what is now a stated limit, and each replacement asserts both the stop or the cost, and that nothing is lost.

## Two tests made strict again

- A bearable fault in `TestPromisesHoldWhileTheClusterChanges` and `TestPromisesHoldInCells` lasts 20 s again, whatever the machine. It had grown to a minute with the appends' pace, so a write that waited 50 s for a dead rack could pass.
  The price is that these tests need a machine on which an append takes well under half a second.
- `TestOutages` ran no seed under the race detector, and passed. It runs at least one, and every test of seeds fails if it has run none.

A second model **accepted both**: they only take an allowance away.

## A 412 binds its repeats

Two tests demanded that a request which got 412 succeed under the same key once its condition holds. That is what let [a refused write land later](kept-refusals.md).

- `TestRefusedRequestDoesNotUseUpItsKey` is now `TestAFailedConditionBindsItsRepeatsButDoesNotUseUpTheKey`. It demands a second 412 and an untouched file, and then a success under the same key with other conditions.
- `TestIdempotencyInABatchIgnoresARefusedAppend` is now `TestARefusedAppendInABatchBindsOnlyItsOwnConditions`. Its third append gets 412.

The simulation no longer allows an attempt to land after a 412, except in runs with an upgrade.

A second model **accepted both**, as that promise was withdrawn on purpose. But no test was left in which the very same request succeeds after another refusal, so it added `TestAMissingFileOrATakenNameDoesNotUseUpTheKey`,
and a look at the batch's file. It also took the late attempt after a 412 out of the fault tests' model, except before an upgrade's finish. A forged history fails now, and passed before.

## Names on the command line

These lines of the scripts in `internal/cli/testdata` pinned behaviour that was [changed on purpose](one-name.md).

| script | before | now |
|---|---|---|
| `rules`, `key_limits`, `bucket_settings` | a final `*` is refused | it spells a prefix, and a name with neither `*` nor `/` is refused (`reach.txtar`) |
| `buckets` | a key for two buckets appends to a bare name, in `default` | that is refused, and `default/NAME` works |
| `trash` | `trash restore -r` exits with 0 though a name is taken | it exits with 4 |

A second model agrees: each line pins the new behaviour as strictly. The refusal in `buckets` was wider than needed, and now spares names that no bucket can have.

## Ingest: unknown fields, and two links

- `TestOTLPUnderOtherNamesIsRejected` lost its rows for a record, a body and an attribute, which OTLP's specification says must be read as if the unknown field were not there.
  `TestAnOTLPRecordIsReadAsIfItsUnknownFieldsWereNotThere` demands that. For the same reason `TestEachRecordOfADamagedBodyIsStoredOrRejectedOrRefused` counts an OTLP record in JSON as stored
  if a damaged name has cost it its body. Every record must still be a line or a rejection.
- `TestARecordCannotPublishItself` and `TestATemplateThatCannotReachItsKeysPrefixIsRefused` want 400, and no longer 200, where every record is rejected.
- `TestRecordsKeepTheirOrderInAFileThatTheyReachByTwoNames` was marked, and demanded an order that is no longer promised. `TestRecordsKeepTheirOrderUnderEachNameOfAFile` pins what is.

A second model read these. Each promise was withdrawn on purpose, but two replacements were too loose. The test of damaged bodies excused any OTLP record without a body, even a sound one;
now it excuses only one whose own `body` or `stringValue` was damaged. The test of templates took any 400, even for a bad template; now it wants one rejected record. Both still pass.

## Tests of versions 8 and 9

`protocol.Oldest` is 10, so no program serves beside one of those versions ([why](the-oldest-version.md)). The tests that mixed programs begin with 87df9c45.

| test | what became of it |
|---|---|
| `TestPromisesHoldThroughAnUpgradeFromTheLastRelease` | Removed, as `TestPromisesHoldThroughAnUpgrade` is now that test |
| `TestARepeatIsNotRefusedForAnUnfinishedUpgrade`, `TestLimitedKeysWaitForTheClustersVersion`, `TestAGatewayThatIsAddedBeforeTheFinishBarsNoWayBack`, `TestCopiesSpareOtherNamesBeforeAnUpgradeIsFinished`, `TestADoubtIsStoredAsLifeBeforeTheFinish`, the refusals in `TestTheGateOfTheClustersVersion` | Removed with the gates that they tested. `TestAnOlderClusterTakesNoChangeUntilItsVersionHasRisen` tests the one that is left |
| the last step of `TestTheGateOfTheClustersVersion`, an old program on a folder without a roster | Removed, as version 11 has the format of version 10. The stories in `test/upgrade` still show that 01c5657 refuses the folders |
| both `TestAPointOfVersion9…`, the marked `TestABusyPrefixOfVersion9StaysPublic` and `TestAMovedNameThatIsRestoredBeforeTheFinishKeepsItsFileAfterIt` | Replaced by `TestAClusterBeforeVersion10IsNeitherCopiedIntoNorBackedUp` |
| `TestACopyIntoAnUnfinishedUpgradeFollowsARenameOverAYoungerFile` | Its two later stories run into a present cluster, as `TestACopyTellsItsOwnFilesFromTheWorkOfClients` |
| `TestAFileThatWasFoundEqualCountsAsACopy` | Removed with the ledger. Such a copy is now spared, which the marked `TestACopyWithoutANoteGivesWayToAnOlderFile` shows |
| both `TestAFileThatIsRenamedBehind…`, and the earlier kind of source in `TestAFileThatIsRenamedDuringARunIsCopied` | The promise is withdrawn for those sources. `TestASourceThatCannotBeFollowed…` and `TestACopyOfAnEarlierReleaseNeedsItsWritersStopped` hold the refusal, and the other copies from them pass `--writers-stopped` |
| the upgrades from 2bcc5d75 in `test/backup` | They stop all nodes, and no longer need the finish to mend |
| the marked tests of `old-filled-gap-keeps-its-time` and `upgrade-keeps-some-renamed-files-too-long` | Those are limits, and nothing was fixed. The tests pin that no byte is lost, and that the file is kept |
| the simulation's model of version 9's rules, and its planted trash before the finish | Removed. `TestUpgrading` mixes 10 and 11, and holds both to the present model |

A second model **accepted the table.** Each test went with its gate or its promise, and the test of the one gate fails in all three seeds when `awaitsOldest` is taken out. Two changes that followed failures were not listed:

- The rolling upgrade forgot every header that the old program had not sent, before it went back. That was wider than its cause, so it now forgets `Quarry-Named-At` alone.
- The simulation's check of stored records came to look into receipts too, which is stricter. But afa91ffd dropped its last look, and stopped checking calls once no old node was left.
  That is **undone**, as [the harness had caused the early finish](#a-finish-that-only-an-error-message-asked-for). Its seed 77 passes.

## Following by the feed of a prefix

Followers [no longer poll listings](prefix-feed.md), and four tests relied on that.

- `TestAFileThatTheFirstListingMissesIsNotFollowedFromItsStart` blanked the first listing, though nothing was renamed. No real listing misses such a file. It now also renames the file at that moment,
  and demands the same line as before, once with the feed and once through a gateway that has none.
- `TestLiveLosesNoLineToARotation`, `TestLiveTakesALogsLastLinesFromItsCompressedCopy` and `TestLiveTellsOfAPauseAndDoesNotProlongIt` paused the page by holding its listings. They hold its `?changes` instead, and demand the same.

A second model agrees: all four relied on the polling, and the replacements demand the same lines. It made `TestAKeyLearnsNoNameThatEndedBeforeItWasMade` stricter, which had waited for the next second, and so hid a leak.

## S3's settings

[These settings are now stored](s3-settings.md), and a long S3 request can fail after its 200.

- `TestCORSRulesAreTheBucketsOrigins` demanded that two rules read back as one, and that an origin with `GET` and `PUT` may also `POST` and `DELETE`. It now demands the two rules, and its rule names those methods. `TestCORSRulesReadBackAndAreObeyed` has the refusals.
- The tests of rights in `s3api` sent a public access block and ownership controls without a body. That now gets 400, so they send one.
- `TestWhiteSpaceInMetadataIsSignedAndKept` compared raw bytes. It now decodes them by RFC 2047 first.
- The fault tests' `retryInS3` took any 200 for a success. It now repeats a request whose 200 has an `<Error>`, as it does after a 503.

A second model's verdict: the first two follow promises that changed on purpose, and are as strict. The other two were not. The test of white space would have passed an encoded ASCII value, and now demands exact bytes.
`retryInS3`, like the judging of a completion, repeated a late refusal of any kind, which could hide a wrong 404 or 409. Both now judge it by its code.
That model also changed `TestCORSRulesReadBackAndAreObeyed`, which demanded that new origins drop the rules. It now drops them with `"cors_rules": []`.

A further second model **accepted these three,** by reading. Each code that is repeated is one that the gateway sends with 503 or 507, and an unknown code counts as a definite refusal. The two encoded values are the exact bytes that were sent.
The CORS test follows a promise that changed on purpose, and `TestAnOriginKeepsItsRulesWhenAnotherIsAdded` pins the new one.

## The rebuilt mount

[Its design](mount-rebuilt.md) withdraws some promises.

| test | change and reason |
|---|---|
| `TestAChangeOfNamesMovesItsFoldersTime`, `TestAnotherClientsChangeOfNamesMovesItsFoldersTime` | Folders show the present. `TestAFolderIsNoOlderThanAnyChangeOfItsNames` keeps the half that a cleanup relies on. `TestOtherUsersOnlyRead` and `TestProgramsCopyAndSearchTrees` no longer compare a folder's time |
| `TestAWritevThatStallsTearsNoLine/synced`, `TestASyncedWritevOfAFileThatIsAlsoReadTearsNoLine`, the marked `TestAWritevThatIsHiddenFromTheMountTearsNoLine` | A long durable call may now fail. `TestADurableWritevThatStallsIsWholeOrFails` and `TestAHiddenDurableWritevOf64BuffersIsWholeThoughItStalls` replace them |
| `TestOnlyASeekFreesSendfileOfItsVersion`, `TestAnFstatShowsSendfileARewriteOfTheSameSizeAndTime`, `TestSendfileGetsNoZerosFromAFileThatWasOnceLonger`, `TestASeekFindsTheEndAfterAnAppend…Emptied` | After a rewrite, the old descriptor's `sendfile` gives `ESTALE`, and one `lseek` may. A new opening must see the new version |
| `TestASpoolTakesNewFiles…`, `TestAProgramStaysInAFolderThatOutlastsItsMarker`, `TestAFolderThatHasExpiredWithItsMarkerTakesNewFiles`, `TestNothingIsWrittenInAFolderThatWasReplaced` | A folder without a witness is stale. The first now enters its folder, the second uses its file first, and the last two demand `ESTALE` |
| `TestSearchesReadAMarkerAgainOnlyAfterItsRename` | There are no searches. Its check of the successor stays under another name |
| `TestRandomCallsOfTwoHostsDoWhatTheyDoInALocalFolder` | Lists through a third mount, as `stat` may lag after a listing. `TestNoOpenOrChangeReliesOnAListing` covers that moment |
| `TestRandomCallsDoWhatTheyDoInALocalFolder` | Seeks to the end after an append, and compares that. The kernel's own position misses writes through another inode of the file, which seed 5 showed |
| the marked tests of `sendfile` without an `fstat`, of a hidden `RWF_NOAPPEND`, and of a new name while a shard is down | These are limits. Each now pins what does hold |
| `TestSendfileFindsAnotherHostsLineDuringAShortSyncedAppend`, `TestNoAppendFailsHoweverOftenItsLogIsRotated` | Stricter: the line must be found, and a rename gets five tries |
| unit tests of hidden reads (two), of a call's length, of synced appends in the cache (two), and of the rest of a line | Their mechanisms have gone. The successors are `TestRandomPiecesOfThreadsGetTheirCallsVersionOrFail`, `TestRandomCallsThroughSeveralInodes…`, `TestOnlyAReadForThePageCacheHasTheStartOfACallSent`, `TestAnInodeTakesAnotherVersionOnlyBeforeItHasBeenRead` and `TestTheRestOfACallFailsIfAnotherHostHasComeBetween` |
| `TestAKeyWithAPrefixHasItsRightThereAndNowhereElse` | Counts `?room` among the requests about no file, so that `df` works on a mount of a prefix |

A second model read the changes in `test/mount`, but not the removed unit tests. It **accepted those that follow a withdrawn promise,** and the third mount that lists: every result is still compared. Three were less strict:

- The seek after each append hides any wrong position, not only one that misses another inode. `TestAnAppendLeavesItsPositionAtTheEndOfThisHostsWrites` now pins the rest. The cause is the mount's, not the test's, and the manual now says so.
- The hidden durable call was tested only within a line of text. Between lines and in binary data it is parted in silence, which two marked tests now show.
- The exemption of `?room` let a key with a prefix watch others' writes. `TestDfShowsAKeyWithAPrefixNoLengthOfOthersFiles` covers that.

That model changed one test itself, which nobody has checked: `TestNoModeSeemsToShutOutUsersWhoStillGetIn` wants `chmod 400` refused in place of `a-w`. On root's mount that takes no right from anyone, and its refusal broke copies of 0444 files.

## Rules that count from the last write

`TestAClusterOfAnyReleaseIsCopied` demanded the very rules of its source. It now demands them with the anchor `modified`, [as an upgrade leaves them](sliding-rules.md).
The one file under such a rule may expire up to a millisecond later, since a copy from those releases makes up the last digits of its time.
`TestAnEarlierReleasesStateAndBackupOutliveAnUpgrade` demands that anchor too, and that the lives which rules have given slide.
Tests that relied on the former default name `created`.

A second model **accepted these**: the comparisons stay exact, and the one that has room lets a file go only later, by under a millisecond.

| test | change | why |
|---|---|---|
| `TestOneStoreKeepsANodeOutOfARecoveryWithAnEarlierSalt` | loses its mark. It requires the question, and confirms it | [a recovery now asks](bugs/recover-cannot-open-later-seals.md) |
| `TestOneStoreKeepsAKeyOutOfARecoveryWithAnEarlierSalt`, `TestOneStoreKeepsKeysAndPrefixesOutWhenAllOtherMachinesGoBack`, `TestOneStoreDecidesNothingAboutAccessInARecovery`, `TestOneStoreAndAnEndedMetaNodeEndNoKeyInARecovery`, and one case of `TestThievesGainNothingByBeingNamedInARecovery` | require the question, and deny it. Their checks are the same | likewise |
| `TestABackupInAFullBucketCanBePruned` | is now `TestAPruneInAFullBucketSaysHowMuchRoomItNeeds`, without a mark | [the prune still fails](bugs/full-bucket-cannot-be-pruned.md), and the test pins that the room it names is enough |
| `TestAnEncodedFileIsSavedUnderItsDecodedName` | is now `TestADownloadHasTheStoredBytes` | Chromium saved only the first member of a gzip file |

A second model agrees. The recoveries keep their checks, and also require that nothing goes on before the answer. The prune's test pins a limit, and the download's is stricter.

## rsyslog's lines are held to exactly what it sent

`TestShippersLoseNoLineWhileNodesAreKilled` wanted only that the acknowledged lines of rsyslog stand in the file in their order, with anything between them. Now the file must be exactly its requests:
each acknowledged one once and in order, none that got a 4xx, and one without an answer at most once and whole. Its bucket has one file, so that an hour's change cannot reorder it.
`TestRsyslogsLinesAreStoredExactlyAsItSendsThem` cuts two requests off in a row. In four runs of four, the real rsyslog then sent line 1 and those behind it before line 0, so the order of its input is none that a server can keep.

A second model read this, and found it stricter than the check before: it also fails on a doubled acknowledged request, a torn one, and a stored refusal. The reordering itself is logged and not demanded, which is right for another program's quirk.


## The order between connections

That promise was [withdrawn](no-order-between-connections.md), but for ffmpeg's uploads. The verdict of a second model is at the end of this section.

**Removed with the promise.** Each demanded an order between the connections of a client without ffmpeg's headers, or tested the turns' own structures.

| from | tests |
|---|---|
| `httpserver/answered_linux_test.go` | `TestADeleteWaitsForAPipelineThatBeginsAfterAnAnswer`, `TestADeleteWaitsForAPutOnAConnectionWhoseAnswersHaveAllLeft`, `TestEveryKindOfWriteWaitsForAnEarlierOneOnAKeptConnection`, `TestAWriteWaitsForOneThatLiesBehindACommit`, `TestAWriteDoesNotWaitForALaterOneOnAKeptConnection`, `TestAWriteOnAKeptConnectionWaitsForAnEarlierOneWhoseClientHasLeft` |
| `aside_linux_test.go`, `late_close_linux_test.go` | `TestAnAppendOnAKeptConnectionPassesALineThatIsHeld`, `TestAnAppendThatStoodAsideIsWaitedForIfEitherClientHasLeft`, `TestAKeptAppendWaitsForOneWhoseClientLeftDuringItsCommit` |
| `held_up_linux_test.go` | `TestATurnThatIsMovedAheadStopsWaitingForThoseThatItHasPassed`, `TestHungUpAppendsOnTwoKeptConnectionsKeepTheirOrder`, `TestHungUpWritesOnThreeKeptConnectionsKeepTheirOrder`, `TestAWriteWaitsForAPipelineThatHasNotBegun`, `TestPipelinesWithDeletesDoNotWaitForEachOther`, `TestAnAppendOnAKeptConnectionSharesTheCommitOfAHungUpOne` |
| `long_body_linux_test.go`, `closure_test.go`, `ports_linux_test.go` | `TestLongWritesKeepTheirOrderThoughTheirClosesAreHidden`, `TestTheWaitsForSlowLongBodiesDoNotAddUp`, `TestAppendsOfAClientThatEndsTLSAfterEachKeepTheirOrder`, `TestWritesThatAreNotAwaitedKeepTheirOrderBetweenPorts` |
| `order_linux_test.go`, `other_names_linux_test.go` | `TestAWriteDoesNotWaitForAConnectionThatWaitsForIt`, `TestNoUploadWaitsForOneThatHasBeenPassed`, `TestAppendsWhoseClientHangsUpDoNotWaitForEachOthersCommits` |
| `files/convoy_test.go` | its four tests of queued appends, as no append is queued behind another connection's |
| marked `unawaited-order-has-bounds` | `TestNoDeletePassesAnUnsentPutOnAConnectionThatHasCarriedAnAnswer`, `TestAHungUpAppendOnAKeptConnectionWaitsForAWholePipeline`, `TestAKeptAppendWaitsForAHungUpOneBeyondManyOpenConnections` |

**Moved to `gateway/recording`,** where their requests have ffmpeg's headers.

| before | now |
|---|---|
| `TestWritesThatAreNotAwaitedKeepTheOrderOfTheirConnections`, `TestAGatewaysOwnDelaysDoNotChangeTheOrderOfWritesThatAreNotAwaited`, `TestWritesKeepTheirOrderOnTheOpenConnectionsOfAProxy`, `TestAPlaylistIsStoredAfterTheSegmentThatWasSentBeforeIt`, `TestAPlaylistWaitsForASegmentThatTheGatewayIsSlowToRead` | `TestTheWritesOfARecordingKeepTheOrderThatAPlayerNeeds`. Its master playlist now lists the other |
| `TestADeleteWaitsForItsPutInAnotherConnectionsPipeline`, `TestNoDeletePassesAPipelineThatIsKnownFromItsStart` | `TestRecordingsEndAsIfEachWriteHadBeenAwaited`, which excuses no swap |
| `TestAOneOffUploadThatWasPassedIsRefusedUnlessTheLaterOneFails`, `TestAOneOffUploadThatWasPassedDropsNoLaterOne` | `TestAnUploadThatWasPassedIsRefusedUnlessTheLaterOneFails`, `TestAnUploadThatWasPassedDropsNoLaterOne` |
| `TestAOneOffUploadIsPlacedByItsHeadAndDropsNoneThatWaitedForIt`, `TestAOneOffUploadOfUnknownOutcomeDropsNoneThatWaitedForIt` | `TestAWriteIsNotRefusedForAnEarlierOneWhoseHeadCameLater` |
| `TestWritesThatOutwaitAStalledUploadKeepTheirOrder`, `TestAPlaylistPassesAnUploadThatDoesNotEnd` | the same names |
| `TestWritesOfClientsThatWaitRunSideBySide`, `TestABatchWhoseBodyIsSlowHoldsUpNoPipeline`, `TestABodyThatIsNotReadHoldsUpNoAwaitedWriteToAnotherName`, and `TestABodyThatIsNotReadHoldsUpNoHungUpWriteToAnotherName`, which was marked `stalled-upload-holds-up-unawaited-writes` | `TestNoOtherWriteWaitsForAnotherConnection`, and `TestNoWriteWaitsForAnotherConnectionsUpload` in `test/api` |

**Narrowed to what is still promised.**

| test | change |
|---|---|
| `TestWritesKeepTheirOrderIfTheirClientDoesNotWait`, `TestACopyThatNamesItsSourcesVersionKeepsItsPlaceAmongWritesToThatSource`, `TestARestoreKeepsItsPlaceAmongWritesThatAreNotAwaited`, `TestIngestKeepsItsPlaceIfItsClientDoesNotWait`, `TestABurstOfAppends…` (now `TestAPipelineOfAppends…`) | The same requests and results, on one connection |
| `TestEveryKindOfWriteKeepsItsOrderIfItsClientDoesNotWait` | Keeps its two pipelines, and loses its two runs with a connection for each write |
| `TestOneOffUploadsTakeEffect…`, `TestOneOffUploadsKeepTheirOrder…` (now `TestARecordersUploads…`) | Send ffmpeg's `User-Agent` |
| `TestLongAppendsKeepTheirOrderIfTheirClientHangsUp` (now `TestEachAppendIsMadeWholeIfItsClientHangsUp`), `TestAServerThatStopsCarriesOutTheWritesInItsBacklogWhoseClientsHaveLeft` | Demand every write, in any order. The second now excuses only a stop of over half a second, which is what the backlog gets |
| `TestALongSlowPipelineOfAClientThatNeverReadsKeepsItsTail` | Has a handler of its own, and also checks the order |

**Limits.** These were marked, and are not fixed. Each test now pins what does hold.

| limit | before | now |
|---|---|---|
| `unread-answers-cost-unsent-writes` | `TestAPipelineBehindAnAnsweredWriteKeepsItsTail` | its twin with a half-close |
| `deep-pipeline-gets-no-answers` | `TestAClientThatKeepsItsPipelineFullIsAnswered` | its twin that waits for the first answer |
| `waiting-client-loses-its-copy-to-a-later-write` | `TestAWaitingClientsCopyOutlastsALaterWrite` | `TestACopyToANewNameAndARenameOutlastALaterWrite` |
| `pipelined-completion-is-refused-for-its-own-parts` | `TestACompletionIsNotRefusedForThePartsOfItsOwnPipeline` | `TestACompletionThatWasPipelinedIntoAPauseCanBeRepeated` |

**A second model: accepted, with two checks put back.** It read every removed, moved and narrowed test. The narrowed ones are as strict on one connection, and the two that ignore order still demand each write whole and once.
Two tests also guarded a promise that stays. `TestQueuedAppendsOutlastAPausedShardInOrder` was about appends whose clients have left while their shard is paused: see `TestAppendsWhoseClientsHaveLeftOutlastAPausedShard`.
`TestAPlaylistWaitsForASegmentThatTheGatewayIsSlowToRead` was folded into a test that runs with endless patience, and so could not show that the gateway's own slowness uses up none of it. It is back under its name.

## A playlist is never edited

[That mechanism was deleted](no-order-between-connections.md#a-refused-segment). `TestARecordingGoesOnWithoutItsRefusedSegments` demanded the edit, and is now `TestAPlaylistIsRefusedUntilEachOfItsRefusedSegmentsHasBeenPut`.
`TestAPlaylistListsNoRefusedSegment` now demands the last good playlist of real ffmpeg. In `TestADeleteAndAMasterPlaylistWaitForAPlaylistThatCanBeStored`, a delete that has waited in vain is now carried out.

A second model **accepted them:** each old test demanded what was given up on purpose. The first now compares exact bytes before and after each put, and the delete's wait is still pinned by the case beside it.
The test of real ffmpeg no longer looked for an inserted discontinuity, and now demands that there is none. Only the first test still has a gap in the middle of a recording.

## A finish that only an error message asked for

While `TestUpgrading` waited for its upgrader, it called the finish to quote the refusal. In seed 26 that succeeded in the pause after the last node was replaced,
and the check of the gate then blamed the product for a field of the new version. It now makes that call only once the upgrader may finish too. No limit or seed has changed.

## The simulation's lost disks, when no client meets the stop

Seed 91241 of `TestSeeds` on ce2fbdd9 failed with "the groups wait for two lost disks, although one loss had healed". A store of the panel was lost at 60 s, and at 75 s a meta node
came back empty while another died. That is the documented stop. But the clients had ended at 74 s, so no request went unanswered, and the check dated the stop to its own look at 207 s.
The two quiet minutes of the stop itself then counted as time in which the cluster had to heal.

If no request has met the stop, the check now dates it by the last answer, or the last status that showed the cluster whole. In every other case it is unchanged.

A second model **accepted it,** by reading. The old date was the check's own look, which is no evidence. The new one is the earliest possible, so a stop that begins after healing and after the last request would pass.
The faults end about when the clients do, so that gap is short, and the recovery is still allowed no loss.

## A cell's copy, and a store outside its panel

`TestNoCellStartsFromACopyWhileAnothersPanelIsAway` assumed that only the panel hears of its three writes. But each leader also tells three other stores once a second, and a change of
timing put that round among the writes. No shard started, and the status rightly named an old copy, where the test demands that it name the absent panel.
The other stores are now cut off during those writes, so the story is always the intended one. All of its checks are unchanged.

A second model **accepted it,** by reading. The test was at fault, as a store that has heard of the writes is right to object. The cut ends before the copy starts, and leaves the panel as the only witness, which is the harder case.

## A guessed rule that comes to slide

`TestACopyOfWhatMaySlideDoesNotExpireFirst` failed in every run once copied rules counted from the last write. One of its files has an expiry that its rule could have given, and the source does not show whether it did.
So that copy follows the rule, as any file does at the finish. The test demands that life to the millisecond, and the original's expiry of the other file as before. No second model has read this change yet.

## A slow read after the upgrade

`TestPromisesHoldThroughAnUpgrade` demands one whole slow read of a deleted file, and left that to chance: such a read takes 10 to 80 s, and each gateway restarts about every 30 s.
Its load now ends with one more, after the last fault. Nothing else has changed, but `slow reader` can now be exercised by that read alone. No second model has checked this.

## A store that was away, and a recovery's question

While it was marked, `TestAStoreThatWasAwayStillKeepsAKeyOutOfARecovery` demanded that the key stay out with no question. [One store's former seal may be a lie](former-access.md), so it now demands the question, that nothing happens before the answer, and that each answer is followed.
It also has a removed node, a second absence, a lost salt and a later recovery. Only the author of the fix has read this change.

## Four late changes, read by a second model

None was run again for this reading.

- `TestACopyOfWhatMaySlideDoesNotExpireFirst`: **accepted.** It demands an exact expiry, which is later than the original's.
- The slow read after the upgrade: **accepted for what it checks, but weaker in what it must exercise.** Every slow read is judged as before, but a run may now pass in which none outlasted a fault.
- `TestAStoreThatWasAwayStillKeepsAKeyOutOfARecovery`: **accepted.** A removal that one store names is a question for the operator, and the test follows both answers.
- `TestNoModeSeemsToShutOutUsersWhoStillGetIn`: **accepted.** It still demands that each mode which would shut a reader out is refused.

## Room for the event loop's random clients

`TestRandomRequestsAreServedInOrderInTheLoopAndOutOfIt` ran 48 clients against a server with room for 256 connections. A head that comes in pieces counts for up to twenty,
so on a loaded machine the server closed some to make room, as it should. With its process paused again and again, the test failed at least 4 of 96 runs. With room for 4,096 it
passed all of 192. Its requests, seeds and checks are unchanged, and `TestAParkedConnectionIsClosedToMakeRoom` keeps a small server.

A second model **accepted it,** by reading. Every answer, the order and the release of all room are demanded as before. The test never allowed for an eviction, and that has its own test.
A second model read the change, and accepts it: eviction was never this test's subject, and every check stands.

## Where a starved state machine pays

The rig's `WriteCost` stands for a starved meta node, and was charged when a batch reached the key-value store. Since [every replica buffers its batches](side-files.md), that is no longer while they are applied.
So it is charged for the same records when a batch is committed to the buffer. The tests, their limits and `HungState` are unchanged.

A second model **accepted it,** by reading. The cost again falls on the applier, which is what those tests starve. Records that a hot table or a side file takes are not charged.

## With one leader and no cadence

- The tests of the cadence went with it. `commit/rounds_test.go` checks what replaces it, and that shared checks of the time are asked after their notices.
- `TestShardsLeaveAMetaNodeWithAFullDisk` waited for meta-1 to lead a shard, which it need never do under load. It now fills the disk of the node that leads most.
- `TestAConfirmedRemovalEndsOnlyTheNodeThatWasNamed` removes a running repacker, and failed if that heard of it, and rightly ended, before the script did. It is now stopped before the last recovery, as in the tests beside it.
- `TestNoPowerCutLosesAWriteOrMakesAFolderLookOld` has frames that are too large for the marks. Those grew from 300 to 1,100 KiB with the limit.

A second model **accepted the last three,** by reading. The first was weaker: `commit/rounds_test.go` has a stand-in for the host, so nothing checked that the host's own question is a new one, or that a leader's slow disk
holds up no entry. `raftgroup/timecheck_test.go` has both again.

## With a layout that calls staged records `staged`

- `appendBusily` in `test/upgrade` tells a primed record by a stored length below its length, in place of the encoding. A second model **accepted it,** by reading:
  87df9c45 reports that length too, nothing else compresses a staged append, and the test requires both outcomes, before and after the finish.
- `test/faults` still looked for the old encoding. So `primed reads` could count no case, which fails the run. It now goes by the length too.

## The expiry that a file reports while the time is in doubt

Seed 37 of `TestSeeds` failed once its history had shifted. A leader's clock was 435 ms ahead while a follower could not hear it, so the shard knew only that the time lay between two clocks.
A file that was written then reported an expiry 435 ms later than its TTL, as [the documents](../docs/guarantees.md#when-a-shard-cannot-tell-the-time) allow. The model knew nothing of that.

It now lets a file report an expiry that is later by at most the clock's error, and only if it was changed while a meta node's clock was wrong during another fault.
The times until which a file may be served, and from which it may be gone, are unchanged. So are the seeds and the faults.

A second model **accepted it,** by reading: only the reported expiry has slack, and only towards later. It is a little wider than its cause, as any second fault counts, and the file keeps the slack through later changes.

## With stores that scrub themselves, and a repair's pace by the users' share

- `TestTheScrubComesRoundThoughSlabsAreMadeFasterThanItReads` watched the shard's position, which no longer moves. It now waits for the store to read the old copy. Its limits are the same.
- `TestASnapshotFromTheMiddleOfAnAppendDoesNotPassForWhole` waited for a new round of the shard's scrub, to keep that away from the file. The restarted store's own begins at the first of the 6,000 slabs, so the wait is gone.
- `TestAStoreFindsAnOrphanWithoutAskingAboutItsOtherCopies` forbade any question about another bin, and the scrub now asks those. A store may ask about all its copies once in over a minute, but not before it has found the orphan.
- `TestIdleHardDisksAreRepairedMoreQuickly` had one append a second for a busy disk, which is now meant to slow no repair. Its writer pauses for 30 ms instead.

A second model **accepted the first two,** by reading: the first now sees the very read that it waits for, and the second lost only a wait. **The last two were weaker, and are restored:**

- The test of the orphan has its former workload, checks and limits, in a cluster whose scrubs hang before their first question. Its subject is the sweep, and a store cannot scrub without asking about all its copies.
  The looser form stays beside it, as `TestAStoresScrubAsksAboutItsCopiesOnlyOnceInAPass`.
- The test of idle disks is as it was, and the system was changed: a hard disk that stages appends again gives a repair only a third. Reads count by their share, which has a test of its own.

## The audit trail's tests on a busy machine

`test/audit` came to wait for a repair's first line, and to count a line once that is stored twice. The documents allow both.

A second model **accepted it,** by reading. A change's first line must still be there when its answer comes, and the model and the test with killed gateways are unchanged. Only lines that are equal up to their seals are merged, and those have one time and request.
Two things were wider than their cause. The check that a refusal has no first line let any without a name pass, and now only that of turning the trail on. No test on real processes shows any more that a repair's line comes first while the trail is healthy, which is no promise.

`TestEveryRouteSaysHowItIsAudited` now also demands a kind for each read that needs an admin. For all other routes it asks what it did.

## With retention

No test was weakened, as a tester who had not written the change has checked. The catalog's harness skips the decision after a freeze that a retention refuses, as a gateway does, and the simulation counts that refusal as certain.
The harness has since been made to pass on the revision of the freeze, also as a gateway does.

## With clients that probe /readyz

A second model **accepted these,** by reading. Four of the client's fakes answer `/readyz` where they answered `/healthz`, with the same assertions.
`TestAGatewayThatFreezesWhileARequestWaitsIsLeftPromptly` allows 0.5 s instead of 2, on a test's clock, so a busy machine cannot fail it. The driver's echo server only drops a header from its answer to a probe.

## Primed reads, and three tests that met other changes

`test/faults` and `test/upgrade` took a staged extent for primed if its encoding was `zstd`, which `?layout` no longer says. They now ask whether it is stored shorter than it reads. A second model **accepted both,** by reading: the same extents count.

Three tests of one day failed once other changes of that day had landed. None is a fault test.

- `TestEachWriteOfAShortBatchAddsToTheLoad` expected the longest pace at 120,000 writes a second, where the pace now falls again. It asks for that of 20,000, within 1 %.
- The planted bug "a rename replaces a retained file" follows its line.
- `TestNoRequestOfAnAdminGetsRoundARetention` gave a file in the trash a TTL of one second, and so failed if it took longer to restore it. That file now has an hour, and the test waits out the other TTLs.

A second model has since checked them:

- **The pace's was weaker, and is restored.** It still showed that each write counts, but no test was left for the longest pace, and none had been added for its fall. Both have cases now.
- **The planted bug is accepted.** It switches off the same check. The change that moved its line also added a second check, which might have hidden it, so it was built: 15 of 18 seeds caught it.
- **The retention's is accepted,** by reading. All attempts and their expected refusals are unchanged. The restored file no longer has a TTL that runs out in the first pass, but the second pass's rule gives it one.
  The other files' TTLs have now surely run out, which is stricter.

## A shipper's forgotten keys

`TestAShipperOutlastsItsIdempotencyKeys` failed twice on a busy machine, with a line stored once too often. Its network gave *every* attempt a new idempotency key, so any attempt that the client gave up and repeated was stored twice, which no cluster does.
The likely reason for such an attempt was a fault of the client, and is mended: in a hiccup of the whole cluster it left a sound gateway, as another repeated its last verdict on `/readyz`. It now asks that one twice (`TestNoGatewayIsLeftForAHiccupOfTheWholeCluster`).
The network now changes the keys once, at the outage. The cases and their expected contents are the same.

A second model **accepted it,** by reading. No key from before the outage is known after it, which is all that the cases need. The old network also failed a repeat within the key's life, which the client may make.
If the client's keys were ever in lower case, nothing would be forgotten, and the case "alone, landed" would fail rather than pass in vain.

## A stop beside clients that read nothing

`TestClientsThatReadNoAnswersDoNotDelayAStop` stopped its server two seconds after the last client had sent its 700 requests. On a slow machine, under the race detector,
the server was then still making 56,000 answers of 32 KiB, so the test timed that work, and failed in two runs of six. It now waits until no request has begun for two seconds, as is so at once on a quick machine.
The clients, the requests and the limit of 8 s are the same. At a load of 100 on 18 cores, six stops under the detector took 2.1 to 2.2 s. With the old fault put back, both cases fail, after 14 and 22 s.

A second model **accepted it.** The longer wait cannot empty the server first, as a client that reads nothing is dropped only after five minutes, and both stops took the whole grace of 2 s.
It also took out the closing of the bare socket, and both cases failed, after 18 and 22 s.

## The bytes that a small cold read fetches

`TestColdFilesTakeHalfTheSpace` failed under the race detector: 9 of 16 reads of 64 KiB seemed to fetch 1.5 to 6.5 MB. It counted all that the stores read from their disks meanwhile, and since each store scrubs itself, one of nine is nearly always doing so.
**The reads were not at fault.** Under the detector and at a load of 40 to 100, 40 rounds of four reads and a second's pause each had the stores send exactly 524,370 bytes, while their disks gave 0.5 to 12.7 MB.
A store's disk is read without an answer being sent only by a verification or the witness; merging, indexing and hedged reads would all have shown in what was sent.

The test now counts what the stores send, by `quarry_store_served_bytes_total`, with repacking paused for those reads. Its reads and limits are the same.
That would miss a store that reads more than it sends, so `TestASmallReadOfAColdFileTakesLittleFromTheDisks` holds the disks to the same limits, in simulated time. No other test used that counter.

A second model **accepted it,** by reading both tests and running the simulated one. Offsets, sizes, the floor of 64 KiB and the median of 512 KiB are unchanged, and the floor fails if the new counter stands still.
The old counter also counted the program's own reads, not the kernel's, so the simulated disk sees the same. The pause of repacking ends before the part that needs it.

## The backup's tests, after its tables left the memory

A second model read the changes to five test files of `internal/backup`, and **accepted them.** They follow the new types, with the same cases and expectations.
`countedReads` now counts each ranged read of an index as it counted a whole one, which is no less strict.

## Three expectations, after a request got one age

- `TestRenamesThatGiveWayToEachOtherDoNotBecomeLate` wanted a pause of seconds to keep a request young, which is how a later write was lost. `TestOfRenamesThatGiveWayToEachOtherOneNeedsARepeatAtMost` has the same script. One rename may get 503, and its one repeat must succeed.
- `TestARefusalFreesNoTokenWhileADuplicateIsUnderWay` wanted an attempt to land after its duplicate's 404. It must now be refused, and a new one must land. The check of the token is unchanged.
- `TestNoLineHasASecretAndNoneIsForged` plants its file under a name of the trail's form, as any other keeps the trail from starting.

## Reclaims, zones and the scrub, from version 12

- `TestReclaimingLeavesNoDeletedByteOnAnyDisk` and `TestAReclaimSaysWhyASlabCannotBeRead` expected `done` while a store with the bytes was down. They now expect that store to be named, and the first that no disk has a byte at `done`, not two minutes later.
- `TestAStripeThatIsWiderThanTheHardDisksAllowIsReclaimed` expected no cause while the work went on. It now expects no wait for stores, and the bytes to be gone at `done`.
- `TestAZoneIsAwayUntilMostOfItIsBack` had the rule of a quarter, which `TestOldLogsEndTheWaitForAZoneAsTheyDid` keeps.
- `TestTheRoomIsWhatTheBestPlacementGives` replaces the test of `roomForCopies`, and knows the caps.
- `TestAStoreThatRestartsGoesOnWithItsScrub` expected a position from ten minutes earlier. It now expects one within a minute, and that untold damage is found again.
- The simulation's operator asked for five replicas also if one rack would then have three. That is now refused, so it first adds a meta node in a new rack, as the refusal advises.

## After the oldest version became 11

- The tests of the gates of version 11 went with the gates: no primed record, S3 setting or sliding rule before the finish, and a follower without a feed. A restart from version 10 is tested in their place, and the simulation holds that a 412 binds during an upgrade too.
- `TestAForkedReplicaDiscardsNoAcknowledgedWrite` failed for three of nine seeds, as its own power cut broke a call that it had left open. Such a call may now break, but only if its node has restarted.
- `TestRecoverOverridesTheMarks` failed for two of nine. A replica that lacked the second lost write brought the first back by its mark, as it should. The test now waits a second before the power cut, and expects the same.
- `TestTheFinishNamesTheFilesThatAreKeptInDoubt` took a slow finish's progress for names.

## Expectations that were the bug

- `TestARefusalAfterSilenceDoesNotPassForARefusal` and the batch's test wanted a 412 to leave doubt.
- `TestAnOTLPRecordIsReadAsIfItsUnknownFieldsWereNotThere` wanted a value of unknown fields dropped. Its records must now keep them, and those with a value must still ignore them.
- `TestAFailureKeepsItsStatusUnlessItIsLate` wanted the field that crashes botocore. It is still wanted for minio-go.

## The mount, from version 12

- `TestASeekFindsTheEndAfterAnAppendToAFileThatAnotherHostHasEmptied` allowed one `ESTALE`. It now allows none.
- `TestAProgramStaysInAFolderWhoseMarkerIsMadeAgain` deleted the marker with `quarry rm`, which now refuses a folder. It uses HTTP, and holds the folder open meanwhile.
- `TestASilentSearchIsNotCutOff` kept its search silent with a petabyte's gap, which a search now skips. It has a slow pattern in its place.
- The rolling upgrade compared each file's headers with its first answer's. A gateway that has gone back lacks the two that are new, so those are left out for it alone.
- The new test of an ingest flood allowed 150 refusals of the steady key at its start, and had 154. No number is right but zero, so that part is now the marked test of `ingest-flood-slows-other-keys`. The running test allows 5 %, which is twice what it did.
- `TestARequestOfWhichNothingWasStoredIsNoSuccess` expected 400 from the bulk API, which its shippers repeat for ever. It now expects 200, and the 400 in the item.
- The reclaim's story of a rename whose thaw is lost expected a success. A rename is now answered only after that, so it expects the doubt. The secret must still go.
- The catalog's contract model let a trash own the copy of a file that was only its guest, which was the leak. From version 12 on it stays a guest.
- `TestASearchEndsWhenItsClientLeaves` has a slow pattern in place of a gap, which a search now skips.
- `TestOnlyLimitsOnMemoryShrinkInASmallCgroup` went with its code. The budget's tests lack its case that a limit which is no memory stays. The new test of a cluster's room draws only clusters with zones.
- The fault tests' model knew no refusal of an S3 delete. It now allows the 409 of a guarded move, but only without an ETag, after an S3 read of that name, and for a file that has been written since its last put. That is wider than the contract, which the catalog's own models hold it to.
- `TestNodesOfDifferentVersionsRefuseEachOtherAndSaySo` paused only the meta nodes, to keep a program from hearing of its mistake. It now asks every node, so all are paused.
- `TestRejectedLinesHoldUpNoSoundOnes` waited for a failed request before its sound line. The bulk API answers 200 now, so it waits for a rejection.
- The test of a folder's pages counted refused requests as pages. It counts the answered ones.

## Copies with a joint panel: accepted

Seed 1 of `TestCells` failed on a new schedule. The copy had a panel in the middle of its change, and only the former members were cut off. So three new members heard of changes after the copy that no client had.
The copy went on without them, and stopped when they returned. `docs/guarantees.md` has that case, and its remedy. The operator now runs `quarry recover` if a group stops after such a copy, and after no other. The checkers allow no loss.
This allowance was once taken out, as its cause had only been inferred. The seed now shows it. A second model accepted it, and asked that only a store which was entering that very group's panel may object, which the test now demands.

## One judge of who leads: not yet checked

- `TestShardsLeaveASoleLeaderBehindASlowLink` wanted the shards spread within ten seconds, which left the slow node its share. It now wants that node to lead nothing after three, and appends to be quicker than its link.
- The five tests of `meta/leaders_test.go` went with the functions that they called. Package `leaders` has their rules, but for two that are gone: that only a quarter of the nodes may rest, and that a peak shields only one node of three. It now shields all.

## The repacker's short windows

A repacker now asks for a short window of all claimed files in one call, and follows a busy file. An outside review accepted these three. The last two fail with their fix taken out, and the first was checked by reading.

- `TestABacklogOfLongLayoutsIsReadInBoundedAnswers` allowed 16 layouts in an answer. It allows the extents of 16 full ones.
- `TestARepackerThatReturnsToABacklogAsksForNoMoreWindowsThanFit` counted each query as a full window. It counts each query's limit, and its files are long enough to be asked for whole.
- `TestTheStatusShowsHowLateTheRestOfALongRepackIs` had four windows, which one claim now covers. It has 24 and a distant repacker, and looks during the second claim.

## Freezing a repack in mid-copy

`TestChangedInputRefusesTheSwap` failed once on a starved machine: a repack that should have been refused got 200. The tests freeze a node once some file on a store has grown by a MiB.
But a deleted copy that becomes a spare file looks like that too, and the node may then be frozen before it has looked at the file. Its repack rightly succeeds after that. This cause is inferred, and a planted spare file gives the same failure.
The freeze now leaves spare files out. No expectation has changed. A spare that is taken into use at that moment, or a repair, could still mislead it.
Waiting for the node's `rchar` to grow does not work, as that leaves out `recvfrom`.
