package workload

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"fernhill.example/quarry/test/faults/content"
	"fernhill.example/quarry/test/faults/history"
)

// prefix returns what the keys of a family begin with. It differs from run to
// run, so that a cluster can be used again.
func (w *Workload) prefix(family string) string { return w.run + "/" + family + "/" }

// route returns the method and the URL, without its host.
func (w *Workload) route(r history.Request) (method, path string) {
	const bucket = "/v1/files/default/"
	prefix := w.prefix(r.Family)
	file := bucket + prefix + r.Name
	switch r.Kind {
	case history.Put:
		return http.MethodPut, file
	case history.Overwrite:
		return http.MethodPatch, fmt.Sprintf("%s?offset=%d", file, r.Offset)
	case history.Truncate:
		return http.MethodPost, fmt.Sprintf("%s?truncate=%d", file, r.Offset)
	case history.SetTier:
		return http.MethodPost, file + "?tier=" + r.Target
	case history.Link, history.Rename:
		return http.MethodPost, fmt.Sprintf("%s?%s=default/%s%s", file, r.Kind, prefix, r.Target)
	case history.Delete:
		return http.MethodDelete, file
	case history.Get:
		return http.MethodGet, file
	case history.Head:
		return http.MethodHead, file
	case history.Follow:
		return http.MethodGet, fmt.Sprintf("%s?follow&from=%d", file, r.Offset)
	case history.Layout:
		return http.MethodGet, file + "?layout"
	case history.List:
		return http.MethodGet, fmt.Sprintf("%s?list&prefix=%s&after=%s&limit=%d", bucket, prefix, prefix+r.Name, r.Length)
	default:
		return http.MethodPost, fmt.Sprintf("%s?%s", file, r.Kind)
	}
}

func (w *Workload) newRequest(ctx context.Context, gateway string, op *history.Op) (*http.Request, error) {
	original := cmp.Or(op.Repeats, op.ID)
	var body []byte
	switch {
	case op.OtherBody:
		body = content.Payload(op.ID, op.Length)
	case op.Kind.WritesContent():
		body = content.Payload(original, op.Length)
	}
	method, path := w.route(op.Request)
	request, err := http.NewRequestWithContext(ctx, method, gateway+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	header := request.Header
	header.Set("Authorization", "Bearer "+w.cluster.Token)
	if op.Kind.Writes() {
		// In its usual spelling this header makes net/http retry by itself,
		// which would keep an attempt in doubt out of the history.
		const key = "idempotency-key"
		map[string][]string(header)[key] = []string{fmt.Sprintf("%s-%d", w.run, original)}
	}
	if op.Kind == history.Get && op.Length > 0 {
		header.Set("Range", fmt.Sprintf("bytes=%d-%d", op.Offset, op.Offset+op.Length-1))
	}
	setExpiry(header, op.Request)
	setCondition(header, op.Condition)
	return request, nil
}

func setExpiry(header http.Header, r history.Request) {
	switch {
	case r.Expiry.At != 0:
		header.Set("Quarry-Expires-At", time.Unix(0, int64(r.Expiry.At)).UTC().Format(time.RFC3339Nano))
	case r.Expiry.TTL != 0:
		header.Set("Quarry-TTL", strconv.Itoa(int(r.Expiry.TTL.Seconds())))
	case r.Kind == history.SetExpiry:
		header.Set("Quarry-TTL", "none")
	}
	if r.Expiry.Sliding {
		header.Set("Quarry-TTL-Anchor", "modified")
	}
}

func setCondition(header http.Header, c history.Condition) {
	switch {
	case c.ETag != "":
		header.Set("If-Match", c.ETag)
	case c.Absent:
		header.Set("If-None-Match", "*")
	case c.Size != 0:
		header.Set("Quarry-If-Size", strconv.FormatInt(c.Size, 10))
	case c.FileID != "":
		header.Set("Quarry-If-File-Id", c.FileID)
	}
}
