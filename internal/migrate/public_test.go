package migrate_test

import (
	"net/http"
	"slices"
	"testing"

	"fernhill.example/quarry/internal/migrate"
	"fernhill.example/quarry/internal/restore"
)

func (s side) public() []string {
	return must(s.BucketSettings(s.t.Context(), "site")).PublicPrefixes
}

func TestAPrefixOpensOnlyOnceItsPrivateFilesHaveGone(t *testing.T) {
	m := begin(t)
	m.from.bucket("site", `{"public_prefixes": ["old/", "www/img/"]}`)
	m.from.put("site/www/deleted", "private")
	m.from.put("site/www/replaced", "private")
	m.sync(migrate.Options{}, results{})
	m.from.must(m.from.file("site/www/deleted").Delete(t.Context()))
	m.from.put("site/www/replaced", "public")
	m.from.bucket("site", `{"public_prefixes": ["www/"]}`)
	m.sync(migrate.Options{Overwrite: true}, results{"site": restore.Failed, "site/www/deleted": migrate.Extra})
	if open := m.to.public(); !slices.Equal(open, []string{"www/img/"}) {
		t.Fatalf("%q are public", open)
	}
	m.once(func(r *http.Request) bool { return r.Method == http.MethodDelete }, func() {
		if slices.Contains(m.to.public(), "www/") {
			t.Error("the prefix was opened before the deletion")
		}
	})
	m.sync(lastStep, results{"site/www/deleted": migrate.Deleted})
	if open := m.to.public(); !slices.Equal(open, []string{"www/"}) {
		t.Fatalf("%q are public", open)
	}
}

func TestAPrefixThatTheSourceClosesDuringARunGetsNoMoreFiles(t *testing.T) {
	m := begin(t)
	m.from.bucket("site", `{"public_prefixes": ["www/"]}`)
	m.from.put("default/first", "a")
	m.once(func(r *http.Request) bool { return r.URL.Path == "/v1/imports" }, func() {
		m.from.bucket("site", `{"public_prefixes": []}`)
		m.from.put("site/www/private", "b")
	})
	m.sync(lastStep, results{"site/www/private": restore.Failed})
	m.to.want(map[string]string{"default/first": "a"})
	m.sync(lastStep, results{})
}
