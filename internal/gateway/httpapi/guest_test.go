package httpapi_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestALinkCarriesNoRightToAnotherBucket(t *testing.T) {
	s := newSite(t)
	owner, neighbour := s.newKey("write", "{B}"), s.newKey("admin", "{A}")
	owner.must("PUT /v1/files/{B}/file", "secret")
	s.admin().must("POST /v1/files/{B}/file?link={A}/file", "")
	for _, a := range attempts {
		if !strings.Contains(a.request+a.body, "{A}/file") || a.operation == "delete" {
			continue
		}
		if status := neighbour.try(a); status != http.StatusForbidden {
			t.Errorf("%+v through a link: %d", a, status)
		}
	}
	owner.must("POST /v1/files/{B}/file?append", "s")
	s.admin().wantContent("{A}/file", "secrets")

	// The file stays its bucket's for as long as it has any name there.
	owner.must("POST /v1/files/{B}/file?link={B}/second", "")
	owner.do("DELETE /v1/files/{B}/file", "").Want(t, 204)
	s.admin().must("POST /v1/files/{A}/file?rename={A}/renamed", "")
	neighbour.do("GET /v1/files/{A}/renamed", "").WantError(t, 403, "forbidden")
	neighbour.do("DELETE /v1/files/{A}/renamed", "").Want(t, 204)
	owner.wantContent("{B}/second", "secrets")
}

func TestRenamingOneOfTwoNamesLeavesNoBackDoor(t *testing.T) {
	s := newSite(t)
	both, later := s.newKey("write", "{A}", "{B}"), s.newKey("write", "{B}")
	both.must("PUT /v1/files/{A}/file", "secret")
	both.must("POST /v1/files/{A}/file?link={A}/second", "")
	both.must("POST /v1/files/{A}/file?rename={B}/door", "")
	later.do("GET /v1/files/{B}/door", "").WantError(t, 403, "forbidden")

	both.do("DELETE /v1/files/{A}/second", "").Want(t, 204)
	later.do("GET /v1/files/{B}/door", "").WantError(t, 403, "forbidden")
}

func TestOnlyARenameIntoABucketMovesAFileThere(t *testing.T) {
	s := newSite(t)
	reader := s.newKey("read", "{A}", "{B}")
	s.admin().must("PUT /v1/files/{A}/file", "secret")
	s.admin().must("POST /v1/files/{A}/file?link={B}/guest", "")
	s.admin().do("DELETE /v1/files/{A}/file", "").Want(t, 204)
	s.admin().must("POST /v1/files/{B}/guest?rename={B}/rotated", "")
	s.admin().must("POST /v1/files/{B}/rotated?link={B}/linked", "")
	for _, name := range []string{"{B}/rotated", "{B}/linked"} {
		reader.do("GET /v1/files/"+name, "").WantError(t, 403, "forbidden")
		s.admin().wantContent(name, "secret")
	}

	s.admin().must("POST /v1/files/{B}/rotated?rename={A}/back", "")
	reader.wantContent("{A}/back", "secret")
	reader.do("GET /v1/files/{B}/linked", "").WantError(t, 403, "forbidden")
}

func TestAGuestLinkTellsNothingOfItsFile(t *testing.T) {
	const names = 12 // Some lie in the file's shard, and some do not.
	s := newSite(t)
	neighbour := s.newKey("write", "{B}")
	s.admin().must("PUT /v1/files/{A}/file", "secret")
	for i := range names {
		s.admin().must(fmt.Sprint("POST /v1/files/{A}/file?link={B}/", i), "")
	}
	before := neighbour.must("GET /v1/files/{B}/?list", "")
	etag := s.admin().must("POST /v1/files/{A}/file?append", "s").Header.Get("ETag")
	if after := neighbour.must("GET /v1/files/{B}/?list", ""); string(after.Body) != string(before.Body) {
		t.Fatalf("an append changed the listing from %s to %s", before.Body, after.Body)
	}

	refused := neighbour.do("DELETE /v1/files/{B}/0", "", "If-Match: "+etag)
	refused.Want(t, 412)
	deleted := neighbour.do("DELETE /v1/files/{B}/0", "")
	deleted.Want(t, 204)
	if told := fmt.Sprint(refused.Header, refused, deleted.Header); strings.Contains(told, strings.Trim(etag, `"`)) {
		t.Fatalf("the key was told the file's ETag %s: %s", etag, told)
	}
}

func TestLinksToOtherBucketsAreListed(t *testing.T) {
	const names = 12 // Some lie in the file's shard, and some do not.
	s := newSite(t)
	s.admin().must("PUT /v1/files/{A}/file", "secret")
	for i := range names {
		s.admin().must(fmt.Sprint("POST /v1/files/{A}/file?link={B}/", i), "")
	}
	reader := s.newKey("read", "{B}")
	if list := reader.must("GET /v1/files/{B}/?list", ""); strings.Count(string(list.Body), `"key"`) != names {
		t.Fatal(list)
	}
	for i := range names {
		reader.do(fmt.Sprint("GET /v1/files/{B}/", i), "").WantError(t, 403, "forbidden")
	}
}

func TestAFollowDoesNotGoWithItsFileIntoAnotherBucket(t *testing.T) {
	s := newSite(t)
	s.admin().must("PUT /v1/files/{A}/log", "open")
	response := s.newKey("read", "{A}").open("GET /v1/files/{A}/log?follow&from=0", nil)
	defer response.Body.Close()
	s.admin().must("POST /v1/files/{A}/log?rename={B}/log", "")
	s.admin().must("POST /v1/files/{B}/log?append", "secret")
	if got, err := io.ReadAll(io.LimitReader(response.Body, 5)); string(got) != "open" || err != nil || response.Trailer.Get("Quarry-Follow-End") != "deleted" {
		t.Fatalf("followed %q to %v, %v", got, response.Trailer, err)
	}
}
