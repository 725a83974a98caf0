package migrate_test

import (
	"testing"

	"fernhill.example/quarry/internal/migrate"
	"fernhill.example/quarry/internal/restore"
)

func TestABlockOnPublicAccessIsCopiedAndNeverLifted(t *testing.T) {
	m := begin(t)
	m.from.bucket("site", `{"public_prefixes": ["www/"]}`)
	m.from.put("site/www/page", "text")
	m.sync(migrate.Options{}, results{})
	m.from.bucket("site", `{"public_prefixes": [], "public_access_block": {"block_public_acls": false, "block_public_policy": true},
		"cors_origins": ["*"], "cors_rules": [{"origins": ["*"], "methods": ["GET"]}], "s3_documents": {"versioning": "<v><Status>Suspended</Status></v>"}}`)
	m.sync(lastStep, results{})
	if got, want := must(m.to.BucketDocument(t.Context(), "site")), must(m.from.BucketDocument(t.Context(), "site")); string(got) != string(want) {
		t.Fatalf("the copy has %s, want %s", got, want)
	}
	m.from.bucket("site", `{"cors_origins": ["*"], "cors_rules": []}`)
	m.sync(lastStep, results{})
	if got := must(m.to.BucketSettings(t.Context(), "site")); got.CORSRules != nil {
		t.Fatalf("the copy still has %v", got.CORSRules)
	}
	m.from.bucket("site", `{"public_prefixes": ["www/"], "public_access_block": {}, "cors_origins": [], "s3_documents": {}}`)
	m.sync(lastStep, results{"site": restore.Failed})
	const want = `{"public_access_block":{"block_public_acls":false,"block_public_policy":true},"rules":[]}`
	if got := must(m.to.BucketDocument(t.Context(), "site")); string(got) != want {
		t.Fatalf("the copy has %s, want %s", got, want)
	}
}
