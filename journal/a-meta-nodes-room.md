# A meta node's room for garbage, and a lead handed back too soon

## The collector

In the production shape at 70,000 appends a second, the five meta nodes made 2,298 collections in a run of 45 s and its cleaning up, where three nodes make about 150. They ended at 13 cores, and the load 5 s behind. Two causes met.

- **The limit counts more than the heap.** With a limit of 960 MiB the heap's goal was 850 to 880, since the runtime's tables and the gaps between objects count too. The limit rose only from 832 MiB of live memory on,
  so near there about 30 MiB were left. It now goes by all that is in use.
- **Each group kept 8 MiB of its log.** That is 136 MiB with 16 shards, and 520 with 64. It was the largest part of a heap profile. All groups now share 128 MiB by their traffic, with 1 to 8 each.
  The price: with 64 shards a follower needs a snapshot after as short an absence as with 16.

The two were not timed apart.

A gateway at 100,000 a second collected every 0.65 s, for 22 to 31 ms, much of it for stacks. With over 1,000 goroutines its headroom is now three seconds of allocation, within its limit of 1.5 GiB. That was not timed alone either.

## A node that comes back

At 70,000 a second a frozen meta node paused its shards for 0.63 s. When it woke 15 s later they paused again, for 0.91 s, and a leader's longest run of applying took 169 ms. A follower counted as caught up once entries flowed to it,
and so was handed its shards before it had applied what it had missed. A host that is found 256 entries behind in any group now says that it is slow, until a second after it has applied them.
