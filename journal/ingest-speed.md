# What an ingested record costs

**The aim:** a million NDJSON records of 300 bytes a second, 500 a request, settled, at 35 MB for each CPU second of all roles, or 60 if compressing before staging wins.
Those are 8.6 and 5 µs a record.

Unless it says otherwise, a figure is from one run on four cores of a Xeon whose other cores were overloaded. Latencies there say little, and CPU varies by a fifth.

## The roofline

| for each record, in one thread | MB/s | µs |
|---|---|---|
| checking the JSON, routing, copying | 300 | 1.0 |
| SHA-256 of the body, to recognize a retry | 1,330 | 0.2 |
| the repacker's zstd; its check | 207; 1,080 | 1.7 |
| with compression before staging: zstd of 30 kB; its check; the repacker's decoding | 256; 1,140; 1,140 | 1.7 |

So 2.9 µs are spent before a byte has moved, or 4.6 with compression. 60 MB a CPU second is out of reach while zstd runs twice.
The benchmark's records compress 6.1 times in blocks of 30 kB, and 6.6 times in the repacker's. So the disk takes 3.5 bytes for each byte without compression before staging,
which is 1 GB/s at the aim, and 0.95 with it. [It sustains about half a GB/s](large-records-and-the-disk.md).

The first version took 24 µs at 80,000 records a second: gateway 5.4, meta 9.7, stores 6.2, repacker 2.9. The guess had been that bytes dominate. Rounds of Raft did.

## A JSON reader of our own

`jsontext` took a third of the gateway's CPU, much of it for its state machine around each name. The reader that replaced it has 200 lines, and is fuzzed against `encoding/json`.
Strings are read and written eight bytes at a time. By itself this took the gateway from 5.4 to 4.5 µs. Other libraries were not measured.

| `BenchmarkDecode`, MB/s of records as NDJSON | NDJSON | bulk | OTLP | its JSON | Loki | its JSON |
|---|---|---|---|---|---|---|
| before | 132, 137 | 104, 112 | 127, 134 | 35, 37 | 165, 172 | 113, 115 |
| after | 300, 307 | 229, 237 | 179, 185 | 62, 69 | 214, 253 | 133, 159 |

## Sharing rounds

Each request made two rounds to the shards by itself, one for its note and one for its appends. Now ingest has a batcher of its own, with a pace, and notes ride on its rounds.
At 80,000 a second that took meta and stores from 17.2 to 14.1 µs. The pace of 8 ms by itself, at 180,000 a second on tmpfs: from 6.6 and 6.1 µs to 4.1 and 5.7.

But at a million a second, below, the median was 46 ms with half of the cores idle. A note waited for the pace and for its batch's stores, and then its appends did again.
So notes now leave with the next commits of any batch, and the pace is 4 ms. The two were not measured apart.

## Compressing before staging

A chunk of any kind may have blocks, so this needed no new format. On 32 quiet cores of an EPYC, with `bench ingest --rate 1000000 --duration 25s`, three alternating runs and the pace of 8 ms:

| | records a second | failed | p99, ms | MB a CPU second |
|---|---|---|---|---|
| plain | 684,000, 792,000, 700,000 | 16 to 22 % | 4,400, 4,500, 4,700 | 18.9, 25.2, 28.6 |
| **compressed** | 993,000, 1,002,000, 1,001,000 | none | 74, 76, 76 | 29.5, 28.9, 31.4 |

That is gateway 4.4 µs, meta 2.0, stores 1.4 and repacker 2.4. Where no disk limits, at 180,000 a second on tmpfs, it is a draw: the gateway takes 1.2 to 1.8 µs more, and the stores 1.1 to 1.6 less.

Not built:

- **The repacker could keep the staged frames** and save 1.4 µs. Hot logs would be 9 % larger for good, with eight times as many blocks in the metadata.
- **S2 in place of zstd** ran at 756 MB/s for a ratio of 3.9. It would save about 1 µs, for 1.2 bytes of disk a byte, and needs a second codec in the chunk's record. It is the next thing to try.

## The other protocols

At 90,000 records a second on tmpfs, all roles took 18.7 µs a record through `_bulk`, 20.4 through Loki's protobuf and 20.8 through OTLP's. The gateway took 5.6, 5.9 and 6.4.

## The pace, and all protocols, on 32 cores

Three runs each, and no record failed. The first two rows ran alternately, for 25 s. The others ran for 15 s on a busier host.

| | p50, ms | p99, ms | MB a CPU second |
|---|---|---|---|
| a million a second, pace of 4 ms | 38, 35, 37 | 76, 62, 76 | 25.0, 26.2, 25.5 |
| the same, pace of 2 ms | 38, 31, 33 | 135, 63, 57 | 21.5, 24.6, 24.5 |
| 500,000: NDJSON | 41, 28, 30 | 139, 52, 197 | 17.8, 19.9, 19.6 |
| OTLP | 41, 35, 48 | 102, 67, 108 | 15.6, 17.4, 16.9 |
| Loki | 33, 34, 34 | 57, 57, 62 | 18.2, 17.8, 17.9 |
| `_bulk` | 32, 34, 30 | 64, 70, 56 | 18.5, 18.0, 19.2 |

No pace brings the p99 under 50 ms, and each halving costs CPU.

## Storing while the note commits

A request made two commits in a row. And since leaders check the time during the stores' write, a batch took its notes along before that write, so a note waited for the stores again.
Now a batch takes the notes after its write, and a request's bytes go to the stores while its note is under way. A gate keeps them from committing before the note has.
If the note names an earlier attempt's routing, the bytes are garbage and the request starts over, so a retry may be staged twice.

These are simulated times, for 2,000 requests a second of one line, with 6 ms added to each write to a store and 3 to each commit. The two changes were not measured apart.

| p50 and p99, ms | without a note | with one |
|---|---|---|
| before | 17.4, 20.1 | 33.1, 39.7 |
| **after** | 17.4, 20.1 | 17.0, 21.1 |
| after, with a pace of 6 ms | 18.3, 22.1 | 20.3, 25.4 |

So a note now adds next to no time. It saves no CPU. In a profile at 100,000 records a second, zstd and its check were 44 % of the gateway's 4.4 µs a record,
decoding 18 % and SHA-256 7 %. The codec was 80 % of the repacker's 1.9 µs. So 35 MB a CPU second takes a longer pace together with one of the two things under "Not built".
