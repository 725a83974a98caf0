package patient

import (
	"bufio"
	"bytes"
	"container/list"
	"context"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"github.com/valyala/fasthttp"

	"fernhill.example/quarry/internal/flow"
)

// These servers are for measurements only. They serve the benchmark's requests as cheaply as
// they can, and keep none of the rules for streamed answers, hang-ups or long heads.

type trialAnswer struct {
	header http.Header
	status int
	body   bytes.Buffer
}

func (a *trialAnswer) Header() http.Header            { return a.header }
func (a *trialAnswer) WriteHeader(status int)         { a.status = status }
func (a *trialAnswer) Write(data []byte) (int, error) { return a.body.Write(data) }

type trialState struct {
	conn    *conn
	blank   *http.Request
	request http.Request
	url     url.URL
	header  http.Header
	values  []string
	body    trialBody
	answer  trialAnswer
}

type trialBody struct{ io.Reader }

func (trialBody) Close() error { return nil }

func newTrialState(c net.Conn) *trialState {
	s := &trialState{conn: belowTLS(c), header: http.Header{}, answer: trialAnswer{header: http.Header{}}}
	s.blank = new(http.Request).WithContext(withConn(context.Background(), c))
	s.conn.arrival = (&arrivals{byAddress: map[flow.Key]*list.List{}}).add("")
	return s
}

func (s *trialState) serve(handler http.Handler, r *http.Request) {
	clear(s.answer.header)
	s.answer.status = http.StatusOK
	s.answer.body.Reset()
	s.conn.phase.Store(int32(serving))
	handler.ServeHTTP(&s.answer, r)
	s.conn.endRequest()
}

func (s *trialState) convert(head *fasthttp.RequestHeader, body io.Reader) *http.Request {
	text := func(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }
	clear(s.header)
	s.values = s.values[:0]
	for name, value := range head.All() {
		s.values = append(s.values, text(value))
		s.header[text(name)] = s.values[len(s.values)-1:]
	}
	s.url.Path, s.url.RawQuery, _ = strings.Cut(string(head.RequestURI()), "?")
	s.body.Reader, s.request = body, *s.blank
	r := &s.request
	r.Method, r.URL, r.Header, r.Body, r.ContentLength = text(head.Method()), &s.url, s.header, &s.body, int64(max(head.ContentLength(), 0))
	return r
}

type trialConn struct {
	net.Conn
	state *trialState
}

type trialListener struct{ net.Listener }

func (l trialListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &trialConn{c, newTrialState(c)}, nil
}

func serveTrial(kind string, listener net.Listener, handler http.Handler) error {
	if kind == "fasthttp" {
		server := &fasthttp.Server{
			StreamRequestBody: true, MaxRequestBodySize: 1, DisablePreParseMultipartForm: true, NoDefaultServerHeader: true, NoDefaultContentType: true,
			Handler: func(x *fasthttp.RequestCtx) {
				s := x.Conn().(*trialConn).state
				s.serve(handler, s.convert(&x.Request.Header, x.RequestBodyStream()))
				x.SetStatusCode(s.answer.status)
				for name, values := range s.answer.header {
					x.Response.Header.Set(name, values[0])
				}
				x.Response.SetBodyRaw(s.answer.body.Bytes())
			},
		}
		return server.Serve(trialListener{listener})
	}
	for {
		c, err := listener.Accept()
		if err != nil {
			return err
		}
		go loopTrial(kind, c, handler)
	}
}

func loopTrial(kind string, c net.Conn, handler http.Handler) {
	defer c.Close()
	s, in, out := newTrialState(c), bufio.NewReader(c), []byte(nil)
	s.conn.phase.Store(int32(serving))
	var head fasthttp.RequestHeader
	var limited io.LimitedReader
	for {
		if _, err := in.Peek(1); err != nil {
			return
		}
		if kind == "loop" {
			r, err := http.ReadRequest(in)
			if err != nil {
				return
			}
			s.request = *r.WithContext(s.blank.Context())
			s.serve(handler, &s.request)
			_ = r.Body.Close()
		} else {
			if head.Read(in) != nil {
				return
			}
			limited = io.LimitedReader{R: in, N: int64(max(head.ContentLength(), 0))}
			s.serve(handler, s.convert(&head, &limited))
			_, _ = in.Discard(int(limited.N))
		}
		out = append(strconv.AppendInt(append(out[:0], "HTTP/1.1 "...), int64(s.answer.status), 10), " OK\r\nDate: "...)
		out = time.Now().UTC().AppendFormat(out, http.TimeFormat)
		if s.answer.header["Content-Length"] == nil {
			out = strconv.AppendInt(append(out, "\r\nContent-Length: "...), int64(s.answer.body.Len()), 10)
		}
		for name, values := range s.answer.header {
			out = append(append(append(append(out, "\r\n"...), name...), ": "...), values[0]...)
		}
		out = append(append(out, "\r\n\r\n"...), s.answer.body.Bytes()...)
		if _, err := c.Write(out); err != nil {
			return
		}
	}
}
