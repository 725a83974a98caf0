# The metadata engine

**Problem.** Every append is a commit, the target is hundreds of thousands a second, and a few files take most of them.

**Options.** These were prototyped before this repository began (three processes of four cores, fsync, 100,000 files,
medians of three 5 s runs). They were not repeated here.

| engine | commits/s, uniform | Zipf 1.1 | CPU µs a commit |
|---|---|---|---|
| embedded etcd, compare-and-swap | 10,000 | 1,300 | 540 |
| the same, batched | 31,000 | 51,000 | 140 |
| Dragonboat v4, 16 groups | 148,000 | 190,000 | 65 |
| hashicorp/raft, 16 groups | 116,000 | 141,000 | 73 |
| etcd's raft on Pebble, 16 groups | 142,000 | 184,000 | 66 |

**Choice.** etcd's raft on Pebble: as fast as any, maintained, and without I/O of its own, so that it can run under a
simulation and behind the gate of [coming-back.md](coming-back.md). Appends and swaps run inside the state machine.

**Decided on top of it, by reasoning rather than measurement.**

- *One blocking primitive.* The simulation needs determinism, and callbacks would have made every path hard to read.
  So the code is ordinary blocking Go that waits only through `task.Runtime`, and the simulation runs one goroutine at
  a time. The price: no `select`, and no map whose order matters.
- *The entry is the truth about its names.* A binding in another shard is only a pointer with a generation. Delete and
  expiry are then one commit, and only link and rename need a transaction.
- *Receipts by period.* Ten minutes of idempotency keys at 50,000 a second are 30 million random keys. Filing them
  under three-minute periods lets one range deletion drop each period, and a Bloom filter in memory spares nearly all
  lookups. The filters are not rebuilt at a restart, so for the next quarter of an hour that replica applies more slowly.
  (They were [later put in the order of the log](cheaper-commits.md#receipts-in-the-order-of-the-log).)
- *A fixed number of shards.* Splitting a shard whose entries never move, and whose slabs every other shard may name,
  looked far harder than starting with enough: 16 for `quarry up`, 64 for `quarry init`.
