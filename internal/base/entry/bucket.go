package entry

import "strings"

// BucketOf returns the bucket of a name, which is "bucket/key".
func BucketOf(name string) string {
	bucket, _, _ := strings.Cut(name, "/")
	return bucket
}

// EndOfName follows a "bucket/prefix" that covers only that very name.
const EndOfName = "\x00"

// Covers reports whether a name begins with a "bucket/prefix", or is the one that precedes its [EndOfName].
func Covers(prefix, name string) bool {
	if whole, ends := strings.CutSuffix(prefix, EndOfName); ends {
		return name == whole
	}
	return strings.HasPrefix(name, prefix)
}

// Bucket returns the bucket that the file belongs to, or "" if it has only guests left.
func (e *Entry) Bucket() string {
	for _, link := range e.Links {
		if !link.Guest {
			return BucketOf(link.Name)
		}
	}
	return ""
}
