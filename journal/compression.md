# How hard to compress

**The problem.** Log text shrinks five to ten times, and the repacker already has every byte in hand. But a read of
64 KiB may fetch at most 512 KiB, settled logs should take within 15 % of `zstd -3` of the whole file, and the CPU of an
append must hold. All runs shared 32 cores with other work (load average 25 to 135), so variants ran side by side.

## Level and block

Size against `zstd -3` of the whole file, by the library alone. The build log is `go build -x`. The long one is three
dry runs of a build in a row, so it repeats itself at a distance of more than 1 MiB.

| level, block | dpkg, 389 kB | apt's terminal, 200 kB | build, 871 kB | long build, 3.9 MB | ns a byte to encode |
|---|---|---|---|---|---|
| fastest, 16 KiB | 1.31 | 1.30 | 1.36 | 2.00 | 2.4–4.0 |
| fastest, 64 KiB | 1.11 | 1.17 | 1.15 | 1.65 | 2.0–3.2 |
| **fastest, 256 KiB (hot)** | 1.06 | 1.07 | 1.08 | 1.53 | 1.8–3.7 |
| default, 256 KiB | 1.02 | 1.00 | 1.06 | 1.45 | 3.0–3.7 |
| better, 256 KiB | 0.97 | 0.94 | 0.99 | 1.27 | 3.6–4.8 |
| **better, 1 MiB (cold)** | 0.95 | 0.94 | 0.92 | 1.13 | 3.4–6.1 |
| best, 1 MiB | 0.92 | 0.90 | 0.88 | | 14–18 |

Decoding takes 0.5 to 1.2 ns a byte in these. One block to each 64 KiB frame of the slab would have been simplest, and
misses the 15 %. What limits a block is the bytes *fetched*, not those decoded, and the data that loses most by small blocks is
the data that compresses best. So blocks start large, and halve until one is stored in at most 144 KiB.

Blocks of 1 MiB would have had most of them fetched and decoded twice, by two windows of a read. Windows therefore end at
the borders of blocks. Without that, even hot blocks made a whole read fetch 20 % more than is stored.

**Noise** is told by compressing a sample of 8 KiB a block: 0.02 ns a byte (`go test ./internal/codec -bench .`), against 3.4
to encode and verify text. Noise that repeats only at a distance is taken for noise. The gateway samples a large upload
in the same way, so the repacker comes back for text and never reads a film.

## On a cluster

Each log's stored share against `zstd -3`. Logs that were put at once gave the same as the first row, within 0.01.

| | dpkg | apt's terminal | apt's history, 38 kB | build | long build | all disks ÷ redundancy |
|---|---|---|---|---|---|---|
| appends of 1,000 bytes, hot | 1.06 | 1.07 | 1.04 | 1.07 | **1.54** | 1.35 |
| the same, cold in copies | 0.95 | 0.94 | 0.95 | 0.92 | 1.14 | 1.06 |
| ten bursts 33 s apart, hot | 1.11 | **1.26** | **1.34** | 1.13 | **1.54** | |
| the same, cold by a rule, 6+3 | 0.95 | 0.94 | 0.95 | 0.92 | 1.13 | 1.05 |

**Hot files miss the 15 %** where a log repeats itself from afar, or has grown slowly and keeps its small pieces
([merging.md](merging.md)). Going cold merges those, once.

## The main job

    scripts/bench.sh appends --rate 6000 --batch 32 --files 20000 --duration 70s --quick --keep

CPU seconds from the status, 110 s after the start, when every backlog had just emptied. 420,000 appends, 406 MiB.

| hot chunks | repacker | stores | all roles | on the stores, MiB |
|---|---|---|---|---|
| never compressed (`a3aa04a`) | 13.9 | 39.4 | 192.9 | 1,313 |
| from 16 KiB on (`cfe06dc`) | 15.8 | 35.8 | 190.6 | 474 |
| **from 512 bytes on** | 17.1 | 34.8 | 189.7 | 298 |

Compression costs the repacker 8 µs an append, and saves the stores 11. A second round gave 18.9, 42.6 and 219.8 s without,
against 21.6, 38.0 and 216.3 and 22.3, 38.5 and 219.6 in two runs with it. The cold level for hot chunks (`a07586b`) cost
the repacker 105 and 108 µs an append at 2,000 single appends a second, against 85 and 86 (74 and 78 with none), and left the
peak on the stores as it was: 426 and 405 MB against 414. `1dbd836` removed all three.

| two runs each; the reads, three | never | compressed |
|---|---|---|
| `bench repack --files 1000`: server CPU a file, ms | 7.6, 8.7 | 7.0, 8.2 |
| files a minute, on a crowded disk | 16,000, 8,900 | 21,500, 11,600 |
| `bench read`: repacked against put, 4 MB | 1.00, 0.98, 0.99 | 0.83, 0.83, 0.80 |
| the same, 100 kB | 0.94, 0.99, 0.95 | 0.97, 0.93, 0.93 |

A crowded machine favours fewer bytes on the network. At a quieter moment the reads of 4 MB gave 0.98 without and 0.90 with, one run each.
An idle machine was not to be had.

## Wrong guesses

- **That small chunks are not worth it.** One of 1 KiB takes 12 µs, three and a half times as much a byte as a large one. But
  most files are small: leaving out those below 16 KiB kept 60 % more on the disks, and saved no CPU in all.
- **That compression keeps the backlog from emptying.** The benchmark's own figure first ranged from 1,321 to 1,838 µs an append
  for like runs, and only runs with compression had "not seen empty". Watching the status showed the same without: the benchmark
  deletes closed files, their slabs are emptied, and it counts the idle cluster's CPU for as long as it waits. Hence the fixed 110 s.

## Holds count plain bytes

An extent of a few bytes in a block of zeros has a share of no stored byte at all. Were live bytes counted as stored, its
slab would be released under it. So a hold keeps plain bytes for whether it lives, and beside them what compression saves,
for how much of the slab is dead.
