# When very many files expire

**The problem.** A shard removed 160 to 350 expired files a second. A listing behind four million of them got 503 after a minute, and its retry began anew. `du` of five million files took 82 s.

One cluster of four shards in memory, with 300,000 files of 64 bytes that expire together, beside one client's appends. The old and the new program ran side by side, once, on a busy machine.

| | before | after |
|---|--:|--:|
| files removed in a second, in each shard | 348 | 1,716 |
| the appends' p99 before the expiry, and during it | 12.0 and 13.4 ms | 12.1 and 19.0 ms |
| a page behind all the expired names | 1.38 s | 0.19 s, empty and with a cursor |
| `du` of the bucket | 5.3 s | 0.33 s |

It was not measured beside a full load of appends, nor with millions of files.

**Expiry.** A sweep takes 16 files, and is followed by a pause of up to 100 ms. Larger sweeps would also have made the largest commit, of 32 sweeps, eight times as long.
So the reclaimer sends eight sweeps in a commit while 128 files are due, and the bound stays.

**Listings.** The first attempt counted the dead names that the gateway looks up, and never ended a page: a shard steps over most of them itself, and returns nothing. Both are counted now.
A limit in seconds would have made short pages during any fault.

A page cannot end within a folded prefix, because `after` skips the whole of that. A page with a limit of 1 is never empty, as programs ask with it whether there is any file, and would take an empty one for a no.
A search walks its prefix with full pages too.

**`du`.** The cluster's count is seconds old, and counts a linked file once. So small buckets are still listed, where a script would notice.
