package entry

import "strings"

// These take the place of the version in an import's CopyOf once a client has changed the file.
const (
	// ChangedCopy has been written to, or given a name.
	ChangedCopy = "changed"
	// RelabelledCopy has been given an expiry, tags, metadata or a tier.
	RelabelledCopy = "relabelled"
)

// SplitNote cuts a CopyOf behind its last slash.
func SplitNote(note string) (origin, version string) {
	cut := strings.LastIndexByte(note, '/') + 1
	return note[:cut], note[cut:]
}
