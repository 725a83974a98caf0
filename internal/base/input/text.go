package input

import (
	"bytes"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ReadText reads a file of settings as UTF-8, whichever byte order mark an editor gave it.
func ReadText(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err == nil {
		content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	}
	return content, err
}

// Name removes the carriage returns and byte order marks that a name has if it was cut out of text from Windows.
func Name(text string) string {
	return strings.ReplaceAll(strings.ReplaceAll(text, "\r", ""), "\uFEFF", "")
}

// IsUTF16 reports whether text begins with the byte order mark of UTF-16.
func IsUTF16(text []byte) bool {
	return bytes.HasPrefix(text, []byte{0xff, 0xfe}) || bytes.HasPrefix(text, []byte{0xfe, 0xff})
}
