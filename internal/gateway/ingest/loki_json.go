package ingest

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"fernhill.example/quarry/internal/base/jsonscan"
	"fernhill.example/quarry/internal/gateway/files"
)

func (d *lokiDecoder) decodeJSON(text []byte) error {
	in, hasOthers, hasStreams := jsonscan.Read(text), false, false
	for name := range in.Members {
		if string(name) != "streams" {
			if mayHoldEntries(in.Value()) {
				return fmt.Errorf(`the list %.40q stands outside of "streams"`, name)
			}
			hasOthers = true
			continue
		}
		for range in.Elements {
			hasStreams = true
			if stream := in.Value(); stream != nil && d.err == nil {
				d.respells = in.OverEscaped && !d.beforeWholeLines
				d.decodeJSONStream(stream)
			}
		}
	}
	if hasOthers && !hasStreams { // It is in some other format, and to answer 204 would lose it.
		return cmp.Or(in.End(), errNoStreams)
	}
	return in.End()
}

// decodeJSONStream also reads the older form, in which the labels are a string and the entries are objects.
func (d *lokiDecoder) decodeJSONStream(stream []byte) {
	labels, in := []byte("null"), jsonscan.Read(stream)
	var entries, labelsName []byte
	lists, hasOthers, hasStrays, repeatsLabels := 0, false, false, false
	for name := range in.Members {
		switch value := in.Value(); string(name) {
		case "stream", "labels":
			repeatsLabels = repeatsLabels || bytes.Equal(name, labelsName)
			labels, labelsName = value, name
		case "values", "entries":
			if !isEmptyList(value) {
				entries, lists = value, lists+1
			}
		default:
			hasOthers = hasOthers || !isEmptyList(value) // Without entries, this may be where its lines are.
			hasStrays = hasStrays || mayHoldEntries(value)
		}
	}
	switch {
	case lists > 1, repeatsLabels: // Streams have run together.
		d.err = errLokiLists
		return
	case in.End() != nil, lists == 0 && (hasOthers || hidesEntries(labels)), lists == 1 && entries[0] != '[':
		d.reject(errLokiStream)
		return
	case lists == 0:
		return
	case hasStrays:
		d.reject(errLokiStream)
	}
	if labels[0] == '"' {
		d.beginStream(labels, d.appendQuotedSelector)
	} else {
		d.beginStream(labels, d.appendJSONLabels)
	}
	list := jsonscan.Read(entries)
	for range list.Elements {
		if d.decodeJSONEntry(list); d.err != nil {
			return
		}
	}
}

// mayHoldEntries reports whether a JSON value, which may be nil, is a list of lists or of objects.
func mayHoldEntries(value []byte) bool {
	inside, isList := bytes.CutPrefix(value, []byte("["))
	return isList && bytes.ContainsAny(trimSpace(inside)[:1], "[{")
}

// hidesEntries is true of labels whose closing brace has slipped behind the entries.
func hidesEntries(labels []byte) (found bool) {
	in := jsonscan.Read(labels)
	for range in.Members {
		found = mayHoldEntries(in.Value()) || found
	}
	return found
}

var (
	errLokiStream = errors.New(`a stream is {"stream": {LABELS}, "values": [ENTRIES]}`)
	errLokiLists  = fmt.Errorf(`%w: a stream has its labels and its "values" once`, files.ErrInvalid)
	errLokiLabels = errors.New("labels and metadata are JSON objects")
)

func (d *lokiDecoder) appendQuotedSelector(object, labels []byte) ([]byte, error) {
	if !d.mayBuild(len(labels)) {
		return object, errLongLine
	}
	return d.appendSelector(object, jsonscan.TextOf(labels))
}

func (d *lokiDecoder) appendJSONLabels(object, labels []byte) ([]byte, error) {
	if labels[0] != '{' && labels[0] != 'n' {
		return object, errLokiLabels
	} else if !d.mayBuild(len(labels)) {
		return object, errLongLine
	}
	in := jsonscan.Read(labels)
	for name := range in.Members {
		var flaw error
		if object, flaw = d.appendLabel(object, name, d.respell(in.Value())); flaw != nil {
			return object, flaw
		}
	}
	return object, nil
}

// appendJSONMetadata also takes a list of names and values, as protobuf's JSON has it.
func (d *lokiDecoder) appendJSONMetadata(object, metadata []byte) (_ []byte, flaw error) {
	if metadata[0] != '[' {
		return d.appendJSONLabels(object, metadata)
	} else if !d.mayBuild(len(metadata)) {
		return object, errLongLine
	}
	in := jsonscan.Read(metadata)
	for range in.Elements {
		name, value := []byte(nil), []byte(`""`)
		for member := range in.Members {
			switch string(member) {
			case "name":
				name = jsonscan.TextOf(in.Value())
			case "value":
				value = in.Value()
			default:
				return object, errLokiLabels
			}
		}
		if name == nil {
			return object, errLokiLabels
		} else if object, flaw = d.appendLabel(object, name, d.respell(value)); flaw != nil {
			return object, flaw
		}
	}
	return object, nil
}

func (d *lokiDecoder) decodeJSONEntry(in *jsonscan.Reader) {
	const timePart, linePart, metadataPart, surplusPart = 0, 1, 2, 3
	var parts [surplusPart + 1][]byte
	switch in.Peek() {
	case '[':
		count := 0
		for range in.Elements {
			parts[min(count, surplusPart)] = in.Value()
			count++
		}
	case '{':
		for name := range in.Members {
			switch value := in.Value(); string(name) {
			case "ts", "timestamp":
				parts[timePart] = value
			case "line":
				parts[linePart], parts[surplusPart] = value, parts[linePart]
			case "structuredMetadata":
				parts[metadataPart] = value
			}
		}
	default:
		in.Value()
	}
	if parts[linePart] == nil || parts[linePart][0] != '"' || parts[surplusPart] != nil {
		d.reject(errLokiEntry)
		return
	}
	d.Begin(d.stream.values)
	at, flaw := d.parseTime(jsonscan.TextOf(parts[timePart]))
	if d.metadata = append(d.metadata[:0], '{'); flaw == nil && parts[metadataPart] != nil {
		d.metadata, flaw = d.appendJSONMetadata(d.metadata, parts[metadataPart])
	}
	d.addEntry(at, d.respell(parts[linePart]), d.metadata, flaw)
}

// respell drops the escapes that a string does not need, such as those of accents, so that it is stored as if it had come in protobuf.
// The result is valid until the next call.
func (d *lokiDecoder) respell(value []byte) []byte {
	if !d.respells || value[0] != '"' || bytes.IndexByte(value, '\\') < 0 || !d.mayBuild(len(value)) {
		return value
	}
	d.unquoted, _ = jsontext.AppendUnquote(d.unquoted[:0], value) // It replaces what is not Unicode.
	if quoted, err := d.quote(d.unquoted); err == nil {
		return quoted
	}
	return value
}

func (d *lokiDecoder) parseTime(text []byte) (at time.Time, _ error) {
	if count, err := strconv.ParseUint(string(d.asInteger(text)), 10, 63); err == nil {
		return fromNanoseconds(count), nil
	} else if len(text) == 0 || string(text) == "null" || at.UnmarshalText(text) == nil {
		return at, nil
	}
	return at, fmt.Errorf("an entry's time is in nanoseconds since 1970, and cannot be %.40q", text)
}
