package entry

import (
	"bytes"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// BeginningBytes is how much of a write BeginningOf looks at.
const BeginningBytes = 32

// BeginningOf takes a write that ends within a magic number for the start of that format.
func BeginningOf(data []byte) Beginning {
	data = data[:min(len(data), BeginningBytes)]
	switch {
	case len(data) == 0:
		return Beginning_BEGINNING_UNKNOWN
	case agrees(data, "\x1f\x8b"):
		return Beginning_BEGINNING_GZIP
	case agrees(data, "\x28\xb5\x2f\xfd"), data[0]>>4 == 5 && agrees(data[1:], "\x2a\x4d\x18"): // The second is a skippable frame.
		return Beginning_BEGINNING_ZSTD
	case isText(data):
		return Beginning_BEGINNING_TEXT
	}
	return Beginning_BEGINNING_OTHER
}

func agrees(data []byte, magic string) bool {
	shared := min(len(data), len(magic))
	return string(data[:shared]) == magic[:shared]
}

// isText wants a whole line of a short write, as a few compressed bytes can be printable by chance.
func isText(data []byte) bool {
	if len(data) < BeginningBytes/2 && !bytes.HasSuffix(data[1:], []byte("\n")) {
		return false
	}
	for len(data) > 0 && data[0] >= ' ' && data[0] <= '~' { // That is all of most lines, and needs no tables.
		data = data[1:]
	}
	odd := bytes.IndexFunc(data, func(c rune) bool { return c == utf8.RuneError || unicode.IsControl(c) && !unicode.IsSpace(c) })
	return odd < 0 || !utf8.FullRune(data[odd:])
}

// contradicts is false for an encoding that it does not know. Of a list, the last is the one that the bytes show.
func (b Beginning) contradicts(encoding string) bool {
	switch strings.ToLower(strings.TrimSpace(encoding[strings.LastIndexByte(encoding, ',')+1:])) {
	case "gzip", "x-gzip":
		return b != Beginning_BEGINNING_GZIP
	case "zstd":
		return b != Beginning_BEGINNING_ZSTD
	case "br", "deflate", "compress", "x-compress":
		return b == Beginning_BEGINNING_TEXT
	}
	return false
}

// AfterNewBeginning returns the attributes without an encoding that the file's new first bytes cannot have.
func (a *Attributes) AfterNewBeginning(b Beginning) *Attributes {
	if b == Beginning_BEGINNING_UNKNOWN || !b.contradicts(a.Field(EncodingField)) {
		return a
	}
	return a.Amended(&Attributes{Fields: slices.DeleteFunc(slices.Clone(a.Fields), func(f *Field) bool { return f.Name == EncodingField })})
}
