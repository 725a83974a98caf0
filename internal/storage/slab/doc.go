// Package slab is the format of slabs, and the engine that keeps copies of
// them on one disk.
//
// A slab is a run of chunks, and a chunk a run of frames, all full but the last:
//
//	payload length  u32, little endian, 1 to FramePayloadBytes
//	checksum        u32, CRC-32C of slab id, frame offset, length and payload
//	payload
//
// The checksum ties a frame to its place, so that zeros and misplaced bytes
// fail like rotten ones.
//
// # Erasure coding
//
// When a file's tier is set to cold, it is repacked into a striped slab. That is Reed-Solomon erasure coding over
// nine stores (6 data and 3 parity), or six (4+2). Each chunk is cut into equal fragments and gets its own parity.
// Each copy of the slab holds one fragment of every chunk, at the same offset:
//
//	copy 0 (data):    | a0 |    b0    |c0|        chunks a, b and c, of any files
//	...
//	copy 8 (parity):  | a8 |    b8    |c8|
//
// No parity spans two chunks, so removing a chunk cannot make any parity stale. A striped slab is therefore fenced,
// sealed, scrubbed and deleted exactly as any other. A read fetches just the data fragments that it needs, and
// decodes only if a store is down, slow or returns damaged bytes. To repair a fragment, the new store rebuilds it
// frame by frame from any six others (four in 4+2).
package slab
