package httpapi

import (
	"strings"
	"unicode"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/cors"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/ingest"
)

// maxPublicPrefixes bounds what each read without a key, and each ingested file, is compared with.
const maxPublicPrefixes = 100

// settingsJSON is what a bucket has beside its rules. A setting that a request leaves out stays as it is.
type settingsJSON struct {
	IngestKey       *string  `json:"ingest_key,omitempty"`
	IgnorePipelines *bool    `json:"ignore_pipelines,omitempty"`
	PublicPrefixes  []string `json:"public_prefixes,omitempty"`
	CORSOrigins     []string `json:"cors_origins,omitempty"`
	TrashSeconds    *uint32  `json:"trash_seconds,omitempty"`
	QuotaBytes      *int64   `json:"quota_bytes,omitempty"`
	s3SettingsJSON
}

// changes checks the settings of a request, and returns nil if it has none.
func (s settingsJSON) changes() (*entry.BucketSettings, error) {
	changes := &entry.BucketSettings{IngestKey: s.IngestKey, IgnorePipelines: s.IgnorePipelines, TrashSeconds: s.TrashSeconds, QuotaBytes: s.QuotaBytes}
	if template := changes.GetIngestKey(); template != "" {
		if err := ingest.CheckTemplate(template); err != nil {
			return nil, err
		}
	}
	if s.PublicPrefixes != nil {
		if err := checkPublicPrefixes(s.PublicPrefixes); err != nil {
			return nil, err
		}
		changes.PublicPrefixes = &entry.Texts{Items: s.PublicPrefixes}
	}
	s.addTo(changes)
	if s.CORSOrigins != nil {
		origins, err := cors.CleanOrigins(s.CORSOrigins)
		if err != nil {
			return nil, err
		}
		changes.CorsOrigins = &entry.Texts{Items: origins}
	}
	if err := cors.CheckRules(changes); err != nil {
		return nil, err
	}
	if changes.SizeVT() == 0 {
		return nil, nil
	}
	return changes, nil
}

func checkPublicPrefixes(prefixes []string) error {
	if len(prefixes) > maxPublicPrefixes {
		return invalid("a bucket has at most %d public prefixes", maxPublicPrefixes)
	}
	for _, prefix := range prefixes {
		if len(prefix) > files.MaxKeyBytes || strings.ContainsFunc(prefix, unicode.IsControl) {
			return invalid("a public prefix has at most %d bytes, and no control character: %.80q", files.MaxKeyBytes, prefix)
		}
		if strings.HasSuffix(prefix, "*") {
			return invalid(`a public prefix is no pattern: write %.80q without the *, or for the whole bucket "" (on the command line, '*')`, prefix)
		}
	}
	return nil
}

// describeSettings leaves out those that are at their defaults.
func describeSettings(settings *entry.BucketSettings) settingsJSON {
	s := settingsJSON{PublicPrefixes: settings.GetPublicPrefixes().GetItems(), CORSOrigins: settings.GetCorsOrigins().GetItems()}
	s.s3SettingsJSON = describeS3Settings(settings)
	if settings.GetIngestKey() != "" {
		s.IngestKey = settings.IngestKey
	}
	if settings.GetIgnorePipelines() {
		s.IgnorePipelines = settings.IgnorePipelines
	}
	if settings.GetTrashSeconds() != 0 {
		s.TrashSeconds = settings.TrashSeconds
	}
	if settings.GetQuotaBytes() != 0 {
		s.QuotaBytes = settings.QuotaBytes
	}
	return s
}
