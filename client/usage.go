package client

import (
	"context"
	"math"
)

// Usage is what a bucket has. Bytes are the sizes of files, whatever those take on the stores.
type Usage struct {
	// Files and Bytes count a file once, however many names it has.
	Files int64 `json:"files"`
	Bytes int64 `json:"bytes"`
	// TrashBytes and UploadBytes, of unfinished multipart uploads, come on top.
	TrashBytes  int64 `json:"trash_bytes"`
	UploadBytes int64 `json:"upload_bytes"`
	// QuotaBytes is zero if there is no limit.
	QuotaBytes int64 `json:"quota_bytes"`
}

// Charged returns the bytes that count against the quota. Like each of its parts, it stops at the largest int64.
func (u Usage) Charged() (sum int64) {
	for _, part := range []int64{u.Bytes, u.TrashBytes, u.UploadBytes} {
		sum += min(part, math.MaxInt64-sum)
	}
	return sum
}

// BucketUsage returns what a bucket had a few seconds ago at most. It fails with [ErrUnavailable] while that is not known.
func (c *Client) BucketUsage(ctx context.Context, bucket string) (Usage, error) {
	var answer struct {
		Usage      *Usage `json:"usage"`
		QuotaBytes int64  `json:"quota_bytes"`
	}
	if _, err := c.getBucket(ctx, bucket, &answer); err != nil {
		return Usage{}, err
	}
	if answer.Usage == nil {
		return Usage{}, &Error{Code: ErrUnavailable, Message: "the usage is not known while a shard is down, or until the files of an earlier release are counted"}
	}
	answer.Usage.QuotaBytes = answer.QuotaBytes
	return *answer.Usage, nil
}
