package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json/jsontext"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/restore"
)

func (r *round) buckets(ctx context.Context) (map[string]jsontext.Value, error) {
	names, err := r.Client.Buckets(ctx)
	documents := map[string]jsontext.Value{}
	for _, name := range names {
		if document, err := r.Client.BucketDocument(ctx, name); err == nil {
			documents[name] = jsontext.Value(document)
		} else if !errors.Is(err, client.ErrNoSuchBucket) {
			return nil, fmt.Errorf("bucket %s: %w", name, err)
		}
	}
	return documents, err
}

// bucketsSince leaves a prefix that was opened during the round to the next point, as this one may have files that were deleted before that.
func (r *round) bucketsSince(ctx context.Context, before map[string]jsontext.Value) (map[string]jsontext.Value, error) {
	documents, err := r.buckets(ctx)
	for name, document := range documents {
		documents[name] = jsontext.Value(restore.WithoutOpenings([]byte(document), []byte(before[name])))
	}
	return documents, err
}
