package client

import (
	"bufio"
	"io"
	"net/http"
	"strconv"
)

const (
	// framesType is a follow with heartbeats, whose end is in the stream itself, where no proxy drops it.
	framesType       = "application/vnd.quarry.frames"
	followEndTrailer = "Quarry-Follow-End"
)

// unframe makes an answer in frames look like a plain one, with the file's bytes and a trailer.
func unframe(response *http.Response) {
	response.Header.Del("Content-Type")
	response.Body = &framedBody{Closer: response.Body, from: bufio.NewReader(response.Body), response: response}
}

type framedBody struct {
	io.Closer
	from     *bufio.Reader
	response *http.Response
	// left is how many bytes the current frame still has.
	left uint64
}

// Read sets the trailer only if the stream names its end. One that breaks off has none.
func (b *framedBody) Read(buffer []byte) (int, error) {
	for b.left == 0 {
		line, err := b.from.ReadSlice('\n')
		if err != nil {
			return 0, brokenOff(err)
		}
		word := string(line[:len(line)-1])
		if b.left, err = strconv.ParseUint(word, 10, 63); err != nil {
			b.response.Trailer = http.Header{followEndTrailer: {word}}
			return 0, io.EOF
		}
	}
	n, err := b.from.Read(buffer[:min(uint64(len(buffer)), b.left)])
	b.left -= uint64(n)
	return n, brokenOff(err)
}

func brokenOff(err error) error {
	if err == io.EOF { //nolint:errorlint // Only that very error is an end.
		return io.ErrUnexpectedEOF
	}
	return err
}
