package httpapi_test

import (
	"strconv"
	"strings"
	"testing"
)

func TestTheURLOfAFileReadsNoOtherName(t *testing.T) {
	s := newSite(t)
	admin, stranger := s.admin(), s.holderOf("")
	others := []string{"{A}/log.1", "{A}/log/a", "{A}/log%00", "{A}/lo", "{B}/log"}
	for _, name := range append(others, "{A}/log") {
		admin.must("PUT /v1/files/"+name, "one")
	}
	base := admin.share("{A}/log", "?file")
	stranger.must("GET "+base+"{A}/log", "").WantBody(t, []byte("one"))
	asPrefix := strings.Replace(base, ".file.", "."+strconv.Itoa(len(admin.names.Replace("{A}/log")))+".", 1)
	for _, name := range others {
		stranger.do("GET "+base+name, "").WantError(t, 401, "unauthorized")
		stranger.do("GET "+asPrefix+name, "").WantError(t, 401, "unauthorized")
	}
	admin.do("POST /v1/shares/{A}/?file", "").WantError(t, 400, "bad_request")

	follower := viewer{holder: stranger, base: base}.follow("{A}/log", "one")
	admin.must("POST /v1/files/{A}/log?append", "two")
	wantNext(t, follower, "two")
	admin.must("POST /v1/files/{A}/log?rename={A}/log.1", "")
	admin.must("POST /v1/files/{A}/log.1?append", "secret")
	if n, err := follower.Body.Read(make([]byte, 1)); n > 0 || follower.Request.Context().Err() != nil {
		t.Fatalf("the follow went on after the rename: %d bytes, %v", n, err)
	}
}
