package ingest

import (
	"cmp"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/snappy"

	"fernhill.example/quarry/internal/gateway/files"
)

// The fields of Loki's PushRequest, and of google.protobuf.Timestamp.
const (
	pushStreams                         = 1<<3 | asBytes
	streamLabels, streamEntries         = 1<<3 | asBytes, 2<<3 | asBytes
	entryTime, entryLine, entryMetadata = 1<<3 | asBytes, 2<<3 | asBytes, 3<<3 | asBytes
	timeSeconds, timeNanoseconds        = 1<<3 | asVarint, 2<<3 | asVarint
)

var (
	errSelector  = errors.New(`a stream's labels are written like {app="web", env="test"}`)
	errEntryTime = errors.New("an entry's time lies between the years 1 and 9999")
)

func (d *lokiDecoder) decodeProtobuf(body []byte) error {
	length, err := snappy.DecodedLen(body)
	// Snappy makes at most 64 bytes of three. So bytes of some other format cannot claim much memory.
	if err != nil || length/64 > len(body)/3 {
		return snappy.ErrCorrupt
	} else if length > files.MaxIngestBytes {
		d.err = files.ErrLongRecords
	}
	if !d.claim(length) {
		return nil
	}
	buffer := buffers.Get(length)
	defer buffers.Put(buffer)
	message, err := snappy.Decode(*buffer, body)
	if err != nil {
		return err
	}
	push := protoReader{rest: message}
	for d.err == nil && push.seek(pushStreams) {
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
	d.begin(d.stream.values)
	d.metadata = append(d.metadata[:0], '{')
	var seconds, nanoseconds int64
	var text []byte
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
			d.metadata = d.appendLabel(d.metadata, name, d.quote(value))
		}
	}
	const firstSecond, lastSecond = -62135596800, 253402300799
	flaw := in.err()
	if seconds < firstSecond || seconds > lastSecond {
		flaw = errEntryTime
	}
	d.addEntry(time.Unix(seconds, nanoseconds), d.quote(text), d.metadata, flaw)
}

// quote returns a JSON string that is valid until the next call. Of a text that is too long for a line, it takes enough to show that.
func (d *lokiDecoder) quote(text []byte) []byte {
	d.quoted = appendString(d.quoted[:0], text[:min(len(text), maxLineBytes)])
	return d.quoted
}

// appendSelector appends labels that are written as Prometheus writes them.
func (d *lokiDecoder) appendSelector(object, labels []byte) ([]byte, error) {
	if len(labels) >= maxLineBytes {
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
		object = d.appendLabel(object, []byte(name+bare), d.quote([]byte(value)))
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
