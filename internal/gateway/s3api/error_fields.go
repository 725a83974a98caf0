package s3api

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/problem"
)

// maxFieldBytes has room for a key. Like a message, a field may quote whatever a client has sent.
const maxFieldBytes = files.MaxKeyBytes + 128

// errorWithFields has elements that S3 gives an error beside its code and message. Clients go by some of them.
type errorWithFields struct {
	error
	fields []element
}

func (e *errorWithFields) Unwrap() error { return e.error }

// withFields adds pairs of a name and a value to an error, unless that is nil.
func withFields(err error, pairs ...any) error {
	if err == nil {
		return nil
	}
	return &errorWithFields{err, addFields(fieldsOf(err), pairs...)}
}

func fieldsOf(err error) []element {
	if detailed, ok := errors.AsType[*errorWithFields](err); ok {
		return slices.Clone(detailed.fields)
	}
	return nil
}

// addFields leaves out empty values, and names that are there already.
func addFields(fields []element, pairs ...any) []element {
	for pair := range slices.Chunk(pairs, 2) {
		name, value := xml.Name{Local: fmt.Sprint(pair[0])}, fmt.Sprint(pair[1])
		if value != "" && !slices.ContainsFunc(fields, func(e element) bool { return e.XMLName == name }) {
			fields = append(fields, element{name, problem.Shorten(value, maxFieldBytes)})
		}
	}
	return fields
}

// badArgument is an invalidArgument that names its parameter or header.
func badArgument(name, value, format string, arguments ...any) error {
	return withFields(invalidArgument(format, arguments...), "ArgumentName", name, "ArgumentValue", value)
}

// fieldsOfRequest returns the fields of a code that follow from the request alone.
func (x *exchange) fieldsOfRequest(code string) []any {
	switch code {
	case "NoSuchUpload", "InvalidPart", "InvalidPartOrder":
		return []any{"UploadId", x.uploadID()}
	case "InvalidAccessKeyId", "SignatureDoesNotMatch":
		return []any{"AWSAccessKeyId", x.signature.accessKey}
	case "KeyTooLongError":
		if len(x.key) > files.MaxKeyBytes { // Otherwise it is a source's.
			return []any{"Size", len(x.key), "MaxSizeAllowed", files.MaxKeyBytes}
		}
	case "EntityTooLarge":
		if x.has("X-Amz-Write-Offset-Bytes") {
			return []any{"ProposedSize", cmp.Or(x.header("X-Amz-Decoded-Content-Length"), x.header("Content-Length")), "MaxSizeAllowed", files.MaxAppendBytes}
		}
	}
	return nil
}

func (x *exchange) fail(err error) {
	p, header := problemOf(err), x.w.Header()
	fields := addFields(fieldsOf(err), x.fieldsOfRequest(p.Code)...)
	if p.Status == http.StatusPreconditionFailed {
		fields = addFields(fields, "Condition", x.unmetByWrite(err))
	}
	id := header.Get(requestIDHeader)
	fields = addFields(fields, "BucketName", x.bucket, "Key", x.key, "Resource", x.r.URL.Path, "RequestId", id, "HostId", id)
	// Older minio-go, and so "mc mv", takes any body of a 200 for a copy's result, unless it cannot read this as a time. Older botocore would crash on it.
	if x.headIsOut() && strings.Contains(x.r.UserAgent(), "minio-go") {
		fields = addFields(fields, "LastModified", "never")
	}
	if p.Status == http.StatusServiceUnavailable {
		header.Set("Retry-After", "1")
	}
	if p.Status == http.StatusGone { // Caches keep this status by default, but the object can be replaced.
		header.Set("Cache-Control", "no-store")
	}
	header.Set("X-Amz-Error-Code", p.Code) // The answer to HEAD has no body.
	header.Set("Content-Type", "application/xml")
	x.answer(p.Status)
	_ = x.encode(xml.Name{Local: "Error"}, struct { // The client has gone.
		*problem.Problem
		Fields []element
	}{p, fields})
}
