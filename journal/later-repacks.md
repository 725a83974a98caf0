# Later repacks, and reading staging slabs in runs

Both were expected to save about 10 µs an append. **Neither was kept.** All runs are single ones, on four busy cores that the driver shared, in memory.

## Letting a growing file wait

A file is due 30 s after its first unpacked write. In the attempt, the repacker first asked for each due file's entry, and put the file off until 30 s after its last write, for at most
five minutes, and only while it had under 128 staged extents. The code is in the commit "Try letting a growing file wait for its repack".

    scripts/bench.sh appends --rate 12000 --batch 64 --duration 150s --files 10000
    scripts/bench.sh appends --rate 12000 --batch 64 --duration 150s --files 40000 --skew 0 --rotate 10m

| | Zipf: as it is | waiting | even: as it is | waiting |
|---|---|---|---|---|
| swaps during the load | 44,355 | 16,822 | 158,660 | 8,009, and one for each file after it |
| CPU an append, µs: all nodes | 257 | 251 | 270 | 280 |
| meta nodes | 145 | 140 | 162 | 164 |
| repacker | 19.4 | 20.2 | 20.3 | 19.9 |
| gateway, whose code was the same | 34.0 | 32.2 | 32.5 | 33.1 |
| peak on the stores, GB | 3.0 | 6.9 | 2.8 | 6.6 |
| append p99, ms | 81 | 65 | 118 | 53 |

The swaps fell as planned, and the CPU did not. Most of a repack's cost is for each extent and byte, which waiting does not change. And a file still comes due every 30 s, because
any append moves a later time in the queue forward to that: each time costs a query and a commit. The p99 fell in part because much repacking moved behind the load's end.

One waiting extent keeps its whole staging slab, so the stores held 2.3 times as much, and were still filling. At 120,000 appends of 1 KiB a second, five minutes of staging are 110 GB in three copies, and no longer in the page cache.

It may be worth another try with a million open files on hard disks, where swaps are seeks. The shard should then skip a file that has grown when it hands out claims, so that putting it off costs no commit.

## Reading in runs

A store makes one `pread` for each staged record, unless records are adjacent. That was 17 % of a store's CPU at 20,000 appends a second, or about 5 µs an append here. A store could read across the gap between two records of a request.
But a slab has the appends of all shards in the order of time, and a round has 128 files of one shard. These were the gaps in the first run above, with 16 shards:

| gap before a record, at most | none | 4 KiB | 16 KiB | 64 KiB | 256 KiB |
|---|---|---|---|---|---|
| share of the records | 4 % | 15 % | 32 % | 54 % | 76 % |
| bytes copied in vain, for each record of the run | 0 | 0.2 KB | 1.8 KB | 9.7 KB | 41 KB |

With even files, 5 % lay within 16 KiB. So runs would save at most a quarter of the calls under Zipf, an estimated 1 µs, and less with more shards. That was not built.
A repacker that read whole slabs would have to keep 40 s of the cluster's writes in memory, and each repacker would read them all.

## Where the repacker's time goes

Compressing takes 44 %, decoding to check it 9 %, the MACs and checksums of its sources 8 %, and calls 14 %. [The earlier profile](stores-and-repacker-cpu.md) has the alternatives to zstd.
