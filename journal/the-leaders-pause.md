# The leader's pause

**The problem.** At 90,000 appends a second, [commits stopped for 100 to 250 ms](where-the-time-goes.md#what-stands-in-the-way) about once a minute.

**How it was found.** A throwaway build ran Go's flight recorder in the meta nodes, and saved all three traces whenever a commit had taken 55 ms. `GODEBUG=gctrace=1` ran beside it.
That run was at 65,000 a second on a machine that others loaded, so its times are no measure. It showed two causes.

## The checkpoint was written in line

A checkpoint holds each group's entries since that group was drained, and the drains take seconds. The log's own goroutine encoded, wrote and synced it. Encoding alone took 22 to 30 ms,
and all three nodes did it at once, since their logs fill alike. So no quorum hid it.

Now another goroutine writes it in slices, while the log goes on in the old segment. The log then stops only to add the frames that the new one has missed, and to rename it. The format is the same.

## The pacer made collections overdue

The heap's goal decays, and so the pacer lowered it by a twentieth about once in each cycle. If the heap was already there, the collection began with nothing to spare, and every goroutine that allocated had to assist until it ended.
`gctrace` shows these as `1524->1524->467 MB, 1524 MB goal`, with 230 ms of assists where 10 are usual. They were 5 of the meta nodes' 74 collections, and 4 of the gateway's 25.

While collections are frequent, the goal now falls only just after one.
