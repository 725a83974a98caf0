package restore

import (
	"context"
	"encoding/json"

	"fernhill.example/quarry/client"
)

// trashSeconds is zero for a document that cannot be read. The cluster refuses that.
func trashSeconds(document json.RawMessage) int64 {
	var settings client.BucketSettings
	if json.Unmarshal(document, &settings) != nil || settings.TrashSeconds == nil {
		return 0
	}
	return *settings.TrashSeconds
}

// withLongerTrash lets the files that a run replaces go into the trash that their bucket had before it.
func withLongerTrash(document, current json.RawMessage) json.RawMessage {
	if trashSeconds(current) <= trashSeconds(document) {
		return document
	}
	return withSetting(document, "trash_seconds", trashSeconds(current))
}

func (b *bucket) shortenTrash(ctx context.Context, c *client.Client) error {
	current, err := c.BucketDocument(ctx, b.Name)
	if wanted := trashSeconds(b.document); err == nil && trashSeconds(current) > wanted {
		err = c.ChangeBucketSettings(ctx, b.Name, client.BucketSettings{TrashSeconds: &wanted})
	}
	return err
}
