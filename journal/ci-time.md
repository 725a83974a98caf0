# The time of CI

**The problem.** `.ci/run` took 27 minutes on 32 cores, one stage after another: 14 under the race detector, 10 for the long tests. The machine was mostly idle meanwhile,
as real clusters wait for real leases, and a simulated one has one thread.

| change | why it is as strict |
|---|---|
| Tests on `test/rig`, and those on `raftgroup`'s `play`, skip themselves under the race detector | A world's tasks are coroutines, and each switch between them orders their memory. Only two worlds can race, on a package's variable. `test/simulation` still runs its seeds side by side under the detector for that |
| After `make test`, only the packages that `-short` shortens run again | The Makefile finds them by searching their tests for `testing.Short` and for rapid, which makes fewer checks under `-short`. A helper package that asked for itself would escape this search |
| Stages run side by side, from 24 cores and 60 GiB on | At most two have real processes. The others only compute, and run at a low priority. The old `make test-long` ran all of these packages at once, at one priority |
| All packages are compiled once, first | Otherwise each track would compile them for itself |

The test of a meta node's memory still runs alone, at the end, because its floods would starve the others.

Not done: more fault drills at once, and the clusters' folders in memory. The first risks starving the two long trials, and the second would take the real fsyncs out of the fault tests.

Two faults of the tests came to light. A background job, or one under `nohup`, starts with a signal ignored, and the commands that the tests signal inherited that.
`testcluster` now catches such a signal, which resets it for its children. And a cluster that found no free range of ports would have failed, where it now waits.

The first whole run shared its 32 cores with other work, and got about a third of them. `make test` took 1,300 s of CPU there, and compiling 1,200 s.

**The aim of 15 minutes is missed.** With all but the memory test overlapping, a run took 19 minutes, but the load reached 290, a drill saw no append for 12 s, and tests
failed for that. So the race detector and the floods now run alone, and a run takes 23 minutes. The longest stages are the fault tests (8 minutes) and the race detector (8).

With the mount, the trash, cells and the package, a run of 82c908ce passed in 25 minutes. The outside check shared the machine for the first six.
With quotas, limited keys, and mounts in the main fault run, one of f4d3a4d9 passed in 24 minutes.

## From 30 minutes to 21

The stages now overlap by what each needs. The long clusters start at once, and the cells follow them. The race detector starts when the other clusters have ended, beside the floods, which are kept to twelve cores.
The program is linked once for all packages, the test programs are no longer linked twice, and the backup's tests run twice, not three times. Packages with real clusters start first. No check or timeout has changed.

A run of 4e2bed81 on 32 idle cores took 21 min 5 s, and 18,000 s of CPU. One test failed, for the name of the program that is built for the race detector, which has been mended. **The aim of 15 minutes is missed.**

| stage | began, s | ended, s |
|---|--:|--:|
| `test` | 43 | 258 |
| the long clusters, and then the cells | 43 | 882 |
| the floods | 466 | 744 |
| the race detector | 466 | 1,264 |

All but the race detector ends within 15 minutes. In it, `test/simulation` takes 789 s, and the next two packages 560 and 503. The simulation only computes, so the next step is to run it from the start at a low priority,
and then to start the rest a little sooner. Shorter leases as a cluster's setting were not built: dozens of constants depend on each other, and the waiting no longer bounds the run.

An earlier run, beside other work at a load of over 900, was stopped after ten minutes. About twenty tests on real clusters had failed by then, and their causes were not traced. All passed in the run above.

## Back to taking turns

**The overlap above was given up, and the aim of 15 minutes with it.** Its next run failed in a fault trial, while the short tests ran beside that.
*Wrong guess:* that priorities would mend it. The other clusters got a niceness of 5, the computing stages the idle scheduling class, and the simulation under the race detector started at once.
Then 29 short tests failed, most as commits had waited for seconds, and some task waited for the disk 90 % of the time. Compiling and an outside check ran meanwhile. A starved task that holds up the file system's journal is another suspect; neither was isolated.

So all compiling now ends first, and the stages with real clusters take five turns. Only the models and the simulations run beside them. A run that fails by chance costs more than the minutes that it saves.

With four turns, `test/api` and `test/s3` still failed under the race detector, beside the floods and six other packages. They had passed there before the commit path was rebuilt, so **a starved cluster probably fares worse than it did.**
Its one leader is the suspect. They now have a turn of their own, which hides that and does not mend it.

That run of four turns took 26 minutes with a warm build cache. The fifth turn adds three and a half.

## From 44 minutes

A day's new tests took the run from 28 minutes to 44, with 37,000 s of CPU. That leaves out the nodes that a test kills. So 15 minutes are out of reach of any schedule on 32 cores.
The causes were found in gotestsum's times, as gaps between the ends of a package's tests.

| cause | change | its gain |
|---|---|---|
| Five tests of `test/lifecycle` were serial with parallel subtests, so its other 110 tests began after 328 s under the detector, and after 227 s without | They are parallel. So are slow tests of `repair`, `catalog`, `flow` and others | Those waits. Not timed by itself |
| Under the detector, the simulation's tests took turns, most with one seed: 1,849 s on one core | They share one bound on their worlds | 1,004 s with five worlds at once, at a load of 100. It found no race between kinds of worlds that had never met |
| The detector wrote its record of the 3 GiB that a meta node reserves for huge pages | No such request under the detector | 420,000 page faults at each start became 49,000. A gateway's 220,000 became 22,000 |
| Page faults took 18 to 46 % of the simulation's CPU | It asks for huge pages | Twelve seeds took 46 and 51 s of CPU, against 51 and 56, alternately on a busy machine |
| Each command under the detector slept for a second before it ended | `atexit_sleep_ms=0` | Not timed. It gives up races that would only happen after a program's end |
| Six old releases and the shippers were compiled beside real clusters | They are compiled first, beside the linter | Not timed |
| The rolling upgrade under the detector took 767 s, one request after another, on a busy disk | The detector's many clusters have their folders in memory, and files are read four at a time | Two of its three rolls take 125 s on seven idle cores. At a load of 100 to 200 all of it still took 780 s, in memory |
| Simulated clusters starved the real ones in `make test` | They follow those, and in CI have a low priority | |

The five turns are now four. The four longest tests have a track of their own, beside two tracks of stages with many clusters. The cells run beside four other packages, where they had 25.
The two APIs share that turn, but have 14 cores to themselves: under the detector `test/api` failed eight tests at a load of 100, nearly all for overload, and none of 209 on 14 idle cores.
Every test that runs in memory also runs on the disk, without the detector. **The new schedule had not run as a whole when this was written:** the machine was shared.

*Not built:* a bound on the clusters of the whole machine, which would make any schedule safe. A package of serial tests would queue anew for each, behind those with a hundred parallel ones.
*Wrong guess:* that idle clusters burn much. One takes 0.08 cores, and 0.3 under the detector. Parsing targets took 12 % of one simulated test and no longer allocates; the rest of that profile is flat.

A failed stage used to print all its output, and one failure's 12 kB hid the next. Now only the end tells of failures, each with an equal share of 9 kB.

## The first whole run of that schedule

f2bc3446 took 34.5 minutes, beside a few small clusters of other tests. Only `race-clusters` failed, for two reasons:

- Its folder in memory was closed to other users, as whom two tests of `internal/cli` run a command.
- The Go client's tests share one cluster, which was starved while ten packages began at once. They now run with `race-apis`, on cores of their own, and `race` runs four packages at a time and not six.

The four turns took 3, 12, 13 and 4.5 minutes. **The aim of 15 minutes is missed,** as the tests need more CPU than that allows.

A second run failed in that stage too, now in `internal/cli`, whose shared cluster was starved in the same way: a shard was unavailable, and the repacker overtook a script. One script then waited for a `tail -f` for 18 minutes, until it was ended by hand.
So only `lifecycle` and `upgrade` stay in `race-clusters`, and the other packages with clusters take turns on idle cores. That adds some minutes.
They passed there, in three minutes. The script's wait fits any failure in it, as the `sh` that it interrupts waits for its child. That was not changed.
