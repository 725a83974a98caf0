package ingest

import (
	"bufio"
	"bytes"
	"fmt"
	"net/http"
	"strings"
)

// Lines is NDJSON, a JSON array, or plain lines.
var Lines = &Protocol{
	Name: "lines", serviceNames: []string{"service", "service.name", "service_name"}, timeNames: usualTimeNames,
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
	case start[0] == '[':
		// Plain lines often begin with a bracket too, and one such as [42] is even JSON.
		inside, err := trimSpace(start[1:]), checkJSON(text)
		if err == nil && (mediaType == jsonType || inside[0] == '{' || inside[0] == ']') {
			return decodeArray(b, text)
		} else if err != nil && mediaType == jsonType && checkJSON(first) != nil {
			return fmt.Errorf("the body is not a JSON array: %w", err)
		}
	case mustBeJSON && len(rest) > 0 && checkJSON(first) != nil && checkJSON(text) == nil: // One value, on several lines.
		b.addJSON(appendOnOneLine(nil, text))
		return nil
	}
	for line := first; line != nil && b.err == nil; line, rest = cutLine(rest) {
		if mustBeJSON {
			b.addJSON(line)
			continue
		}
		if trimSpace(line)[0] != '{' || b.offerRecord(line) != nil {
			b.begin(nil)
		}
		b.add(line)
	}
	return nil
}

func decodeArray(b *batch, text []byte) error {
	in := readJSON(text)
	defer in.close()
	var line []byte
	for range in.elements {
		if line = appendOnOneLine(line[:0], in.value()); b.err != nil {
			break
		}
		b.addJSON(line)
	}
	return in.end()
}

func (b *batch) addJSON(line []byte) {
	if err := b.offerRecord(line); err != nil {
		b.reject(err)
	} else {
		b.add(line)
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
