# The marks hold the frame

**The problem.** A meta node synced its log, and then its marks: two fsyncs in a row in every commit, on leader and follower alike.

| option | verdict |
|---|---|
| Write the mark later, and rely on the witnesses | Unsafe: a snapshot of the volumes takes the stores back too, and only the marks notice |
| Write the mark's position beside the log | "The mark is one frame ahead" then follows both from a power cut and from a rollback. Stopping is wrong for the first, and going on for the second |
| **Write the frame into the mark too** | Chosen: a log that ends just before it takes the copy, which is right in both cases |

The copy names the log that it follows by a hash over all frames of the segment. A frame that votes, installs a snapshot or has over 256 KiB keeps the old order. Old marks simply have no copy.

**The copy outlasts a start.** Suppose that the power fails between the two fsyncs, and the nodes then boot without their disks. If that start dropped the copy, the right folders
would later be one frame behind their marks for good. So it stays until another frame moves the end of a log.

## What it gains by itself

| | before | after |
|---|---|---|
| a commit in the simulation, with fsyncs of 50 ms for the log and 100 ms for the marks | 150 ms | 100 ms |
| median append at 200 a second, three alternating runs of 5 s on four cores and one disk of a busy machine | 7.6, 6.5, 6.9 ms | 4.1, 7.8, 5.9 ms |
| CPU of a machine of 32 cores for 10 s each at 200, 5,000 and 40,000 a second, three alternating runs | 409, 423, 401 s | 416, 402, 404 s |

So it costs no CPU that shows, and on one quick disk its gain is within the noise. The latencies of the runs on 32 cores were not recorded, by a mistake in the command.
The identity's disk now takes the log's bandwidth, and holds some names of files.

## How it was checked

`TestNoPowerCutLosesAWriteOrMakesAFolderLookOld` cuts the power 480 times at random moments, also during a start, on disks that keep any of their unsynced sectors. With its two neighbours it caught seven of eight planted bugs:
no copy is added; it is added to any log; it is dropped at a start; the answer does not wait for the marks; either fsync is left out; a large frame is marked early.
It missed marks that are always written to one file, as the other file then still has an older mark.

A backup that lacks exactly one frame is now made whole, so [two tests](replaced-tests.md#two-tests-whose-lost-write-the-marks-bring-back) that need a loss lose two writes.
