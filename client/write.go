package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
)

// MaxAppendBytes is the most that one append can add.
const MaxAppendBytes = 64 << 20

// Put creates the file, or replaces its whole content atomically. It keeps the
// file's id and links; expiry and creation time start anew.
//
// Content of any size is streamed. A Put that fails after more than 16 MiB have left is
// repeated only if content is an [io.ReaderAt] that can seek, as a file is.
func (f File) Put(ctx context.Context, content io.Reader, options ...WriteOption) (Info, error) {
	reading, endReading := context.WithCancel(ctx)
	defer endReading() // The transport may go on with a stream after a refusal.
	body, err := readerPayload(reading, content)
	if err != nil {
		return Info{}, err
	}
	r := f.change(http.MethodPut, "", options)
	r.body = body
	return f.describe(ctx, r)
}

// PutFrom is Put for content of a known size that can be read again. Each attempt calls open.
// Unless its reader yields exactly size bytes and then [io.EOF], that attempt stores nothing and the Put ends.
func (f File) PutFrom(ctx context.Context, size int64, open func() io.Reader, options ...WriteOption) (Info, error) {
	r := f.change(http.MethodPut, "", options)
	if r.body = (payload{size: size, open: open}); size == 0 { // No attempt reads an empty body.
		if err := expectEnd(open()); err != nil {
			return Info{}, err
		}
	}
	return f.describe(ctx, r)
}

// Appended says where an append landed, and describes the version that it made.
type Appended struct {
	Info
	Offset int64 `json:"offset"`
}

// Append adds data at the end, atomically and in one piece, and creates the
// file if it is missing. Any number of clients may append at once.
func (f File) Append(ctx context.Context, data []byte, options ...WriteOption) (Appended, error) {
	r := f.change(http.MethodPost, "append", options)
	r.body = bytesPayload(data)
	header, err := f.client.headers(ctx, r)
	if err != nil {
		return Appended{}, err
	}
	info, infoErr := parseInfo(header)
	offset, offsetErr := strconv.ParseInt(header.Get("Quarry-Offset"), 10, 64)
	if infoErr != nil || offsetErr != nil {
		return Appended{}, errors.Join(infoErr, offsetErr, ErrUnknownOutcome)
	}
	return Appended{info, offset}, nil
}

// Overwrite replaces a range atomically. Past the end it grows the file, and a
// gap reads as zeros.
func (f File) Overwrite(ctx context.Context, offset int64, data []byte, options ...WriteOption) (Info, error) {
	r := f.change(http.MethodPatch, "offset="+strconv.FormatInt(offset, 10), options)
	r.body = bytesPayload(data)
	return f.describe(ctx, r)
}

// Truncate sets the size.
func (f File) Truncate(ctx context.Context, size int64, options ...WriteOption) (Info, error) {
	return f.describe(ctx, f.change(http.MethodPost, "truncate="+strconv.FormatInt(size, 10), options))
}
