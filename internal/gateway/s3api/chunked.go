package s3api

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"strconv"
	"strings"
)

var errIncompleteBody = badRequest("IncompleteBody", "the body is not as long as it says, or its chunks are malformed")

// chunkedBody decodes aws-chunked. It hands a chunk's bytes on before it has checked their
// signature, so they can be trusted only once it has returned io.EOF.
type chunkedBody struct {
	from *bufio.Reader
	// signature is nil if the chunks have none.
	signature *signature
	sum       hash.Hash
	declared  string
	left      int64
	begun     bool
	// trailer is the checksum that followed the last chunk.
	trailer struct{ name, value string }
}

func newChunkedBody(from io.Reader, s *signature) *chunkedBody {
	return &chunkedBody{from: bufio.NewReader(from), signature: s, sum: sha256.New()}
}

// Read must not be called again after an error.
func (c *chunkedBody) Read(buffer []byte) (int, error) {
	if c.left == 0 {
		if err := c.nextChunk(); err != nil {
			return 0, err
		}
	}
	count, err := c.from.Read(buffer[:min(int64(len(buffer)), c.left)])
	if c.left -= int64(count); c.signature != nil {
		c.sum.Write(buffer[:count])
	}
	if err != nil {
		return count, errIncompleteBody
	}
	return count, nil
}

func (c *chunkedBody) nextChunk() error {
	if c.begun {
		if line, err := c.line(); err != nil || line != "\r\n" {
			return errIncompleteBody
		}
		if err := c.verifyChunk(); err != nil {
			return err
		}
	}
	line, err := c.line()
	size, declared, _ := strings.Cut(strings.TrimSuffix(line, "\r\n"), ";chunk-signature=")
	length, malformed := strconv.ParseUint(size, 16, 63)
	if err != nil || malformed != nil || c.signature != nil && len(declared) != 2*sha256.Size {
		return errIncompleteBody
	}
	if c.left, c.declared, c.begun = int64(length), declared, true; length > 0 {
		return nil
	}
	if err := c.verifyChunk(); err != nil {
		return err
	}
	return c.readTrailer()
}

func (c *chunkedBody) verifyChunk() error {
	if c.signature == nil {
		return nil
	}
	defer c.sum.Reset()
	return c.signature.verifyChunk(c.declared, c.sum.Sum(nil))
}

var errMalformedTrailer = badRequest("MalformedTrailerError", "the body must end in the one checksum that x-amz-trailer names")

// readTrailer returns io.EOF if all is well. Clients differ in where they leave empty lines.
func (c *chunkedBody) readTrailer() error {
	const mostLines = 8
	var declared string
	for range mostLines {
		line, err := c.line()
		line = strings.TrimRight(line, "\r\n")
		name, value, _ := strings.Cut(line, ":")
		switch {
		case err != nil && !errors.Is(err, io.EOF):
			return errIncompleteBody
		case name == "x-amz-trailer-signature":
			declared = value
		case line != "" && c.trailer.name != "":
			return errMalformedTrailer
		case line != "":
			c.trailer.name, c.trailer.value = strings.ToLower(name), strings.TrimSpace(value)
		}
		if err == nil {
			continue
		}
		if c.signature != nil && c.trailer.name != "" {
			if err := c.signature.verifyTrailer(declared, c.trailer.name+":"+c.trailer.value+"\n"); err != nil {
				return err
			}
		}
		return io.EOF
	}
	return errMalformedTrailer
}

// line is bounded by the reader's buffer.
func (c *chunkedBody) line() (string, error) {
	line, err := c.from.ReadSlice('\n')
	return string(line), err
}
