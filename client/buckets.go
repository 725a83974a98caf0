package client

import (
	"context"
	"encoding/json"
	"net/http"
)

// Rule says what becomes of a bucket's files whose keys begin with Prefix. Each
// setting is taken from the rule with the longest prefix that has it.
type Rule struct {
	// Name is only a label.
	Name   string `json:"name,omitempty"`
	Prefix string `json:"prefix"`
	// TTLSeconds is the lifetime of files that are made from now on and ask for none.
	// TTLAnchor is "created", if empty, or "modified".
	TTLSeconds int64  `json:"ttl_seconds,omitempty"`
	TTLAnchor  string `json:"ttl_anchor,omitempty"`
	// ColdAfterSeconds is how long any file stays hot without a write.
	ColdAfterSeconds int64 `json:"cold_after_seconds,omitempty"`
	// AbortAfterSeconds is how long a new S3 multipart upload may take.
	AbortAfterSeconds int64 `json:"abort_after_seconds,omitempty"`
}

type bucketSettings struct {
	Rules []Rule `json:"rules"`
}

// SetBucketRules replaces a bucket's rules, and makes the bucket if it is missing.
func (c *Client) SetBucketRules(ctx context.Context, bucket string, rules []Rule) error {
	body, err := json.Marshal(bucketSettings{append([]Rule{}, rules...)})
	if err != nil {
		return err
	}
	r := c.adminChange(http.MethodPut, "/v1/buckets/"+bucket)
	r.body = bytesPayload(body)
	return c.confirm(ctx, r)
}

// BucketRules returns a bucket's rules.
func (c *Client) BucketRules(ctx context.Context, bucket string) ([]Rule, error) {
	settings, err := decode[bucketSettings](ctx, c, c.adminRequest(http.MethodGet, "/v1/buckets/"+bucket))
	return settings.Rules, err
}

// CreateBucket makes a bucket.
func (c *Client) CreateBucket(ctx context.Context, bucket string) error {
	return c.confirm(ctx, c.adminChange(http.MethodPut, "/v1/buckets/"+bucket))
}

// CheckBucket returns nil if a bucket exists, and [ErrNoSuchBucket] if not. Any
// right in the bucket suffices; without one it is [ErrForbidden] either way.
func (c *Client) CheckBucket(ctx context.Context, bucket string) error {
	return c.confirm(ctx, &request{method: http.MethodHead, path: "/v1/buckets/" + bucket, token: c.cluster.Token, header: http.Header{}})
}
