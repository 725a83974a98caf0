// Package recording keeps the order of ffmpeg's uploads. ffmpeg sends a segment, the playlist that lists it, and the delete of a
// segment that is no longer listed, each on a connection of its own or in a few pipelines, and reads no answer. If they raced, an old
// playlist could stay, a viewer could get 404, or a delete could pass its put. No other request waits for another connection.
//
// A recorder is an address with a key, and so may be many cameras. Its writes are placed by when their connections were accepted.
// A write waits only for those with an earlier place, so no two can wait for each other (order.go).
// And as ffmpeg never learns of a refusal, a write that builds on a refused one is held back (refused.go).
//
// # Waits
//
// A write waits in three steps:
//
//   - For strangers: earlier connections of its address whose first request is not known yet. The server lists those,
//     which is all that it does for recorders unasked.
//   - For pipelines. With "-http_persistent 1", a put may still lie in a socket, or on ffmpeg's machine, when its
//     delete comes on another connection. So the delete waits until that connection falls silent, or has brought more
//     than both could hold, or until a playlist there has ceased to list the file (window.go).
//   - For the writes that it builds on. Segments do not wait for other names, so many cameras can share an address.
//
// Each wait is bounded:
//
//   - A write to the same name, or a file that an HLS playlist lists, gets a minute from when it began.
//   - A connection of the same address that has not sent its headers gets two seconds from when it was made.
//   - Another segment that is still arriving, which may be another camera's, gets two seconds, or a quarter of a
//     second if it goes to an unrelated folder.
//   - A put that may still be on its way when its delete comes gets a minute.
//
// The last two waits also end once that connection has been silent for half a second, or has brought 8 MiB more.
//
// A playlist is stored as it was sent, or not at all. Any playlist goes on once a file of the refused name has been
// put, through any gateway and with any key. A file from before the refusal does not count, nor does one that the
// recorder's key may not write.
package recording
