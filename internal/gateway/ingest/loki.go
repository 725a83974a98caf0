package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"time"
)

// Loki is the push API of Grafana Loki, in JSON or in protobuf that is compressed with snappy.
var Loki = &Protocol{
	Name: "loki", serviceNames: []string{"service", "service_name", "service.name", "app", "job"},
	decode: decodeLoki, answer: answerLoki,
}

var errNoStreams = errors.New(`it has no "streams"`)

var errLokiEntry = errors.New(`an entry is ["NANOSECONDS", "LINE"], perhaps with an object of metadata behind`)

// lokiDecoder writes each entry as a line of JSON.
type lokiDecoder struct {
	*batch
	// stream has the labels as its members.
	stream origin
	// respells is set once a body in JSON has shown needless escapes.
	respells bool
	// These are buffers.
	line, metadata, quoted, unquoted []byte
}

func decodeLoki(b *batch, body []byte, mediaType string) error {
	d := lokiDecoder{batch: b}
	if !isJSON(body, mediaType) {
		if err := d.decodeProtobuf(body); err != nil {
			return fmt.Errorf("the body is not Loki's protobuf with snappy: %w; for JSON, send Content-Type: %s", err, jsonType)
		}
	} else if err := d.decodeJSON(b.text(body)); err != nil {
		return fmt.Errorf("the body is not Loki's JSON: %w", err)
	}
	return nil
}

// beginStream takes the labels that a function appends to an object that is open.
func (d *lokiDecoder) beginStream(labels []byte, appendLabels func(object, labels []byte) ([]byte, error)) {
	d.Begin(nil)
	s := &d.stream
	s.members, s.flaw = appendLabels(append(s.members[:0], `,"labels":{`...), labels)
	s.members, s.values = append(s.members, '}'), append(s.values[:0], d.Values...)
}

// appendLabel appends a member whose value is JSON.
func (d *lokiDecoder) appendLabel(object, name, value []byte) ([]byte, error) {
	if !d.mayQuote(len(object)+len(value), name) {
		return object, errLongLine
	}
	object = appendName(object, name)
	start := len(object)
	object = appendOnOneLine(object, value)
	d.Offer(name, object[start:])
	return object, nil
}

// addEntry takes a JSON string, and the metadata as an object that is still open. An entry of the year 1970's first moment has no time.
func (d *lokiDecoder) addEntry(at time.Time, text, metadata []byte, flaw error) {
	if flaw = cmp.Or(d.stream.flaw, flaw); flaw != nil {
		d.reject(flaw)
		return
	} else if !d.mayBuild(len(text) + len(d.stream.members) + len(metadata)) {
		d.reject(errLongLine)
		return
	}
	if !at.Equal(time.Unix(0, 0)) {
		d.Time = at
		d.fineTimes.note(at)
	}
	line := appendTime(append(d.line[:0], `{"time":`...), d.recordTime())
	line = append(append(append(line, `,"line":`...), text...), d.stream.members...)
	if len(metadata) > len("{") {
		line = append(append(append(line, `,"metadata":`...), metadata...), '}')
	}
	d.line = append(line, '}')
	d.add(d.line)
}

// answerLoki has no place for rejections but the headers. Loki itself answers 400, which here means that nothing was stored.
func answerLoki(w http.ResponseWriter, _ *Report) error {
	w.WriteHeader(http.StatusNoContent)
	return nil
}
