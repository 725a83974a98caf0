package entry

import "strings"

// A restore or a sync writes a file as a draft, under a reserved name, and renames it once it is whole.
const (
	// DraftMark comes before the DraftDigits, which are hexadecimal and end the name.
	DraftMark, DraftDigits = ".quarry-partial-", 32
	// DraftSeparator comes before the mark in a cluster. It is a character that nobody's prefix has, unlike the dot of a rule for "app.log.".
	DraftSeparator = "\u241f"
)

const (
	// FolderClaim follows a folder's prefix while a mount renames that. With two slashes in a row, the key is no path.
	FolderClaim = "/renaming"
	// ReadyProbe is the key, in the bucket "default", that "quarry up" writes and deletes.
	ReadyProbe = ".quarry-ready"
)

// IsScratch reports whether a name is one that Quarry's own programs use for a moment. No retention protects those.
func IsScratch(name string) bool {
	digits := max(len(name)-DraftDigits, 0)
	return strings.HasSuffix(name[:digits], DraftSeparator+DraftMark) && strings.Trim(name[digits:], "0123456789abcdef") == "" ||
		strings.HasSuffix(name, "/"+FolderClaim) || name == "default/"+ReadyProbe
}
