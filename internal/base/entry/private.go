package entry

import (
	"cmp"
	"strings"
)

const (
	// privateMark ends the content type of a file or a folder's marker that mounts show to no other user.
	privateMark = "; mode=private"
	// plainType is what readers are told of a file without a type.
	plainType = "application/octet-stream"
)

// IsPrivateType reports whether a content type has the mark of a private file.
func IsPrivateType(mediaType string) bool { return strings.HasSuffix(mediaType, privateMark) }

// PublicType returns a content type without that mark. It is never empty.
func PublicType(mediaType string) string {
	return cmp.Or(strings.TrimSuffix(mediaType, privateMark), plainType)
}

// PrivateType returns a content type with that mark.
func PrivateType(mediaType string) string { return PublicType(mediaType) + privateMark }
