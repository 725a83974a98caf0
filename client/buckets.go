package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
)

// Rule says what becomes of a bucket's files whose keys begin with Prefix. Each
// setting is taken from the rule with the longest prefix that has it.
type Rule struct {
	// Name is only a label.
	Name   string `json:"name,omitempty"`
	Prefix string `json:"prefix"`
	// TTLSeconds is the lifetime of files that ask for none. A longer one, or its removal, also holds for the files that exist.
	// TTLAnchor is "modified", if empty, which counts from a file's last write, or "created", with which a log's newest lines go with its first.
	// A TTL frees their space without anyone deleting them; there is no gain to measure. It is off at zero, as it
	// deletes data: set it for files that are needed only so long. See journal/bucket-rules.md.
	TTLSeconds int64  `json:"ttl_seconds,omitempty"`
	TTLAnchor  string `json:"ttl_anchor,omitempty"`
	// NeverExpires keeps the files although a wider rule has a TTL, which a TTLSeconds of zero does not.
	NeverExpires bool `json:"never_expires,omitempty"`
	// Existing makes a new or shorter TTL hold for the files that exist too, and so deletes those that are older
	// at once. It counts for one call, and is not stored.
	Existing bool `json:"existing,omitempty"`
	// ColdAfterSeconds is how long any file stays hot without a write.
	// On nine stores, cold files took about 1.5 bytes for each byte instead of three copies, and were read at 0.80
	// to 0.99 of the hot speed (journal/stripes.md). It is off at zero, as only the owner knows when files are
	// done with: set it for archives on six stores or more. See journal/bucket-rules.md.
	ColdAfterSeconds int64 `json:"cold_after_seconds,omitempty"`
	// NeverCold leaves the files hot although a wider rule would make them cold.
	NeverCold bool `json:"never_cold,omitempty"`
	// AbortAfterSeconds is how long a new S3 multipart upload may take.
	// It frees the parts of abandoned uploads sooner; that gain was not measured. It is off at zero, as it also
	// ends slow uploads, and any upload goes seven days after its last part. Set it if clients often give up. No
	// journal entry treats it: see docs/s3.md.
	AbortAfterSeconds int64 `json:"abort_after_seconds,omitempty"`
	// Index says whether repacks index the files' lines, so that a search reads only a little of them. Without a rule, ingested
	// files are indexed and no others, as an index takes up to a quarter more space: turn it on for logs that are appended or
	// uploaded. The files that exist then get one too. See journal/line-index.md.
	Index Switch `json:"index,omitempty"`
	// RetainSeconds makes the files append-only until so long after their last write, those that exist too, and keeps them
	// from expiring. Of all rules that match, the longest counts. It is off at zero, as nobody can take it back from a file that it
	// has covered: set it for logs that must be shown to be unchanged. See journal/retention.md.
	RetainSeconds int64 `json:"retain_seconds,omitempty"`
	// Disabled rules are kept, and decide nothing.
	Disabled bool `json:"disabled,omitempty"`
}

// Switch is a setting of a [Rule] that is true or false in JSON. Its zero value leaves it to wider rules.
type Switch int8

// The values of a [Switch].
const (
	On  Switch = 1
	Off Switch = -1
)

// MarshalJSON implements json.Marshaler.
func (s Switch) MarshalJSON() ([]byte, error) {
	if s == 0 {
		return []byte("null"), nil
	}
	return strconv.AppendBool(nil, s > 0), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *Switch) UnmarshalJSON(text []byte) error {
	value, known := map[string]Switch{"true": On, "false": Off, "null": 0}[string(text)]
	if !known {
		return fmt.Errorf("%.80s is neither true nor false", text)
	}
	*s = value
	return nil
}

type bucketRules struct {
	Rules []Rule `json:"rules"`
}

// SetBucketRules replaces a bucket's rules, and makes the bucket if it is missing.
// To change only some of them, use [Client.UpdateBucketRules].
func (c *Client) SetBucketRules(ctx context.Context, bucket string, rules []Rule) error {
	return c.putRules(ctx, c.adminChange(http.MethodPut, "/v1/buckets/"+bucket), rules)
}

func (c *Client) putRules(ctx context.Context, r *request, rules []Rule) error {
	return c.putBucket(ctx, r, bucketRules{append([]Rule{}, rules...)})
}

func (c *Client) putBucket(ctx context.Context, r *request, content any) error {
	body, err := json.Marshal(content)
	if err != nil {
		return err
	}
	r.body = bytesPayload(body)
	return c.confirm(ctx, r)
}

// UpdateBucketRules replaces a bucket's rules with what update makes of them. If someone else
// changes them meanwhile, it calls update again with the new ones, so that neither change is lost.
func (c *Client) UpdateBucketRules(ctx context.Context, bucket string, update func([]Rule) []Rule) error {
	backoff := c.newBackoff()
	defer backoff.end()
	for {
		rules, etag, err := c.taggedRules(ctx, bucket)
		if err != nil {
			return err
		}
		r := c.adminChange(http.MethodPut, "/v1/buckets/"+bucket)
		r.header.Set("If-Match", etag)
		if err = c.putRules(ctx, r, update(rules)); !errors.Is(err, ErrPreconditionFailed) {
			return err
		}
		if err := backoff.wait(ctx, err); err != nil {
			return err
		}
	}
}

// BucketRules returns a bucket's rules.
func (c *Client) BucketRules(ctx context.Context, bucket string) ([]Rule, error) {
	rules, _, err := c.taggedRules(ctx, bucket)
	return rules, err
}

func (c *Client) taggedRules(ctx context.Context, bucket string) (rules []Rule, etag string, err error) {
	var content bucketRules
	header, err := c.getBucket(ctx, bucket, &content)
	return content.Rules, strings.TrimPrefix(header.Get("Etag"), "W/"), err // A proxy that compresses weakens it.
}

func (c *Client) getBucket(ctx context.Context, bucket string, content any) (http.Header, error) {
	r := c.adminRequest(http.MethodGet, "/v1/buckets/"+bucket)
	r.wholeAnswer = true
	response, err := c.do(ctx, r)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(content); err != nil {
		return nil, fmt.Errorf("read the answer to %s: %w", r.path, err)
	}
	return response.Header, nil
}

// CreateBucket makes a bucket.
func (c *Client) CreateBucket(ctx context.Context, bucket string) error {
	return c.confirm(ctx, c.adminChange(http.MethodPut, "/v1/buckets/"+bucket))
}

// Buckets returns the names of all buckets, sorted. Unlike those in a [Status], they are never out of date.
func (c *Client) Buckets(ctx context.Context) ([]string, error) {
	list, err := decode[struct{ Buckets []string }](ctx, c, c.adminRequest(http.MethodGet, "/v1/buckets"))
	return list.Buckets, err
}

// Access is what a key that can read reaches.
type Access struct {
	Buckets []string `json:"buckets"`
	// Prefix is empty unless the key is limited to one.
	Prefix string `json:"prefix"`
	Write  bool   `json:"write"`
}

// Access describes the client's own key.
func (c *Client) Access(ctx context.Context) (Access, error) {
	return decode[Access](ctx, c, &request{method: http.MethodGet, path: "/v1/access", token: c.cluster.Token, header: http.Header{}})
}

// MayWrite reports whether a key that can read may also change the files in its buckets.
func (c *Client) MayWrite(ctx context.Context) (bool, error) {
	access, err := c.Access(ctx)
	return access.Write, err
}

// Room is how much more a bucket takes, by its quota and by the stores' free space.
type Room struct {
	FreeBytes int64 `json:"free_bytes"`
	// UsedBytes is zero for a key that has a prefix.
	UsedBytes int64 `json:"used_bytes"`
}

// BucketRoom needs a key that can write in the bucket.
func (c *Client) BucketRoom(ctx context.Context, bucket string) (Room, error) {
	return decode[Room](ctx, c, &request{method: http.MethodGet, path: "/v1/buckets/" + bucket, query: "room", token: c.cluster.Token, header: http.Header{}})
}

// CheckBucket returns nil if a bucket exists, and [ErrNoSuchBucket] if not. Any
// right in the bucket suffices; without one it is [ErrForbidden] either way.
func (c *Client) CheckBucket(ctx context.Context, bucket string) error {
	return c.confirm(ctx, &request{method: http.MethodHead, path: "/v1/buckets/" + bucket, token: c.cluster.Token, header: http.Header{}})
}
