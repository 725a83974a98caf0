# The cluster's version

**The problem.** Nodes of different protocol versions refused each other, so nearly every release needed all nodes stopped. And a new program migrated its
folder before it had asked anyone: one node started on it by mistake could neither join nor go back.

## Where the version lives

| option | verdict |
|---|---|
| Each pair of nodes agrees on a version in its handshake | No. Replicas must apply a command alike, whoever sent it, and a pair's choice says nothing about disks |
| It rises by itself once every node is new, as in etcd | No. The way back would close at the moment when the operator first sees the whole new release at work |
| The root group records it, an operator raises it, and shards copy it through their logs | Chosen, as in CockroachDB |

A heartbeat carries the newest version of its program, and goes through the same log as the raise. That settles the race with a node that joins. It does not
cover a node that has been put back and has not reported yet. The gateway therefore asks every node first, which leaves a window of one commit. A node
that falls into it is refused, and a replica halts before the entry that adopts the version. The simulation aims at that window.

A replica of the root group does not halt at a raise. We wrote that first, and took it out: the raise may be refused as it is applied, and would then lie in the log
and stop an old program for good, though the cluster had never moved.

The state of a replica used to name the program's version, so a node could not have been put back after its first commit. It now names the oldest that the program speaks,
and the shard's own summary has the cluster's.

## Too new

A program that no longer speaks the folder's version cannot tell from the folder whether the whole cluster restarts, which must work, or this node alone.
So it asks the meta nodes, for at most a second, and ends if they refuse it. This also protects clusters of 01c5657. A node whose kept roster has a version that it speaks asks nobody,
so one wrong meta node cannot keep right ones from starting. If no meta node answers, the program migrates, and that is a limit.

## Folders

Migrating a running node's files would need each migration to work beside the code that uses them. Instead a node only raises its marks when the version rises, and converts
at its next start. `quarry upgrade finish` waits until each node has done the first, and kept the roster, so that afterwards an old program ends before it opens anything.

## Tests without a second version

There is only one version yet, and the released program has no switch for another. The simulation hands each node its range. Tests on real processes build the program with
a row added to the table, through `go build -overlay`. Both show the gate, and not that a real change stays behind it.

Under the fault test's load, on three cores, 19 orderly restarts and the finish left no append waiting for longer than 0.29 s, and the longest silence was 0.11 s. An earlier run had 0.56 s and 0.13 s.
