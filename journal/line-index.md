# An index of lines

## The problem

On 6.2 GB and four cores, one trace id took 4 s, as every search decoded everything. The aims were 0.05 s for an id, 0.07 s for a service's newest 100 errors and
0.8 s for a field's value, at no more than a fifth more CPU for ingest and a quarter more stored bytes. All figures are from four cores of a Xeon with a load of 40 to 65 on 32, with the data in memory.

## Words or n-grams

People paste an id without `-w`. A filter of words cannot serve that, as the id may stand inside a longer word. Each filter below got the same room, 3 % of the text, for 256 KiB of JSON with a trace id in each line.
The figures are the share of bands that remain to be scanned for something absent. [line-index-rivals.patch](line-index-rivals.patch) has the test.

| keys | in a band | 32 hex digits | 16 | 12 | a whole word of 7 |
|---|--:|--:|--:|--:|--:|
| words | 5,016 | 100 % | 100 % | 100 % | 0.25 % |
| 8-grams, one in 8 by their hash | 8,379 | 4.0 % | 31 % | 52 % | 100 % |
| one in 4 | 16,653 | 0.29 % | 13 % | 31 % | 100 % |
| one in 2 | 33,380 | 0.017 % | 4.5 % | 18 % | 100 % |
| **short words whole, and minimizers of long ones** | | 0.007 % | 4.2 % | 12 % | 0.82 % |

Sampling by hash leaves some ids with no key at all, and spends most keys on grams that straddle a value's edge. Minimizers give each 12 characters a key, and cost work only in long words.
The mixture loses to grams on text without long words, such as `user_4711` without `-w`, and on scripts other than Latin. Cutting words at fixed offsets was not built: a search would have to try all eight phases.

A span id of 16 digits has one to three keys of three bits each, so one search in nine took about a second. A fourth bit would help, but the index is near its quarter.

## A probe reads little

The least that a read could authenticate was a frame of 64 KiB, by its MAC. So the index seals each page with AES-GCM under a key of its own in the chunk's record, and a probe fetches bare ranges from one store.
One page has a key's cell for all bands. A probe is the table and up to five pages, about 12 KB of an index of 280 KB, in one request. If that fails, it reads the frames as any reader does, and if that fails too, the chunk is scanned.

| one absent trace id in 6.3 GB, median of 41 | ms |
|---|--:|
| no index (one run) | 3,800 |
| up to eight keys, and four files opened at first | 55 |
| five keys, and 32 files | 44, 43 |

The last two changes were not timed apart. At 1.5 GB the second row took 22 ms, so the time grows more slowly than the data up to here. Ten times 6 GB was not run.

## What 30 TB costs

This is arithmetic, and no run. A probe took 48 µs of the gateway's CPU for each chunk, with the files' lookups. 30 TB are 4 million chunks of 7.5 MB, or up to 14 million if they stay at 2 MiB.

| | 4 million chunks |
|---|---|
| gateways | 200 CPU seconds, and 48 GB from the stores |
| hard disks | one seek for each chunk, if the disk's read-ahead covers the rising ranges of one request: 100 s on 400 disks of 100 a second, and six times that if it does not |
| false bands | 0.007 % of the text: 2 GB |

So a day's search is minutes, where a scan takes 20 CPU hours. To make it seconds takes a filter above the chunks, for each file or hour, which would have to follow overwrites. It was not built.

## Lines that cross chunks

An index depends only on its chunk, so that nothing can outdate it. Then each chunk's first and last line may go on elsewhere, and to read those would cost two blocks a chunk, ten times the probe.
So the table keeps both ends, up to 4 KiB each, and a search joins them. A repack also ends its chunks and blocks with a line where it can. A band is then one block, and the metadata alone can rule a chunk out by its times.

The Kelvin sign and the long s match `k` and `s` where case is ignored. A band that has one is always scanned, which is simpler than folding them.

## What it costs

Building takes 4.7 ms a MB. Two fifths of that find the words, and as much reads each line as ingest does, for its time. A laxer reader would be quicker, but `--by event` would then have two meanings.

| CPU of all roles for ingest and repack, ms a MB, alternating at 1 GB | | | |
|---|--:|--:|--:|
| `index: false` | 39.8 | 36.8 | 35.6 |
| indexed | 40.3 | 40.8 | 40.3 |

The stores held 4.1 GiB in three copies for 1.13 GiB of compressed text, so the index added about 21 %. It is cut to a quarter where it would take more.

## The newest lines

They go by their own times, as an hour that is shipped late is not the newest. The price is that nothing without an index can be left out, since any line may have any time.
In 1.5 GB, a service's newest 100 errors took 94 ms without indexes and 26 with them. With them they took 27 ms in 6.3 GB.

## Sharing a search

A client could send one request to each gateway, but curl and the console would gain nothing, and one large file could not be divided. So the gateway sends extents to its peers, which keep no state.
With three gateways on one core each, a scan of 1 GB took 0.75, 0.88 and 0.89 s, against 1.89, 1.92 and 2.07 s alone. With one of them paused it took 5.8 s, which is the timeout. The gain of shared probes was not measured.
