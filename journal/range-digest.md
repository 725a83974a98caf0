# A digest of the range, not of the file

**What a range's digest consumes** (`internal/entry/digest.go`). It is one hash for each input, so that a refusal can
name its cause.

| input | why the copy depends on it |
|---|---|
| the range's extents: place, chunk, checksum, write time | they are the bytes that were copied |
| the size, up to the range's end | a truncation into the range |
| file id, creation time | the name may lead to another file, or a put may have begun this one anew |
| expiry settings, horizon | the new chunks were written for that lifetime |
| links, tier | the contract says that a change of either refuses a repack |

The size past the range and the modification time are left out: the copy used neither, and every append changes both.

**The other side** is a digest of the whole file: its full size and every extent, under one swap (`dc7b08d`, removed in
`e01f827`). It was made as strong as we could. It keeps its copy after a refusal, hashes only the new extents, copies
them only once they reach 1 MiB, and tries up to 64 times; the shard refuses on the size before it walks the layout. So
an append spoils a swap only between the last look and the commit. It knows neither holes nor sparse slabs.

**The runs.** A log of 200 MB in pieces of 4 KiB, repacked while it takes appends at random times. The sides took turns,
and all three runs of each are shown.

    scripts/bench.sh hotfile --size 200MB --rate 500 --duration 15s --patience 15s    # 0.00001 stands for none
    scripts/bench.sh hotfile --size 1GB --rate 2000 --duration 15s --patience 45s

The 32 cores were shared with other work (load average 37 to 118), so times under a factor of two apart say little.
*Settled* is when the preloaded part was repacked, looked at once a second. Bytes copied and the largest commit (extents
replaced, and the longest that a replica took to apply one) come from two print statements that were not committed.

| appends/s | digest | swaps refused, % | settled, s | copied, MB | largest commit: extents | ms | append p99, ms |
|---|---|---|---|---|---|---|---|
| 0 | range | 0, 0, 0 | 4, 4, 3 | 200, 200, 200 | 4,096 | 8, 7, 6 |  |
|  | whole | 0, 0, 0 | 3, 4, 4 | 200, 200, 200 | 48,828 | 55, 61, 61 |  |
| 5 | range | 0, 0, 0 | 7, 5, 3 | 200, 200, 200 | 4,096 | 30, 22, 11 | 142, 23, 14 |
|  | whole | 0, 0, 0 | 5, 5, 4 | 200, 200, 200 | 48,834 | 73, 67, 61 | 24, 26, 18 |
| 50 | range | 0, 0, 0 | 6, 3, 4 | 203, 203, 203 | 4,096 | 17, 5, 9 | 93, 29, 18 |
|  | whole | 50, 0, 0 | 7, 4, 4 | 205, 202, 203 | 49,181 | 120, 61, 44 | 120, 36, 15 |
| 500 | range | 0, 0, 0 | 6, 3, 4 | 231, 231, 230 | 4,096 | 28, 8, 16 | 93, 38, 39 |
|  | whole | 81, 73, 67 | 8, 3, 4 | 231, 229, 231 | 52,623 | 75, 39, 72 | 114, 39, 44 |
| 2,000 | range | 0, 0, 0 | 4, 5, 3 | 324, 324, 324 | 4,096 | 13, 21, 8 | 72, 52, 74 |
|  | whole | 70, 89, 75 | 4, 6, 7 | 339, 338, 384 | 62,363 | 55, 94, 271 | 51, 109, 182 |
| 5,000 | range | 0, 0, 0 | 5, 5, 2 | 520, 521, 509 | 4,096 | 28, 26, 11 | 87, 146, 28 |
|  | whole | 95, 76, 79 | 15, 4, 3 | 536, 638, 576 | 121,470 | 305, 133, 50 | 183, 156, 40 |
| 2,000, on 1 GB | range | 0, 0, 0 | 10, 10, 10 | 1126, 1126, 1125 | 4,096 | 11, 8, 10 | 125, 97, 47 |
|  | whole | 87, 80, 79 | 11, 10, 10 | 1199, 1123, 1131 | 264,127 | 282, 216, 250 | 264, 291, 160 |

No run had a wrong answer or a failed append.

**A wrong guess.** The design expected a whole-file digest to starve every hot file. With this catch-up it did not: it
settled in every run, mostly as soon as ranges did, and it threw no copy away. Its extra bytes were rewritten more
than once. The gateway sends appends in batches, which probably leaves the gaps that a swap slips through; many gateways
would leave fewer, and that was not measured.

**Ranges stay.** From 500 appends a second on, the whole-file digest has 67 to 95 % of its swaps refused, and ranges
none. And its commit grows with the file, at about a microsecond an extent, while all other files of the shard wait:
a quarter of a second for 1 GB, against 10 ms. Users' writes would wait on a repack without bound, even on that of a
file that nobody appends to.
