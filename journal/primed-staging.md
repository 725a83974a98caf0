# Staging records against a primer

**Problem.** An append of 1 KiB made the stores write 4.2 kB, three of them for its plain staged copies. At 150,000 appends a second that is
more than the disk takes. zstd on each record costs 10 to 18 µs and leaves 44 %, so it was used only under thresholds of load.

**Decision.** Each record is compressed alone, against a primer that its key and bucket share: a sample of recent text and five Huffman tables.
It stays one chunk with one block, so holds, MACs, rows and the swap's digest are as they were. The thresholds are deleted.
[The architecture](../docs/architecture.md#compression) has the rules, and `internal/storage/codec/primer.go` the format.

## What it gains

Four busy virtual Xeon cores for the whole cluster and the driver. "Plain" is the same program, in which no primer is trained.
Bytes are the sums of the stores' `pwrite` calls under strace, for 45 s, after which 86 % had been repacked; one run each.
`write_bytes` in `/proc` was no use: it counts a whole large folio for each write, and gave 60 to 117 kB an append.

| | plain | primed |
|---|--:|--:|
| stores write for an append, with packs and witnesses: 25,000 a second in batches of 256 | 3.89 kB | **1.57 kB** |
| the same, 12,000 single appends a second. Padding of short batches is about a quarter | 5.26 kB | 2.35 kB |
| 15,000 single appends a second, on a disk, three runs each, µs: gateway | 54, 59, 49 | 60, 57, 54 |
| stores | 43, 44, 43 | 38, 38, 39 |
| repacker | 13.7, 14.5, 12.2 | 14.3, 13.6, 13.2 |
| all servers | 201, 204, 195 | 205, 201, 201 |
| a read's first byte, median in ms | 12.3, 14.7, 8.7 | 12.5, 12.4, 9.2 |
| ingest, 150,000 records a second, where "plain" has zstd: gateway, µs a record | 5.5, 5.5, 5.6 | 4.7, 3.9, 4.4 |
| 4,000 records of 4 to 16 KiB a second, one run: most stored; all servers | 2,043 MB; 736 µs | 572 MB; 721 µs |

In the second row, the primed run fell behind under strace, with a median of 0.5 s. Its batches were longer for that, and it repacked all of its bytes.

## The codec

Records of about 1 KiB, in whole lines, shuffled. The first 80 KiB train the primer, and the others are measured. Stored bytes include the header of 19,
and the records that stay plain. Times are for 1 KiB, the best of 15 passes; zstd's are of one pass, and have no check.

| text | stored of 1,024 | primer | encode and check, µs | decode, µs | zstd: stored; µs |
|---|--:|--:|--:|--:|--:|
| the benchmark's, 200 B to 8 KiB | 236 | 853 | 3.3 | 0.8 | 478; 10 |
| apt's terminal | 269 | 1,075 | 3.3 | 0.8 | 341; 19 |
| dpkg | 202 | 1,528 | 3.4 | 0.7 | 247; 18 |
| `ffmpeg -v trace` | 142 | 621 | 2.1 | 0.5 | 254; 10 |
| `git log --stat` | 309 | 1,893 | 4.2 | 1.0 | 445; 14 |
| `go build -n` | 214 | 1,878 | 3.2 | 0.7 | 350; 13 |
| `go test -json` | 155 | 723 | 2.4 | 0.6 | 269; 10 |
| a JVM's debug log | 181 | 1,795 | 2.9 | 0.6 | 333; 18 |
| etcd raft's trace, in JSON | 106 | 1,901 | 2.2 | 0.5 | 315; 14 |
| strace | 209 | 1,167 | 3.2 | 0.7 | 437; 19 |
| made-up JSON with three random ids a line | 410 | 377 | 5.1 | 1.1 | 502; 17 |
| Quarry's manual | 533 | 2,586 | 6.1 | 1.5 | 613; 13 |
| random bytes | 1,024 | none | 0 | 0 | 1,024 |

Records of about 300 bytes keep 16 to 44 % of these logs. Those of 8 KiB keep about what zstd does, at a third of its time.
Random bytes get no primer, and cost 1 ms of training in 10 s. A random record of a key that has a primer costs 0.5 µs a KiB.
Training takes 2 to 4 ms. With 256 owners at most, each once in 10 s, that is at most a tenth of a core, and 50 MB.

## Each change by itself

| change | gain |
|---|---|
| Four streams of codes, decoded side by side; copies of 16 bytes, as Go calls `memmove` for longer arrays that may overlap | decoding 2.0 → 0.85 µs, for 8 bytes more. A record is decoded three times: checked, read and repacked |
| One window for sample and record, and both candidates compared without a branch | within the noise: encoding stayed at about 2.5 µs. A third of it is the search for the next match, and a fifth the codes |
| A sample of the commonest pieces, and not the records' beginnings | the benchmark's 295 → 236 bytes, and its records of 300 bytes 375 → 321. Long samples of real logs: from 12 % worse to 4 % better |
| Five sizes of sample are tried | a sample of 2 KiB has most of the gain of 16 KiB (241 against 211 bytes, before the header), at a quarter of the primer |
| The chunk's record lies in the write's own memory | about 500 bytes and one allocation an append → 70 bytes. A read's blocks are pooled too |
| A batch is sorted in its slab by shard and file | a prototype's stores made 0.85 file reads an append and not 1.19; CPU within the noise |

The floor for decoding is about 0.3 µs: 450 symbols of seven instructions each. What remains would need assembly, or `GOAMD64=v3` for its shifts.
The codec with one stream is in the history, as "Add a codec for records that share a primer". It stores 3 % less.

## What lost

The first three were measured in a prototype, on records of the benchmark.

| option | why |
|---|---|
| zstd with a dictionary | 224 bytes, but 20 µs to encode |
| S2 with a dictionary | 338 bytes, and 5.4 µs |
| Shared zstd blocks of 16 KiB | The same bytes, but a repack decodes 14 to 29 µs for each record, and holds would have to count shares |
| Compressing in the batch's goroutine | Not built: each of 750 writes would wait 2.5 ms for the others |
| Primers only at a slab's start | Not built: a new primer would need a new slab, and each slab all keys' primers |

## Traps

- **What a read fetches.** Each record of a slow log can have another primer. So a record is primed only if it and its primer take at most four times its length.
  That is why primers are small, and why lines of under 130 to 200 bytes stay plain.
- **A repack can need more room than was staged.** A file of one record of 500 bytes is packed plain. Before stores reserved that growth, a disk of 4 MB
  took records whose repack needed 5.9 MB. A store that restarts still forgets the growth, and reserves only what is stored.
- **A hedged write** needs its primer in the new slab, and another offset in each record. So MACs belong to an attempt, and are computed again if an earlier one wins.
- **A lost primer** loses its records. Reads, `fsck` and the proof of a copy look at the record's header to find it, as the catalog knows nothing of it.
- **Stored lengths tell about the primer's text.** Hence one for each key and bucket. Someone who may read the layouts under one prefix, and can have
  that key log text of their choice there, could still test guesses of what the key has just written elsewhere in that bucket. So a limited key is now shown no stored length of staged bytes, nor their places, which would tell the same.
