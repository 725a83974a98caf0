package migrate

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/copying"
)

// The releases up to 01c5657 have no exports. A file's description is pieced together from three answers:
// its version from the HTTP API, its tier and the count of its names from its layout, and its headers from S3.

// describeTries allows for a file that is replaced between the answers.
const describeTries = 5

var (
	errRestless = errors.New("it keeps being replaced: stop its writers, and run this again")
	// s3ETag tells the MD5 of a put or an upload from the ETags that are made of a file's id.
	s3ETag      = regexp.MustCompile(`^"([0-9a-f]{32}(?:-\d+)?)"$`)
	keptHeaders = []string{"cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires"}
)

type earlierRelease struct {
	client  *client.Client
	s3      *s3Door
	rules   *entry.RuleSet
	cluster client.Cluster
	options client.Options
}

func newEarlierRelease(c *client.Client, cluster client.Cluster, options client.Options, rules *entry.RuleSet) (*earlierRelease, error) {
	door, err := openS3(cluster, options.RetryFor)
	if err != nil {
		return nil, fmt.Errorf("its release shows types and metadata only through S3, and %w", err)
	}
	return &earlierRelease{client: c, s3: door, rules: rules, cluster: cluster, options: options}, nil
}

func (e *earlierRelease) describe(ctx context.Context, name string) (*original, error) {
	file := copying.FileOf(e.client, name)
	for range describeTries {
		info, err := file.Stat(ctx)
		if err != nil {
			return nil, err
		}
		layout, err := file.Layout(ctx)
		if err != nil {
			return nil, err
		}
		header, err := e.s3.do(ctx, http.MethodHead, name)
		if err != nil {
			return nil, err
		}
		// An append changes the ETag too, but no header, and must not keep a busy log from being copied.
		if etag := header.Get("Etag"); etag != info.ETag && (s3ETag.MatchString(etag) || s3ETag.MatchString(info.ETag)) {
			continue
		}
		found := &original{id: info.FileID, version: info.ETag, size: info.Size, links: layout.Links, listed: []string{name}}
		found.Cold, found.Headers = layout.Tier == client.Cold, headersOf(header)
		if match := s3ETag.FindStringSubmatch(info.ETag); match != nil {
			found.ETag = match[1]
		}
		if info.Version == 1 && layout.Links == 1 { // A link raises the version.
			found.owner = entry.BucketOf(name)
		}
		found.date(info, e.rules.DefaultExpiry(name))
		return found, nil
	}
	return nil, errRestless
}

// date gives a file its times. It counts as ruled if its expiry is what the rule in force would have given it.
func (o *original) date(info client.Info, rule *entry.Expiry) {
	// Two versions may have the same second and size. The digits that the source does not show tell them apart.
	mark := time.Duration(xxhash.Sum64String(info.FileID+info.ETag) % uint64(time.Millisecond))
	o.Created, o.Modified = info.Modified, info.Modified.Add(mark)
	ttl := time.Duration(rule.GetTtl())
	anchor := info.Expires.Add(-ttl)
	early, late := anchor.Before(info.Modified), !anchor.Before(info.Modified.Add(time.Second))
	switch {
	case info.Expires.IsZero():
		o.Lifetime.Ruled = ttl == 0
	case ttl == 0, late, early && rule.Slides(), anchor.Unix() <= 0:
		o.Lifetime.At, o.ownExpiry = info.Expires, true
	case rule.Slides():
		o.Modified, o.Lifetime = anchor, client.Lifetime{TTL: ttl, Slides: true, Ruled: true}
	default:
		if o.Created, o.Lifetime = anchor, (client.Lifetime{TTL: ttl, Ruled: true}); !early {
			o.Modified = anchor.Add(mark)
		}
		o.ownExpiry = true // A sliding TTL of its own gives the same answers.
	}
	// It may slide, so the copy's does: then that never expires first. Only a moment that a request has named is a whole second.
	if left := info.Expires.Sub(o.Modified); o.ownExpiry && info.Expires.Nanosecond() != 0 && left > 0 && left <= entry.MaxTTL {
		o.Lifetime = client.Lifetime{TTL: left, Slides: true, LeastLife: o.Lifetime.TTL, Ruled: o.Lifetime.Ruled}
	}
}

func headersOf(answer http.Header) map[string]string {
	headers := map[string]string{}
	for name := range answer {
		if lower := strings.ToLower(name); slices.Contains(keptHeaders, lower) || strings.HasPrefix(lower, "x-amz-meta-") {
			headers[lower] = answer.Get(name)
		}
	}
	if headers["content-type"] == "application/octet-stream" { // That is what a file without one gets.
		delete(headers, "content-type")
	}
	return headers
}
