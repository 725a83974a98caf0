package ingest

import (
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"fernhill.example/quarry/internal/base/jsonscan"
	"fernhill.example/quarry/internal/base/logline"
	"fernhill.example/quarry/internal/gateway/files"
)

const (
	// DefaultTemplate names the files of a bucket that has no template of its own.
	DefaultTemplate = "logs/{service}/{date}/{hour}.log"

	maxTemplateBytes, maxTemplateFields = 512, 16
	// missingValue stands for a field that a record lacks.
	missingValue = "unknown"
)

// template makes a file's key of a record's time and fields.
type template struct {
	parts []part
	// fields are the names in braces, each once, but for date and hour.
	fields []string
}

// part is fixed text, and the placeholder that follows it: an index into the fields, or one of the constants below.
type part struct {
	text        string
	placeholder int
}

const (
	noPlaceholder = -1 - iota
	datePlaceholder
	hourPlaceholder
)

// CheckTemplate returns a files.ErrInvalid that says what is wrong with a template.
func CheckTemplate(text string) error {
	_, err := parseTemplate(text)
	return err
}

func parseTemplate(text string) (*template, error) {
	flawed := func(format string, arguments ...any) (*template, error) {
		return nil, fmt.Errorf("%w: the template %.80q %s", files.ErrInvalid, text, fmt.Sprintf(format, arguments...))
	}
	if text == "" || len(text) > maxTemplateBytes || !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
		return flawed("must be 1 to %d bytes of UTF-8, without control characters", maxTemplateBytes)
	}
	t := &template{}
	for rest := text; rest != ""; {
		fixed, opened, opens := strings.Cut(rest, "{")
		name, after, closes := strings.Cut(opened, "}")
		p := part{text: fixed}
		switch name = strings.TrimSpace(name); {
		case strings.Contains(fixed, "}"), strings.Contains(name, "{"), opens && (!closes || name == ""):
			return flawed("must have one name in each pair of braces, as in %s", DefaultTemplate)
		case !opens:
			p.placeholder = noPlaceholder
		case name == "date":
			p.placeholder = datePlaceholder
		case name == "hour":
			p.placeholder = hourPlaceholder
		case slices.Contains(t.fields, name):
			p.placeholder = slices.Index(t.fields, name)
		case len(t.fields) == maxTemplateFields, strings.Count(name, ".") > logline.MaxNameDots:
			return flawed("may name at most %d fields, each with at most %d dots", maxTemplateFields, logline.MaxNameDots)
		default:
			p.placeholder, t.fields = len(t.fields), append(t.fields, name)
		}
		t.parts, rest = append(t.parts, p), after
	}
	return t, nil
}

// picker picks out of a record what decides its file.
func (t *template) picker(protocol *Protocol, newPicker func([]string, ...[]string) logline.Picker) logline.Picker {
	names := make([][]string, len(t.fields))
	for i, name := range t.fields {
		if names[i] = []string{name}; name == "service" {
			names[i] = protocol.serviceNames
		}
	}
	return newPicker(protocol.timeNames, names...)
}

// appendKey appends the key for a record that has these values of the template's fields. It stops once that is too long.
func (t *template) appendKey(key []byte, at time.Time, values []logline.Value) []byte {
	for _, p := range t.parts {
		if len(key) > files.MaxKeyBytes {
			break
		}
		switch key = append(key, p.text...); p.placeholder {
		case noPlaceholder:
		case datePlaceholder:
			key = at.UTC().AppendFormat(key, time.DateOnly)
		case hourPlaceholder:
			key = at.UTC().AppendFormat(key, "15")
		default:
			key = appendPathPart(key, jsonscan.TextOf(values[p.placeholder].JSON))
		}
	}
	return key
}

// appendPathPart percent-encodes what could make a value more or less than one part of a path, here or
// in a folder that the files are copied to. No two values give the same text.
func appendPathPart(key, value []byte) []byte {
	if len(value) == 0 {
		return append(key, missingValue...)
	}
	onlyDots := string(value) == "." || string(value) == ".."
	for len(value) > 0 {
		c, width := utf8.DecodeRune(value)
		if c == '/' || c == '\\' || c == '%' || onlyDots || unicode.IsControl(c) || c == utf8.RuneError && width == 1 {
			for _, b := range value[:width] {
				key = fmt.Appendf(key, "%%%02X", b)
			}
		} else {
			key = append(key, value[:width]...)
		}
		value = value[width:]
	}
	return key
}
