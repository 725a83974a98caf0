// Package cors tells browsers which other web origins may use a bucket, in both APIs.
//
// It grants no right. No answer allows cookies, so a page can do only what its own token or URL may, or anyone.
package cors

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// MaxAgeSeconds is how long a browser may go by a preflight's answer, unless a rule says.
const MaxAgeSeconds = 600

// exposed ends in a wildcard, for S3's metadata. The names before it are for browsers that know none.
const exposed = "ETag, Accept-Ranges, Content-Range, Content-Length, Content-Encoding, Content-Disposition, Date, Retry-After, " +
	"Quarry-File-Id, Quarry-Version, Quarry-Size, Quarry-Offset, Quarry-Expires-At, Quarry-Retained-Until, Quarry-Error, *"

// Settings is keyring.Ring.
type Settings interface {
	Settings(ctx context.Context, bucket string, suffice func(*entry.BucketSettings) bool) (*entry.BucketSettings, error)
	CachedSettings(bucket string) *entry.BucketSettings
}

// Concerns reports whether Mark may have anything to do. For a write that no browser has sent, it has not.
func Concerns(r *http.Request) bool {
	return r.Method == http.MethodGet || r.Method == http.MethodHead || r.Header["Origin"] != nil
}

// IsPreflight reports whether a request only asks whether another may be sent.
func IsPreflight(r *http.Request) bool {
	return r.Method == http.MethodOptions && r.Header["Origin"] != nil && r.Header["Access-Control-Request-Method"] != nil
}

// Mark sets the headers by which a browser lets a page of the request's origin see the answer, be it an error. The request
// must fail if Mark does: with a keyring.ErrForbidden for a preflight from an origin that is not allowed, or because the gateway cannot tell.
func Mark(header http.Header, r *http.Request, bucket string, source Settings) error {
	origin := r.Header.Get("Origin")
	allows := func(s *entry.BucketSettings) bool { return ruleFor(s, r) != nil }
	settings := source.CachedSettings(bucket)
	if _, host, _ := strings.Cut(origin, "://"); origin != "" && host != r.Host { // The console names its origin too.
		var err error
		if settings, err = source.Settings(httpserver.UntilClosed(r), bucket, allows); err != nil {
			return err
		}
	}
	if len(settings.GetCorsOrigins().GetItems()) > 0 {
		header.Set("Vary", "Origin") // Also without one, or a cache would hand this answer to a page.
	}
	rule := ruleFor(settings, r)
	switch {
	case origin == "", rule == nil && !IsPreflight(r):
		return nil
	case rule == nil:
		return fmt.Errorf("%w: the origin %.100q is not among the bucket's cors_origins, or its cors_rules allow no such request", keyring.ErrForbidden, origin)
	case slices.Contains(rule.Origins, anyOrigin):
		origin = anyOrigin
	}
	header.Set("Access-Control-Allow-Origin", origin)
	if !IsPreflight(r) {
		header.Set("Access-Control-Expose-Headers", exposed)
		return nil
	}
	header.Set("Vary", "Origin, Access-Control-Request-Method, Access-Control-Request-Headers")
	header.Set("Access-Control-Allow-Methods", strings.Join(rule.Methods, ", "))
	header.Set("Access-Control-Max-Age", fmt.Sprint(*cmp.Or(rule.MaxAgeSeconds, new(uint32(MaxAgeSeconds)))))
	if asked := r.Header["Access-Control-Request-Headers"]; asked != nil {
		header.Set("Access-Control-Allow-Headers", strings.Join(asked, ", "))
	}
	return nil
}
