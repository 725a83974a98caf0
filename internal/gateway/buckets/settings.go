package buckets

import (
	"context"
	"fmt"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
)

func checkSettings(change *entry.BucketSettings) error {
	switch {
	case time.Duration(change.GetTrashSeconds())*time.Second > entry.MaxTTL:
		return fmt.Errorf("%w: a trash keeps files for at most a hundred years", files.ErrInvalid)
	case change.GetQuotaBytes() < 0:
		return fmt.Errorf("%w: a quota is a number of bytes, or 0 for none", files.ErrInvalid)
	}
	return nil
}

// Usage returns what a bucket had a few seconds ago at most, or nil if that is not known.
func (s *Service) Usage(ctx context.Context, bucket string) (*catalog.Usage, error) {
	return s.meta.Usage(ctx, bucket)
}
