// Package logline says what a stored line has beside its bytes: a time, fields, and the texts that a log shipper or the ingest has
// wrapped into it as JSON. A search goes by any of them, so an index must cover them all. They depend on nothing but its bytes.
package logline

import (
	"bytes"

	"github.com/go-json-experiment/json/jsontext"

	"fernhill.example/quarry/internal/base/jsonscan"
)

// MaxBytes bounds an ingested line, with its end. It has room for a text of a MiB in which each byte takes an escape of six, and for its labels.
const MaxBytes = 8 << 20

// Decoder has the buffers for one line at a time. Its zero value is ready.
type Decoder struct{ outer, inner []byte }

// MayHaveTexts reports whether a line that begins so can be an envelope.
func MayHaveTexts(start []byte) bool { return len(start) > 0 && start[0] == '{' }

// Texts yields what an envelope says, line by line: its message, and each other string that has an escape, decoded.
// Any other line has none. A text is valid until the next.
func (d *Decoder) Texts(line []byte, yield func(text []byte) bool) {
	if len(line) < MaxBytes && isEnvelope(line) {
		d.AllTexts(line, yield)
	}
}

// AllTexts is Texts for any line, as if it were an envelope. So it also has the value of each field that has an escape.
func (d *Decoder) AllTexts(line []byte, yield func(text []byte) bool) {
	for in := (stringReader{rest: line}); in.next(); {
		isMessage := in.isMessage()
		if !isMessage && bytes.IndexByte(in.quoted, '\\') < 0 {
			continue
		}
		if text := unquote(&d.outer, in.quoted); !yieldLines(text, yield) || isMessage && !d.yieldWrapped(text, yield) {
			return
		}
	}
}

// SaysOnly reports whether a line is an envelope, and a test holds for all that the application wrote into it:
// each line of its message, and of any other string with several lines, such as a stack trace.
func (d *Decoder) SaysOnly(line []byte, holds func(text []byte) bool) bool {
	return len(line) < MaxBytes && isEnvelope(line) && saysOnly(line, holds, &d.outer, &d.inner)
}

// saysOnly has no spare buffer in a message within a message.
func saysOnly(object []byte, holds func([]byte) bool, buffer, spare *[]byte) (only bool) {
	for in := (stringReader{rest: object}); in.next(); {
		switch {
		case spare != nil && in.isMessage() || in.isShippersMessage():
			text := unquote(buffer, in.quoted)
			only = only || yieldLines(text, holds) || spare != nil && MayHaveTexts(text) && saysOnly(text, holds, spare, nil)
		case bytes.IndexByte(in.quoted, '\\') >= 0:
			if text := unquote(buffer, in.quoted); bytes.Contains(bytes.TrimSuffix(text, []byte("\n")), []byte("\n")) && !yieldLines(text, holds) {
				return false
			}
		}
	}
	return only
}

// InnerStrings yields the decoded strings of the JSON objects that a line has within its strings, if they have an escape.
// With AllTexts, that covers every value that a RecordReader compares.
func InnerStrings(line []byte, yield func(text []byte) bool) { innerStrings(line, yield, 0) }

func innerStrings(object []byte, yield func([]byte) bool, wrappings int) {
	for in := (stringReader{rest: object}); in.next(); {
		if bytes.IndexByte(in.quoted, '\\') < 0 || wrappings == 0 && !namesMessage(in.name) && !bytes.Contains(in.name, []byte(`\`)) {
			continue
		}
		text := jsonscan.TextOf(in.quoted)
		if wrappings > 0 {
			yield(text)
		}
		if wrappings < mostWrappings && MayBeRecord(text) {
			innerStrings(text, yield, wrappings+1)
		}
	}
}

// yieldWrapped yields the message within a message. Fluent Bit and Vector push their own envelope as the line of Loki's.
func (d *Decoder) yieldWrapped(message []byte, yield func([]byte) bool) bool {
	if !MayHaveTexts(message) || !bytes.Contains(message, []byte(`log"`)) && !bytes.Contains(message, []byte(`message"`)) {
		return true // To go through the strings takes several times as long.
	}
	for in := (stringReader{rest: message}); in.next(); {
		if in.isShippersMessage() && !yieldLines(unquote(&d.inner, in.quoted), yield) {
			return false
		}
	}
	return true
}

func (r *stringReader) isMessage() bool {
	return !r.isName && namesMessage(r.name) && (r.depth == 1 || string(r.outermost) == "body")
}

func (r *stringReader) isShippersMessage() bool {
	return !r.isName && r.depth == 1 && namesShippersMessage(r.name)
}

// MessageNames are those of namesMessage.
var MessageNames = []string{"line", "body", "message", "log"}

func namesShippersMessage(name []byte) bool {
	return string(name) == "message" || string(name) == "log"
}

func namesMessage(name []byte) bool {
	return string(name) == "line" || string(name) == "body" || namesShippersMessage(name)
}

// isEnvelope is true of a document of the bulk API, and of an object with a time and a message, or with what OTLP has in its place.
func isEnvelope(line []byte) bool {
	hasTime, hasContent := false, false
	for in := (stringReader{rest: line}); MayHaveTexts(line) && (!hasTime || !hasContent) && in.next(); {
		if !in.isName || in.depth != 1 {
			continue
		}
		switch string(in.name) {
		case "@timestamp", "_index", "_id":
			return true
		case "time", "timestamp", "date":
			hasTime = true
		case "event_name", "attributes", "resource", "scope":
			hasContent = true
		default:
			hasContent = hasContent || namesMessage(in.name)
		}
	}
	return hasTime && hasContent
}

func unquote(buffer *[]byte, quoted []byte) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1]
	}
	*buffer, _ = jsontext.AppendUnquote((*buffer)[:0], quoted) // It replaces what is not Unicode, and stops at what is not JSON.
	return *buffer
}

// yieldLines cuts a text as a search cuts a file, but an empty text is one line.
func yieldLines(text []byte, yield func([]byte) bool) bool {
	for {
		line, rest, ends := bytes.Cut(text, []byte("\n"))
		if ends {
			line = bytes.TrimSuffix(line, []byte("\r"))
		}
		if !yield(line) {
			return false
		} else if text = rest; len(text) == 0 {
			return true
		}
	}
}
