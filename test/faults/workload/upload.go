package workload

import (
	"context"
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"fernhill.example/quarry/test/faults/content"
	"fernhill.example/quarry/test/faults/history"
)

// partBytes is the least that S3 allows. It cuts through a cell.
const partBytes = 5 << 20

// upload replaces a file by a multipart upload, whose parts go through any
// gateways, and reads it through both doors before and after it is made cold.
func upload(ctx context.Context, c *client) {
	defer sleep(ctx, 8*time.Second)
	c.texture = content.Noise * c.random.Uint64N(2)
	c.append(ctx, history.Expiry{})
	c.do(ctx, history.Request{Kind: history.Link, Name: "a", Target: "b"})
	op := c.newOp(history.Request{Kind: history.Put, API: history.S3, Name: "a", Length: (partBytes/content.CellBytes + 1) * content.CellBytes})
	op.Length += c.length()
	if c.sendParts(ctx, op) != nil {
		return
	}
	op.Call = c.recorder.Now()
	c.together(func(c *client) { c.persist(ctx, op) }, func(c *client) { c.ask(ctx, history.Get) })
	c.ask(ctx, history.Get)
	c.do(ctx, history.Request{Kind: history.SetTier, Name: "a", Target: "cold"})
	c.ask(ctx, history.Repack)
	c.do(ctx, history.Request{Kind: history.Get, API: history.S3, Name: "a"})
	if c.random.IntN(2) == 0 {
		c.ask(ctx, history.Delete)
	}
	c.repeat(ctx, op)
}

// sendParts does all of an upload but its completion. It fails only if the
// upload could not begin, or the load is over: a refused part shows in the completion.
func (c *client) sendParts(ctx context.Context, op *history.Op) error {
	object := c.object(op.Family, op.Name)
	var begun struct {
		ID string `xml:"UploadId"`
	}
	if err := c.retryInS3(ctx, http.MethodPost, object+"?uploads", http.Header{}, nil, &begun); err != nil {
		return err
	}
	op.Upload = begun.ID
	for index, part := range slices.Collect(slices.Chunk(payload(op), partBytes)) {
		_ = c.retryInS3(ctx, http.MethodPut, fmt.Sprintf("%s?partNumber=%d&uploadId=%s", object, index+1, url.QueryEscape(begun.ID)), http.Header{}, part, nil)
	}
	return ctx.Err()
}

func (c *client) retryInS3(ctx context.Context, method, path string, header http.Header, body []byte, answer any) error {
	return c.retry(ctx, func(ctx context.Context, gateway string) error {
		request, err := c.cluster.S3.signed(ctx, gateway, method, path, header.Clone(), body)
		if err != nil {
			return err
		}
		response, err := c.http.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return statusError(response.StatusCode)
		}
		text, err := io.ReadAll(response.Body)
		switch status := statusInBody(text); {
		case err != nil:
			return err
		case status != http.StatusOK:
			return statusError(status)
		case answer == nil:
			return nil
		default:
			return xml.Unmarshal(text, answer)
		}
	})
}

// completion returns the request that joins the parts of this content.
func completion(whole []byte) []byte {
	text := []byte("<CompleteMultipartUpload>")
	for index, part := range slices.Collect(slices.Chunk(whole, partBytes)) {
		text = fmt.Appendf(text, `<Part><PartNumber>%d</PartNumber><ETag>"%x"</ETag></Part>`, index+1, md5.Sum(part))
	}
	return append(text, "</CompleteMultipartUpload>"...)
}
