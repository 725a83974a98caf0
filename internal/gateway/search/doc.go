// Package search finds the lines that match a pattern in the files under a prefix.
//
//	query.go    is what a search takes and gives
//	walk.go     lists the files, and keeps track of those that are renamed meanwhile
//	trail.go    is what a cursor says of them
//	copies.go   finds the copies of logs that are rotated meanwhile
//	sources.go  opens a few ahead
//	source.go   is one of them, in one version
//	filter.go   is what a line must have
//	plan.go     leaves out the parts of a file that its indexes rule out
//	search.go   cuts the rest into segments, has many scanned at once, and reports their matches in order
//	scanner.go  scans one segment, window by window
//	text.go     reads and decodes its bytes
//	gaps.go     leaves out the zeros of a sparse file
//	context.go  reads the lines around a match
//	newest.go   takes the place of search.go's order if the newest lines are to come first
//	shortlist.go keeps those
//	newest_place.go is their cursor
//	undecodable.go names the files that their rounds pass over
//	peers.go    shares plans and segments with the other gateways
//	help.go     does theirs
//	core.go     shares the cores between keys, and leaves them to writes
//	memory.go   charges what a search holds
//
// # Envelopes
//
//   - An envelope is a JSON object with @timestamp, _index or _id, or with one of time, timestamp and date and one of
//     line, body, message, log, event_name, attributes, resource and scope. That covers what ingest makes of OTLP,
//     Loki's protocol and the bulk API, and what syslog-ng, Fluent Bit and Docker write, in any file.
//   - Its texts are its message, which is the string line, body, message or log, also within a body, and each other
//     string that has an escape. If the message is itself a JSON object, its message or log is a text too.
//   - Each is decoded and cut into lines, so ^, $ and \b work as in the application's own file. A line of 8 MiB or
//     more has no texts.
//   - If its message is a JSON object, it has the fields of that too.
//
// # Other gateways
//
// A search that has read 64 MiB, or looked at 1,024 pieces, shares its scans and probes with up to 15 other gateways.
// If one is busy or fails, the first does that work itself, after at most five seconds. One gateway still does all
// for --newest, for a compressed file, and where more than about 1 % of the text matches.
package search
