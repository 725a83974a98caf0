# One budget of memory

**The problem.** Nodes were promised to keep within a cgroup of 1 GiB, but only the garbage collector and a gateway's limits knew of it. Plain load killed meta nodes, and each replay killed them again.
A backlog killed repackers, and a slow replica its leader. Each cache and log had a constant of its own, often for each shard, and nothing added them up.

**The design.** `base/budget` has one table for each role. A share has so many MiB in each GiB of the limit, up to its most, and the program does not start unless a role's shares add up to at most 704 MiB a GiB.
Without a limit each share has its most, which is what it had before, or more than any run has used. Each has a way to do without more:

| share | beyond it |
|---|---|
| caches, hot files, decoded records | forgets, or writes to the store |
| the log since the last checkpoint | checkpoints early; then a leader holds commands back, and a follower drops entries |
| the log for other replicas | sends a snapshot, or gives up on the replica for now |
| long runs of commands, a repacker's windows and rounds | waits |
| the index of receipts | lies in mapped files, which the kernel can take back |
| watches | the follower asks again after 0.4 s |
| a store's transfers, a gateway's limits | refuses |

## The options

- **Shedding by the size of the heap** needs no table. But it is one more loop that guesses, it cannot tell garbage from use until a collection, and a replay has nobody to refuse. It was not built.
- **Shares that all reach their most at one size** would use the limit better. But the log for rebuilds wants 2 GiB, so a meta node of 4 GiB would have had only a third of its hot table. In proportion, each share is whole as soon as it can be.
- **Counting uncommitted entries in the log's share** can deadlock: a follower may need new entries to replace them. So only committed ones count, which it can get rid of by itself.
- **Reading a slow replica's log from disk** would let any rebuild end in 1 GiB. The write-ahead log keeps only one segment, so that needs a new kind of file. It was not built.
- **Counting snapshots' versions against the hot table itself** would cool files at each checkpoint, also without a limit. So they have as much again before they count.

## What the first table missed

It was written from the code, and the nodes stayed up, at about 700 MiB. Two heap profiles then showed what no constant had named:

- With 256 shards, 200 MB were the 1,024 decoded records that each shard keeps between runs.
- The replay of a log of 174 MB was still killed. Each group applied 4 MiB at once, and kept every file of that decoded. With a share for that, the same replay peaked at 895 MiB.

## The runs

All shared six cores with other work, on a machine whose load was ten to thirty times its cores. So the peaks hold, but the rates are rough.

| run | peak, MiB | |
|---|---|---|
| meta nodes in 1 GiB, 16 shards, 150,000 files, more than they can serve | about 700 | 26,000 and 14,000 appends a second in two runs. Without a limit, 39,000 to 65,000 |
| all roles in 1 GiB, 256 shards, the same load, and a kill of all meta nodes | meta 737, gateway 427, repacker 348 | before the two shares above |
| all roles in 2 GiB, 16 shards, likewise | meta 880 | the machine was too busy to fill them |
| a log of 184 MB from the last release, replayed in 1 GiB | 895 | 90 s, as most files are cold |
| a replica that is rebuilt over a slow link | 359 | |
| a repacker after five million appends, 64 and 256 shards | 687 and 750 | |
| a gateway in 1 GiB under all attacks, and under six of them with TLS | 742 and 782 | |

With TLS, the attacks that open 8,000 connections or more also kept the operator out, who had the attacker's address. The last release did the same on that machine.

Without a limit, CPU for each append in batches was 43 and 36 µs on the meta nodes, against 54 and 42 for the last release in alternate runs, and 10 against 11 on the gateway. An ingested record took 4.3 and 5.3 µs, against 4.5 and 5.0.
Both new runs of ingest got through less than the old ones beside them, while the machine's load was rising. In three later pairs it was a draw: 435,000, 335,000 and 430,000 records a second, against 360,000, 425,000 and 425,000.
Decoding is 35 % of the gateway's profile, so its limit of 70 % of the cores does not bind.

Not run: an hour at any rate, a real cgroup, and receipts beyond their share under load, which takes 11 million of them in 1 GiB.
