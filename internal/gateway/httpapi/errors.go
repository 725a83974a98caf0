package httpapi

import (
	"errors"
	"net/http"

	"fernhill.example/quarry/internal/gateway/digest"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/gateway/problem"
	"fernhill.example/quarry/internal/gateway/search"
	"fernhill.example/quarry/internal/maintenance/members"
	"fernhill.example/quarry/internal/maintenance/repack"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/storage/chunks"
)

func invalid(format string, arguments ...any) error {
	return problem.New(http.StatusBadRequest, "bad_request", format, arguments...)
}

var knownErrors = []problem.Known{
	problem.Is(files.ErrOverloaded, http.StatusTooManyRequests, "overloaded"), // First, as it comes when CPU is short.
	problem.Is(files.ErrInvalid, http.StatusBadRequest, "bad_request"),
	problem.Is(files.ErrExpiryInPast, http.StatusBadRequest, "expiry_in_past"),
	problem.Is(digest.ErrMismatch, http.StatusBadRequest, "bad_digest"),
	problem.Is(keyring.ErrInvalid, http.StatusBadRequest, "bad_request"),
	problem.Is(keyring.ErrUnknown, http.StatusUnauthorized, "unauthorized"),
	problem.Is(keyring.ErrForbidden, http.StatusForbidden, "forbidden"),
	problem.Is(files.ErrRetained, http.StatusForbidden, "retained"),
	problem.Is(keyring.ErrNoSuchKey, http.StatusNotFound, "not_found"),
	problem.Is(files.ErrNotFound, http.StatusNotFound, "not_found"),
	problem.Is(files.ErrNoSuchBucket, http.StatusNotFound, "no_such_bucket"),
	problem.Is(files.ErrExists, http.StatusConflict, "exists"),
	problem.Is(files.ErrKeyReused, http.StatusConflict, "idempotency_conflict"),
	problem.Is(files.ErrEncodedFile, http.StatusConflict, "encoding_conflict"),
	problem.Is(repack.ErrInputsChanged, http.StatusConflict, "inputs_changed"),
	problem.Is(search.ErrChanged, http.StatusConflict, "file_changed"),
	problem.Is(search.ErrIncomplete, http.StatusConflict, "search_incomplete"),
	problem.Is(search.ErrUndecodable, http.StatusUnsupportedMediaType, "unsupported_encoding"),
	problem.Is(members.ErrNoSuchNode, http.StatusNotFound, "not_found"),
	problem.Is(members.ErrRefused, http.StatusConflict, "refused"),
	problem.Is(chunks.ErrLost, http.StatusGone, "data_lost"),
	problem.Is(files.ErrConditionFailed, http.StatusPreconditionFailed, "precondition_failed"),
	problem.Is(files.ErrTooLarge, http.StatusRequestEntityTooLarge, "too_large"),
	problem.Is(files.ErrUnsupportedEncoding, http.StatusUnsupportedMediaType, "unsupported_encoding"),
	problem.Is(files.ErrQuotaExceeded, http.StatusInsufficientStorage, "quota_exceeded"),
	problem.Is(chunks.ErrNoSpace, http.StatusInsufficientStorage, "no_space"),
}

func problemOf(err error) *problem.Problem { return problem.Of(err, knownErrors, "unavailable") }

// fail answers with an error if it still can, and returns the error's status.
func (x *exchange) fail(err error) int {
	if errors.Is(err, errNotModified) {
		x.w.WriteHeader(http.StatusNotModified)
		return http.StatusNotModified
	}
	if err == files.ErrOverloaded && x.r.URL.RawQuery == "append" && !x.fromShipper && !x.answering { //nolint:errorlint // A wrapped one has more to say.
		return x.failOverloaded()
	}
	if x.caller.IsPublic() && errors.Is(err, keyring.ErrForbidden) && x.r.Header.Get("Authorization") == "" {
		err = errNoToken
	}
	p := problemOf(err)
	if x.fromShipper {
		p = x.shipperProblemOf(err)
	}
	if x.answering {
		if httpserver.Connection(x.r).Err() == nil {
			x.Logger.Warn("an answer was broken off", "name", x.name, "cause", err)
		}
		return p.Status
	}
	if isStream(x.r) {
		httpserver.AbandonBody(x.r)
	}
	answer := httpserver.Fields{To: x.w}
	answer.Add("Quarry-Error", p.Code) // The answer to HEAD has no body.
	switch p.Status {
	case http.StatusBadRequest:
		if errors.Is(err, files.ErrStalledBody) {
			answer.Add("Retry-After", "1")
		}
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		answer.Add("Retry-After", "1")
	case http.StatusUnsupportedMediaType:
		if x.r.Method == http.MethodPost {
			x.w.Header().Set("Accept-Encoding", files.Encodings)
		}
	case http.StatusGone: // Caches keep this status by default, but the file can be replaced.
		x.w.Header().Set("Cache-Control", "no-store")
	case http.StatusUnauthorized:
		x.w.Header().Set("WWW-Authenticate", "Bearer")
	}
	if x.fromShipper {
		x.answering = !x.refuseShipper(p, err)
	} else {
		x.answering = x.answerJSON(p.Status, p) != nil
	}
	return p.Status
}

var (
	overloadedJSON = []byte(`{"code":"overloaded","message":"` + files.ErrOverloaded.Error() + `"}` + "\n")
	jsonType       = []string{"application/json"}
)

// failOverloaded is fail for the error that comes by the hundred thousand, just when CPU is short.
func (x *exchange) failOverloaded() int {
	answer := httpserver.Fields{To: x.w}
	answer.Add("Quarry-Error", "overloaded")
	answer.Add("Retry-After", "1")
	x.w.Header()["Content-Type"] = jsonType
	x.w.WriteHeader(http.StatusTooManyRequests)
	_, _ = x.w.Write(overloadedJSON) // The server notices a broken connection.
	return http.StatusTooManyRequests
}
