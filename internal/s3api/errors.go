package s3api

import (
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"

	"fernhill.example/quarry/internal/chunks"
	"fernhill.example/quarry/internal/files"
	"fernhill.example/quarry/internal/keyring"
)

// problem is an error as a client sees it.
type problem struct {
	status        int
	Code, Message string
}

func (p *problem) Error() string { return p.Message }

func refuse(status int, code, format string, arguments ...any) error {
	return &problem{status, code, fmt.Sprintf(format, arguments...)}
}

func badRequest(code, format string, arguments ...any) error {
	return refuse(http.StatusBadRequest, code, format, arguments...)
}

func invalidArgument(format string, arguments ...any) error {
	return badRequest("InvalidArgument", format, arguments...)
}

func invalidRequest(format string, arguments ...any) error {
	return badRequest("InvalidRequest", format, arguments...)
}

func malformedXML(format string, arguments ...any) error {
	return badRequest("MalformedXML", format, arguments...)
}

func accessDenied(format string, arguments ...any) error {
	return refuse(http.StatusForbidden, "AccessDenied", format, arguments...)
}

func notImplemented(format string, arguments ...any) error {
	return refuse(http.StatusNotImplemented, "NotImplemented", "Quarry does not support "+format, arguments...)
}

var knownErrors = []struct {
	err    error
	status int
	code   string
}{
	{files.ErrLongKey, http.StatusBadRequest, "KeyTooLongError"},
	{files.ErrBucketName, http.StatusBadRequest, "InvalidBucketName"},
	{files.ErrInvalid, http.StatusBadRequest, "InvalidArgument"},
	{files.ErrTooLarge, http.StatusBadRequest, "EntityTooLarge"},
	{files.ErrNoSuchPart, http.StatusBadRequest, "InvalidPart"},
	{files.ErrKeyReused, http.StatusBadRequest, "IdempotencyParameterMismatch"},
	{keyring.ErrUnknown, http.StatusForbidden, "InvalidAccessKeyId"},
	{keyring.ErrForbidden, http.StatusForbidden, "AccessDenied"},
	{files.ErrNotFound, http.StatusNotFound, "NoSuchKey"},
	{files.ErrNoSuchBucket, http.StatusNotFound, "NoSuchBucket"},
	{files.ErrNoSuchUpload, http.StatusNotFound, "NoSuchUpload"},
	{files.ErrBucketNotEmpty, http.StatusConflict, "BucketNotEmpty"},
	{files.ErrConditionFailed, http.StatusPreconditionFailed, "PreconditionFailed"},
	{files.ErrOverloaded, http.StatusServiceUnavailable, "SlowDown"},
	{chunks.ErrNoSpace, http.StatusInsufficientStorage, "InsufficientStorage"},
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
	return &problem{http.StatusServiceUnavailable, "ServiceUnavailable", err.Error()}
}

func (x *exchange) fail(p *problem) {
	x.w.Header().Set("Content-Type", "application/xml")
	x.answer(p.status)
	_ = encode(x.w, xml.Name{Local: "Error"}, p) // The client has gone.
}
