// Package balance chooses a gateway for each request, as a load balancer would: the one
// where it is likely to wait least, going by requests in flight and by latency. Each gateway has
// a circuit breaker. Package client uses it, and so may a program that brings its own HTTP client.
//
// Requests that are under way together spread over the gateways. Requests that come one
// after another stay with one, which differs from one Balancer to the next. In a cluster of
// several cells, writes do both among the gateways of their name's cell: see [Balancer.PickFor].
//
// # How package client uses it
//
//   - In a cluster of several cells, a write goes to a gateway of its name's cell, unless those have failed, are
//     slow, or have over 1.3 times as many requests in flight as the others. Clients divide the gateways by the order
//     of their URLs, so give all the same list. A client learns the cells in the background after 64 writes, and
//     again every 30 s. It splits a batch by cell if that has at least 16 appends for each. Reads go anywhere.
//   - New connections are spaced out: after a burst, 1,000 a second at most, and fewer while handshakes are slow. A
//     request takes whichever connection is free first, and up to 4,096 are kept for each gateway.
//   - A slow gateway gets almost nothing. One request in 64 goes to each gateway in turn, so that the client notices
//     when a slow one has recovered.
//   - A gateway that is frozen, out of reach or cut off from its cluster is left within half a second. When a request
//     has waited for 100 ms in which its gateway has served no other, the client asks that gateway and another for
//     /readyz, and a further one every 50 ms while none is ready. If only another is ready after 250 ms, the request
//     is made again there, with the same idempotency key. Where answers are slow, it waits four times as long as they
//     take, up to a second. If the first gateway is ready, or none is, it keeps the request, because whatever delays
//     that would delay another gateway too, and is asked again every 100 ms. A follower of a quiet file, Fsck and
//     Repack check every three seconds, and so move within about four. So does a request that has left two gateways
//     already, after its first check, or else a slow one would hop between starved gateways until it gave up.
//   - Some requests wait for StallTimeout (15 s) instead: bodies of over 4 MiB, which are costly to send again; a
//     recovery and the sync of rotations, which have no idempotency key; and all requests of a client that has only
//     one gateway or repeats nothing. A quiet follower, Fsck and Repack then ask for /healthz, and give up only if
//     that too stays unanswered for as long. A body can also be slow on its way, unseen in the buffers of a tunnel.
//     So the attempt after a stall waits three times as long, and so does each one after that, for as long as its
//     gateway answers /healthz. One answer for each attempt is enough, even a late one, because a tunnel may queue
//     that question behind the body. The longest wait is a further StallTimeout for each 128 KiB of the body, up to
//     64. RetryFor starts anew until that is reached.
//   - A gateway that failed or refused with 429 or 5xx is left out for a second, or ten times as long as its failure
//     took. That doubles with each further failure, up to two minutes. It then comes back once it passes /readyz.
//     While all gateways are left out, the client tries them in turn.
//   - So is a gateway at which a read, a follow or a search breaks off, so that it resumes at another. A proxy's 408
//     counts as a 5xx.
//   - So is a gateway whose certificate is not trusted, and the request goes to the next at once. It fails, without
//     further repeats, if none is trusted or the client repeats nothing.
package balance
