package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync/atomic"
)

const (
	idempotencyHeader = "Idempotency-Key"
	encodingHeader    = "Content-Encoding"
)

// request is what stays the same from one attempt to the next.
type request struct {
	method string
	path   string
	query  string
	token  string
	header http.Header
	body   payload
	// progress, if set, hears how much of the body the current attempt has sent.
	progress func(sentBytes int64)
	// slowAnswer and quietBody say where silence is no sign of a stalled gateway.
	slowAnswer, quietBody bool
	// wholeAnswer has an attempt last until all of its answer is in memory.
	wholeAnswer bool
}

// outcome is the end of one attempt.
type outcome struct {
	response *http.Response
	err      error
	// passing says that another attempt could succeed, and inDoubt that the
	// cluster may have acted on this one.
	passing, inDoubt bool
}

func (c *Client) attempt(parent context.Context, gateway string, r *request) outcome {
	var connected atomic.Bool
	ctx, watch := startWatchdog(parent, c.options.StallTimeout)
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		connected.Store(true)
		if r.slowAnswer {
			watch.rest()
		}
	}})
	target := url.URL{Path: r.path, RawQuery: r.query}
	message, err := http.NewRequestWithContext(ctx, r.method, gateway+target.RequestURI(), http.NoBody)
	if err == nil {
		message.Header, err = r.headers()
	}
	if err != nil {
		watch.end()
		return outcome{err: err}
	}
	if r.body.size != 0 {
		message.ContentLength = r.body.size
		message.Body = &sentBody{source: r.body.open(), watch: watch, progress: r.progress}
	}

	response, err := c.options.Transport.RoundTrip(message)
	// A stream that has begun to leave cannot be sent again.
	repeatable := r.body.size != unknownSize || !connected.Load()
	if err != nil {
		watch.end()
		passing := repeatable && parent.Err() == nil && !hopeless(err)
		return outcome{err: err, passing: passing, inDoubt: connected.Load()}
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		refusal := readError(response)
		watch.end()
		inDoubt := refusal.Status >= http.StatusInternalServerError && refusal.Status != http.StatusNotImplemented
		return outcome{err: refusal, passing: repeatable && refusal.passing(), inDoubt: inDoubt}
	}
	watch.rest()
	response.Body = &receivedBody{body: response.Body, watch: watch, quiet: r.quietBody}
	if r.wholeAnswer {
		defer response.Body.Close()
		answer, err := io.ReadAll(response.Body)
		if err != nil {
			return outcome{err: fmt.Errorf("read the answer to %s: %w", r.path, err), passing: parent.Err() == nil, inDoubt: true}
		}
		response.Body = io.NopCloser(bytes.NewReader(answer))
	}
	return outcome{response: response}
}

// headers refuses what HTTP cannot carry, which would otherwise pass for a gateway's failure.
func (r *request) headers() (http.Header, error) {
	header := r.header.Clone()
	header.Set("Authorization", "Bearer "+r.token)
	// Otherwise http.Transport unzips a file that is stored with gzip, and sizes and offsets no longer fit.
	header.Set("Accept-Encoding", "identity")
	for name, values := range header {
		if strings.ContainsFunc(values[0], func(c rune) bool { return c < ' ' && c != '\t' || c == 0x7f }) {
			return nil, fmt.Errorf("%w: %s has a control character", ErrBadRequest, name)
		}
	}
	return header, nil
}

// hopeless reports whether a failure lies on this side, where no repeat helps.
func hopeless(err error) bool {
	_, unreadable := errors.AsType[*sourceError](err)
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return unreadable || untrusted
}
