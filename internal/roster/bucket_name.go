package roster

import (
	"errors"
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
