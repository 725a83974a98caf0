# Listings and long queries

## The problem

200 clients that listed with `limit=10000` nearly stopped the reads of others, and made the meta nodes swell. The first guess was that each
shard was asked for a whole page. That was wrong for plain listings: each was asked for twice its share, plus eight. Measuring showed three other causes.

- Listings shared the gateway's queue with lookups, and each weighed as much as one lookup. So a batch held up to 64 pages, and a read waited behind four such batches.
- A meta node answered any number of batches at once.
- With a delimiter, a large folder has names in every shard. Each shard looked up a file for each folder, and as the gateway asked only for
  small shares and threw away what lay beyond the slowest shard, a page of 1,000 folders took dozens of rounds over all shards.

## What was tried

One machine with 32 busy cores, `quarry up` with 305,000 files: 1,000 folders of 300 and 5,000 folders of one. One client asked for the same
page for three seconds. The figures are the CPU time of all meta nodes for one page, in ms, less what they use when idle. Each is from one run.

| page | 16 shards: before | first try | chosen | 256 shards: before | first try | chosen |
|---|---|---|---|---|---|---|
| 100 files | 8 | 6 | 6 | 39 | 50 | 37 |
| 1,000 files | 24 | 16 | 17 | 48 | 66 | 49 |
| 10,000 files | 170 | 91 | 104 | 200 | 156 | 144 |
| 1,000 large folders (S3) | 323 | 94 | 85 | 5,882 | 528 | 509 |
| 1,000 folders of one file (S3) | 25 | 119 | 15 | 71 | 209 | 54 |

Both keep a cursor for each shard, and ask again only the shards that may have more before the page's end.

The first try asked for one standard deviation over the mean share, and never had a shard look up a file for a folder. The gateway confirmed each
folder with a query of its own. That made two cases worse than before, because a query costs about 150 µs, as much as a dozen names. So the chosen one asks for
two deviations, and lets the shards confirm folders in the first round, which is small. Later rounds only seek, with one iterator.

Two costs remain, as names are spread by a hash: one query in every shard, and one seek for each folder in each shard that has a name in it. An index of
folders would remove the second, but would make the creation of a file a transaction between shards. It was not tried.

## Keeping long queries apart

Listings got a queue of their own at the gateway. On the meta node, long queries take turns under a `flow.Limit`, whose keys are the kinds of
work. Whether a look at a file is long cannot be known before it is made, so it is first tried as a lookup, and deferred beyond 16 KiB of extents. That costs
a scattered read one more round trip. Taking a long query's turn in the middle of a batch would have saved it, but made 63 other lookups wait.

200 clients listed with `limit=10000` for 10 s, while one with another key read and appended, one request after another:

| | 16 shards: before | after | 256 shards: before | after |
|---|---|---|---|---|
| the other key's requests | 54 | 1,174 | 22 | 1,192 |
| their p99 | 726 ms | 22 ms | 1,604 ms | 52 ms |
| growth of the largest meta node's peak memory | 529 MiB | 0 | 420 MiB | 36 MiB |
| listings answered | 2,993 | 810 | 1,274 | 1,457 |

The peaks were those left by loading the files, so a growth of 0 means only that the listings stayed below that. The flood itself gets less done
at 16 shards, where it is held to one query a shard at a time. These runs had no limit on listings at the gateway, which took 1.2 to 2.4 GiB both before and after.

Reading every query for its bounds found four more things. A page of a layout had no bound in bytes, though an extent of a compressed chunk can have a kilobyte.
The chores went through all holds that could not be released yet. The view of a long layout cached the holds of all its pages. And each follower of a file
that stopped waiting went through the list of all the others.

## `quarry ls` among a million names

1,000 folders of 1,000 files, in 64 shards on four cores. The HTTP API took 0.16 to 0.20 s for the page, and both APIs took 0.24 to 1.1 s while all million files were being repacked.
But `quarry ls` took 17.8 s: the Go client folded the keys itself, and fetched a page of 1,000 files for each folder. It now sends the delimiter, and takes 0.1 s.
