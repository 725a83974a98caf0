package mirror_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"fernhill.example/quarry/internal/mirror"
)

func TestARuleForLongerKeysDoesNotReachALinkedFileThroughItsDraft(t *testing.T) {
	p := begin(t)
	p.Bucket = strings.ToLower(rand.Text())
	p.must(p.direct.PutBucketDocument(t.Context(), p.Bucket, fmt.Appendf(nil, `{"rules": [{"prefix": "%sapp.log.", "ttl_seconds": 3600}]}`, p.Prefix)))
	p.writeAll(p.there(), "app.log")
	_, err := p.file("app.log").Link(t.Context(), p.file("kept"))
	p.must(err)
	p.here().write("app.log", tail)
	p.sync(mirror.PlanUpload, results{"app.log": mirror.Replaced})
	if info, err := p.file("app.log").Stat(t.Context()); err != nil || !info.Expires.IsZero() {
		t.Errorf("it expires at %v: %v", info.Expires, err)
	}
}
