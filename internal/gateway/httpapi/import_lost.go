package httpapi

import (
	"bytes"
	"io"

	"fernhill.example/quarry/internal/base/timeindex"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/httpserver"
)

// importLost takes a line with the size and the times of a range, and then its bytes.
func (x *exchange) importLost(offset int64) error {
	const copiesInMemory = 4 // The body, what the file has, and both forms that it may have been stored in.
	if x.r.ContentLength < 0 || x.r.ContentLength > maxImportLineBytes+files.MaxRefillBytes || !isSet(x.query.Get("lost")) {
		return invalid("lost takes no value, and a body with a Content-Length that has at most %d of the file's bytes", files.MaxRefillBytes)
	} else if err := x.refuseDecidingHeaders(); err != nil {
		return err
	} else if err := httpserver.Reserve(x.r, copiesInMemory*x.r.ContentLength); err != nil {
		return err
	}
	body := make([]byte, x.r.ContentLength)
	if _, err := io.ReadFull(x.r.Body, body); err != nil {
		return invalid("the body is incomplete: %v", err)
	} else if err := x.digests.Verify(); err != nil {
		return err
	}
	line, data, _ := bytes.Cut(body, []byte("\n"))
	part, err := decodeImport(line)
	if err != nil {
		return err
	} else if size := int64(len(data)); part.Size != size || size == 0 || size > files.MaxRefillBytes || len(part.Times) > 0 && !timeindex.Index(part.Times).Describes(size) {
		return invalid("the line has the size, and perhaps the times, of the 1 to %d bytes that follow it", files.MaxRefillBytes)
	}
	return x.Files.Refill(x.ctx, files.Refill{Name: x.name, Offset: offset, Data: data, Times: part.Times})
}
