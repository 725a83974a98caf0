package ingest

import (
	"cmp"
	"errors"
	"strconv"
	"strings"
	"time"
)

// The fields of Loki's PushRequest, and of google.protobuf.Timestamp.
const (
	pushStreams, pushFormat             = 1<<3 | asBytes, 2<<3 | asBytes
	streamLabels, streamEntries         = 1<<3 | asBytes, 2<<3 | asBytes
	entryTime, entryLine, entryMetadata = 1<<3 | asBytes, 2<<3 | asBytes, 3<<3 | asBytes
	timeSeconds, timeNanoseconds        = 1<<3 | asVarint, 2<<3 | asVarint
)

var (
	errSelector  = errors.New(`a stream's labels are written like {app="web", env="test"}`)
	errEntryTime = errors.New("an entry's time lies between the years 1 and 9999")
)

func (d *lokiDecoder) decodeProtobuf(body []byte) error {
	message, err := d.decodeSnappyBlock(body)
	if err != nil {
		return err
	}
	if isMisshapen(message, pushStreams, pushFormat) {
		return errNoStreams
	}
	push := protoReader{rest: message}
	for d.err == nil && push.seek(pushStreams) {
		if isMisshapen(push.bytes, streamEntries, streamLabels) {
			d.reject(errMisshapen)
		}
		d.beginStream(lastBytes(push.bytes, streamLabels), d.appendSelector)
		stream := protoReader{rest: push.bytes}
		for d.err == nil && stream.seek(streamEntries) {
			d.decodeProtobufEntry(stream.bytes)
		}
		err = cmp.Or(err, stream.err())
	}
	return cmp.Or(err, push.err())
}

func (d *lokiDecoder) decodeProtobufEntry(entry []byte) {
	d.Begin(d.stream.values)
	d.metadata = append(d.metadata[:0], '{')
	var seconds, nanoseconds int64
	var text []byte
	var flaw error
	in := protoReader{rest: entry}
	for in.next() {
		var name, value []byte
		part := protoReader{rest: in.bytes}
		for (in.tag == entryTime || in.tag == entryMetadata) && part.next() {
			switch part.tag {
			case timeSeconds:
				seconds = int64(part.number)
			case timeNanoseconds:
				nanoseconds = int64(int32(part.number))
			case pairKey:
				name = part.bytes
			case pairValue:
				value = part.bytes
			}
		}
		switch in.broken = in.broken || part.broken; in.tag {
		case entryLine:
			text = in.bytes
		case entryMetadata:
			if flaw == nil {
				d.metadata, flaw = d.appendTextLabel(d.metadata, name, value)
			}
		}
	}
	const firstSecond, lastSecond = -62135596800, 253402300799
	if seconds < firstSecond || seconds > lastSecond {
		flaw = errEntryTime
	}
	quoted, tooLong := d.quote(text)
	d.addEntry(time.Unix(seconds, nanoseconds), quoted, d.metadata, cmp.Or(flaw, in.err(), tooLong))
}

// quote returns a JSON string that is valid until the next call.
func (d *lokiDecoder) quote(text []byte) ([]byte, error) {
	if !d.mayQuote(0, text) {
		return nil, errLongLine
	}
	d.quoted = appendString(d.quoted[:0], text)
	return d.quoted, nil
}

func (d *lokiDecoder) appendTextLabel(object, name, text []byte) ([]byte, error) {
	value, err := d.quote(text)
	if err != nil {
		return object, err
	}
	return d.appendLabel(object, name, value)
}

// appendSelector appends labels that are written as Prometheus writes them.
func (d *lokiDecoder) appendSelector(object, labels []byte) ([]byte, error) {
	if !d.mayBuild(len(labels)) {
		return object, errLongLine
	}
	rest, opens := strings.CutPrefix(cmp.Or(strings.TrimSpace(string(labels)), "{}"), "{")
	for opens {
		if rest = strings.TrimSpace(rest); rest == "}" {
			return object, nil
		}
		name, after, isQuoted := cutQuoted(rest)
		bare, after, _ := strings.Cut(after, "=")
		if bare = strings.TrimSpace(bare); isQuoted == (bare != "") || strings.ContainsAny(bare, `,"{}`) {
			break
		}
		value, after, isQuoted := cutQuoted(strings.TrimSpace(after))
		if !isQuoted {
			break
		}
		var flaw error
		if object, flaw = d.appendTextLabel(object, []byte(name+bare), []byte(value)); flaw != nil {
			return object, flaw
		}
		rest = strings.TrimPrefix(strings.TrimSpace(after), ",")
	}
	return object, errSelector
}

// cutQuoted reads the string in quotes with which a text begins, if it does.
func cutQuoted(text string) (value, rest string, found bool) {
	quoted, err := strconv.QuotedPrefix(text)
	if err == nil {
		value, err = strconv.Unquote(quoted)
	}
	return value, text[len(quoted):], err == nil
}
