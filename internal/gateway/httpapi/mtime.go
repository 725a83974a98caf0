package httpapi

import (
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
)

const (
	mtimeHeader    = "Quarry-Mtime"
	typeHintHeader = "Quarry-Type-Hint"
	// maxMtimeBytes is what a time may add to fields that are as long as they can be.
	maxMtimeBytes = len(entry.MtimeField + "-62135596800.000000001")
)

// mtime returns the field for the time that a write gives its file, or none.
func (f fields) mtime() ([]*entry.Field, error) {
	text, given := f.header(mtimeHeader)
	if !given {
		return nil, nil
	}
	moment, err := time.Parse(time.RFC3339Nano, strings.ToUpper(text))
	field := entry.NewMtime(moment)
	if err != nil || entry.ParseMtime(field.Value).IsZero() {
		return nil, invalid("%s must be an RFC 3339 time, not %.80q", mtimeHeader, text)
	}
	return []*entry.Field{field}, nil
}

// formatMtime returns "" if no client has set a time.
func formatMtime(attributes *entry.Attributes) string {
	if moment := attributes.Mtime(); !moment.IsZero() {
		return moment.Format(time.RFC3339Nano)
	}
	return ""
}

// edit carries out a request that needs an existing file, and may give it a time.
func (x *exchange) edit(request *files.Request) error {
	mtime, err := x.mtime()
	if err != nil {
		return err
	}
	request.Fields = append(request.Fields, mtime...)
	return x.change(request)
}

func (x *exchange) setMtime() error {
	if _, given := x.header(mtimeHeader); !given {
		return invalid("?mtime needs %s", mtimeHeader)
	}
	request := &files.Request{Verb: catalog.Verb_VERB_SET_ATTRIBUTES}
	if hint, given := x.header(typeHintHeader); given {
		if !isHeaderText(hint) || len(entry.TypeField+hint) > entry.MaxFieldBytes {
			return invalid("%s must be what a put takes as its Content-Type", typeHintHeader)
		}
		request.Fields = []*entry.Field{{Name: entry.TypeField, Value: hint}}
	}
	return x.edit(request)
}
