package s3api

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"io"
	"net/http"
	"reflect"
	"time"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/gateway/httpheader"
)

const (
	namespace       = "http://s3.amazonaws.com/doc/2006-03-01/"
	schemaNamespace = "http://www.w3.org/2001/XMLSchema-instance"
	// maxDocumentBytes is room for 10,000 parts with their checksums.
	maxDocumentBytes   = 4 << 20
	firstDocumentBytes = 4 << 10
	// markBytes is what a tag or an attribute may take once it is decoded, though it is sent in four bytes.
	markBytes = 96
)

// readDocument decodes an XML body, and leaves the value as it is if there is none.
func (x *exchange) readDocument(value any) error {
	b, err := x.openBody("")
	if err != nil {
		return err
	}
	if b.length > maxDocumentBytes {
		return badRequest("MaxMessageLengthExceeded", "this request's body has at most %d bytes", maxDocumentBytes)
	}
	x.document = x.documents.Claim(x.caller.FlowKey())
	var text []byte
	for int64(len(text)) < b.length { // The memory grows as the bytes arrive.
		arrived, more := len(text), min(b.length-int64(len(text)), int64(firstDocumentBytes+len(text)))
		if err := x.reserve(more); err != nil {
			return err
		}
		text = append(make([]byte, 0, int64(arrived)+more), text...)[:int64(arrived)+more]
		if _, err := io.ReadFull(b, text[arrived:]); err != nil {
			return err
		}
	}
	if err := cmp.Or(b.verify(), x.caller.Check(x.ctx)); err != nil || len(text) == 0 {
		return err
	}
	if err := x.reserve(markBytes * int64(bytes.Count(text, []byte("<"))+bytes.Count(text, []byte("=")))); err != nil {
		return err
	}
	turn, err := x.decoding.Acquire(x.ctx, x.caller.FlowKey(), 1)
	if err != nil {
		return err
	}
	defer turn.Release()
	x.documentHash = xxhash.Sum64(text)
	if err := xml.Unmarshal(text, value); err != nil {
		return malformedXML("the body cannot be read: %v", err)
	}
	return checkShape(text, reflect.TypeOf(value))
}

// reserve takes some of the documents' memory until the request ends.
func (x *exchange) reserve(memory int64) error {
	if x.document.Held()+memory > x.Memory.Of(budget.Documents)/2 {
		return malformedXML("the body has too many elements")
	}
	return x.document.Grow(x.ctx, memory)
}

// unknown collects the elements that a struct has no field for, as they may change its meaning.
type unknown []struct{ XMLName xml.Name }

func (u unknown) refuse() error {
	if len(u) > 0 {
		return notImplemented("the element %s", u[0].XMLName.Local)
	}
	return nil
}

// element is one whose name is not fixed.
type element struct {
	XMLName xml.Name
	Text    string `xml:",chardata"`
}

func (x *exchange) answerDocument(root string, value any) error {
	x.w.Header().Set("Content-Type", "application/xml")
	x.answer(http.StatusOK)
	return x.encode(xml.Name{Space: namespace, Local: root}, value)
}

func (x *exchange) encode(root xml.Name, value any) error {
	if !x.headIsOut() {
		if _, err := io.WriteString(x.w, xml.Header); err != nil {
			return err
		}
	}
	return xml.NewEncoder(x.w).EncodeElement(value, xml.StartElement{Name: root})
}

// modified is in whole seconds, so that headers and documents agree.
func modified(nanoseconds int64) time.Time {
	return time.Unix(0, nanoseconds).UTC().Truncate(time.Second)
}

func timestamp(nanoseconds int64) string {
	return modified(nanoseconds).Format("2006-01-02T15:04:05.000Z")
}

type owner struct{ ID, DisplayName string }

func theOwner() *owner { return &owner{httpheader.Owner, httpheader.Owner} }
