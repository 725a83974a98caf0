package entry

import (
	"strings"
	"time"
)

// An upload in parts is a file under a name that no user can spell: a mark that no
// bucket's name has, the name that it is meant for, a zero byte, and its id. So
// uploads sort by that name, and then by id.
const (
	// UploadMark begins the name of every upload.
	UploadMark = "+"
	// UploadIDBytes is the length of an upload's id.
	UploadIDBytes = 32
)

// abandonedAfter is how long an upload is kept after its last part, unless a rule says otherwise.
const abandonedAfter = 7 * 24 * time.Hour

// UploadName returns the name of an upload that is meant for another.
func UploadName(name, id string) string { return UploadMark + name + "\x00" + id }

// IsUpload reports whether a name is that of an upload.
func IsUpload(name string) bool { return strings.HasPrefix(name, UploadMark) }

// CutUploadID takes the id off an upload's name, and leaves other names whole.
func CutUploadID(name string) (rest, id string) {
	if end := len(name) - UploadIDBytes; IsUpload(name) && end > 1 {
		return name[:end-1], name[end:]
	}
	return name, ""
}
