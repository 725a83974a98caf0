package search

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"fernhill.example/quarry/internal/gateway/files"
)

// Cursor is a place between two lines, at which any gateway can go on. The zero Cursor is the start.
type Cursor struct {
	key string
	// within is zero if all of the key's file has been passed.
	within place
	// owedTo, unless zero, is the end of the lines from there on that are context of the last match.
	owedTo int64
	// trail is encoded, as many cursors share one. It is empty while the cluster has no feeds.
	trail string
	// newest is all of a cursor in a search for the newest lines: an encoded newestPlace.
	newest string
}

// place is the start of a line in one version. While a file keeps its id and its
// rewrite version it has only grown, so its first Size bytes still are that version.
type place struct {
	File, RewriteVersion uint64
	Size, Offset         int64
	// Reported counts the matches before it.
	Reported int64
}

var errCursor = fmt.Errorf("%w: after takes a cursor that a search of the same prefix and order has answered with", files.ErrInvalid)

// owedMark follows the key. No key has it, and any longer key sorts behind it.
const owedMark = "\x00\xff"

// IsWithinContext reports whether some of the lines behind the last match are still to come.
func (c Cursor) IsWithinContext() bool { return c.owedTo > c.within.Offset }

// String is safe in a URL. It has a checksum, since a cursor that was cut short would name another key.
func (c Cursor) String() string {
	if c.newest != "" {
		return c.newest
	}
	data, _ := binary.Append(nil, binary.BigEndian, c.within) // Its size is fixed.
	if data = append(data, c.key...); c.IsWithinContext() {
		data = strconv.AppendInt(append(data, owedMark...), c.owedTo, 10)
	}
	return c.trail + sealed(data)
}

func sealed(data []byte) string {
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// ParseCursor is the reverse of String. An empty text is the start.
func ParseCursor(text string) (c Cursor, _ error) {
	if text == "" || strings.HasPrefix(text, newestMark) {
		return Cursor{newest: text}, nil
	}
	c.trail = text[:strings.LastIndexByte(text, '.')+1]
	data, _ := base64.RawURLEncoding.DecodeString(text[len(c.trail):]) // The comparison below finds any fault.
	data = data[:max(len(data)-crc32.Size, 0)]
	length, _ := binary.Decode(data, binary.BigEndian, &c.within)
	key, owedTo, _ := strings.Cut(string(data[length:]), owedMark)
	c.owedTo, _ = strconv.ParseInt(owedTo, 10, 64)
	if c.key = key; c.String() != text || min(c.within.Size, c.within.Offset, c.within.Reported) < 0 {
		return Cursor{}, errCursor
	}
	return c, nil
}
