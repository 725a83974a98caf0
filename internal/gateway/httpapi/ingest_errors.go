package httpapi

import (
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/gateway/ingest"
	"fernhill.example/quarry/internal/gateway/problem"
)

// rsyslogPause delays a failure, because rsyslog repeats its request without a pause of its own.
const rsyslogPause = time.Second

// shipperProblemOf makes a 503 of each failure that may pass, since shippers drop their records after most other
// statuses. Only a 429 stays, for the protocols all of whose clients repeat it.
func (x *exchange) shipperProblemOf(err error) *problem.Problem {
	if incomplete, ok := errors.AsType[*ingest.IncompleteError](err); ok && problemOf(incomplete.Cause).Status == http.StatusInsufficientStorage {
		err = incomplete.Cause
	}
	p := *problemOf(err)
	_, _, path := cutIngestPath(x.r.URL.Path)
	if errors.Is(err, files.ErrStalledBody) {
		p.Status, p.Code = http.StatusServiceUnavailable, "unavailable"
	} else if p.Status == http.StatusInsufficientStorage || p.Status == http.StatusTooManyRequests && (path == bulkPath || path == otlpPath) {
		p.Status = http.StatusServiceUnavailable
	} else if errors.Is(err, ingest.ErrAllRejected) && strings.HasPrefix(x.r.UserAgent(), "syslog-ng") {
		p.Status = http.StatusUnprocessableEntity // After 400 it repeats its batch for ever, and sends no other.
	}
	return &p
}

// refuseShipper sends a problem in the form that the request's sender understands. It reports whether the answer is whole.
func (x *exchange) refuseShipper(p *problem.Problem, cause error) bool {
	header := x.w.Header()
	if p.Status == http.StatusUnauthorized { // libcurl sends no password until it is asked for one.
		header.Set("WWW-Authenticate", `Basic realm="quarry"`)
		header.Add("WWW-Authenticate", "Bearer")
	}
	if p.Status == http.StatusUnsupportedMediaType {
		header.Set("Accept-Encoding", ingest.Encodings)
	}
	if p.Status == http.StatusServiceUnavailable { // A balancer of TCP can take a shipper elsewhere only on a new connection.
		x.r.Close = true
	}
	switch _, _, path := cutIngestPath(x.r.URL.Path); {
	case path == otlpPath && strings.Contains(x.r.Header.Get("Content-Type"), "protobuf"):
		header.Set("Content-Type", "application/x-protobuf")
		x.w.WriteHeader(p.Status)
		_, err := x.w.Write(ingest.OTLPStatus(strings.ToValidUTF8(p.Message, "?")))
		return err == nil
	case x.isFromRsyslog() && (x.mayPass(p) || errors.Is(cause, ingest.ErrPipeline)):
		// rsyslog takes any whole answer for a success. So this one lacks its last byte, which also shows through a proxy.
		task.Sleep(httpserver.UntilClosed(x.r), task.System(), rsyslogPause)
		text, _ := json.Marshal(p) // It is two strings.
		header.Set("Content-Length", strconv.Itoa(len(text)+1))
		x.w.WriteHeader(p.Status)
		_, _ = x.w.Write(text) // The connection is broken either way.
		_ = http.NewResponseController(x.w).Flush()
		return false
	}
	return x.answerJSON(p.Status, p) == nil
}

// isFromRsyslog goes by its headers, as it does not name itself.
func (x *exchange) isFromRsyslog() bool {
	return x.r.UserAgent() == "" && x.r.Header.Get("Accept") == "*/*" && strings.HasSuffix(x.r.Header.Get("Content-Type"), "/json; charset=utf-8")
}

// mayPass reports whether the same records could be stored later, if need be once an operator has put a key or a bucket right.
func (x *exchange) mayPass(p *problem.Problem) bool {
	if p.Status == http.StatusUnauthorized {
		return x.r.Header.Get("Authorization") != ""
	}
	return p.Status == http.StatusServiceUnavailable || p.Status == http.StatusForbidden || p.Status == http.StatusNotFound
}
