package api_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// No two of these are the same key, though a router or a file system might think so.
var oddKeys = []string{
	"a", "A", "a/", "a//", "a/b", "a//b", "/a", "//a", "a/./b", "a/../b", "b", "../a", "../../v1/status", ".", "..", "/",
	"a b", "a+b", "a%20b", "a%2Fb", "100%", "a?append", "a#b", "a&b=c", "a;b", `a\b`, `"a"`, " a", "a\n", "a\tb",
	"\u00e9", "e\u0301", "日本語/ログ", "🪨",
}

func newBucket(t *testing.T) string {
	t.Helper()
	bucket := "b-" + strings.ToLower(rand.Text())
	shared.Get(t).Admin(0).Do(t, "PUT", "/v1/buckets/"+bucket, nil).Want(t, 200)
	return bucket
}

func TestKeysAreTakenLiterally(t *testing.T) {
	file, other := begin(t)
	bucket := newBucket(t)
	path := func(key string) string { return strings.Replace(testcluster.FilePath(key), "default", bucket, 1) }
	for _, key := range oddKeys {
		file.Gateway.Do(t, "PUT", path(key), []byte(key), "If-None-Match: *").Want(t, 200)
	}
	for _, key := range oddKeys {
		other.Gateway.Do(t, "GET", path(key), nil).Want(t, 200).WantBody(t, []byte(key))
	}
	other.Gateway.Do(t, "GET", "/v1/files/"+bucket+"/%61%2fb", nil).Want(t, 200).WantBody(t, []byte("a/b"))

	var page listing
	other.Gateway.Do(t, "GET", "/v1/files/"+bucket+"/?list", nil).Want(t, 200).Decode(t, &page)
	var want []listedFile
	for _, key := range slices.Sorted(slices.Values(oddKeys)) {
		want = append(want, listedFile{key, len(key)})
	}
	if !slices.Equal(page.Files, want) {
		t.Fatalf("listed %#v", page.Files)
	}
}

func TestOddKeysAsTargetsOfRename(t *testing.T) {
	base, _ := begin(t)
	current := base
	current.Put(tenBytes)
	for _, key := range oddKeys {
		next := base.Beside("/" + key)
		current.Post("?rename=" + next.Argument())
		next.WantContent(tenBytes)
		current = next
	}
}

func TestKeyIsAtMost1024BytesOfUTF8(t *testing.T) {
	base, _ := begin(t)
	longest := base.Beside(strings.Repeat("k", 1022-len(base.Key)) + "\u00e9")
	longest.Put(tenBytes)
	for _, bad := range []testcluster.File{longest.Beside("k"), base.Beside("\xff"), {T: t, Gateway: base.Gateway}} {
		bad.Do("PUT", "", tenBytes).WantError(t, 400, "bad_request")
		longest.Do("POST", "?link="+bad.Argument(), nil).WantError(t, 400, "bad_request")
		longest.Do("POST", "?rename="+bad.Argument(), nil).WantError(t, 400, "bad_request")
	}
	longest.WantContent(tenBytes)
}

func TestBucketsKeepTheirKeysApart(t *testing.T) {
	file, other := begin(t)
	bucket := newBucket(t)
	elsewhere := fmt.Sprintf("/v1/files/%s/%s", bucket, file.Key)
	first := file.Put(tenBytes)
	other.Gateway.Do(t, "GET", elsewhere, nil).WantError(t, 404, "not_found")
	file.Post("?rename=" + bucket + "/" + file.Key)
	file.WantMissing()
	other.Gateway.Do(t, "GET", elsewhere, nil).Want(t, 200).WantBody(t, tenBytes).WantSame(t, first, "Quarry-File-Id")

	shared.Get(t).Admin(1).Do(t, "PUT", "/v1/buckets/"+bucket, nil).Want(t, 200)
	other.Gateway.Do(t, "POST", elsewhere+"?link=default/"+file.Key, nil).Want(t, 200)
	file.WantContent(tenBytes)
}

func TestBucketIsKnownEverywhereOnceMade(t *testing.T) {
	file, other := begin(t)
	bucket := "b-" + strings.ToLower(rand.Text())
	before := file.Put(tenBytes)
	for _, request := range []string{"PUT key", "POST key?append", "GET key", "DELETE key", "GET ?list"} {
		method, target, _ := strings.Cut(request, " ")
		other.Gateway.Do(t, method, "/v1/files/"+bucket+"/"+target, nil).WantError(t, 404, "no_such_bucket")
	}
	other.Do("POST", "?link="+bucket+"/key", nil).WantError(t, 404, "no_such_bucket")
	other.Do("POST", "?rename="+bucket+"/key", nil).WantError(t, 404, "no_such_bucket")
	wantUntouched(file, before)

	shared.Get(t).Admin(0).Do(t, "PUT", "/v1/buckets/"+bucket, nil).Want(t, 200)
	other.Gateway.Do(t, "PUT", "/v1/files/"+bucket+"/key", tenBytes).Want(t, 200)
}
