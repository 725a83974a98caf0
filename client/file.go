package client

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"time"
)

// File is a name in a cluster, whether or not a file has it.
type File struct {
	client      *Client
	bucket, key string
}

// File names a file. Keys are UTF-8, at most 1,024 bytes, and may contain "/".
func (c *Client) File(bucket, key string) File { return File{c, bucket, key} }

// String returns "bucket/key".
func (f File) String() string { return f.bucket + "/" + f.key }

// Stat describes the current version.
func (f File) Stat(ctx context.Context) (Info, error) {
	return f.describe(ctx, f.request(http.MethodHead, ""))
}

// Delete removes the name. The file goes with its last name.
func (f File) Delete(ctx context.Context, options ...WriteOption) error {
	return f.client.confirm(ctx, f.change(http.MethodDelete, "", options))
}

// Link gives the file a second name, which must be free. Content, expiry and
// tier belong to the file, and so to all of its names.
func (f File) Link(ctx context.Context, name File, options ...WriteOption) (Info, error) {
	if len(options) > 0 {
		return f.describe(ctx, f.change(http.MethodPost, "link="+escape(name.String()), options))
	}
	// A failed condition also stops the earlier attempts, so even a repeat's refusal leaves no doubt.
	info, err := f.Link(ctx, name, IfAbsent())
	if errors.Is(err, ErrPreconditionFailed) {
		err = &Error{Status: http.StatusConflict, Code: ErrExists, Message: "the name is taken"}
	}
	return info, err
}

// Rename moves the name atomically, over any file of the new name unless [IfAbsent].
func (f File) Rename(ctx context.Context, name File, options ...WriteOption) (Info, error) {
	return f.describe(ctx, f.change(http.MethodPost, "rename="+escape(name.String()), options))
}

// SetExpiry fails with [ErrExpiryInPast] if the file would be gone at once.
func (f File) SetExpiry(ctx context.Context, expiry Expiry, options ...WriteOption) (Info, error) {
	r := f.change(http.MethodPost, "expiry", options)
	WithExpiry(expiry)(r)
	return f.describe(ctx, r)
}

// SetMtime is [WithMtime] without a change of content.
func (f File) SetMtime(ctx context.Context, moment time.Time, options ...WriteOption) (Info, error) {
	r := f.change(http.MethodPost, "mtime", options)
	WithMtime(moment)(r)
	return f.describe(ctx, r)
}

func (f File) request(method, query string) *request {
	return &request{
		method: method, path: "/v1/files/" + f.String(), query: query,
		token: f.client.cluster.Token, header: http.Header{},
	}
}

// change is a request that must be applied at most once.
func (f File) change(method, query string, options []WriteOption) *request {
	r := f.request(method, query)
	r.writesTo = f.String()
	r.header.Set(idempotencyHeader, rand.Text())
	for _, option := range options {
		option(r)
	}
	return r
}

// describe does a request, and returns the version that it made or saw.
func (f File) describe(ctx context.Context, r *request) (Info, error) {
	header, err := f.client.headers(ctx, r)
	if err != nil {
		return Info{}, err
	}
	info, err := parseInfo(header)
	if err != nil && r.method != http.MethodHead {
		err = errors.Join(err, ErrUnknownOutcome)
	}
	return info, err
}
