package wire

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"strconv"
)

// Response holds the few headers that a benchmark looks at; -1 stands for one
// that was absent.
type Response struct {
	Status  int
	Offset  int64 // Quarry-Offset
	Pieces  int64 // Quarry-Extents
	Expires bool  // it has Quarry-Expires-At
}

// framing says where a response's body ends.
type framing struct {
	length  int64
	chunked bool
	last    bool // the server closes the connection behind it
}

func readHead(in *bufio.Reader) (Response, framing, error) {
	response, frame := Response{Offset: -1, Pieces: -1}, framing{length: -1}
	line, err := readLine(in)
	if err != nil {
		return response, frame, err
	}
	const before, after = len("HTTP/1.1 "), len("HTTP/1.1 200")
	if len(line) < after || !bytes.HasPrefix(line, []byte("HTTP/1.")) {
		return response, frame, fmt.Errorf("not an HTTP/1 answer: %q", line)
	}
	response.Status, err = strconv.Atoi(string(line[before:after]))
	for err == nil {
		if line, err = readLine(in); len(line) == 0 {
			break
		}
		name, value, _ := bytes.Cut(line, []byte(":"))
		value = bytes.TrimSpace(value)
		switch {
		case is(name, "Content-Length"):
			frame.length, err = strconv.ParseInt(string(value), 10, 64)
		case is(name, "Transfer-Encoding"):
			frame.chunked = is(value, "chunked")
		case is(name, "Connection"):
			frame.last = is(value, "close")
		case is(name, "Quarry-Offset"):
			response.Offset, err = strconv.ParseInt(string(value), 10, 64)
		case is(name, "Quarry-Expires-At"):
			response.Expires = true
		case is(name, "Quarry-Extents"):
			response.Pieces, err = strconv.ParseInt(string(value), 10, 64)
		}
	}
	return response, frame, err
}

func is(text []byte, word string) bool {
	return len(text) == len(word) && bytes.EqualFold(text, []byte(word))
}

func readLine(in *bufio.Reader) ([]byte, error) {
	line, err := in.ReadSlice('\n')
	if err != nil {
		return nil, unexpected(err)
	}
	return bytes.TrimRight(line, "\r\n"), nil
}

// body returns a reader that gives io.EOF only at the true end of the body, so
// that a broken connection is never taken for a short file.
func (f framing) body(in *bufio.Reader) io.Reader {
	switch {
	case f.chunked:
		return httputil.NewChunkedReader(in)
	case f.length == 0:
		return http.NoBody
	case f.length > 0:
		return &countedBody{in: in, left: f.length}
	}
	return in
}

// finish skips what is left of the body and its trailers.
func (f framing) finish(in *bufio.Reader, body io.Reader) error {
	if !f.chunked && f.length < 0 {
		return errors.New("the body ends with its connection")
	}
	if _, err := io.Copy(io.Discard, body); err != nil || !f.chunked {
		return err
	}
	for {
		if line, err := readLine(in); len(line) == 0 {
			return err
		}
	}
}

type countedBody struct {
	in   io.Reader
	left int64
}

func (b *countedBody) Read(buffer []byte) (int, error) {
	if b.left == 0 {
		return 0, io.EOF
	}
	n, err := b.in.Read(buffer[:min(int64(len(buffer)), b.left)])
	if b.left -= int64(n); b.left == 0 {
		return n, nil
	}
	return n, unexpected(err)
}

func unexpected(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
