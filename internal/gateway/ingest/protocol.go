package ingest

import (
	"bytes"
	"cmp"
	"fmt"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"fernhill.example/quarry/internal/base/input"
	"fernhill.example/quarry/internal/base/jsonscan"
	"fernhill.example/quarry/internal/gateway/files"
)

const (
	jsonType, protobufType = "application/json", "application/x-protobuf"
	byteOrderMark          = "\ufeff"
)

// ErrAllRejected is the files.ErrInvalid of a request whose retry would store nothing either.
var ErrAllRejected = fmt.Errorf("%w: no record was stored", files.ErrInvalid)

// Protocol is a way in which shippers send records.
type Protocol struct {
	Name string
	// serviceNames are the fields that {service} stands for, and timeNames those with a record's time. The first that a record has counts.
	serviceNames, timeNames []string
	// decode returns an error if the body as a whole cannot be read.
	decode func(b *batch, body []byte, mediaType string) error
	answer func(w http.ResponseWriter, report *Report) error
}

// Report says what has become of a request's records. All that are not rejected are stored.
type Report struct {
	Records  int
	Rejected []Rejection
	// Appends is how many it took to store the others.
	Appends int

	// inProtobuf is set if the body was.
	inProtobuf bool
	// actions has an index into bulkActions for each record of the bulk API.
	actions []uint8
}

// Rejection is a record, counted from zero, that is not stored.
type Rejection struct {
	Record int
	Reason error
}

// Stored counts the records that are not rejected.
func (r *Report) Stored() int { return r.Records - len(r.Rejected) }

func (r *Report) memoryBytes() int64 { return int64(len(r.Rejected)*rejectionBytes + len(r.actions)) }

// firstRejection is for answers that have room for one message.
func (r *Report) firstRejection() string {
	return fmt.Sprintf("record %d: %v", r.Rejected[0].Record, r.Rejected[0].Reason)
}

// Describe adds the headers that tell of rejections. If all records were rejected, it returns the error with which to answer.
// The bulk API has an error for each item instead, as its shippers repeat a refused request for ever.
func (r *Report) Describe(header http.Header) error {
	if len(r.Rejected) == 0 {
		return nil
	}
	header.Set("Quarry-Rejected", strconv.Itoa(len(r.Rejected)))
	header.Set("Quarry-First-Rejection", strconv.QuoteToASCII(r.firstRejection()))
	if r.Stored() > 0 || r.actions != nil {
		return nil
	}
	return fmt.Errorf("%w; %s", ErrAllRejected, r.firstRejection())
}

// Answer tells a shipper of a success, in the way that it expects.
func (p *Protocol) Answer(w http.ResponseWriter, report *Report) error { return p.answer(w, report) }

func (p *Protocol) fill(b *batch, body []byte, contentType, compression string) error {
	mediaType, _, _ := strings.Cut(strings.ToLower(contentType), ";")
	if p == Loki && compression == "snappy" && (!strings.Contains(mediaType, "json") || checkJSON(body) == nil) {
		compression = "" // Its protobuf always is, and only some clients say so.
	}
	defer b.releaseUnpacked()
	body, err := b.decompress(body, compression)
	if err != nil {
		return err
	}
	// Cut into lines, a compressed body would be lost. Loki's own snappy can begin like zlib.
	if name := input.Compression(body); name != "" && (p != Loki || name != "zlib") {
		return fmt.Errorf("%w: the body is compressed with %s: send it plain, or with one of these as its Content-Encoding: %s", files.ErrInvalid, name, Encodings)
	}
	if !b.beforeKeptText {
		if b.charset, err = charsetOf(contentType); err != nil {
			return err
		}
	}
	if err := p.decode(b, body, strings.TrimSpace(mediaType)); err != nil && b.err == nil {
		return fmt.Errorf("%w: %w", files.ErrInvalid, err)
	}
	return b.err
}

// charsetOf returns the encoding that a Content-Type declares, or nil if the body's bytes are to stay as they are.
func charsetOf(contentType string) (encoding.Encoding, error) {
	_, parameters, _ := mime.ParseMediaType(contentType) // One that cannot be read declares none.
	name := strings.ToLower(parameters["charset"])
	if slices.Contains([]string{"", "utf-8", "utf8", "us-ascii", "ascii", "binary"}, name) {
		return nil, nil
	}
	declared, err := htmlindex.Get(name)
	if err != nil || declared == encoding.Replacement {
		return nil, fmt.Errorf("%w: the charset %.40q is not known: send UTF-8", files.ErrUnsupportedEncoding, name)
	}
	return declared, nil
}

// text returns a body in UTF-8, without a byte order mark. Such a mark goes before a declared charset.
func (b *batch) text(body []byte) []byte {
	if (b.charset != nil || input.IsUTF16(body)) && b.claim(3*len(body)) {
		body, _, _ = transform.Bytes(unicode.BOMOverride(cmp.Or(b.charset, encoding.Nop).NewDecoder()), body) // It replaces what it cannot read.
	}
	return bytes.TrimPrefix(body, []byte(byteOrderMark))
}

// isJSON tells the two encodings of a protocol apart. If the type names neither, as curl's does not, the body decides.
func isJSON(body []byte, mediaType string) bool {
	if strings.Contains(mediaType, "json") || strings.Contains(mediaType, "protobuf") {
		return strings.Contains(mediaType, "json")
	}
	return checkJSON(bytes.TrimPrefix(body, []byte(byteOrderMark))) == nil
}

func checkJSON(text []byte) error {
	in := jsonscan.Read(text)
	in.Value()
	return in.End()
}
