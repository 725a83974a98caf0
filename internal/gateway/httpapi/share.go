package httpapi

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// A shared URL is /v1/shared/TICKET/BUCKET/KEY. The ticket is in the path, so a playlist's relative URLs keep it.
const filesPath, sharedPath = "/v1/files/", "/v1/shared/"

const defaultShareSeconds = 3600

func cutSharedPath(path string) (ticket, name string, isShared bool) {
	rest, isShared := strings.CutPrefix(path, sharedPath)
	if !isShared {
		return "", "", false
	}
	ticket, name, _ = strings.Cut(rest, "/")
	return ticket, name, true
}

func (x *exchange) sharePrefix() error { return x.share(x.Keys.Share) }

func (x *exchange) shareFile() error { return x.share(x.Keys.ShareFile) }

func (x *exchange) share(sign func(*keyring.Key, string, time.Duration) (string, time.Time, error)) error {
	seconds, err := x.number("seconds", defaultShareSeconds)
	if err != nil {
		return err
	}
	if x.r.ContentLength > 0 || x.r.ProtoAtLeast(1, 1) { // In HTTP/1.0, only a length announces a body.
		if err := x.readJSON(&struct{}{}, maxKeyRequestBytes); err != nil {
			return fmt.Errorf("a share takes ?seconds=N, and no body: %w", err)
		}
	}
	bucket, prefix, _ := strings.Cut(x.name, "/")
	if len(prefix) > files.MaxKeyBytes || !utf8.ValidString(prefix) {
		return invalid("a prefix is at most %d bytes of UTF-8", files.MaxKeyBytes)
	}
	life := time.Duration(min(seconds, int64(keyring.LongestShare/time.Second)+1)) * time.Second
	ticket, expiry, err := sign(x.caller, x.name, life)
	if err != nil {
		return err
	}
	if err := x.Buckets.FindCached(x.ctx, bucket); err != nil {
		return err
	}
	x.w.Header().Set("Cache-Control", "no-store")
	return x.answerJSON(http.StatusOK, map[string]any{"path": sharedPath + ticket + "/" + escapeName(x.name), "expires": expiry.UTC()})
}

// escapeName leaves the slashes, by which relative URLs are resolved, unless a client would then resolve a ".." of the name's own.
func escapeName(name string) string {
	escaped := url.PathEscape(name)
	if slices.ContainsFunc(strings.Split(name, "/"), func(part string) bool { return part == "." || part == ".." }) {
		return escaped
	}
	return strings.ReplaceAll(escaped, "%2F", "/")
}

// bucketForBrowsers returns the bucket whose origins count for a path. The routes that run a bucket or the cluster have none.
func bucketForBrowsers(path string) string {
	if _, name, isShared := cutSharedPath(path); isShared {
		return entry.BucketOf(name)
	}
	for _, route := range [...]string{filesPath, "/v1/shares/", ingestPath} {
		if name, found := strings.CutPrefix(path, route); found {
			return entry.BucketOf(name)
		}
	}
	return ""
}
