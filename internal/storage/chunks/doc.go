// Package chunks moves bytes to and from the stores, for gateways and repackers
// alike. It writes three fsynced copies and reads any one, or does the like with erasure-coded
// stripes. Hedged writes and hedged reads go around a store that is slow, dead or wrong.
//
// # Hedged writes
//
//   - A store is late. A busy gateway keeps standby slabs open on other stores. If one copy of a batch is later than
//     the first by as long as a write usually takes, the batch goes to a standby too, and whichever slab first has
//     all three copies is used. This is a hedged write. The other slab stands by once it has caught up. The gateway
//     waits up to 16 times as long where hedges seldom win, as on a shared disk. It shuns a store for a minute that
//     keeps writes waiting for over 1 % of the time. Neither puts two copies into one rack or zone. So they cannot go
//     around a store that is alone in one of three racks.
//   - A store is slow or down. If a store fails, or takes longer than 40 ms (more for a large batch, and up to 250 ms
//     if all stores seem slow), any write is hedged, to a new slab if need be. The abandoned slab needs no recovery
//     protocol: it had a single writer, so its copies are equal up to the last acknowledged chunk, and no commit
//     names anything beyond that.
//   - The links are full. Large writes and reads then take turns, and are neither hedged nor timed out for the
//     time that their bytes need (health.Link).
//
// # Reads
//
// The gateway asks a slab's first copy first. The other two stores drop the slab from their page cache, which triples
// what the cluster can cache. (Staging slabs stay cached on all three.) Large reads could take all of a gateway's
// cores, so reads of over 64 KiB share a rate limit that tightens as the gateway's small writes increase. That delays
// a first byte by at most 150 ms.
package chunks
