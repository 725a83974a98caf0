package client

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// Code says why a cluster refused a request. Test for one with [errors.Is].
type Code string

func (c Code) Error() string { return string(c) }

// The codes. ErrUnavailable is also what a request ends in when no gateway answers.
const (
	ErrBadRequest          Code = "bad_request"
	ErrUnauthorized        Code = "unauthorized"
	ErrForbidden           Code = "forbidden"
	ErrNotFound            Code = "not_found"
	ErrNoSuchBucket        Code = "no_such_bucket"
	ErrExists              Code = "exists"
	ErrIdempotencyConflict Code = "idempotency_conflict"
	ErrEncodingConflict    Code = "encoding_conflict"
	ErrUnsupportedEncoding Code = "unsupported_encoding"
	ErrInputsChanged       Code = "inputs_changed"
	ErrPreconditionFailed  Code = "precondition_failed"
	ErrRefused             Code = "refused"
	ErrTooLarge            Code = "too_large"
	ErrRangeNotSatisfiable Code = "range_not_satisfiable"
	ErrExpiryInPast        Code = "expiry_in_past"
	ErrOverloaded          Code = "overloaded"
	ErrNotImplemented      Code = "not_implemented"
	ErrUnavailable         Code = "unavailable"
	ErrNoSpace             Code = "no_space"
	// ErrQuotaExceeded means that the write would add to a bucket that has reached its [BucketSettings.QuotaBytes].
	ErrQuotaExceeded Code = "quota_exceeded"
	// ErrRetained means that a file under a retention can only grow. No key can change that.
	ErrRetained Code = "retained"
	// ErrDataLost means that some of the bytes asked for are on no store. The file's other ranges can still be read.
	ErrDataLost Code = "data_lost"
	// ErrSearchIncomplete ends a search that may have missed a file which was renamed meanwhile. The lines before it are right.
	ErrSearchIncomplete Code = "search_incomplete"
)

var (
	// ErrUnknownOutcome means that an attempt at a write got no clear answer,
	// so it may have happened or may still happen. Repeating it under the same
	// [WithIdempotencyKey] is safe for ten minutes. If a later attempt was refused, the error does not
	// match a code such as [ErrNotFound], which callers take to mean that nothing will happen. [errors.As] still finds the [Error].
	ErrUnknownOutcome = errors.New("the write may or may not have happened")
	// ErrChanged means that the version being read or followed has been replaced.
	ErrChanged = errors.New("the file changed")
)

// maxErrorBytes bounds what is read of a refusal.
const maxErrorBytes = 64 << 10

// Error is a cluster's refusal. It matches its [Code], and [fs.ErrNotExist],
// [fs.ErrExist] or [fs.ErrPermission] where they apply.
type Error struct {
	Status  int    `json:"-"`
	Code    Code   `json:"code"`
	Message string `json:"message"`

	retryAfter time.Duration
	// stalled is set if the body stood still, as it does while this program is suspended.
	stalled bool
	// inconclusive says that an earlier attempt may have succeeded, or still may.
	inconclusive bool
}

func (e *Error) Error() string { return e.Message }

// Is lets [errors.Is] see the code.
func (e *Error) Is(target error) bool {
	if e.inconclusive {
		return false
	}
	switch e.Code {
	case ErrNotFound, ErrNoSuchBucket:
		return target == e.Code || target == fs.ErrNotExist
	case ErrExists:
		return target == e.Code || target == fs.ErrExist
	case ErrUnauthorized, ErrForbidden, ErrRetained:
		return target == e.Code || target == fs.ErrPermission
	default:
		return target == e.Code
	}
}

// leavesDoubt reports whether the request may have taken effect all the same.
func (e *Error) leavesDoubt() bool {
	return isFailure(e.Status) && e.Status != http.StatusNotImplemented && e.Code != ErrQuotaExceeded
}

// transient reports whether the same request may succeed a moment later.
func (e *Error) transient() bool {
	if e.Status == http.StatusNotImplemented || e.Status == http.StatusInsufficientStorage {
		return false
	}
	return e.stalled || e.Status == http.StatusTooManyRequests || isFailure(e.Status)
}

// isFailure tells trouble in the cluster or on the way there from a verdict on the request. Only a proxy answers 408.
func isFailure(status int) bool {
	return status >= http.StatusInternalServerError || status == http.StatusRequestTimeout
}

// readError consumes a refusal. The answer to HEAD has only its code, and a proxy's
// only its status.
func readError(response *http.Response) *Error {
	defer response.Body.Close()
	refusal := &Error{Status: response.StatusCode}
	if json.NewDecoder(io.LimitReader(response.Body, maxErrorBytes)).Decode(refusal) != nil || refusal.Code == "" {
		refusal.Code, refusal.Message = codeOf(response.StatusCode), response.Status
		if code := response.Header.Get("Quarry-Error"); code != "" {
			refusal.Code, refusal.Message = Code(code), strings.ReplaceAll(code, "_", " ")
		}
		if refusal.Code == ErrUnauthorized {
			refusal.Message = "the token is missing, unknown or revoked"
		}
	}
	if seconds, err := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 31); err == nil {
		refusal.retryAfter, refusal.stalled = time.Duration(seconds)*time.Second, response.StatusCode == http.StatusBadRequest
	}
	return refusal
}

func codeOf(status int) Code {
	switch status {
	case http.StatusUnauthorized:
		return ErrUnauthorized
	case http.StatusForbidden:
		return ErrForbidden
	case http.StatusNotFound:
		return ErrNotFound
	case http.StatusPreconditionFailed:
		return ErrPreconditionFailed
	case http.StatusRequestedRangeNotSatisfiable:
		return ErrRangeNotSatisfiable
	case http.StatusTooManyRequests:
		return ErrOverloaded
	}
	if isFailure(status) {
		return ErrUnavailable
	}
	return ErrBadRequest
}
