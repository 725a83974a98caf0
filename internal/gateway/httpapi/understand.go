package httpapi

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/gateway/digest"
	"fernhill.example/quarry/internal/gateway/httpheader"
	"fernhill.example/quarry/internal/gateway/problem"
)

// valuedParameters are those of writes that take a value. The others only name what is to be done.
var valuedParameters = []string{"offset", "truncate", "tier", "link", "import-link", "import-rename", "import-offset", "rename", "restore", "count"}

// isSet reports whether a parameter that takes no value has none, or one that only says yes.
func isSet(value string) bool { return value == "" || value == "true" || value == "1" }

// understand refuses a write with a value, a condition or another header that its route would not
// heed. A misspelt condition must not be taken for none, nor a misspelt expiry for the bucket's.
func (x *exchange) understand(r *route) (err error) {
	if r.method == http.MethodGet || r.method == http.MethodHead {
		return nil
	}
	if value := x.query.Get(r.parameter); !isSet(value) && !slices.Contains(valuedParameters, r.parameter) {
		return invalid("?%s takes no value, so it cannot heed %.80q", r.parameter, value) // Such as ?accept-loss=false.
	}
	if x.r.ContentLength < 0 && x.r.Proto == "HTTP/1.0" && (r.parameter == "append" || r.name == "batch" || x.fromShipper) {
		return problem.New(http.StatusLengthRequired, "bad_request", "HTTP/1.0 needs a Content-Length")
	}
	if strings.Contains(x.encoding(), "aws-chunked") {
		return invalid("this port does not take a body in aws-chunked: S3 has a port of its own")
	}
	for name, values := range x.fields {
		switch {
		case !httpheader.Asks(name, values):
		case strings.HasPrefix(name, "X-Amz-"):
			return invalid("this port does not take the header %.80s: S3 has a port of its own", name)
		case name == "Content-Range" || name == "Range":
			return invalid("a write does not take %s: PATCH ?offset=N overwrites a range, and Quarry-If-Size places an append", name)
		case name == "If-Unmodified-Since":
			return problem.New(http.StatusNotImplemented, "not_implemented", "a time cannot tell versions apart: use If-Match")
		case name == "If-Match" && r.name == "create_bucket":
			if len(httpheader.ParseTags(values)) > maxTags {
				return invalid("%s lists more than %d values", name, maxTags)
			}
		case slices.Contains(routesHeeding[name], r.name):
		case !slices.Contains(decidingHeaders, name) || r.name != "batch" && !strings.HasPrefix(x.r.URL.Path, "/v1/files/"):
			return invalid("this request does not take the header %.80s", name)
		}
	}
	if x.digests, err = digest.Watch(x.r, digest.All); err != nil {
		return err
	}
	return httpheader.CheckNoneMatch(x.fields["If-None-Match"])
}

// checkPrivacy refuses a write with S3's private ACL if anyone could then read its bytes.
func (x *exchange) checkPrivacy(r *route) error {
	if r.method == http.MethodGet || r.method == http.MethodHead || r.method == http.MethodDelete || x.name == "" || !httpheader.AsksForPrivacy(x.fields) {
		return nil
	}
	public, err := x.Buckets.WouldBePublic(x.ctx, cmp.Or(x.query.Get("rename"), x.query.Get("link"), x.name))
	if public {
		return invalid("X-Amz-Acl cannot hide a file under a public prefix: choose another key, or send no ACL")
	}
	return err
}
