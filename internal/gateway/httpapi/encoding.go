package httpapi

import (
	"fmt"
	"io"
	"strings"
	"unicode"
	"unicode/utf8"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/httpheader"
	"fernhill.example/quarry/internal/metadata/catalog"
)

const (
	defaultType = "application/octet-stream"
	// curlsType is what curl says of any body, unless it is told otherwise.
	curlsType = "application/x-www-form-urlencoded"
)

// describingHeaders are kept with a file. They are sorted, as the fields of attributes are.
var describingHeaders = []struct{ header, field string }{
	{"Cache-Control", "cache-control"}, {"Content-Disposition", "content-disposition"},
	{"Content-Encoding", entry.EncodingField}, {"Content-Type", entry.TypeField},
}

// encoding returns the body's Content-Encoding in lower case, or "" if it is plain.
func (f fields) encoding() string {
	encoding, _ := f.header("Content-Encoding")
	if encoding = strings.ToLower(encoding); encoding == "identity" {
		return ""
	}
	return encoding
}

func isHeaderText(value string) bool {
	return utf8.ValidString(value) && !strings.ContainsFunc(value, func(c rune) bool { return c != '\t' && unicode.IsControl(c) })
}

// description returns the headers that a put, or an append that creates a file, leaves with it.
func (f fields) description(verb catalog.Verb) (kept []*entry.Field, err error) {
	bytes := 0
	for _, d := range describingHeaders {
		value, _ := f.header(d.header)
		switch {
		case value == "",
			d.header == "Content-Type" && (value == defaultType || value == curlsType),
			d.field == entry.EncodingField && (verb != catalog.Verb_VERB_PUT || f.encoding() == ""):
			continue
		case !isHeaderText(value):
			return nil, invalid("%s must be text in UTF-8", d.header)
		}
		kept, bytes = append(kept, &entry.Field{Name: d.field, Value: value}), bytes+len(d.field)+len(value)
	}
	if bytes > entry.MaxFieldBytes {
		return nil, invalid("the headers that are kept with a file have at most %d bytes together", entry.MaxFieldBytes)
	}
	mtime, err := f.mtime()
	return append(kept, mtime...), err
}

// showDescription is the reverse of description.
func (x *exchange) showDescription(attributes *entry.Attributes) {
	header := x.w.Header()
	header.Set("Content-Type", defaultType)
	for _, d := range describingHeaders {
		if value := attributes.Field(d.field); value != "" {
			header.Set(d.header, value)
		}
	}
	if mtime := formatMtime(attributes); mtime != "" {
		header.Set(mtimeHeader, mtime)
	}
	httpheader.ForbidScript(header)
}

// withPlainBody calls use with the request's body, decoded if it has an encoding. The
// length is -1 if unknown.
func (x *exchange) withPlainBody(use func(body io.Reader, length int64) error) error {
	if x.encoding() == "" {
		return use(x.r.Body, x.r.ContentLength)
	}
	decoded, err := x.Files.Decode(x.ctx, x.encoding(), x.r.Body)
	if err != nil {
		return err
	}
	defer decoded.Close()
	return use(decoded, -1)
}

var errEncodedOverwrite = fmt.Errorf("%w: PATCH takes the bytes as they are to be stored", files.ErrUnsupportedEncoding)
