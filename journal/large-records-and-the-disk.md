# Large records at 150 MB/s meet the disk

Neither load of large records settles at 150 MB/s on one machine, where all stores share one virtual disk. All figures are single runs on an AMD EPYC of 32 cores.

    scripts/bench.sh appends --rate 14700 --size long --pulse 1s --connections 1000 --duration 70s --rotate 40s --quick
    scripts/bench.sh media --rate 150MB --writers 500 --size 16MiB --min-piece 32KiB --max-piece 512KiB --duration 100s

| load | append p99 in ms, for each ten seconds | in the worst seconds, the disk wrote | and a separate fsync took up to |
|---|---|---|---|
| records of 4 to 16 KiB, with [reused staging files](reused-staging-files.md) | 42, 60, 1,819, 7,438, 8,585, 6,652, 1,016 | 350 to 480 MB/s | 41 to 86 ms |
| recordings, without reused files | 18, 15, 17, 2,687, 34,865, 31,982 | 370 to 530 MB/s | 131 to 211 ms |
| recordings, with repacked slabs reusing files too | 17, 16, 17, 2,474, 34,079, 30,015 | mostly 310 to 470 MB/s | 130 to 223 ms |

## The failed writes

Both runs of recordings ended after about 50 s with a failed write for every writer, and the error was not recorded. An earlier run had probably left its data on the disk.
On a file system of 14 GiB the same load ends in the same way: every writer gets 507 for the driver's 30 s of patience, and the p99 is 30,671 ms.
With 79 GB free no write failed in 70 s, although the p99 was 6.8 s and 54 GB were stored. So the disk was almost certainly full. Those two runs cannot tell whether
repacked slabs should reuse files, and that change was left out.

## What the disk allows

Four threads wrote 1 MiB and synced it, again and again, without Quarry, on a machine that other programs used too.

| | MB/s |
|---|---|
| overwriting the same 3 GB | 2,600 to 3,200 for all of 36 s |
| new files, each deleted 6 GB later | 1,850 to 2,500 for all of 36 s |
| new files that stay | 1,900 at first, and **about 400** after 12 GB |
| overwriting the same 24 GB | 700 to 1,000 after the first pass |

So it behaves as a write cache of about 12 GB in front of a device of 400 MB/s, and an fsync does not wait for the device. On a second, quiet machine `dd` fell from 2,000 to 550 MB/s
at the same point, in a run that ended 5 GB later. `quarry bench limits` writes 2 GiB by default and saw only the cache; it now also reports the second half of a run, for `--size 32GB`.

| load | repacked per byte | stored per repacked byte | on the disk per byte | 400 MB/s allow | 80 % of that |
|---|---|---|---|---|---|
| recordings | 1.04 | 1 | 6.1 | 65 MB/s | 52 MB/s |
| records of 4 to 16 KiB | about 1.1, taken from smaller records | 0.2 | 3.7 | 109 MB/s | 87 MB/s |

The 1.04 is from five minutes at a quarter of the size, in memory (`--rate 14MB --writers 125`). It cannot fall below one: pieces of 173 KiB on average
are six times as many as a long file may keep.

## Recordings

At 65 MB/s they still missed. Cameras that start together come due together, 30 s later. The repacker then wrote the whole wave as fast as the cache took it,
and no staging slab could go before the wave's last file. Two changes were tried on a quiet machine, for 110 s each:

- **Pace.** While users write, a repacker writes at most 1.25 times as fast as they do, and faster as it falls behind (`repack/pace.go`).
- **Repack at 2 MiB,** not at 8. A piece of 2 MiB is final, so waiting for more saves no rewrite. Files reach that size at different times, which breaks up the waves.

| at 65 MB/s | append p99 in ms, for each ten seconds |
|---|---|
| neither | 9, 8, 8, 15, 11, **942**, 12, 18, **64**, **121**, 18 |
| pace | 35, 18, 16, 20, **114**, **142**, **102**, **160**, 22, 15, 34 |
| both | 18, 11, 13, 14, 10, 11, **92**, 13, 12, 12, **77** |

Both were kept. These runs were cut off and have no verdict, and the second change alone was never run on a quiet machine. On a busy one, at 55 MB/s, the pace lowered the stores' busiest second from 966 to 623 MB/s.
It made no clear difference to the p99 there: 21 ms against 37 in one pair of short runs, and 17 against 9 in another. Bytes repacked per byte were 0.99 to 1.00 with and without either change.
Two longer runs at 55 MB/s on that machine had stalls of 1 to 2 s after 90 s, while other programs used its disk.

*The price.* A file of 2 to 8 MiB that is deleted within 30 s is now repacked first. A repack that users' writes did not cause, such as a change of tier, goes at 64 MiB/s
while users write, unless it is 15 s late.

All these runs had 16 shards, and the pace then applied only to a shard that was itself being written. Of 256 shards many see no write between two polls, so now a write to any shard counts.

*A wrong guess* was that discards caused the stalls of a second. Without Quarry, at 330 MB/s, the slowest write took 49 ms while files were being deleted, 75 ms while none were, and 24 ms when they were overwritten.
So files are still reused only for staging.

## Records of 4 to 16 KiB

These needed no change at 100 MB/s. To reach 150, staged bytes would have to die in the cache, so a repack was made due after 10 s instead of 30.
Both runs were on the quiet machine with `--rotate 60s`, before the two changes above, and were cut off without a verdict.

| | append p99 in ms, for each ten seconds |
|---|---|
| 100 MB/s | 24, 23, 21, 28, 22, 23, 21, 26, 27 |
| 150 MB/s, due after 10 s | 152, 330, 76, 279, 340, 807, 38 |

That ends the collapse of the first table, but does not settle. It would also cost every small log more swaps, for a gain that only such a cache gives. It was left out.

**The same limit binds small appends.** 120,000 of 1 KiB a second are 120 MB/s.
