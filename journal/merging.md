# How eagerly to merge

**The policy** (`internal/repack/plan.go`). A piece of 2 MiB is final, and a run of small pieces that reaches 2 MiB, or
lies before a final one, becomes one. The question is the tail of a growing file. Each pass makes one piece of what was
newly staged, and leaves older pieces alone until there are more than 20. Then it merges from the oldest piece that is
at most a quarter of all that follows it, so a rewrite multiplies that piece's size by five or more.

**The other sides.**

- *Eager:* every pass makes one piece of the whole tail (`2e0b912`, removed in `fcd098e`).
- *Lazy:* packed pieces stay apart until together they make 2 MiB (`033eb82`, removed in `182b51e`).

**Twenty minutes,** about 40 passes: log text with a mean of 1 KiB, by Zipf. One run each, side by side.

    scripts/bench.sh aging --duration 20m --rate 300 --files 500

| | eager | tiers | lazy |
|---|---|---|---|
| bytes rewritten per byte | 10.1 | 2.0 | 1.7 |
| pieces a file | 1.2 | 10.4 | 24.4 |
| most pieces beyond one a MiB (32 allowed) | 1 | 20 | 39 |
| whole read, median, ms | 2.3 | 2.3 | 3.2 |
| peak on the stores, MB | 1,658 | 1,325 | 1,270 |

**Three runs each, in turn,** with `RepackDelay` cut to one second so that about 60 passes fit into a short run.

    scripts/bench.sh aging --duration 70s --rate 1000 --files 100

| | eager | tiers | lazy |
|---|---|---|---|
| bytes rewritten per byte | 17.0, 17.1, 17.1 | 2.2, 2.2, 2.2 | 1.6, 1.5, 1.6 |
| pieces a file | 1.1, 1.1, 1.1 | 10.2, 9.2, 9.3 | 35.8, 36.9, 32.2 |
| most pieces beyond one a MiB (32 allowed) | 1, 1, 1 | 20, 20, 20 | 60, 59, 60 |
| whole read, median, ms | 2.6, 2.5, 2.2 | 2.6, 2.4, 2.3 | 2.6, 2.8, 2.2 |
| peak on the stores, MB | 2439, 2367, 2256 | 381, 380, 357 | 316, 326, 332 |

No run had a wrong answer. The 32 cores were shared with other work (load average 24 to 72), which blurs the read times.
The median file has about 200 kB and came from the page cache. Cold disks, where a piece is a seek, were not measured,
and would favour eager merging.

**Logs that grow to 1 GiB,** on the planner alone (`TestALogIsRewrittenAFewTimesAtMost`), in bytes rewritten per byte:

| written between passes | eager | tiers | lazy |
|---|---|---|---|
| 32 KiB | 32.5 | 2.9 | 2.0 |
| 100 KiB | 11.0 | 2.0 | 2.0 |
| 1 MiB | 1.5 | 1.5 | 1.5 |
| 20 MiB | 1.0 | 1.0 | 1.0 |

**Metadata.** An extent's key and record have about 65 bytes before compression. After the twenty minutes that makes
80, 680 and 1,580 bytes a file.

**Tiers stay.** They alone keep both bounds: at most three rewrites a byte, and at most 32 pieces plus one a MiB. Eager
merging rewrites five to eight times as much, for reads that were no faster here. Lazy merging saves a sixth to a third
of the rewriting, but a slow log gains a piece with every pass until it has 2 MiB.

**What tiers cost.** A file that is no longer written keeps its up to 20 small pieces, unless someone asks for a repack.
One last merge of such files would buy eager's metadata for at most one more rewrite of the tail. That was not tried.
