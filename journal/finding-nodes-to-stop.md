# How `quarry up` finds the nodes that it must stop

`quarry up` stops every node, also one that was restarted by hand, or that outlived an earlier `up` killed with -9.
Those are not its children, and the pids in `cluster.json` are stale by then.

- A pid written in a file may by now be a stranger's.
- Searching the process table for an argv differs from system to system.
- Asking the node over HTTP fails for one that is paused.

So each node holds a POSIX record lock on a file in its identity directory, and `F_GETLK` names the holder. The kernel
keeps that answer true: it covers a paused process and is gone with a dead one. The same lock keeps one identity from
running twice on a machine, and lets a later `up` adopt nodes instead of fighting them for their ports. It is not in the
data directory, which may be emptied or swapped for a copy.

`TestNodesOutliveAKilledUpAndAreAdopted` holds this.
