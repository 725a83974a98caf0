package httpapi

import (
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/ingest"
)

// settingsJSON is what a bucket has beside its rules. A setting that a request leaves out stays as it is.
type settingsJSON struct {
	IngestKey *string `json:"ingest_key,omitempty"`
}

// changes checks the settings of a request, and returns nil if it has none.
func (s settingsJSON) changes() (*entry.BucketSettings, error) {
	if s == (settingsJSON{}) {
		return nil, nil
	}
	changes := &entry.BucketSettings{IngestKey: s.IngestKey}
	if template := changes.GetIngestKey(); template != "" {
		return changes, ingest.CheckTemplate(template)
	}
	return changes, nil
}

// describeSettings leaves out those that are at their defaults.
func describeSettings(settings *entry.BucketSettings) (s settingsJSON) {
	if settings.GetIngestKey() != "" {
		s.IngestKey = settings.IngestKey
	}
	return s
}
