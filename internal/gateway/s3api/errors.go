package s3api

import (
	"net/http"

	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/digest"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/problem"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/chunks"
)

func badRequest(code, format string, arguments ...any) error {
	return problem.New(http.StatusBadRequest, code, format, arguments...)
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
	return problem.New(http.StatusForbidden, "AccessDenied", format, arguments...)
}

func notImplemented(format string, arguments ...any) error {
	return problem.New(http.StatusNotImplemented, "NotImplemented", "Quarry does not support "+format, arguments...)
}

var knownErrors = []problem.Known{
	problem.Is(files.ErrLongKey, http.StatusBadRequest, "KeyTooLongError"),
	problem.Is(buckets.ErrName, http.StatusBadRequest, "InvalidBucketName"),
	problem.Is(files.ErrStalledBody, http.StatusBadRequest, "RequestTimeout"), // SDKs retry by this code.
	problem.Is(digest.ErrMismatch, http.StatusBadRequest, "BadDigest"),
	problem.Is(files.ErrInvalid, http.StatusBadRequest, "InvalidArgument"),
	problem.Is(files.ErrTooLarge, http.StatusBadRequest, "EntityTooLarge"),
	problem.Is(files.ErrNoSuchPart, http.StatusBadRequest, "InvalidPart"),
	problem.Is(files.ErrKeyReused, http.StatusBadRequest, "IdempotencyParameterMismatch"),
	problem.Is(keyring.ErrUnknown, http.StatusForbidden, "InvalidAccessKeyId"),
	problem.Is(keyring.ErrForbidden, http.StatusForbidden, "AccessDenied"),
	problem.Is(files.ErrRetained, http.StatusForbidden, "retained"),
	problem.Is(files.ErrNotFound, http.StatusNotFound, "NoSuchKey"),
	problem.Is(files.ErrNoSuchBucket, http.StatusNotFound, "NoSuchBucket"),
	problem.Is(files.ErrNoSuchUpload, http.StatusNotFound, "NoSuchUpload"),
	problem.Is(buckets.ErrExists, http.StatusConflict, "BucketAlreadyOwnedByYou"),
	problem.Is(files.ErrUnread, http.StatusConflict, "ConditionalRequestConflict"),
	problem.Is(buckets.ErrNotEmpty, http.StatusConflict, "BucketNotEmpty"),
	problem.Is(buckets.ErrPublic, http.StatusNotImplemented, "NotImplemented"),
	problem.Is(roster.ErrRefused, http.StatusConflict, "InvalidRequest"),
	problem.Is(chunks.ErrLost, http.StatusGone, "DataLost"),
	problem.Is(files.ErrConditionFailed, http.StatusPreconditionFailed, "PreconditionFailed"),
	problem.Is(files.ErrOverloaded, http.StatusServiceUnavailable, "SlowDown"),
	problem.Is(files.ErrQuotaExceeded, http.StatusInsufficientStorage, "QuotaExceeded"),
	problem.Is(chunks.ErrNoSpace, http.StatusInsufficientStorage, "InsufficientStorage"),
}

func problemOf(err error) *problem.Problem { return problem.Of(err, knownErrors, "ServiceUnavailable") }
