# The gateway's collections

**The problem.** At 72,000 appends a second, a second's p99 is about 27 ms, and 40 to 75 if the gateway collects in it. **They now come about half as often, but hurt as much. The aim of 45 µs an append is still missed.**

## Why a collection stops all requests

With 9,000 connections, marking takes 120 to 200 ms of CPU, and stacks are over half of that. `GODEBUG=gctrace=1` shows two thirds of it as assists, though only 2 to 5 MB are allocated meanwhile.
The likely reason is that Go asks a fixed least amount of marking of each goroutine that allocates. With a goroutine for each request, all then wait until the marking is done. So allocating less makes
collections rarer, but only allocating nothing would make them harmless.

## What was done

- A plain write, the room for its command and its URL are used again. At 12,000 appends a second without reads, that went from 4,430 bytes an append to 3,030. The CPU did not measurably change (68 and 66 µs).
- The pacer leaves room for 6 s of garbage, and not 3. The limit of 1.5 GiB stays, and now binds first.

The two were not timed apart. These are single runs of 27 s at 72,000 a second on 32 quiet cores, after a short pause had opened more connections. The first 5 s are left out.

| | collections apart, s | marking, ms | a second's p99: median; the worst, ms |
|---|---|---|---|
| 34f6e228 | 2.5 | 17, 20 | 28; 50 |
| **now** | 4.5 | 21 | 28; 78 |
| and [all threads when one is due](all-threads-for-a-collection.patch) | 4.7 | 21, 23 | 27; 61 |

So these runs show no gain in the p99. The later two also compress short records, which took the gateway from 77 µs to about 92. More threads did not shorten the marking, and were left out.

## Next

- A gateway that is behind has up to 1 GB live, mostly the windows of reads, and collects twice a second. A limit of 1.75 GiB would help. It was not tried under `bench attacks`, whose bound is 2 GiB.
- The largest allocations left are the decoded reply, `files.Request`, the head's text and the turn.

## Ingest and the other ways in

Neither was changed. Both were timed on 32 cores while the host withheld one or two.

At a million records a second, a pace of 7 ms took 11 µs a record, against 12 with 4 ms. The median rose from 28 ms to 31, and the p99 was 62 against 61, in one run each. That would not reach 35 MB a CPU second either.
In the gateway, compressing is 36 % of the profile, its check 10 and decoding 27.

| `scripts/ways-in.sh` with 8,000 requests, seconds | 0742b95 | now |
|---|---|---|
| appends by HTTPS | 2.30, 2.16, 1.85 | 2.73, 2.16, 2.44 |
| S3 appends | 2.96, 3.36, 1.85 | 2.68, 2.65, 2.42 |
| S3 puts | 2.77, 2.52, 1.82 | 2.81, 2.87, 2.13 |
| S3 gets | 1.68, 1.43, 1.29 | 1.68, 1.47, 1.34 |

By the means, HTTPS appends are 16 % slower, S3 puts 10 % slower and S3 appends 5 % quicker. All the ranges overlap, so a gap is neither shown nor ruled out, and no cause was found.
