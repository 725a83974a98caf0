// Package logline says what the texts of a stored line are: the line itself, and what a log shipper or
// the ingest has wrapped into it as JSON. A search matches a line by any of them, so an index must cover them all.
package logline

// MaxBytes bounds an ingested line, with its end. It has room for a text of a MiB in which each byte takes an escape of six, and for its labels.
const MaxBytes = 8 << 20
