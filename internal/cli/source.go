package cli

import (
	"errors"
	"os"
)

// standardStream is the path that stands for standard input or output.
const standardStream = "-"

// openSource opens local content, and returns its size, or -1 for a stream.
func openSource(path string) (*os.File, int64, error) {
	source := os.Stdin
	if path != standardStream {
		var err error
		if source, err = os.Open(path); err != nil {
			return nil, 0, err
		}
	}
	info, err := source.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, source.Close())
	}
	if !info.Mode().IsRegular() {
		return source, -1, nil
	}
	return source, info.Size(), nil
}

// argumentOr returns an optional argument.
func argumentOr(args []string, index int, absent string) string {
	if index < len(args) {
		return args[index]
	}
	return absent
}
