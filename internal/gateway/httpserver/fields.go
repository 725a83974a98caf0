package httpserver

import (
	"bufio"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"
)

func writeStatus(out *bufio.Writer, r *http.Request, status int) {
	version := "HTTP/1.1 "
	if r.ProtoMinor == 0 {
		version = "HTTP/1.0 "
	}
	line := strconv.AppendInt(append(out.AvailableBuffer(), version...), int64(status), 10)
	_, _ = out.Write(append(append(append(line, ' '), http.StatusText(status)...), "\r\n"...))
}

// writeFields writes headers in the order of their names.
func writeFields(out *bufio.Writer, header http.Header) {
	type field struct {
		name   string
		values []string
	}
	if len(header) == 0 {
		return
	}
	fields := make([]field, 0, 16)
	for name, values := range header {
		if httpguts.ValidHeaderFieldName(name) {
			fields = append(fields, field{name, values})
		}
	}
	slices.SortFunc(fields, func(a, b field) int { return strings.Compare(a.name, b.name) })
	for _, f := range fields {
		for _, value := range f.values {
			writeField(out, f.name, value)
		}
	}
}

func writeField(out *bufio.Writer, name, value string) {
	_, _ = out.Write(appendField(out.AvailableBuffer(), name, value))
}

func appendField(lines []byte, name, value string) []byte {
	lines = append(append(lines, name...), ": "...)
	return endField(append(lines, value...), len(lines))
}

// endField turns a value's line breaks into spaces, so that none can add a header or an answer.
func endField(lines []byte, valueStart int) []byte {
	for i := valueStart; i < len(lines); i++ {
		if lines[i] < ' ' && lines[i] != '\t' || lines[i] == 0x7f {
			lines[i] = ' '
		}
	}
	return append(lines, "\r\n"...)
}

// Fields adds headers to an answer at a fraction of the cost of its map. They can be neither read nor taken back.
type Fields struct{ To http.ResponseWriter }

// Add takes a name as net/http would spell it.
func (f Fields) Add(name, value string) {
	f.AddMade(name, func(to []byte) []byte { return append(to, value...) })
}

// AddMade is Add for a value that is written in place.
func (f Fields) AddMade(name string, appendValue func(to []byte) []byte) {
	header := f.To.Header()
	if a, isOwn := f.To.(*answer); isOwn {
		begun := append(append(a.fields, name...), ": "...)
		a.fields = endField(appendValue(begun), len(begun))
	} else {
		header.Add(name, string(appendValue(nil)))
	}
}

// AddNumber is Add for a decimal number.
func (f Fields) AddNumber(name string, number uint64) {
	f.AddMade(name, func(to []byte) []byte { return strconv.AppendUint(to, number, 10) })
}

// formattedSecond is a second in Unix time, and as HTTP writes it.
type formattedSecond struct {
	second int64
	text   string
}

// latestSecond saves formatting the present twice for each append.
var latestSecond atomic.Pointer[formattedSecond]

// FormatTime returns a time in http.TimeFormat.
func FormatTime(t time.Time) string {
	if latest := latestSecond.Load(); latest != nil && latest.second == t.Unix() {
		return latest.text
	}
	formatted := &formattedSecond{t.Unix(), t.UTC().Format(http.TimeFormat)}
	if formatted.second == time.Now().Unix() {
		latestSecond.Store(formatted)
	}
	return formatted.text
}
