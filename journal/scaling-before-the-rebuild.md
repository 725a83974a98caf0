# Counts and trials with many machines, on earlier builds

These were taken before the data path and the commit path were rebuilt, and not again since.

## On 400 stores

There were 400 stores of one core in ten racks, 25 meta nodes of six cores in five cells, and 25 gateways, ten repackers and 25 drivers of four cores.
They ran with 64 shards, five replicas, TLS and otherwise the default settings. Each figure is from one run, and leaves out no driver.
The single appends ran commit 34f6e228. For the batches, its gateways and repackers also had the hedging and reading of 78b71b2b.

**The machines were virtual, and their hosts were busy.** All traffic went through tunnels on the machines' own cores. Under load, a round trip to a meta node took 2 to 8 ms, and an append needs four.

The load is `archive`, as in [docs/scaling.md](../docs/scaling.md#running-it): files take turns to get 300 appends of about 1 KiB within 20 s. A third of them have an expiry. For 1,000 appends there are ten reads and an overwrite.

| | nearly idle | single appends | batches of 256 |
|---|---|---|---|
| appends offered a second; open files | 1,000; 5,000 | 300,000; 1,000,000 | 670,000; 200,000 |
| judged | 13 s | 902 s, from second 186 | 310 s, from second 25 |
| stored, TB | 0 | 0.96 to 1.16 | 1.3 to 1.5 |
| a meta node's busy time that its host withheld: median; worst | 27 %; 70 % | 16 %; 29 % | 8 %; 36 % |
| appends that had to be sent again | none | 141 of 271 million | **7 %** |
| append p50; p99, ms | 14; **60** | 57; **186** | 2,245; **5,931** |
| a read's first byte, p99, ms | | 141 | **500** |
| CPU an append, µs (the aim is 300) | | **354**: meta nodes 136, stores 103, gateways 95, repackers 21 | 236: 100, 72, 45 and 20 |
| files repacked from 200 extents or more, a minute | | 58,000 | 34,000 |
| backlog | | flat, 4 s overdue | flat, 8 to 42 s overdue |
| appended bytes, all read back and right | | 379 GB | 226 GB |

- A load's first ten seconds have a p99 of one to two seconds, while the drivers open thousands of connections.
- In batches the gateways took 656,000 a second. Each [limits](../docs/limits.md) the appends that wait for their commit, and a batch waits for the slowest leader of its cell. The most starved ones took 200 ms.
- Three stores' machines were lost for good just before the batches, and were repaired during them.

### A power cut

Under the 300,000 appends a second, 48 machines lost power: a rack's 40 stores, three meta nodes, three gateways and repacker, and a meta node of another rack. They refused connections from then on, and were started again after 122 s.

| | aim | measured |
|---|---|---|
| wrong answers | none | none |
| the slowest append | 2 s | 1.96 s |
| appends that had to be sent again | | 7,356, all in the first ten seconds. Each then succeeded |
| three copies of 12,000 slabs again | | all but 427 after two minutes, of which one is deliberate. The stores' return made those whole |
| p99 during the repair | 100 ms | **285 ms** |
| no orphan, after the machines' return | 10 minutes | within 4 minutes |

### Hard disks

Ten disks of the class `hdd` were capped at 100 operations a second, of which a synced write took about nine. The load was 8,000 appends a second.

- **Appends are as quick as on SSDs alone.** Beside ten SSDs, p50 and p99 were 23.2 and 69 ms. A cluster of 20 SSDs had 22.9 and 70 ms in the same 110 s.
- **Repacking keeps up.** Beside five SSDs, the backlog stayed 4 to 8 s overdue for 140 s, once the load's 27,000 new files had been repacked. The disks were busy for half of the time, and the status may call such a disk slow.

## 40, 400 and 1,000 stores

`scripts/census.py` counted these, with the stores as processes on up to 25 machines. There were five meta nodes, 16 shards and five gateways.

| stores | 40 | 400 | 1,000 |
|---|--:|--:|--:|
| **for each of 5,000 appends a second** | | | |
| calls to meta nodes; their fsyncs | 3.1; 0.18 | 2.6; 0.18 | 3.3; 0.15 |
| calls to stores; their fsyncs | 1.5; 1.2 | 1.3; 1.1 | 1.7; 1.2 |
| calls to the busiest store; its fsyncs | 0.16; 0.14 | 0.13; 0.10 | 0.16; 0.10 |
| **idle, a second** | | | |
| calls to a store; its fsyncs | 0.7; 0.7 | 0.2; 0.3 | 0.1; 0.3 |
| calls to a meta node; its fsyncs | 82; 6 | 238; 4 | **477**; 3 |
| a meta node's CPU, ms | 39 | 102 | **176** |

An idle meta node's calls grow by heartbeats, which more meta nodes would share, and by the checks of the meta nodes, which all go to the root group's five replicas.
Among 460 nodes with 25 meta nodes, each of those got 18 heartbeats a second, each root replica 92 checks, and the root's leader 150 more calls. Under load, each served 4,500.

## What bounds each kind of work

| work | what bounds it |
|---|---|
| heartbeats | Each node sends one a second, to one of the meta nodes. Each meta node passes its share to the root group's leader in at most five batches a second ([journal](heartbeats.md)). The answer lists only the nodes that changed |
| checks of the meta nodes | Each node asks each replica of the root group about the others every five seconds |
| witnesses | A leader tells five stores of its panel of nine about each round of changes, whatever the cluster's size, and more if one is late. The others hear three at a time, each second. A round of queries asks five. Each [cell](../docs/metadata.md#cells) of five meta nodes has its own panel |
| rebalancing | The root group's leader asks every store how full it is every 10 to 15 s, and so keeps a connection to each |
| commits | A busy cell has one leader. It merges all gateways' commands for a shard into one log entry, and all shards' entries into one round, so a cell has about as many rounds as one gateway has batches |
| slow machines | A meta node that answers late three times as often as the others hands its groups over for two minutes, unless over a quarter of the meta nodes are slow. At saturation this can hit a sound node |
| leases | Each gateway and repacker has one in each shard. The pause between renewals grows from 2 to 8 s with their number, so up to 40 of them cause about six renewals a second in a shard. Each sends all its renewals in one call to each leader, and only every 8 s while it is idle |
| fences | Every shard fences every staging slab. A gateway closes about three of those in 10 s |
| the repack queue | A shard is served by one repacker, and by two more while it is behind. A repacker asks each meta node about all its shards in one call a second |
| garbage collection and repair | Each looks for work on one timer, in the meta node's own replicas, which takes no message ([journal](idle-cost.md)) |
| connections | They are opened when needed, and closed after two to four idle minutes. In time, a busy gateway or meta node has one to each store |
| a founding | A shard's first quorum takes in most of the stores. 400 were healthy after 7 s |
| status, listings | One gateway asks every node, or every shard |
| fsck | It reads all metadata, 16 pages at a time. Beside those it keeps at most 20 MB for the slabs that lack copies, and a note for each slab that was reported damaged |
| repair | It compares digests, and reads only the records of the store that is lost |
| merging and cleaning | A shard's repacker reads all its holds once an hour. On hard disks it does so more often while bytes die, for at most a two-hundredth of its time |
| the scrub | Each store reads its own copies, and asks the shards for 1,024 records at a time |
| a store's start | It lists its directory and examines each file |
| a hot bucket or prefix | Names are hashed to shards, so there is no hot spot. A hot file stays in one shard |
