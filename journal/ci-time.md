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
