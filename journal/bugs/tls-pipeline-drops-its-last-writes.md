# Over HTTPS, a pipeline's later writes were dropped for its earlier ones

**Found by** a tester of [the fix of the order of requests](slow-round-trips-blur-the-order.md), on real processes. That fix caused it, and it was never released.

**How it showed.** A client pipelined 60 puts of one name, and closed its half of the connection. In 25 of 40 rounds the file kept an older version.

**Cause.** Under TLS, all requests of a client that has left get one date. Turning it into a moment of the process takes two looks at the clock, and so was off by microseconds. A shard now compares
one gateway's moments exactly, so chance decided each tie.

**Fix.** The clock is read before and after. A request's beginning errs towards the past, and the time at which its sender was there towards the future, by less than a millisecond. If the looks are further apart, they are made again.

**Tests.** `TestRequestsOfOneMomentDoNotSupersedeEachOther`.

**Cost.** Two more looks at the clock for each request.
