package workload

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"fernhill.example/quarry/test/faults/history"
)

// Recopy changes the class and the metadata of logs as awscli does for large objects: by an upload
// whose part is a copy of the object. One log rests meanwhile, and the other is appended to.
func (w *Workload) Recopy(ctx context.Context) {
	for _, change := range []http.Header{{"X-Amz-Storage-Class": {"STANDARD_IA"}}, {"X-Amz-Meta-Owner": {"archive"}}} {
		for appends := range 2 {
			c := w.actor("recopy")
			c.append(ctx, history.Expiry{})
			c.copyOntoItself(ctx, change, c.append(ctx, history.Expiry{}).Answer.Version.ETag, appends)
			c.append(ctx, history.Expiry{})
			w.finish(c.family)
		}
	}
}

// copyOntoItself makes the appends between the copying of the part and the completion.
// It records nothing if it does not get that far, and then proves nothing.
func (c *client) copyOntoItself(ctx context.Context, change http.Header, etag string, appends int) {
	ctx, cancel := context.WithTimeout(ctx, timeLimit)
	defer cancel()
	object := c.object(c.family, "a")
	var begun struct {
		ID string `xml:"UploadId"`
	}
	if c.retryInS3(ctx, http.MethodPost, object+"?uploads", change, nil, &begun) != nil {
		return
	}
	var part struct{ ETag string }
	upload, source := "uploadId="+url.QueryEscape(begun.ID), http.Header{"X-Amz-Copy-Source": {object}, "X-Amz-Copy-Source-If-Match": {etag}}
	if c.retryInS3(ctx, http.MethodPut, object+"?partNumber=1&"+upload, source, nil, &part) != nil {
		return
	}
	for range appends {
		c.append(ctx, history.Expiry{})
	}

	op := c.newOp(history.Request{Kind: history.Recopy, API: history.S3, Name: "a", Upload: begun.ID})
	parts := fmt.Appendf(nil, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>", part.ETag)
	err := c.retryInS3(ctx, http.MethodPost, object+"?"+upload, http.Header{}, parts, new(struct{}))
	if status, refused := errors.AsType[statusError](err); refused {
		op.Answer.Status = int(status)
	} else if err == nil {
		op.Answer.Status = http.StatusOK
	}
	op.Return = c.recorder.Now()
	op.End = op.Return
	c.recorder.Record(history.Event{Op: op})
}
