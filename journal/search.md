# Searching without an index

## The problem

Finding a line meant downloading every log that might have it. The aims, for one gateway on 32 cores and 20 GB of repacked logs, were 8 GB/s
for a rare literal and 2 GB/s for `(?i)error|timeout`. That is 250 and 63 MB for each CPU second, if nothing is serial.

All figures below are from two cores of a Xeon that the whole cluster shared, with 600 MB of the benchmark's text in memory. The machine's load
was 50 to 250 on 32 cores, so only CPU times mean much, and they vary by a tenth.

## The roofline

Every byte must be fetched, verified and decompressed. In a profile of a search for a rare literal that was 80 % of the gateway's 2.1 ms for each MB:
zstd 50 %, the blocks' MACs 10 %, and the rest copies, TLS and system calls. So no matcher can pass 600 MB a CPU second, or 19 GB/s on 32 such cores.
An index could, but it would cost every append and every repack.

## The matcher

MB/s on one core, from `BenchmarkLines` in `gateway/search/match`:

| pattern | `regexp` on each line | with the literals | only the DFA | both |
|---|---|---|---|---|
| `trace=c0ffe` | 633 | 2,658 | 374 | 2,773 |
| `(?i)error\|timeout` | 17 | 753 | 420 | 785 |
| `service=billing .*took_ms=50\d$` | 286 | 438 | 412 | 1,610 |
| `\d{5}\s\w+=\d$` | 29 | 27 | 427 | 387 |

- **Literals.** Each is found by its rarest byte, with `bytes.IndexByte`, which has the standard library's SIMD. Rarity is sampled from each window.
  Where the literals are all that the pattern says, nothing else runs. `(?i)s` also matches `ſ`, and `(?i)k` the Kelvin sign, so those are further literals.
- **The DFA.** The first guess was that literals would do. But the last pattern then took 26 CPU seconds, against 3.5 in `rg -z`. With a DFA it takes 2.8,
  and the third pattern fell from 2.7 to 1.5. It is built whole before the search, so segments share it without a lock. If it grows too large, `regexp` decides.
  A lazy DFA would serve more patterns, but needs a cache for each goroutine. It was not built.
- **Libraries.** RE2 and Hyperscan need cgo. No library for Aho-Corasick was measured: it does one look-up a byte, as the DFA does, which takes over beyond 16 literals.

The gateway's CPU seconds for the 600 MB, beside one run of `rg -z` with its `zstd` processes:

| | rare | `(?i)error\|timeout` | `service=…` | `\d{5}…` |
|---|---|---|---|---|
| Quarry | 1.24 to 1.41 | 2.3 to 2.6 | 1.5 | 2.8 to 2.9 |
| `rg -z` | 1.55 | 2.3 | 1.8 | 3.5 |

## Parallel, and in order

A file is cut into segments of 8 MiB. Each owns the lines that begin in it, and reads on until its last one ends. That decompresses one block twice at each edge.
Joining the pieces of lines in one goroutine would save that, but very long lines and gzip files would each need a path of their own.
A segment pauses when it holds 2 MiB of matches, so a slow client costs bounded memory.

At first one goroutine encoded all records. Its CPU seconds for the 600 MB bound the whole search:

| | before | with encoding in the segments |
|---|---|---|
| one line of eight matches | 0.26, so at most 2.3 GB/s | 0.08 |
| five of eight | 1.3 | 0.38 |

The second row also has segments that shrink while they come back full, since a paused segment goes on only in its turn. That was not measured by itself.
The total CPU rose by up to a tenth.

## Beside appends

At first only matching counted against the limit of cores, since reading seemed to be waiting. But reading decompresses, and a few writes hardly throttle it.
Now a segment keeps its core while it reads, if the gateway is taking any small writes. With 300 appends a second for 10 s, on the same two cores:

| | append p50, ms | p99 | search, MB/s |
|---|---|---|---|
| no search | 2.3 | 5.6 | |
| only matching takes a core (one run) | 30 | 92 | 519 |
| reading too (two runs) | 13, 14 | 35, 43 | 395, 371 |

The rest that a core takes beside many writes was not measured by itself, as two cores cannot carry that many.

## Many small files

20,000 files of 4 KB took 5 s, and 0.39 ms of CPU each: about 0.18 in the meta nodes, 0.15 in the gateway and 0.06 in the stores. The gateway's profile is flat.
Layouts in the listing, and one request to a store for many files, would save most of it. Both change the protocol, and were not tried.

## Time

A repack stamps its range with the newest time in it, so an extent's time is only an upper bound. That gives a start. For an end, the first idea was to stop
behind the first run of extents that are later than `until`. It is wrong: a second repack can take the newer half of that run, and the half that stays then has a time
which came from bytes behind it. Only a file's creation, and a staged extent of a file that was never rewritten, give a lower bound.

## Cursors and failures

A cursor has the file's id, rewrite version and size. While the first two stay, the file has only grown, so the next page reads the same version, with no state in any gateway.
A failure could have ended the answer with `next`, but a simple client would then loop for ever on a lost file. So it has a record of its own.
The heartbeat is a space, because an empty line or a new kind of record would break readers that know only the three kinds.

## Following a prefix

A follow already stays with its file through a rename. A stream of a prefix's changes would need every shard to keep one. The client lists the prefix instead,
and listings gained the file's id, so that a rotated file is recognized without a request for each name.

## On 32 cores

d166aaf3, with 22 cores for the cluster, 40 files of 500 MB and the stores in memory. The first run had a busy host.

| | three runs |
|---|---|
| a rare literal: MB/s; MB a CPU second | 7,553, 7,893, 7,817; 386, 405, 404 |
| `(?i)error\|timeout`: the same | 4,593, 4,748, 4,664; 251, 266, 262 |
| `rg -z` on 22 cores, seconds for each pattern | 3.98, 3.44, 3.17; 6.45, 5.40, 4.90 |
| 680912a6, 25,000 appends a second for 15 s beside searches: p50; p99 in ms | 18.8, 15.8, 15.2; 43, 30, 29 |

The rare literal misses 8 GB/s by 2 %. It keeps 19 of the 22 cores busy, so only less CPU for each byte would help. The run beside appends is too short to show that the backlog stays flat.

## Half a character

`TestLinesAgreeWithRegexp` once drew `^\x{d800}` and a line that began with U+FFFD. Package regexp matches that, as it writes the surrogate into its literal prefix as U+FFFD, and the DFA does not.
Both engines serve searches, so a pattern with a surrogate in a literal is now refused. The test is unchanged.
