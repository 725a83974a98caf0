package entry

import "strings"

// BucketOf returns the bucket of a name, which is "bucket/key".
func BucketOf(name string) string {
	bucket, _, _ := strings.Cut(name, "/")
	return bucket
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
