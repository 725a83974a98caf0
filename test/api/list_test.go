package api_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

type listedFile struct {
	Key  string `json:"key"`
	Size int    `json:"size"`
}

type listing struct {
	Files []listedFile `json:"files"`
	Next  string       `json:"next"`
}

// listPage lists the keys that begin with the file's key.
func listPage(prefix testcluster.File, query string) (page listing) {
	prefix.T.Helper()
	prefix.Gateway.Do(prefix.T, "GET", "/v1/files/default/?list&prefix="+testcluster.Escape(prefix.Key)+query, nil).Want(prefix.T, 200).Decode(prefix.T, &page)
	return page
}

func wantListing(prefix testcluster.File, limit int, want []listedFile) {
	prefix.T.Helper()
	var got []listedFile
	for after := ""; len(got) <= len(want); {
		page := listPage(prefix, fmt.Sprintf("&limit=%d&after=%s", limit, testcluster.Escape(after)))
		if len(page.Files) > limit || page.Next != "" && page.Next <= after {
			prefix.T.Fatalf("after %q with limit %d: %+v", after, limit, page)
		}
		got = append(got, page.Files...)
		if after = page.Next; after == "" {
			break
		}
	}
	if !slices.Equal(got, want) {
		prefix.T.Fatalf("with limit %d:\n got %v\nwant %v", limit, got, want)
	}
}

func TestListingPagesInKeyOrder(t *testing.T) {
	base, other := begin(t)
	suffixes := []string{"", "-", "/", "/a", "/a/b", "/a b", "/a+b", "/A", "/é", "/\U0010FFFF", "0"}
	for number := range 49 {
		suffixes = append(suffixes, fmt.Sprint("/n", number))
	}
	var want []listedFile
	for size, suffix := range suffixes {
		base.Beside(suffix).Put(make([]byte, size))
		want = append(want, listedFile{base.Key + suffix, size})
	}
	slices.SortFunc(want, func(a, b listedFile) int { return strings.Compare(a.Key, b.Key) })
	for _, limit := range []int{1, 7, 30, 60, 1000} {
		wantListing(other, limit, want)
	}
	wantListing(other.Beside("/"), 7, want[2:len(want)-1])
	if page := listPage(other, "&after="+testcluster.Escape(base.Key+"/z")); !slices.Equal(page.Files, want[len(want)-3:]) || page.Next != "" {
		t.Fatalf("after a key that does not exist: %+v", page)
	}
}

func TestEmptyListingIsAnEmptyArray(t *testing.T) {
	base, _ := begin(t)
	if page := listPage(base, ""); page.Files == nil || len(page.Files) != 0 || page.Next != "" {
		t.Fatalf("%#v", page)
	}
}

func TestListingFollowsLinksRenamesDeletesAndExpiry(t *testing.T) {
	base, other := begin(t)
	var want []listedFile
	var lastToExpire testcluster.Answer
	for number := range spread {
		name := func(suffix string) testcluster.File { return base.Beside(fmt.Sprintf("/%02d-%s", number, suffix)) }
		name("born").Put(tenBytes)
		name("born").Post("?link=" + name("link").Argument())
		name("born").Post("?rename=" + name("moved").Argument())
		name("link").Append(tenBytes)
		name("deleted").Put(tenBytes)
		name("deleted").Delete()
		name("expired").Put(tenBytes)
		name("expired").Post("?link=" + name("expired-link").Argument())
		lastToExpire = name("expired").Post("?expiry", expiresAt(time.Now().Add(5*time.Second)))
		want = append(want, listedFile{name("link").Key, 20}, listedFile{name("moved").Key, 20})
	}
	awaitExpiry(t, lastToExpire)
	for _, limit := range []int{1, 5, 1000} {
		wantListing(other, limit, want)
	}
}
