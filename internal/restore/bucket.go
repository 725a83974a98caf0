package restore

import (
	"context"
	"encoding/json"
	"errors"
	"reflect"

	"fernhill.example/quarry/client"
)

// Bucket makes a bucket with the rules and settings of a [client.Client.BucketDocument]. It goes before the bucket's files.
// One that is there with other rules or settings is Taken, unless it has none and no files, like the bucket "default" of a new cluster.
func Bucket(ctx context.Context, c *client.Client, name string, document json.RawMessage, existing Existing) (Result, error) {
	current, err := c.BucketDocument(ctx, name)
	switch {
	case errors.Is(err, client.ErrNoSuchBucket):
	case err != nil:
		return Failed, err
	case sameJSON(current, document):
		return Present, nil
	case existing == Overwrite:
	case existing == KeepEvenIfBare || !IsBare(current):
		return Taken, nil
	default:
		if page, err := c.ListPage(ctx, name, "", "", 1); err != nil || len(page.Files) > 0 {
			return Taken, err
		}
	}
	return Restored, c.PutBucketDocument(ctx, name, document)
}

// IsBare reports whether a bucket's document has no rules and no settings.
func IsBare(document json.RawMessage) bool { return sameJSON(document, []byte(`{"rules": []}`)) }

func sameJSON(a, b []byte) bool {
	var first, second any
	return json.Unmarshal(a, &first) == nil && json.Unmarshal(b, &second) == nil && reflect.DeepEqual(first, second)
}
