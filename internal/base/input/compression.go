package input

import (
	"bytes"
	"slices"
)

// CompressionBytes is how much of a start Compression needs.
const CompressionBytes = 10

// No text in UTF-8 begins like any of these.
var magicNumbers = []struct{ name, magic string }{
	{"gzip", "\x1f\x8b\x08"}, {"zstd", "\x28\xb5\x2f\xfd"}, {"xz", "\xfd7zXZ\x00"}, {"lz4", "\x04\x22\x4d\x18"}, {"lz4", "\x02\x21\x4c\x18"},
	{"snappy", "\xff\x06\x00\x00sNaPpY"}, {"Java's snappy", "\x82SNAPPY\x00"}, {"s2", "\xff\x06\x00\x00S2sTwO"}, {"zip", "PK\x03\x04"}, {"7z", "7z\xbc\xaf\x27\x1c"},
	{"lzip", "LZIP\x01"}, {"lzop", "\x89LZO\x00"}, {"compress", "\x1f\x9d\x90"}, {"Parquet", "PAR1\x15"}, {"lzma", "]\x00\x00"}, {"rar", "Rar!\x1a\x07"},
	{"zlib", "x\x9c"}, {"zlib", "x\xda"}, // Its faster levels begin with "x^" or "x\x01", as a text may.
}

// Compression names the compressed format that some bytes begin, or returns "".
func Compression(start []byte) string {
	if i := slices.IndexFunc(magicNumbers, func(m struct{ name, magic string }) bool { return bytes.HasPrefix(start, []byte(m.magic)) }); i >= 0 {
		return magicNumbers[i].name
	}
	switch {
	case len(start) < CompressionBytes:
	case start[0]>>4 == 5 && string(start[1:4]) == "\x2a\x4d\x18": // A skippable frame, with which pzstd begins.
		return "zstd"
	case string(start[:3]) == "BZh" && string(start[4:10]) == "1AY&SY":
		return "bzip2"
	}
	return ""
}
