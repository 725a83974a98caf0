# Measuring the rebuilt paths

The paths of an append were rebuilt after 87df9c45, with the aim of 150,000 settled appends a second. [Later runs](where-the-time-goes.md) settled; these are the first. **The aim is missed, and no full run of the new code settled.**
An append costs a third less CPU and under half the disk's bytes, at a higher rate. 80,000, 90,000 and 100,000 a second got through without a failure, but with a p99 of 54, 85 and 758 ms.
No lower rate had a full run, and no run lasted 15 minutes.

The machines are virtual, with 32 vCPUs of an AMD EPYC and one disk. *Stolen* is the cores that the host withheld, on average. A run with more than one is **void**: it shows neither that a rate settles nor that it does not.
*CPU* is µs for each append, in the gateway, the meta nodes, the stores and the repacker. *Disk* is kB written for each append. Waits are in ms.

## Full runs

    DRIVER=path/to/newer/quarry DRIVER_CORES=8 scripts/bench.sh appends --rate 100000 --duration 5m

The first six ran in this order on one machine, with the driver of e3c351df. The last two ran on another, with that of 7f18ffca, which has some later fixes. The rate was lowered after a miss that was not void.

| commit | rate; minutes | verdict | got through | p50 | p99 | first byte, p99 | appends failed | CPU | disk | peak GB | repacked for each byte | stolen |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 87df9c45 | 50,000; 2 | void | 49,985 | 60 | 1,163 | 169 | 0 | 120, 113, 54, 25 | 6.16 | 5.6 | 1.38 | 6.59 |
| e3c351df | 100,000; 5 | void | 94,786 | 8,126 | 10,158 | 311 | 867,010 | 86, 70, 22, 19 | 2.97 | 8.0 | 1.10 | 4.41 |
| 87df9c45 | 50,000; 2 | settled | 49,962 | 13.7 | 27 | 14 | 0 | 91, 88, 37, 21 | 6.18 | 5.2 | 1.39 | 0.07 |
| e3c351df | 100,000; 5 | **missed** | 100,018 | 37.6 | 758 | 162 | 0 | 81, 66, 20, 18 | 2.84 | 7.4 | 1.09 | 0.74 |
| 87df9c45 | 50,000; 2 | settled | 49,989 | 13.2 | 24 | 13 | 0 | 86, 89, 37, 20 | 6.17 | 5.1 | 1.39 | 0.01 |
| e3c351df | 90,000; 5 | **missed** | 90,001 | 19.8 | 85 | 51 | 0 | 63, 56, 18, 16 | 2.80 | 6.9 | 1.08 | 0.01 |
| 7f18ffca | 80,000; 3 | void | 61,601 | 10,158 | 10,289 | 688 | 2,679,923 | 101, 88, 32, 23 | 3.17 | 6.8 | 1.13 | 9.65 |
| 7f18ffca | 80,000; 3 | **missed** | 79,975 | 20.0 | 54 | 28 | 0 | 66, 56, 20, 17 | 2.86 | 5.8 | 1.06 | 0.35 |

No answer was wrong, and repacking kept up in all eight. The three misses are by the p99 of appends alone. A third run of 7f18ffca was left out for lack of time.
The two builds ran at different rates and for different times, and a higher rate makes an append cheaper by itself. So the costs are not a like-for-like comparison.

The p99 of each ten seconds, in the three misses:

    100,000  148 101 42 54 92 148 68 856 606 162 143 346 229 453 541 189 148 578 216 541 840 473 255 86 453 61 187 81 252 514
     90,000  136 32 35 37 31 36 28 39 37 32 146 43 73 39 36 115 46 184 35 46 150 52 88 44 59 154 50 116 150 125
     80,000  177 54 44 53 42 32 36 39 38 42 66 34 52 150 32 35 93 34

At 90,000 the host was quiet, and the probe's slowest fsync took 21 ms. In the stretches with a p99 over 100 ms it mostly took 5 to 9. So neither explains these stalls, **and their cause is not known.**
They come more often as the run goes on. In the first 50 s only the start has one, which is why the quick runs below promised more. The meta nodes also cost more in a full run: 56 to 66 µs, against 39.

## Other loads

Each ran once for 40 s with `--quick`, on the second machine, with the driver of 7f18ffca. No answer was wrong. HTTPS was not measured.

| load | commit | got through | p50 | p99 | first byte, p99 | appends failed | CPU | disk | peak GB | stolen |
|---|---|---|---|---|---|---|---|---|---|---|
| `--rate 50000` | 87df9c45 | 34,113 | 10,027 | 10,420 | 791 | 288,950 | 156, 107, 68, 22 | 5.77 | 5.4 | 14.6: void |
| | 7f18ffca | 45,800 | 717 | 3,572 | 463 | 0 | 104, 70, 33, 18 | 2.86 | 5.0 | 15.8: void |
| `--rate 15000 --size long --pulse 1s --connections 1000` | 87df9c45 | 14,414 | 64 | 2,179 | 62 | 0 | 287, 144, 91, 97 | 14.6 | 4.2 | 5.26: void |
| | 7f18ffca | 15,023 | 22.8 | 90 | 28 | 0 | 140, 90, 60, 91 | 12.9 | 3.4 | 0.42 |
| `--rate 400000 --batch 256` | 87df9c45 | 96,793 | 3,031 | 4,686 | 15,073 | 11,844,608 | 65, 63, 38, 14 | 5.38 | 5.9 | 0.02 |
| | 7f18ffca | 245,395 | 2,359 | 3,293 | 12,911 | 5,487,104 | 33, 33, 10, 11 | 2.46 | 8.0 | 0.01 |

The batches overload both builds. Reads then wait for many seconds, and some fail.

## Quick runs along the way

These do not wait for repacking, and give no verdict. b3f7313d has [primed staging](primed-staging.md), the gateway's event loop and [rows](appends-as-rows.md), but not [hot files](hot-files.md), [side files](side-files.md) or [rounds](commit-rounds.md). Its runs alternated with those of 87df9c45.

| commit | seconds | rate | p50 | p99 | CPU | disk | stolen |
|---|---|---|---|---|---|---|---|
| 87df9c45 | 70 | 50,000 | 16.2 | 78 | 104, 83, 44, 17 | 5.76 | 0.6 |
| | 70 | 50,000 | 15.3 | 63 | 99, 81, 37, 16 | 5.75 | 1.3: void |
| | 70 | 50,000 | 17.7 | 313 | 110, 84, 39, 18 | 5.78 | 2.5: void |
| b3f7313d | 70 | 50,000 | 14.0 | 25 | 63, 74, 28, 14 | 3.44 | 0.05 |
| | 70 | 110,000 | | | | | 6.3: void |
| | 70 | 150,000, of which 102,560 got through | | | 93, 64, 19, 16 | 3.16 | 1.2: void |
| 57e1a0c1 and c8aa7a5f | | six runs | | | | | 8 to 13: void |
| 94d31b21 | 50 | 50,000 | 21.1 | 121 | 76, 65, 30, 15 | 2.90 | 1.6: void |
| | 20 | 5,000, in the production shape with 16 shards | 6.5 | 11.7 | 258, 504, 302, 15 | 18.5 | 0.0 |
| | 50 | 80,000, in that shape with 6 cores for the driver | 18.9 | 77 | 74, 74, 29, 14 | 4.71 | 0.07 |
| ffe5696f | 50 | 100,000 | 20.6 | 45 | 61, 39, 17, 13 | 2.55 | 0.02 |
| | 50 | 125,000 | 26 | 1,098 | 69, 41, 15, 13 | 2.58 | 0.3 |
| | 50 | 150,000, of which 142,101 got through | 573 | 2,884 | 74, 39, 14, 13 | 2.53 | 0.08 |
