package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json/jsontext"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/restore"
)

func (r *round) buckets(ctx context.Context) (map[string]client.BucketReading, error) {
	names, err := r.Client.Buckets(ctx)
	readings := map[string]client.BucketReading{}
	for _, name := range names {
		if reading, err := r.Client.ReadBucket(ctx, name); err == nil {
			readings[name] = reading
		} else if !errors.Is(err, client.ErrNoSuchBucket) {
			return nil, fmt.Errorf("bucket %s: %w", name, err)
		}
	}
	return readings, err
}

// bucketsSince leaves a prefix that was opened during the round to the next point, as this one may have files that were deleted before that.
func (r *round) bucketsSince(ctx context.Context, before map[string]client.BucketReading) (map[string]jsontext.Value, error) {
	readings, err := r.buckets(ctx)
	documents := map[string]jsontext.Value{}
	for name, reading := range readings {
		documents[name] = jsontext.Value(restore.PublicThroughout(before[name], reading))
	}
	return documents, err
}
