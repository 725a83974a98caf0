package entry

import (
	"strings"
	"testing"
)

func TestAnEncodingStaysUnlessTheFirstBytesContradictIt(t *testing.T) {
	for _, c := range []struct {
		encoding, data string
		stays          bool
	}{
		{"gzip", "\x1f\x8b\x08", true},
		{"gzip", "\x1f", true},
		{"gzip", "", true},
		{"GZip", "x", false},
		{"aws-chunked, gzip", "\x00\x01", false},
		{"gzip", "\x28\xb5\x2f\xfd", false},
		{"zstd", "\x28\xb5\x2f\xfd\x04", true},
		{"zstd", "\x50\x2a\x4d\x18\x04", true},
		{"zstd", "(plain)", false},
		{"br", "\x8f\x01\x80old\n\x03", true},
		{"br", "!", true},
		{"br", "new\n", false},
		{"deflate", "x" + strings.Repeat("é", BeginningBytes), false},
		{"base64", "bmV3\n", true},
	} {
		before := &Attributes{Fields: []*Field{{Name: EncodingField, Value: c.encoding}, {Name: TypeField, Value: "text/html"}}}
		after := before.AfterNewBeginning(BeginningOf([]byte(c.data)))
		if after.IsEncoded() != c.stays || after.Field(TypeField) == "" || !before.IsEncoded() {
			t.Errorf("%q at the start of a file in %s leaves %v of %v", c.data, c.encoding, after, before)
		}
	}
}
