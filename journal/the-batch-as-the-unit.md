# The batch as the unit, from the staged chunk to the answer

**The problem.** The aim is 150,000 appends a second, at 100 µs and 2.2 kB of disk writes each. Between its staged chunk and its answer, each append had a command of its own in memory, a result
that was allocated, encoded and decoded as protobuf, and two locks for its admission. Its row reached a disk about nine times. Each log entry cost every witness a hundred bytes of answer, and its leader two MACs.

**Method.** Four cores of a busy EPYC for the cluster and the driver, data in memory, three alternating runs of 7 s, in µs of CPU an append. Runs differ by a tenth.
*Batches* is `bench appends --rate 30000 --batch 256 --files 5000 --reads 0`. *Entries* is `--rate 8000 --files 5000 --reads 0` on `--meta 1 --shards 64`, which makes an estimated 4,500 entries a second.
*Production* is `--rate 6000 --reads 0` on `--meta 5 --replicas 5 --gateways 4 --store 6`. Bytes were counted at each `WriteAt`, by the file's name.

## What each change gains

| change | load | before | after |
|---|---|---|---|
| 1. Commands encoded as they come, from two rooms; results as rows; 2. short rows | batches: gateway | 18.5, 19.3, 15.9 | 17.0, 16.8, 17.0 |
| | batches: meta nodes | 38.9, 41.2, 34.2 | 35.5, 36.5, 35.5 |
| | bytes in one log | about 90 | 71 |
| 3. A batch request reuses its memory, and a row is read into its request's | batches: gateway | 18.8, 20.0, 18.2 | 19.3, 20.1, 17.5 |
| 4. Witnesses answer briefly | entries: the leader | 81.8, 84.1, 80.5 | 78.0, 71.4, 72.0 |
| | entries: stores | 44.8, 46.4, 44.8 | 44.3, 41.1, 41.2 |
| 5. Half the system calls for a store's checks | production: stores | 105, 102, 112 | 104, 109, 99 |
| | the same, over the gateways' CPU | 0.706, 0.716, 0.709 | 0.678, 0.682, 0.688 |

**Only change 4 stands out from the noise by itself.** Changes 1 and 2 were measured together, and that pair of builds also differs in the slab's order and in when files are repacked.
Changes 1 and 3 are for the collector. Of a single append's garbage, its result was 0.25 kB and its times 0.04. In a batch, the write, the request and the result were 1.4 kB, of which the 0.2 kB of the `Info` remain.

Three more were not timed alone. A profile at 100,000 a second had 2.2 µs in admission's locks, of which a Shedder now takes half as many, and 0.6 µs in noting a step for each command.
It also showed `small_writes` full: one key got 6,900 appends into it, which at 150,000 a second is 46 ms. The rest waited on goroutines, for 10 µs more each. Commands now weigh half as much there.

**Short rows** also carry what made a client's appends differ. With an expiry and an idempotency key, each append has another list of fingerprints, and with `Quarry-If-Size` another condition.
Either ended the rows, so such clients paid for a whole command of about 250 bytes each, in every log. By default the benchmark sends neither, and so never showed it.

**Result rows have a fixed width,** 82 bytes, because they only cross the wire once, and a request can then be handed its own undecoded. The shard reads each row back and compares it with the result.
So a field that is added to `Info` later cannot be lost: such a result travels whole.

**A brief answer is only a shorter spelling.** The leader expands it into the answer that the store would have given, so the protocol and its models are unchanged.

## What reaches the disk

| bytes an append; then rounded to the pages that each write touches | batches | production, 16 shards | 64 shards |
|---|---|---|---|
| marks | 214; 261 | 1,205; 1,833 | 1,597; 2,412 |
| Raft logs, without the zeros ahead of their first two segments | the same, and a page for each write | | |
| witnesses' rings | 181; 251 | 877; 1,692 | 913; 2,257 |

So with large batches the commit path writes 0.6 kB an append, and the rounding adds a page for each fsync. At 6,000 a second nearly every append is the first of its command, which takes about 240 bytes.
Of a row's 71 bytes, the key, the MACs, the fingerprint and the checksum are random, and are most of it.

`/proc/PID/io` is no guide on a kernel with large folios. It counted 0.3 to 2.1 MB for a write of 10 kB into a file that one large write had filled, while the device got 14 kB.

## What was not built, or lost

| option | why |
|---|---|
| A flat record for the commit call | Checking and decoding the call, apart from its commands, is about 3 µs of an entry's 140 to 430. The commands were already passed on as bytes |
| A flat record for the witnesses' update | After change 4, what it could still save is the encoding of one point for each group: an estimated 2 µs for each store, against a second format on the wire and in the ring |
| Marks without the frame, for large frames | It would save 0.2 kB an append, and add a second fsync to each round under just the load at which the p99 is at stake. Not tried |
| Fewer allocations around etcd's library: no conversion of appends that are then suppressed, and one allocation for each message | A quarter less garbage there, and no CPU: 243 and 241 µs before, 247 and 244 after, in production. Dropped ([the patch](the-batch-as-the-unit.patch)) |
| Admission once for a batch | A request must be refused before it is staged, and its latency is what the Shedder goes by. So it stays for each request |
| Serving cached reads on the connection's goroutine | An estimated 0.6 µs an append, and a disk that hangs would then silence the connection. Not tried |

**What an entry still costs.** In production with 64 shards, the five meta nodes took 1.9 cores for an estimated 4,300 entries a second, rounds and appends included. It has no peak: allocation and the collector 21 %, applying 20 %,
receiving entries and answers 12 %, system calls 10 %, witnesses 9 %. The library makes about a third of the allocations, and only replicating past it would end those.

**The stores** took 9.5 µs an append at 100,000 a second, in memory, mostly because [staged records are compressed](../docs/architecture.md#compression). At light loads a call costs about 100 µs, of which the scheduler, receiving and answering are half.
