package httpserver

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/net/http/httpguts"

	"fernhill.example/quarry/internal/base/prefetch"
	"fernhill.example/quarry/internal/base/rpc"
)

// Nearly every head is plain: it has come whole, is of HTTP/1.1, has each header once and on one line, and any
// body has a length. Such a head can mean only one thing, and is cut up here into memory that is used again.
// Nothing is refused here. All other heads, well formed or not, go to net/http's parser.

// mostPlainFields bounds the memory that is kept for reuse.
const mostPlainFields = 24

// plainRequest is the memory of a request with a plain head.
type plainRequest struct {
	request http.Request
	address url.URL
	header  http.Header
	body    sizedBody
	// headBytes is the length of the head.
	headBytes int
	values    [mostPlainFields]string
}

var plainRequests = sync.Pool{New: func() any { return &plainRequest{header: http.Header{}} }}

// readPlain takes a head from the buffer if it is plain. Otherwise it takes nothing, and returns nil. The spare memory may be nil.
func readPlain(in *bufio.Reader, spare *plainRequest) *plainRequest {
	buffered, _ := in.Peek(in.Buffered()) // That reads nothing, and cannot fail.
	end := bytes.Index(buffered, []byte("\r\n\r\n"))
	if end < 0 {
		return nil
	}
	p := spare
	if p == nil {
		p = plainRequests.Get().(*plainRequest)
	}
	clear(p.header)
	if first, fields, _ := strings.Cut(string(buffered[:end]), "\r\n"); !p.parseFirstLine(first) || !p.parseFields(fields) {
		p.recycle()
		return nil
	}
	p.headBytes, _ = in.Discard(end + len("\r\n\r\n"))
	if p.request.Body = http.NoBody; p.request.ContentLength > 0 {
		p.body, p.request.Body = sizedBody{from: in, left: p.request.ContentLength}, &p.body
	}
	return p
}

func (p *plainRequest) parseFirstLine(line string) bool {
	method, rest, _ := strings.Cut(line, " ")
	target, version, _ := strings.Cut(rest, " ")
	if version != "HTTP/1.1" || !strings.HasPrefix(target, "/") || !httpguts.ValidHeaderFieldName(method) { // A method is a token too.
		return false
	}
	address, err := p.parseTarget(target)
	p.request = http.Request{Method: method, RequestURI: target, URL: address, Proto: version, ProtoMajor: 1, ProtoMinor: 1, Header: p.header}
	return err == nil
}

// parseTarget leaves all to package url that could have or need an escape.
func (p *plainRequest) parseTarget(target string) (*url.URL, error) {
	isSpecial := func(c rune) bool {
		return (c < 'a' || c > 'z') && (c < '-' || c > '9') && (c < 'A' || c > 'Z') && c != '_'
	}
	path, query, asks := strings.Cut(target, "?")
	if asks && query == "" || strings.ContainsFunc(path, isSpecial) || strings.ContainsFunc(query, isSpecial) {
		return url.ParseRequestURI(target)
	}
	p.address = url.URL{Path: path, RawQuery: query}
	return &p.address, nil
}

func (p *plainRequest) parseFields(lines string) bool {
	r, count := &p.request, 0
	for line := range strings.SplitSeq(lines, "\r\n") {
		name, value, found := strings.Cut(line, ":")
		if !found || count == mostPlainFields || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return false
		}
		switch name, value = http.CanonicalHeaderKey(name), trimBlanks(value); name {
		case "Host":
			if r.Host != "" || value == "" {
				return false
			}
			r.Host = value
			continue
		case "Content-Length":
			length, err := strconv.ParseUint(value, 10, 63)
			if r.ContentLength = int64(length); err != nil {
				return false
			}
		case "Connection":
			r.Close = httpguts.HeaderValuesContainsToken([]string{value}, "close")
		case "Transfer-Encoding", "Expect":
			return false
		}
		p.values[count], p.header[name] = value, p.values[count:count+1:count+1]
		if count++; len(p.header) != count {
			return false
		}
	}
	return r.Host != "" && httpguts.ValidHostHeader(r.Host)
}

func trimBlanks(text string) string {
	for text != "" && (text[0] == ' ' || text[0] == '\t') {
		text = text[1:]
	}
	for text != "" && (text[len(text)-1] == ' ' || text[len(text)-1] == '\t') {
		text = text[:len(text)-1]
	}
	return text
}

// region may be called on nil. It leaves out the values that few heads have.
func (p *plainRequest) region() prefetch.Region {
	return prefetch.Of(p).Prefix(int(unsafe.Offsetof(p.values) + 4*unsafe.Sizeof("")))
}

// dropBody follows the request's end.
func (p *plainRequest) dropBody() {
	if p.body.room != nil {
		gatheredBodies.Put(p.body.room)
	}
	p.body = sizedBody{}
}

// recycle may be called on nil.
func (p *plainRequest) recycle() {
	if p == nil {
		return
	}
	if p.dropBody(); len(p.header) <= mostPlainFields { // A handler may have added some.
		clear(p.header)
		plainRequests.Put(p)
	}
}

// gatheredBytes may be called on nil.
func (p *plainRequest) gatheredBytes() int {
	if p == nil {
		return 0
	}
	return len(p.body.gathered)
}

// sizedBody gives io.EOF along with its last bytes, as net/http's does.
type sizedBody struct {
	from io.Reader
	left int64
	// gathered is what has been read ahead, into room.
	gathered []byte
	room     *[]byte
}

var gatheredBodies rpc.BufferPool

// gather reads all of the body ahead, before any Read. After a failure it can go on.
func (b *sizedBody) gather() error {
	if b.room == nil {
		b.room = gatheredBodies.Get(int(b.left))
	}
	count, err := io.ReadFull(b.from, (*b.room)[len(b.gathered):])
	b.gathered = (*b.room)[:len(b.gathered)+count]
	return err
}

func (b *sizedBody) Read(buffer []byte) (count int, err error) {
	if len(b.gathered) > 0 {
		count = copy(buffer, b.gathered)
		b.gathered = b.gathered[count:]
	} else {
		count, err = b.from.Read(buffer[:min(int64(len(buffer)), b.left)])
	}
	if b.left -= int64(count); b.left == 0 {
		return count, io.EOF
	} else if err == io.EOF {
		return count, io.ErrUnexpectedEOF
	}
	return count, err
}

func (*sizedBody) Close() error { return nil }
