# Slow clients

A read reserved 5 MiB for its whole life, and a long upload 48 MiB. So 204 stalled readers, or 16 slow uploads, gave all
others of their kind 429. The memory was held while waiting for a client, which has no bound.

**Reads** now own one window of 256 KiB, and borrow windows of 1 MiB to read ahead, from a pool that nobody depends on.
A reader that took over 2 s for a window borrows none. One that stalls outright keeps what it has: taking it back
would need a timer for each write. With a pool of 512 MiB, 400 stalled readers made a gateway of 1,226 MiB, the
collector's headroom included, so the pool was halved: 754 MiB.

**Uploads** could have used smaller chunks under pressure. That was rejected on paper: such a file has many small pieces
and must be repacked, a slow one opens a slab for each, and the largest upload would depend on the load. Instead a
chunk gathers in a temporary file when there is no memory or the client is slow, and is in memory only while the stores take
it. 400 stalled uploads made a gateway of 239 MiB.

An upload of unknown length also kept 1 MiB of the small writes' memory until it ended, so 256 of them would have
stopped all appends. It now gives that back, and takes none once half is in use.
