package migrate_test

import (
	"io"
	"net/http"
	"slices"
	"strings"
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

// beforeVersion10 makes a cluster show neither its version nor since when a prefix is public.
type beforeVersion10 struct{}

func (beforeVersion10) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.RawQuery == "cluster" {
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"cluster": "old"}`))}, nil
	}
	response, err := http.DefaultTransport.RoundTrip(r)
	if err == nil {
		response.Header.Del("Quarry-Public-Since")
	}
	return response, err
}

func TestAReopenedPrefixOfAnOldSourceGetsNoNameThatWasOnlyPrivate(t *testing.T) {
	m := begin(t)
	m.from.bucket("site", `{"public_prefixes": ["www/"]}`)
	m.from.put("site/secret", "private")
	m.toSource = beforeVersion10{}
	m.sync(migrate.Options{}, results{})
	steps := []struct {
		path string
		do   func()
	}{
		{"/v1/files/site/", func() {
			m.from.bucket("site", `{"public_prefixes": []}`)
			m.from.link("site/secret", "site/www/link")
			m.from.put("site/www/empty", "")
		}},
		{"/v1/buckets/site", func() {
			m.from.remove("site/www/link")
			m.from.remove("site/www/empty")
			m.from.bucket("site", `{"public_prefixes": ["www/"]}`)
		}},
	}
	m.toSource = watched{beforeVersion10{}, func(r *http.Request) {
		if len(steps) > 0 && r.URL.Path == steps[0].path {
			steps[0].do()
			steps = steps[1:]
		}
	}}
	if m.sync(migrate.Options{}, results{}); len(steps) > 0 {
		t.Fatal("the prefix was not reopened")
	}
	m.to.want(map[string]string{"site/secret": "private"})
}
