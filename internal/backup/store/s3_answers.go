package store

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"
)

var (
	errStalled = errors.New("the service's answer has stopped halfway")
	errNoETag  = errors.New("the service's answer has no ETag, so the object may not be stored")
)

// wantsContent marks the context of a request whose answer is an object's bytes, which may be anything.
type wantsContent struct{}

// checkedAnswers reads every other answer whole, and in bounded time, because S3 may put an error into the body of a 200.
type checkedAnswers struct {
	http.RoundTripper
	bodyTimeout time.Duration
}

func (c checkedAnswers) RoundTrip(request *http.Request) (*http.Response, error) {
	isContent := request.Context().Value(wantsContent{}) != nil && !request.URL.Query().Has("location")
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	if !isContent {
		request = request.WithContext(ctx)
	}
	answer, err := c.RoundTripper.RoundTrip(request)
	if err != nil || isContent && answer.StatusCode < http.StatusBadRequest {
		return answer, err
	}
	defer time.AfterFunc(c.bodyTimeout, func() { cancel(errStalled) }).Stop()
	body, err := io.ReadAll(answer.Body)
	if err := errors.Join(err, answer.Body.Close()); err != nil {
		return nil, err
	}
	var failure struct {
		XMLName xml.Name `xml:"Error"`
		Code    string
	}
	switch isError := xml.Unmarshal(body, &failure) == nil; {
	case answer.StatusCode == http.StatusOK && isError:
		answer.StatusCode = http.StatusInternalServerError
	case (answer.StatusCode == http.StatusNotFound || answer.StatusCode == http.StatusGone) && failure.Code == "":
		// The library would take it for NoSuchKey.
		body = fmt.Appendf(nil, "<Error><Code>NotS3</Code><Message>the answer %d is not that of an S3 service: check the endpoint, and any proxy</Message></Error>", answer.StatusCode)
		answer.StatusCode = http.StatusMisdirectedRequest
	}
	answer.Body = io.NopCloser(bytes.NewReader(body))
	return answer, nil
}
