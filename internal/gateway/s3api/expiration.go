package s3api

import (
	"fmt"
	"net/http"
	"net/url"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
)

// showExpiration says when the path's object expires, and until when it is retained. It names the rule that decides
// for that name, unless the object has its expiry from a request or an earlier rule.
func (x *exchange) showExpiration(info *catalog.Info) {
	if info.RetainedUntil != 0 {
		x.w.Header().Set("Quarry-Retained-Until", time.Unix(0, info.RetainedUntil).UTC().Format(time.RFC3339Nano))
	}
	if info.ExpiresAt == 0 {
		return
	}
	var id string
	if rule := x.Buckets.CachedRules().ExpiryRule(x.name()); rule != nil && rule.TTL() == info.ExpiresAt-info.ModifiedAt && !x.caller.IsPublic() {
		id = url.PathEscape(idOf(rule))
	}
	x.w.Header().Set("X-Amz-Expiration", fmt.Sprintf(`expiry-date="%s", rule-id="%s"`, modified(info.ExpiresAt).Format(http.TimeFormat), id))
}

// showAbortion says when a rule will end an upload to the path's object.
func (x *exchange) showAbortion(upload *catalog.Info) {
	if rule := x.Buckets.CachedRules().AbortRule(x.name()); rule != nil && upload.GetExpiresAt() != 0 {
		x.w.Header().Set("X-Amz-Abort-Date", modified(upload.ExpiresAt).Format(http.TimeFormat))
		x.w.Header().Set("X-Amz-Abort-Rule-Id", url.PathEscape(idOf(rule)))
	}
}
