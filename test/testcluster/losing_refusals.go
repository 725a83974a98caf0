package testcluster

import (
	"errors"
	"io"
	"net/http"
	"sync"
)

// LosingRefusals is a transport that loses the first refusal of each method and target, as if its gateway had died just then.
type LosingRefusals struct{ lost sync.Map }

// RoundTrip implements [http.RoundTripper].
func (l *LosingRefusals) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(r)
	if err != nil || response.StatusCode < http.StatusBadRequest {
		return response, err
	} else if _, before := l.lost.LoadOrStore(r.Method+r.URL.RequestURI(), true); before {
		return response, nil
	}
	return nil, errors.Join(io.ErrUnexpectedEOF, response.Body.Close())
}
