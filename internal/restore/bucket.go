package restore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"

	"fernhill.example/quarry/client"
)

// Buckets makes buckets before their files are restored, and sets their quotas afterwards, since a bucket may have been beyond its quota.
type Buckets struct {
	client *client.Client
	quotas map[string]int64
}

// NewBuckets needs the admin token.
func NewBuckets(c *client.Client) *Buckets { return &Buckets{c, map[string]int64{}} }

// Make makes a bucket with the rules and settings of a [client.Client.BucketDocument]. One that is there with
// other rules or settings is Taken, unless it has none and no files, like the bucket "default" of a new cluster.
func (b *Buckets) Make(ctx context.Context, name string, document json.RawMessage, existing Existing) (Result, error) {
	rest, quota := cutQuota(document)
	current, err := b.client.BucketDocument(ctx, name)
	switch {
	case errors.Is(err, client.ErrNoSuchBucket):
	case err != nil:
		return Failed, err
	case sameJSON(current, document):
		return Present, nil
	case existing == Overwrite, existing == Keep && sameJSON(current, rest): // The second is what an interrupted run leaves.
	case existing == KeepEvenIfBare || !IsBare(current):
		return Taken, nil
	default:
		if page, err := b.client.ListPage(ctx, name, "", "", 1); err != nil || len(page.Files) > 0 {
			return Taken, err
		}
	}
	if _, present := cutQuota(current); quota != 0 && present == 0 {
		document, b.quotas[name] = rest, quota
	}
	return Restored, b.client.PutBucketDocument(ctx, name, document)
}

// SetQuotas sets those that Make has left out.
func (b *Buckets) SetQuotas(ctx context.Context) error {
	for name, quota := range b.quotas {
		if err := b.client.ChangeBucketSettings(ctx, name, client.BucketSettings{QuotaBytes: &quota}); err != nil {
			return fmt.Errorf("set the quota of %s: %w", name, err)
		}
	}
	return nil
}

// cutQuota leaves a document whole if it has no quota, or cannot be read. The cluster refuses the latter.
func cutQuota(document json.RawMessage) (rest json.RawMessage, quota int64) {
	var fields map[string]json.RawMessage
	if json.Unmarshal(document, &fields) != nil || json.Unmarshal(fields["quota_bytes"], &quota) != nil {
		return document, 0
	}
	delete(fields, "quota_bytes")
	rest, _ = json.Marshal(fields) // They have just been decoded.
	return rest, quota
}

// IsBare reports whether a bucket's document has no rules and no settings.
func IsBare(document json.RawMessage) bool { return sameJSON(document, []byte(`{"rules": []}`)) }

func sameJSON(a, b []byte) bool {
	var first, second any
	return json.Unmarshal(a, &first) == nil && json.Unmarshal(b, &second) == nil && reflect.DeepEqual(first, second)
}
