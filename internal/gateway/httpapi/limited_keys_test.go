package httpapi_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

func (s site) newKeyUnder(prefix string, right client.Right) holder {
	s.t.Helper()
	return s.newKeyFor(client.Scope{Right: right, Buckets: []string{"{A}"}, Prefix: prefix})
}

func TestNoSecondNameLeadsOutOfAKeysPrefix(t *testing.T) {
	s := newSiteWithTrash(t)
	key := s.newKeyUnder("in/", client.RightWrite)
	for _, name := range []string{"a-secret", "in/file", "z-secret", "a-secret", "in/file", "z-secret"} {
		s.admin().must("PUT /v1/files/{A}/"+name, name+"\n")
	}
	for _, request := range []string{
		"POST /v1/files/{A}/in/file?rename={A}/out", "POST /v1/files/{A}/in/file?link={A}/out", "POST /v1/files/{A}/in/file?link={B}/in/file",
		"POST /v1/files/{A}/a-secret?rename={A}/in/new", "POST /v1/files/{A}/a-secret?link={A}/in/new",
		"POST /v1/shares/{A}/in", "GET /v1/files/{A}/?list", "GET /v1/files/{A}/?list&prefix=in", "GET /v1/files/{A}/?grep=.", "GET /v1/trash/{A}",
	} {
		key.do(request, "").WantError(t, 403, "forbidden")
	}
	for _, request := range []string{"GET /v1/files/{A}/?list&after=a", "GET /v1/files/{A}/?grep=.", "GET /v1/trash/{A}?limit=9"} {
		if found := key.must(request+"&prefix=in/", "").Body; bytes.Contains(found, []byte("secret")) || !bytes.Contains(found, []byte("in/file")) {
			t.Errorf("%s: %s", request, found)
		}
	}
	if answer := key.must("POST /v1/appends", "{A}/in/log 1\n\na{A}/log 1\n\nb"); !slices.Equal(batchStatuses(t, answer), []int{200, 403}) {
		t.Error(answer)
	}
}

func TestAKeysFollowEndsWhenItsNameLeavesThePrefix(t *testing.T) {
	s := newSite(t)
	followOutOfThePrefix(s, viewer{holder: s.newKeyUnder("open/", client.RightRead), base: "/v1/files/"})
}

func TestNoRecordLeavesItsKeysPrefix(t *testing.T) {
	const records = `{"to":"in"}` + "\n" + `{"to":"out"}` + "\n"
	s := newSite(t)
	shipper := s.newKeyUnder("in/", client.RightAppend)
	shipper.do("POST /v1/ingest/{A}", records, "Idempotency-Key: k").WantError(t, 403, "forbidden")
	s.admin().must("PUT /v1/buckets/{A}", `{"ingest_key": "{to}/log"}`)
	var report struct {
		Stored   int
		Rejected []struct{ Record int }
	}
	answer := shipper.must("POST /v1/ingest/{A}", records, "Idempotency-Key: k")
	if answer.Decode(t, &report); report.Stored != 1 || len(report.Rejected) != 1 || report.Rejected[0].Record != 1 {
		t.Error(answer)
	}
	s.admin().wantContent("{A}/in/log", `{"to":"in"}`+"\n")
	s.admin().do("GET /v1/files/{A}/out/log", "").Want(t, 404)
}

func TestATemplateThatCannotReachItsKeysPrefixIsRefused(t *testing.T) {
	shipper := newSite(t).newKeyUnder("web/2027-", client.RightAppend)
	for template, status := range map[string]int{
		"{to}/{date}": 400, "w{to}b/{to}": 400, "{to}{to}/{hour}{to}": 400, // Only the record is at fault.
		"{date}/{to}": 403, "{to}.log": 403, "{to}-logs/{date}": 403, "web/{hour}-{to}": 403, "{to}/": 403,
	} {
		if answer := shipper.do("POST /v1/ingest/{A}?key="+template, `{"to":"out"}`); answer.Status != status || status == 400 && answer.Int(t, "Quarry-Rejected") != 1 {
			t.Errorf("%s: %v", template, answer)
		}
	}
}

func TestOfManyThatCreateOneNameOneWinsAndCanRepeatItself(t *testing.T) {
	s := newSite(t)
	key := s.newKey("create", "{A}")
	put := func(content string) testcluster.Answer {
		return key.do("PUT /v1/files/{A}/file", content, "Idempotency-Key: "+content)
	}
	var racers sync.WaitGroup
	var winner atomic.Pointer[string]
	for i := range 8 {
		racers.Go(func() {
			content := fmt.Sprint("content-", i)
			if answer := put(content); answer.Status != http.StatusForbidden && (answer.Status != http.StatusOK || winner.Swap(&content) != nil) {
				t.Error(answer)
			}
		})
	}
	if racers.Wait(); winner.Load() == nil {
		t.Fatal("none has won")
	}
	put(*winner.Load()).Want(t, 200)
	key.do("PUT /v1/files/{A}/file", "other", "If-None-Match: *").Want(t, 412)
	s.admin().wantContent("{A}/file", *winner.Load())
}

func TestNothingOutlivesTheKeyThatMadeIt(t *testing.T) {
	s := newSite(t)
	end := time.Now().Add(24 * time.Hour).Truncate(time.Second)
	maker := s.newKeyFor(client.Scope{Right: client.RightAdmin, Expires: end})
	for _, made := range []testcluster.Answer{
		maker.must("POST /v1/keys", `{"name": "n", "right": "read"}`),
		maker.must("POST /v1/keys", fmt.Sprintf(`{"name": "n", "right": "read", "expires": %q}`, end.Add(time.Hour).Format(time.RFC3339))),
		maker.must("POST /v1/shares/{A}/?seconds=1000000", ""),
		maker.must("GET /v1/access", ""),
	} {
		var got struct{ Expires time.Time }
		if made.Decode(t, &got); !got.Expires.Equal(end) {
			t.Errorf("%v does not expire at %v", made, end)
		}
	}
}

func TestAFollowEndsWhenItsKeyExpires(t *testing.T) {
	s := newSite(t)
	s.admin().must("PUT /v1/files/{A}/log", "one")
	// A slow machine needs a longer life to begin the follow within it.
	for life := 3 * time.Second; life < testcluster.Timeout; life *= 2 {
		made := s.admin().do("POST /v1/keys", fmt.Sprintf(`{"name": "n", "right": "read", "expires": %q}`, time.Now().Add(life).Format(time.RFC3339)))
		if made.Status == http.StatusBadRequest {
			continue
		}
		var key client.NewKey
		made.Want(t, 200).Decode(t, &key)
		follower := s.holderOf(key.Token).open("GET /v1/files/{A}/log?follow&from=0", nil)
		_, err := io.ReadAll(follower.Body)
		if _ = follower.Body.Close(); follower.StatusCode == http.StatusUnauthorized {
			continue
		}
		if follower.StatusCode != http.StatusOK || err == nil || follower.Request.Context().Err() != nil || time.Now().Before(key.Expires) {
			t.Errorf("the follow got %d, and ended with %v", follower.StatusCode, err)
		}
		s.holderOf(key.Token).do("GET /v1/files/{A}/log", "").WantError(t, 401, "unauthorized")
		return
	}
	t.Error("no key could follow the file")
}
