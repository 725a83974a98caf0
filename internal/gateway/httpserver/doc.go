// Package httpserver is the HTTP/1.1 server under both APIs, with admission control and stall
// timeouts: a client may be as slow as it likes, but may not stand still for ever.
//
// net/http parses all but the plainest requests (plain.go), and handlers are ordinary http.Handlers. The steps
// that serve a connection are this package's own (session.go), so that an event loop can take them (loop.go).
//
// # The event loop
//
// As a rule a connection has a goroutine. On Linux, one that sends appends of up to 17 KiB to the HTTP API gives that
// up, and moves into the event loop, with or without TLS. A few workers then take the same steps, and an append costs
// one read and one write of its socket. Its handler has three parts (httpapi/append.go, files/begin.go):
//
//   - Begin authenticates and checks the append, and queues it for its batch. It never blocks.
//   - End takes the shard's reply, and writes the answer. It never blocks either.
//   - Retry goes on after a redirect or a failure, or where Begin would have had to wait. It gets a goroutine.
//
// The connection also gets a goroutine for any other request, for a body that takes over 100 ms, and for an answer
// that its socket does not take at once. A connection there keeps the 8 kB that its last append took, and a worker
// prefetches those of the next connection while it serves one. Workers end appends before they read new ones, and
// tell the shedder how many wait. journal/the-event-loop.md has the measurements.
//
// The server keeps no order between connections. It asks the kernel when bytes came only if they may have lain
// unread, and whether a client has left only if its request has been overtaken.
//
// # Held answers
//
// An answer that reaches a closed socket makes the kernel of the client drop what it has not sent. So pipeline.go
// holds answers back in three cases:
//
//   - If PUTs in chunks queue up on a connection, their answers wait until the client has paused for a quarter of a
//     second. There is room for millions.
//   - If other writes queue up from a connection's start, theirs wait for the first such pause. Many short pauses
//     count as one.
//   - If ffmpeg begins an upload without waiting for the last, as with "-http_persistent 1", it is never answered. It
//     is known by its User-Agent or Icy-MetaData header. If another kind of request follows, the gateway closes its
//     own half, and still carries out the writes.
//
// A write with "Expect: 100-continue" that is refused before its body has begun ends its connection, and its answer
// says so. A gateway that is told to stop goes on for a second with pipelines, and with requests whose clients have
// left. Then it ends their connections.
package httpserver
