// Package rpc carries protobuf messages between nodes, as records on TCP connections with mutual TLS.
//
// A small message passes through as few goroutines as it can. Its sender writes it to the
// socket (outbox.go), and the goroutine that reads it also handles it (connection.go). Only a
// call's handler gets another goroutine, because it may block (caller.go).
//
// # Connections
//
// A node keeps one connection to each peer for small calls, and up to four more for large ones, so that megabytes of
// data never delay a commit. The goroutine that has a record to send writes it to the socket itself, together with
// any that others add meanwhile. Only what the kernel does not take at once is left to a background goroutine, so
// sending never waits for a peer. Raft's messages are handled by the goroutine that reads them, while a call's
// handler, which may block, gets its own.
//
// Both ends of a connection send a keepalive every 5 s. They close it after 10 to 15 s of silence, or when the peer
// has accepted no bytes for 5 s. While a peer is down, calls to it fail at once, and it is dialled several times a
// second.
//
//   - A transport between nodes has four duties, all declared in internal/base/rpc/identity.go: it tells each handler
//     who calls and which versions it speaks, checks the target before it sends, and carries refusals back. The
//     simulation's network does the same.
package rpc
