package workload

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"fernhill.example/quarry/test/faults/content"
	"fernhill.example/quarry/test/faults/history"
)

// prefix returns what the keys of a family begin with. It differs from run to
// run, so that a cluster can be used again.
func (w *Workload) prefix(family string) string { return w.run + "/" + family + "/" }

// bucket returns where a family lives. One that sets rules has its own.
func (w *Workload) bucket(family string) string {
	if strings.HasPrefix(family, ruledScenario) {
		return w.run + "-" + family
	}
	return "default"
}

// route returns the method and the URL, without its host.
func (w *Workload) route(r history.Request) (method, path string) {
	bucket := "/v1/files/" + w.bucket(r.Family) + "/"
	prefix := w.prefix(r.Family)
	file := bucket + prefix + r.Name
	switch r.Kind {
	case history.Put:
		if r.Assembled {
			return http.MethodPost, fmt.Sprintf("/v1/files/%s?rename=%s/%s%s", w.workbench(r.Family), w.bucket(r.Family), prefix, r.Name)
		}
		return http.MethodPut, file
	case history.Overwrite:
		return http.MethodPatch, fmt.Sprintf("%s?offset=%d", file, r.Offset)
	case history.Truncate:
		return http.MethodPost, fmt.Sprintf("%s?truncate=%d", file, r.Offset)
	case history.SetTier:
		return http.MethodPost, file + "?tier=" + r.Target
	case history.Link, history.Rename:
		return http.MethodPost, fmt.Sprintf("%s?%s=%s/%s%s", file, r.Kind, w.bucket(r.Family), prefix, r.Target)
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

// original returns the id of the write whose idempotency key is used.
func original(op *history.Op) uint64 { return cmp.Or(op.Repeats, op.ID) }

func (w *Workload) idempotencyKey(op *history.Op) string {
	return fmt.Sprintf("%s-%d", w.run, original(op))
}

func payload(op *history.Op) []byte {
	switch {
	case op.Assembled:
		return nil
	case op.OtherBody:
		return content.Payload(op.ID, op.Length)
	case op.Kind.WritesContent():
		return content.Payload(original(op), op.Length)
	default:
		return nil
	}
}

func (w *Workload) newRequest(ctx context.Context, gateway string, op *history.Op) (*http.Request, error) {
	method, path := w.route(op.Request)
	request, err := http.NewRequestWithContext(ctx, method, gateway+path, bytes.NewReader(payload(op)))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+w.cluster.Token)
	w.setHeaders(request.Header, op)
	return request, nil
}

func (w *Workload) setHeaders(header http.Header, op *history.Op) {
	if op.Kind.Writes() && !op.Keyless {
		// In its usual spelling this header makes net/http retry by itself,
		// which would keep an attempt in doubt out of the history.
		const key = "idempotency-key"
		map[string][]string(header)[key] = []string{w.idempotencyKey(op)}
	}
	setRange(header, op.Request)
	setExpiry(header, op.Request)
	setCondition(header, op.Condition)
}

func setRange(header http.Header, r history.Request) {
	if r.Kind == history.Get && r.Length > 0 {
		header.Set("Range", fmt.Sprintf("bytes=%d-%d", r.Offset, r.Offset+r.Length-1))
	}
}

func setExpiry(header http.Header, r history.Request) {
	switch {
	case r.Ruled, r.Assembled:
		return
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
