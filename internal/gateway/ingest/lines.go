package ingest

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"

	"fernhill.example/quarry/internal/base/jsonscan"
	"fernhill.example/quarry/internal/base/logline"
)

// Lines is NDJSON, a JSON array, or plain lines.
var Lines = &Protocol{
	Name: "lines", serviceNames: []string{"service", "service.name", "service_name"}, timeNames: logline.TimeNames,
	decode: decodeLines, answer: answerLines,
}

// cutLine returns the first line that is not blank, without its end, or nil. Each line may have a
// byte order mark, since files that begin with one may have been joined.
func cutLine(text []byte) (line, rest []byte) {
	for len(text) > 0 {
		line, text, _ = bytes.Cut(text, []byte("\n"))
		if line = bytes.TrimPrefix(line, []byte(byteOrderMark)); len(trimSpace(line)) > 0 {
			return bytes.TrimSuffix(line, []byte("\r")), text
		}
	}
	return nil, nil
}

func decodeLines(b *batch, body []byte, mediaType string) error {
	text := b.text(body)
	start, mustBeJSON := trimSpace(text), strings.Contains(mediaType, "json")
	first, rest := cutLine(text)
	switch {
	case first == nil || mediaType == "text/plain":
	case start[0] == '[' && isArray(start, mediaType):
		return decodeArray(b, start)
	case mustBeJSON && checkJSON(first) != nil && isSequence(text): // The values are indented, as jq writes them.
		for in := jsonscan.Read(text); in.Peek() != 0 && b.err == nil; {
			b.addJSON(in.Value())
		}
		return nil
	case mustBeJSON && len(trimSpace(rest)) == 0 && checkJSON(first) != nil && joinsObjects(bytes.TrimSpace(first)):
		return errors.New("the body's only line is malformed JSON, and its records cannot be told apart")
	}
	if mustBeJSON {
		return decodeValues(b, text)
	}
	for line := first; line != nil && b.err == nil; line, rest = cutLine(rest) {
		if trimSpace(line)[0] != '{' || b.OfferRecord(line) != nil {
			b.Begin(nil)
		}
		b.add(line)
	}
	return nil
}

// isArray judges a text that begins with a bracket. Plain lines often do too, and one such as [42] is even JSON.
func isArray(text []byte, mediaType string) bool {
	first, rest := cutLine(text)
	if mediaType == jsonType {
		return len(trimSpace(rest)) == 0 || checkJSON(first) != nil
	}
	inside := bytes.TrimSpace(text[1:])
	if !bytes.HasSuffix(inside, []byte("]")) || inside[0] != '{' && inside[0] != ']' {
		return false
	}
	// A first line that was only cut short is followed by a whole record.
	second, _ := cutLine(rest)
	return checkJSON(text) == nil || strings.Contains(mediaType, "json") && checkJSON(first) != nil && checkJSON(second) != nil
}

var objectsBorder = regexp.MustCompile(`\}[\s,]*\{`)

func joinsObjects(line []byte) bool { return objectsBorder.Match(line) && mayBeSeveral(line) }

// isSequence reports whether a text is nothing but JSON values.
func isSequence(text []byte) bool {
	in := jsonscan.Read(text)
	for in.Peek() != 0 {
		in.Value()
	}
	return in.End() == nil
}

var errArray = errors.New("the body is not one JSON array: its brackets or quotes do not match")

func decodeArray(b *batch, text []byte) error {
	for rest := text[1:]; b.err == nil; {
		end := endOfElement(rest)
		if end < 0 || rest[end] == '}' || rest[end] == ']' && len(trimSpace(rest[end+1:])) > 0 {
			return errArray
		}
		if element := bytes.TrimRight(trimSpace(rest[:end]), " \t\r\n"); len(element) > 0 {
			if mayBeSeveral(element) && checkJSON(element) != nil {
				return fmt.Errorf("the body is not one JSON array: record %d is malformed, and its end is uncertain", b.report.Records)
			}
			b.addJSON(element)
		}
		if rest[end] == ']' {
			break
		}
		rest = rest[end+1:]
	}
	return nil
}

// mayBeSeveral reports whether stray quotes or missing commas could have joined records into this element.
// They cannot have if it is an object whose inner braces only nest, or a string with no quote inside.
func mayBeSeveral(element []byte) bool {
	switch last := len(element) - 1; {
	case element[0] == '{' && element[last] == '}':
		return bytes.ContainsAny(element[1:last], "{}") && !onlyNests(element[1:last])
	case last > 0 && element[0] == '"' && element[last] == '"':
		return bytes.ContainsAny(element[1:last], `"`)
	}
	return bytes.ContainsAny(element, "{[\" \t\r\n")
}

// onlyNests reports whether the brackets within an object match, and each inner object stands where a value does.
// It does not skip strings, whose quotes may be stray.
func onlyNests(inside []byte) bool {
	var closings []byte
	for at, c := range inside {
		last := len(closings) - 1
		switch c {
		case '[':
			closings = append(closings, ']')
		case '{':
			isValue := last >= 0 && closings[last] == ']' || bytes.HasSuffix(bytes.TrimRight(inside[:at], " \t\r\n"), []byte(":"))
			if !isValue && bytes.HasPrefix(trimSpace(inside[at+1:]), []byte(`"`)) {
				return false
			}
			closings = append(closings, '}')
		case '}', ']':
			if last < 0 || closings[last] != c {
				return false
			}
			closings = closings[:last]
		}
		if len(closings) > maxLineBytes {
			return false
		}
	}
	return len(closings) == 0
}

func (b *batch) addJSON(record []byte) {
	if b.isTooLong(len(record)) {
		b.reject(errLongLine)
	} else if err := b.OfferRecord(record); err != nil {
		b.reject(err)
	} else if bytes.IndexByte(record, '\n') < 0 {
		b.add(record)
	} else if b.mayBuild(len(record)) {
		b.add(appendOnOneLine(nil, record))
	}
}

func answerLines(w http.ResponseWriter, report *Report) error {
	w.Header().Set("Content-Type", jsonType)
	return writeList(w, fmt.Sprintf(`{"stored":%d,"rejected":`, report.Stored()), len(report.Rejected), func(item []byte, i int) []byte {
		item = fmt.Appendf(item, `{"record":%d,"message":`, report.Rejected[i].Record)
		return append(appendString(item, []byte(report.Rejected[i].Reason.Error())), '}')
	})
}

// writeList writes an object whose last member is a list. That may be far longer than the request, so it is never whole in memory.
func writeList(w http.ResponseWriter, start string, items int, appendItem func(to []byte, i int) []byte) error {
	out := bufio.NewWriter(w) // It keeps its first error for Flush.
	_, _ = out.WriteString(start + "[")
	for i := range items {
		if i > 0 {
			_ = out.WriteByte(',')
		}
		_, _ = out.Write(appendItem(out.AvailableBuffer(), i))
	}
	_, _ = out.WriteString("]}\n")
	return out.Flush()
}
