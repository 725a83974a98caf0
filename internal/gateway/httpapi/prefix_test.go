package httpapi_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// A viewer may read by name under {A}/open/. Its base is what stands before a name in its URLs.
type viewer struct {
	holder
	base string
	// refusal is the status for all else, and end takes its access away.
	refusal int
	end     func()
}

func (h holder) share(prefix, query string) (base string) {
	h.t.Helper()
	var share struct{ Path string }
	h.must("POST /v1/shares/"+prefix+query, "").Decode(h.t, &share)
	base, ok := strings.CutSuffix(share.Path, h.names.Replace(prefix))
	if !ok {
		h.t.Fatalf("%s does not end in %s", share.Path, prefix)
	}
	return base
}

func forEachViewer(t *testing.T, test func(site, viewer)) {
	t.Parallel()
	t.Run("public", func(t *testing.T) {
		s := newSite(t)
		s.admin().must("PUT /v1/buckets/{A}", `{"public_prefixes": ["open/"]}`)
		test(s, viewer{s.holderOf(""), "/v1/files/", 401, func() { s.admin().must("PUT /v1/buckets/{A}", `{"public_prefixes": []}`) }})
	})
	t.Run("shared", func(t *testing.T) {
		s := newSite(t)
		lender := s.newKey("write")
		test(s, viewer{s.holderOf(""), lender.share("{A}/open/", ""), 403, lender.revoke})
	})
}

func TestAViewerReadsByNameUnderItsPrefixAndNothingElse(t *testing.T) {
	forEachViewer(t, func(s site, v viewer) {
		t, admin := s.t, s.admin()
		for _, name := range []string{"{A}/open/file", "{A}/open/deep/a%20b", "{A}/open", "{A}/opened", "{A}/secret", "{B}/open/file"} {
			admin.must("PUT /v1/files/"+name, "content", "Content-Type: text/html")
		}
		admin.must("POST /v1/files/{A}/secret?link={A}/open/linked", "")
		admin.must("POST /v1/files/{B}/open/file?link={A}/open/guest", "")
		for _, name := range []string{"{A}/open/file", "{A}/open/deep/a%20b", "{A}%2Fopen%2Ffile", "{A}/open/linked"} {
			read := v.do("GET "+v.base+name, "", "Range: bytes=1-3").Want(t, 206).WantBody(t, []byte("ont"))
			if read.Header.Get("Cache-Control") != "no-cache" || read.Header.Get("Content-Security-Policy") != "sandbox" {
				t.Error(read.Header)
			}
			v.must("HEAD "+v.base+name, "")
		}
		for _, name := range []string{"{A}/open/none", "{A}/open/../secret", "{A}/open/%2e%2e/secret", "{A}/open/..%2fsecret"} {
			v.do("GET "+v.base+name, "").WantError(t, 404, "not_found")
		}
		for _, name := range []string{"{A}/open", "{A}/opened", "{A}/secret", "{A}/none", "{A}//open/file", "{A}/open%252Ffile", "{B}/open/file", "{A}/", "{A}", ""} {
			v.do("GET "+v.base+name, "").WantError(t, 401, "unauthorized")
		}
		for _, request := range []string{
			"GET guest", "GET file?layout", "GET file?list", "GET file?grep=c", "PUT file", "DELETE file", "POST file?append", "POST file?append&stream",
			"PATCH file?offset=0", "POST file?truncate=0", "POST file?rename={A}/open/new", "POST file?link={A}/open/new", "POST file?repack",
		} {
			method, rest, _ := strings.Cut(request, " ")
			v.do(method+" "+v.base+"{A}/open/"+rest, "").Want(t, v.refusal)
		}
		v.do("GET "+v.base+"{A}/?list&prefix=open/", "").Want(t, 401)
		admin.wantContent("{A}/open/file", "content")
	})
}

func (v viewer) follow(name, first string) *http.Response {
	v.t.Helper()
	follower := v.open("GET "+v.base+name+"?follow", nil)
	v.t.Cleanup(func() { _ = follower.Body.Close() })
	wantNext(v.t, follower, first)
	return follower
}

func wantNext(t *testing.T, follower *http.Response, want string) {
	t.Helper()
	got := make([]byte, len(want))
	if _, err := io.ReadFull(follower.Body, got); err != nil || string(got) != want {
		t.Fatalf("followed %q and %v, want %q", got, err, want)
	}
}

func TestAViewersFollowEndsWhenItsNameLeavesThePrefix(t *testing.T) {
	forEachViewer(t, followOutOfThePrefix)
}

func followOutOfThePrefix(s site, v viewer) {
	t, admin := s.t, s.admin()
	for i, appendsAtOnce := range []bool{false, true} {
		admin.must("PUT /v1/files/{A}/open/log", "one")
		follower := v.follow("{A}/open/log", "one")
		admin.must("POST /v1/files/{A}/open/log?rename={A}/open/log.1", "")
		admin.must("POST /v1/files/{A}/open/log.1?append", "two")
		wantNext(t, follower, "two")
		admin.must(fmt.Sprint("POST /v1/files/{A}/open/log.1?rename={A}/closed", i), "")
		if appendsAtOnce {
			admin.must(fmt.Sprint("POST /v1/files/{A}/closed", i, "?append"), "secret")
		}
		rest, err := io.ReadAll(follower.Body)
		if len(rest) > 0 || !appendsAtOnce && (err != nil || follower.Trailer.Get("Quarry-Follow-End") != "deleted") || follower.Request.Context().Err() != nil {
			t.Fatalf("ended with %q, %v and %v", rest, err, follower.Trailer)
		}
	}
}

func TestAViewerIsCutOffWhenItsAccessEnds(t *testing.T) {
	forEachViewer(t, func(s site, v viewer) {
		s.admin().must("PUT /v1/files/{A}/open/log", "one")
		follower := v.follow("{A}/open/log", "one")
		v.end()
		if v.refusal == 401 { // A public prefix ends at once, on every gateway.
			v.do("GET "+v.base+"{A}/open/log", "").Want(s.t, 401)
			v.do("GET "+v.base+"{A}/open/none", "").Want(s.t, 401)
		}
		if rest, err := io.ReadAll(follower.Body); len(rest) > 0 || err == nil || follower.Request.Context().Err() != nil {
			s.t.Fatalf("ended with %q and %v", rest, err)
		}
		v.do("GET "+v.base+"{A}/open/log", "").Want(s.t, 401)
	})
}

func TestASharedURLCannotBeWidenedAndExpires(t *testing.T) {
	s := newSite(t)
	stranger, lender := s.holderOf(""), s.holderOf(s.cluster.Token)
	lender.must("PUT /v1/files/{A}/open/file", "content", "Cache-Control: max-age=60")
	base := lender.share("{A}/open/", "?seconds=1000")
	if got := stranger.must("GET "+base+"{A}/open/file", "").Header.Get("Cache-Control"); got != "max-age=60" {
		t.Error("the file's own Cache-Control became", got)
	}
	parts := strings.Split(strings.TrimSuffix(strings.TrimPrefix(base, "/v1/shared/"), "/"), ".")
	for i, other := range []string{s.newKey("read").ID, "9" + parts[1], "0", parts[3][1:]} {
		edited := append([]string{}, parts...)
		edited[i] = other
		stranger.do("GET /v1/shared/"+strings.Join(edited, ".")+"/{A}/open/file", "").WantError(t, 401, "unauthorized")
	}
	for _, request := range []string{"{A}/open/?seconds=0", "{A}/open/?seconds=99999999999999999", "{A}"} {
		lender.do("POST /v1/shares/"+request, "").WantError(t, 400, "bad_request")
	}
	brief := lender.share("{A}/open/", "?seconds=1")
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		if read := stranger.do("GET "+brief+"{A}/open/file", ""); read.Status != 401 || !strings.Contains(string(read.Body), "expired") {
			return fmt.Errorf("%v", read)
		}
		return nil
	})
}

func TestAKeyThatMayNotReadStillReadsWhatIsPublic(t *testing.T) {
	s := newSite(t)
	s.admin().must("PUT /v1/buckets/{A}", `{"public_prefixes": [""]}`)
	s.admin().must("PUT /v1/files/{A}/file", "content")
	other := s.newKey("read", "{B}")
	other.wantContent("{A}/file", "content")
	other.do("GET /v1/files/{A}/file?layout", "").Want(t, 403)
	other.do("POST /v1/shares/{A}/", "").Want(t, 403)
	s.holderOf("").do("GET /v1/files/{A}/?list", "").Want(t, 401)
	s.holderOf("wrong").do("GET /v1/files/{A}/file", "").Want(t, 401)
	s.admin().do("PUT /v1/buckets/{B}", `{"public_prefixes": [null]}`).Want(t, 400)
}

func TestARecordCannotPublishItself(t *testing.T) {
	s := newSite(t)
	shipper := s.newKey("append", "{A}")
	ship := func(template string, stored int) {
		t.Helper()
		var report struct {
			Stored   int
			Rejected []any
		}
		answer := shipper.must("POST /v1/ingest/{A}?key="+testcluster.Escape(template), `{"to":"open"}`+"\n"+`{"to":"closed"}`)
		if answer.Decode(t, &report); report.Stored != stored || len(report.Rejected) != 2-stored {
			t.Fatal(template, answer)
		}
	}
	s.admin().must("PUT /v1/buckets/{A}", `{"public_prefixes": ["open/"]}`)
	ship("{to}/a.log", 1)
	ship("open/{to}.log", 2)
	s.admin().do("GET /v1/files/{A}/open/a.log", "").Want(t, 404)
	s.admin().must("PUT /v1/buckets/{A}", `{"public_prefixes": ["open/", "closed/"]}`)
	if refusal := shipper.do("POST /v1/ingest/{A}?key={to}/a.log", `{"to":"open"}`+"\n"+`{"to":"closed"}`).Want(t, 400); refusal.Int(t, "Quarry-Rejected") != 2 {
		t.Fatal(refusal)
	}
	s.admin().must("PUT /v1/buckets/{A}", `{"public_prefixes": []}`)
	ship("{to}/a.log", 2)
}

func TestOnlyABucketsOriginsAreLetInByBrowsers(t *testing.T) {
	s := newSite(t)
	const page, asks = "Origin: https://player.example.com", "Access-Control-Request-Method: PUT"
	stranger, writer := s.holderOf(""), s.newKey("write")
	allowed := func(a testcluster.Answer, origin string) http.Header {
		t.Helper()
		if a.Header.Get("Access-Control-Allow-Origin") != origin || a.Header.Get("Access-Control-Allow-Credentials") != "" {
			t.Fatal(a, a.Header)
		}
		return a.Header
	}
	allowed(stranger.do("OPTIONS /v1/files/{A}/file", "", page, asks).Want(t, 403), "")
	s.admin().must("PUT /v1/buckets/{A}", `{"cors_origins": ["https://*.example.com"]}`)
	preflight := allowed(stranger.must("OPTIONS /v1/files/{A}/file", "", page, asks, "Access-Control-Request-Headers: authorization,quarry-ttl"), page[8:])
	if preflight.Get("Access-Control-Allow-Headers") != "authorization,quarry-ttl" || !strings.Contains(preflight.Get("Access-Control-Allow-Methods"), "PUT") {
		t.Error(preflight)
	}
	allowed(stranger.do("PUT /v1/files/{A}/file", "content", page).Want(t, 401), page[8:])
	allowed(writer.must("PUT /v1/files/{A}/file", "content", page), page[8:])
	if read := allowed(stranger.must("GET "+writer.share("{A}/", "")+"{A}/file", "", page), page[8:]); !strings.Contains(read.Get("Access-Control-Expose-Headers"), "Content-Range") {
		t.Error(read)
	}
	if read := allowed(writer.must("GET /v1/files/{A}/file", ""), ""); read.Get("Vary") != "Origin" {
		t.Error(read)
	}
	allowed(writer.must("GET /v1/files/{A}/file", "", "Origin: https://example.org"), "")
	allowed(writer.must("PUT /v1/files/{B}/file", "", page), "")
	allowed(s.admin().must("GET /v1/buckets/{A}", "", page), "")
}
