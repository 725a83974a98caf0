package httpapi

import (
	"errors"
	"fmt"
	"net/http"

	"fernhill.example/quarry/internal/chunks"
	"fernhill.example/quarry/internal/files"
	"fernhill.example/quarry/internal/keyring"
	"fernhill.example/quarry/internal/members"
	"fernhill.example/quarry/internal/repack"
)

// problem is an error as a client sees it.
type problem struct {
	status  int
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (p *problem) Error() string { return p.Message }

func invalid(format string, arguments ...any) error {
	return &problem{http.StatusBadRequest, "bad_request", fmt.Sprintf(format, arguments...)}
}

var knownErrors = []struct {
	err    error
	status int
	code   string
}{
	{files.ErrInvalid, http.StatusBadRequest, "bad_request"},
	{files.ErrExpiryInPast, http.StatusBadRequest, "expiry_in_past"},
	{keyring.ErrInvalid, http.StatusBadRequest, "bad_request"},
	{keyring.ErrUnknown, http.StatusUnauthorized, "unauthorized"},
	{keyring.ErrForbidden, http.StatusForbidden, "forbidden"},
	{keyring.ErrNoSuchKey, http.StatusNotFound, "not_found"},
	{files.ErrNotFound, http.StatusNotFound, "not_found"},
	{files.ErrNoSuchBucket, http.StatusNotFound, "no_such_bucket"},
	{files.ErrExists, http.StatusConflict, "exists"},
	{files.ErrKeyReused, http.StatusConflict, "idempotency_conflict"},
	{repack.ErrInputsChanged, http.StatusConflict, "inputs_changed"},
	{members.ErrNoSuchNode, http.StatusNotFound, "not_found"},
	{members.ErrRefused, http.StatusConflict, "refused"},
	{files.ErrConditionFailed, http.StatusPreconditionFailed, "precondition_failed"},
	{files.ErrTooLarge, http.StatusRequestEntityTooLarge, "too_large"},
	{files.ErrOverloaded, http.StatusTooManyRequests, "overloaded"},
	{chunks.ErrNoSpace, http.StatusInsufficientStorage, "no_space"},
}

// problemOf gives 4xx only to the errors that are known to have changed nothing.
func problemOf(err error) *problem {
	if p, ok := errors.AsType[*problem](err); ok {
		return p
	}
	for _, known := range knownErrors {
		if errors.Is(err, known.err) {
			return &problem{known.status, known.code, err.Error()}
		}
	}
	return &problem{http.StatusServiceUnavailable, "unavailable", err.Error()}
}

// fail answers with an error if it still can, and returns the error's status.
func (x *exchange) fail(err error) int {
	p := problemOf(err)
	if x.answering {
		if x.r.Context().Err() == nil {
			x.Logger.Warn("an answer was broken off", "name", x.name, "cause", err)
		}
		return p.status
	}
	switch p.status {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		x.w.Header().Set("Retry-After", "1")
	case http.StatusUnauthorized:
		x.w.Header().Set("WWW-Authenticate", "Bearer")
	}
	x.answering = x.answerJSON(p.status, p) != nil
	return p.status
}
