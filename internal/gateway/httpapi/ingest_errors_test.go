package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/ingest"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/storage/chunks"
)

func TestEachShipperGetsAnErrorThatItRetries(t *testing.T) {
	rsyslog := http.Header{"Accept": {"*/*"}, "Content-Type": {"application/json; charset=utf-8"}}
	for _, c := range []struct {
		path   string
		header http.Header
		err    error
		status int
		code   string
		broken bool
	}{
		{otlpPath, http.Header{"Content-Type": {"application/x-protobuf"}}, &ingest.IncompleteError{Cause: chunks.ErrNoSpace}, 503, "no_space", false},
		{otlpPath, nil, files.ErrOverloaded, 503, "overloaded", false},
		{"", nil, &ingest.IncompleteError{Cause: files.ErrOverloaded}, 503, "unavailable", false},
		{lokiPath, nil, files.ErrStalledBody, 503, "unavailable", false},
		{bulkPath, nil, files.ErrOverloaded, 503, "overloaded", false},
		{bulkPath, rsyslog, files.ErrOverloaded, 503, "overloaded", true},
		{bulkPath, rsyslog, ingest.ErrPipeline, 400, "bad_request", true},
		{bulkPath, rsyslog, ingest.ErrAllRejected, 400, "bad_request", false},
		{"", http.Header{"User-Agent": {"syslog-ng 3.38.1/libcurl 7.88.1"}}, ingest.ErrAllRejected, 422, "bad_request", false},
		{bulkPath, rsyslog, files.ErrTooLarge, 413, "too_large", false},
		{bulkPath, rsyslog, keyring.ErrUnknown, 401, "unauthorized", false}, // It has yet to send its password.
	} {
		answer, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, ingestPath+"logs/"+c.path, nil)
		request.Header = c.header
		x := &exchange{w: answer, r: request, fromShipper: true}
		x.fail(c.err)
		isShort := answer.Header().Get("Content-Length") == strconv.Itoa(answer.Body.Len()+1)
		if answer.Code != c.status || answer.Header().Get("Quarry-Error") != c.code || x.answering != c.broken || isShort != c.broken {
			t.Errorf("%+v got %d %v %q", c, answer.Code, answer.Header(), answer.Body)
		}
	}
}
