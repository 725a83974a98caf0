package roster

import (
	"errors"
	"slices"
	"strings"
)

// CheckBucketName says why no bucket can have a name.
func CheckBucketName(bucket string) error {
	const allowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_"
	if len(bucket) > 63 || strings.Trim(bucket, ".") == "" || strings.Trim(bucket, allowed) != "" {
		return errors.New("a bucket's name is 1 to 63 letters, digits, dots, hyphens and underscores")
	}
	return nil
}

// HasBucket reports whether a bucket exists.
func (r *Roster) HasBucket(name string) bool {
	_, known := slices.BinarySearch(r.Buckets, name)
	return known
}

func (r *Roster) addBucket(name string) bool {
	i, known := slices.BinarySearch(r.Buckets, name)
	if known || len(r.Buckets) >= MaxBuckets {
		return false
	}
	r.Buckets = slices.Insert(slices.Clone(r.Buckets), i, name)
	return true
}

func (r *Roster) setRules(c *SetRules) bool {
	if c.GetRevision() != r.Rulebook.GetRevision() || !r.HasBucket(c.GetBucket()) {
		return false
	}
	r.Rulebook = r.Rulebook.With(c.Bucket, c.Rules)
	return true
}
