package client

import (
	"context"
	"net/http"
)

// BucketSettings is what a bucket has beside its rules. A nil setting is at its default
// when it is read, and stays as it is when others are changed.
type BucketSettings struct {
	// IngestKey is the template that names the file of each ingested log record. An empty
	// one restores the default, "logs/{service}/{date}/{hour}.log".
	IngestKey *string `json:"ingest_key,omitempty"`
	// IgnorePipelines stores the documents of a bulk request that names an ingest pipeline of Elasticsearch, as they were sent.
	// It lets a shipper work that cannot leave its pipeline out. It is off by default, as a pipeline may be what
	// removes secrets: set it if none of yours does. See journal/ingest-keeps-what-it-acknowledges.md.
	IgnorePipelines *bool `json:"ignore_pipelines,omitempty"`
	// PublicPrefixes begin the keys that anyone may read by name, without a token. The prefix ""
	// is the whole bucket. A list that is empty and not nil removes them all.
	// They let a player fetch the segments of a stream by plain URLs. There are none by default, as files are private:
	// name only what all may see. See journal/media.md.
	PublicPrefixes []string `json:"public_prefixes,omitzero"`
	// PublicAccessBlock, while it is on, keeps the bucket from having PublicPrefixes. An empty one removes it.
	// It guards against a mistake, and costs nothing. Set it on every bucket that is to stay private. See journal/s3-settings.md.
	PublicAccessBlock *PublicAccessBlock `json:"public_access_block,omitempty"`
	// CORSOrigins are the web origins whose pages may use the bucket, such as "https://example.com",
	// "https://*.example.com" or "*". A list that is empty and not nil removes them all.
	// There are none by default, so that no foreign page can read the answers. Name the origin of a page that plays or
	// uploads files. See journal/media.md.
	CORSOrigins []string `json:"cors_origins,omitzero"`
	// CORSRules limit the origins that they name; the others may send anything. They are changed only together with
	// CORSOrigins. A list that is empty and not nil removes them all, as does the removal of all origins.
	CORSRules []CORSRule `json:"cors_rules,omitzero"`
	// TrashSeconds is how long files that are deleted or replaced from now on stay in the [Client.Trash]. Zero keeps none.
	// It lets a mistake be undone. It is off by default because such files keep their space that long, and deleting takes
	// about a fifth longer. Set it where files cannot be made again. See journal/trash.md.
	TrashSeconds *int64 `json:"trash_seconds,omitempty"`
	// QuotaBytes is the [Usage.Charged] at which the bucket stops growing. Zero means no limit. Only an admin of all buckets may change it.
	// It keeps one team from filling the cluster, and costs a write nothing. It is off by default, as it refuses
	// data: set it where a cluster is shared. See journal/quotas.md.
	QuotaBytes *int64 `json:"quota_bytes,omitempty"`
}

// CORSRule is what the pages of some origins may send.
type CORSRule struct {
	// ID and ExposeHeaders are only kept, for S3.
	ID            string   `json:"id,omitempty"`
	Origins       []string `json:"origins"`
	Methods       []string `json:"methods"`
	Headers       []string `json:"headers,omitempty"`
	ExposeHeaders []string `json:"expose_headers,omitempty"`
	// MaxAgeSeconds is how long a browser may go by a preflight's answer.
	MaxAgeSeconds *uint32 `json:"max_age_seconds,omitempty"`
}

// PublicAccessBlock has the switches of S3's setting of that name. Any one of them that is true turns it on.
type PublicAccessBlock struct {
	BlockPublicACLs       bool `json:"block_public_acls,omitempty"`
	IgnorePublicACLs      bool `json:"ignore_public_acls,omitempty"`
	BlockPublicPolicy     bool `json:"block_public_policy,omitempty"`
	RestrictPublicBuckets bool `json:"restrict_public_buckets,omitempty"`
}

// IsOn may be called on nil.
func (b *PublicAccessBlock) IsOn() bool { return b != nil && *b != PublicAccessBlock{} }

// BucketSettings returns a bucket's settings.
func (c *Client) BucketSettings(ctx context.Context, bucket string) (settings BucketSettings, err error) {
	_, err = c.getBucket(ctx, bucket, &settings)
	return settings, err
}

// ChangeBucketSettings changes the settings that are not nil. Unlike [Client.SetBucketRules] it does not make the bucket.
func (c *Client) ChangeBucketSettings(ctx context.Context, bucket string, settings BucketSettings) error {
	if _, err := c.BucketSettings(ctx, bucket); err != nil {
		return err
	}
	r := c.adminChange(http.MethodPut, "/v1/buckets/"+bucket)
	r.header.Set("If-Match", "*")
	return c.putBucket(ctx, r, settings)
}
