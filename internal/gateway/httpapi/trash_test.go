package httpapi_test

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/client"
)

func newSiteWithTrash(t *testing.T) site {
	t.Helper()
	s := newSite(t)
	s.admin().must("PUT /v1/buckets/{A}", `{"trash_seconds": 3600}`)
	return s
}

// trash goes through all pages of a listing.
func (h holder) trash(request string) (all []client.Trashed) {
	h.t.Helper()
	for after := ""; ; {
		var page struct {
			Files []client.Trashed
			Next  string
		}
		h.must(request+"&after="+after, "").Decode(h.t, &page)
		if all, after = append(all, page.Files...), page.Next; after == "" {
			return all
		}
	}
}

func (h holder) wantTrash(request string, want ...string) []client.Trashed {
	h.t.Helper()
	var got []string
	files := h.trash(request)
	for _, file := range files {
		got = append(got, fmt.Sprintf("%s:%d", file.Key, file.Size))
	}
	if !slices.Equal(got, want) {
		h.t.Fatalf("%s lists %q, not %q", request, got, want)
	}
	return files
}

func TestAReplacedFileComesBackAsItWas(t *testing.T) {
	s := newSiteWithTrash(t)
	h := s.newKey("admin", "{A}", "{B}")
	h.must("PUT /v1/files/{A}/f", "first", "Content-Type: text/x-first", "Quarry-TTL: 86400")
	before := h.must("HEAD /v1/files/{A}/f", "").Header
	h.must("PUT /v1/files/{A}/f", "the second")
	trashed := h.wantTrash("GET /v1/trash/{A}?", "f:5")[0]
	if kept := trashed.Expires.Sub(trashed.Deleted); kept < time.Hour || kept > 2*time.Hour {
		t.Errorf("it is kept for %v", kept)
	}
	h.do("POST /v1/trash/{A}/"+trashed.ID+"?restore", "").WantError(t, 409, "exists")
	h.do("POST /v1/trash/{A}/"+trashed.ID+"?restore={A}", "").WantError(t, 400, "bad_request")
	h.do("POST /v1/trash/{B}/"+trashed.ID+"?restore={B}/f", "").WantError(t, 404, "not_found")
	for _, id := range []string{before.Get("Quarry-File-Id"), "0", "4095", "f"} {
		h.do("DELETE /v1/trash/{A}/"+id, "").WantError(t, 404, "not_found")
	}
	h.do("DELETE /v1/trash/{A}", "").WantError(t, 400, "bad_request")

	h.do("DELETE /v1/files/{A}/f", "").Want(t, 204)
	for range 2 {
		h.must("POST /v1/trash/{A}/"+trashed.ID+"?restore", "", "Idempotency-Key: k")
	}
	h.do("POST /v1/trash/{A}/"+trashed.ID+"?restore={A}/again", "").WantError(t, 404, "not_found")
	after := h.must("HEAD /v1/files/{A}/f", "").Header
	for _, name := range []string{"Content-Type", "Quarry-Expires-At"} {
		if before.Get(name) != after.Get(name) || after.Get(name) == "" {
			t.Errorf("%s was %q, and is %q", name, before.Get(name), after.Get(name))
		}
	}
	h.must("POST /v1/files/{A}/f?append", " and more")
	h.wantContent("{A}/f", "first and more")
	h.must("POST /v1/trash/{A}/"+h.wantTrash("GET /v1/trash/{A}?", "f:10")[0].ID+"?restore={B}/moved", "")
	s.newKey("read", "{B}").wantContent("{B}/moved", "the second")
}

func TestTheTrashIsListedByKeyAndThenByAge(t *testing.T) {
	h, longest := newSiteWithTrash(t).admin(), strings.Repeat("k", 1024)
	var want []string
	for _, key := range []string{"a", "a b", "a/b", "b", longest, "é"} {
		for size := range 3 {
			h.must("PUT /v1/files/{A}/"+url.PathEscape(key), strings.Repeat("x", size))
		}
		want = append(want, key+":0", key+":1")
	}
	h.wantTrash("GET /v1/trash/{A}?limit=1", want...)
	h.wantTrash("GET /v1/trash/{A}/?prefix=a/", "a/b:0", "a/b:1")
	h.wantTrash("GET /v1/trash/{A}?prefix=a%00")
	h.wantTrash("GET /v1/trash/{B}?")
	h.do("GET /v1/trash/{A}?after=a/b", "").WantError(t, 400, "bad_request")
	h.do("GET /v1/trash/{A}-missing", "").WantError(t, 404, "no_such_bucket")
}

func TestNothingButItsListingShowsTheTrash(t *testing.T) {
	s := newSiteWithTrash(t)
	h := s.admin()
	h.must("PUT /v1/buckets/{A}", `{"public_prefixes": [""]}`)
	h.must("PUT /v1/files/{A}/dir/f", "secret\n")
	h.do("DELETE /v1/files/{A}/dir/f", "").Want(t, 204)
	id := h.wantTrash("GET /v1/trash/{A}?", "dir/f:7")[0].ID
	s.holderOf("").do("GET /v1/files/{A}/dir/f", "").Want(t, 404)
	s.holderOf("").do("GET /v1/trash/{A}", "").Want(t, 401)
	h.do("GET /v1/files/~{A}/?list", "").WantError(t, 404, "no_such_bucket")
	for request, body := range map[string]string{
		"GET /v1/files/{A}/?list&delimiter=/": "", "GET /v1/files/{A}/?grep=s": "", "POST /v1/exports": `{"files": [{"file_id": "` + id + `"}]}`,
	} {
		if answer := string(h.must(request, body).Body); strings.Contains(answer, "dir/") || strings.Contains(answer, "secret") {
			t.Errorf("%s answers %s", request, answer)
		}
	}
}

func TestAGuestInTheTrashCarriesNoRightToItsFile(t *testing.T) {
	s := newSiteWithTrash(t)
	neighbour := s.newKey("admin", "{A}")
	s.admin().must("PUT /v1/files/{B}/file", "secret")
	s.admin().must("POST /v1/files/{B}/file?link={A}/file", "")
	s.admin().must("PUT /v1/files/{A}/file", "other")
	id := neighbour.wantTrash("GET /v1/trash/{A}?", "file:0")[0].ID
	neighbour.do("POST /v1/trash/{A}/"+id+"?restore={A}/mine", "").WantError(t, 403, "forbidden")
	s.admin().must("POST /v1/trash/{A}/"+id+"?restore={A}/old", "")
	neighbour.do("GET /v1/files/{A}/old", "").WantError(t, 403, "forbidden")
	s.admin().wantContent("{A}/old", "secret")
}

func TestTrashSecondsIsAWholeNumberOfAtMostACentury(t *testing.T) {
	h := newSiteWithTrash(t).admin()
	for _, value := range []string{"-1", "1.5", `"7d"`, "4000000000", "5000000000"} {
		h.do("PUT /v1/buckets/{A}", `{"trash_seconds": `+value+`}`).WantError(t, 400, "bad_request")
	}
	h.must("GET /v1/buckets/{A}", "").WithoutUsage().WantBody(t, []byte(`{"rules":[],"trash_seconds":3600}`+"\n"))
	h.must("PUT /v1/buckets/{A}", `{"trash_seconds": 0}`)
	h.must("PUT /v1/files/{A}/f", "")
	h.must("PUT /v1/files/{A}/f", "")
	h.wantTrash("GET /v1/trash/{A}?")
}

func TestOnlyAnAdminTakesAFileOutOfItsTrashsReach(t *testing.T) {
	s := newSiteWithTrash(t)
	writer, admin := s.newKey("write", "{A}", "{B}"), s.newKey("admin", "{A}", "{B}")
	writer.must("PUT /v1/files/{A}/file", "content")
	for _, way := range []string{"link", "rename"} {
		request := "POST /v1/files/{A}/file?" + way + "={B}/" + way
		writer.do(request, "").WantError(t, 403, "forbidden")
		s.holderOf(s.cluster.Token).do(request, "").WantError(t, 403, "forbidden")
		writer.do("GET /v1/files/{B}/"+way, "").Want(t, 404)
		admin.must(request, "", "Idempotency-Key: k")
		s.admin().wantContent("{B}/"+way, "content")
	}
}
