package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"fernhill.example/quarry/internal/bench/ledger"
	"fernhill.example/quarry/internal/bench/wire"
)

const (
	bucketPath = "/v1/files/default/"
	// setupWorkers is how many requests verify or delete files at once.
	setupWorkers = 64
	// retryTimeout outlasts a failover, and retryPause spares a cluster in one.
	retryTimeout = 30 * time.Second
	retryPause   = 100 * time.Millisecond
)

// session is one run of a scenario: its connections, its files and its findings.
type session struct {
	Bench
	folder  string
	gateway *wire.Client
	// connections is the most appends in flight.
	connections int
	report      *Report
	buffers     sync.Pool // of *[]byte, for records on their way out

	// failedReads are kept apart, since the first failures of an overload are all writes.
	wrong, failed, failedReads incidents

	foundPaused, switchedRepacking bool
}

func (s *session) connect(ctx context.Context) error {
	trust, err := s.Cluster.TLSConfig()
	if err != nil {
		return err
	}
	s.buffers.New = func() any { return new([]byte) }
	s.gateway, err = wire.NewClient(ctx, s.Cluster.Gateways, trust)
	if err == nil {
		s.gateway.RouteByCell(s.Cluster.Gateways, s.Cluster.Token)
		s.allowConnections(Connections)
	}
	return err
}

// path returns the path of one of this run's files.
func (s *session) path(kind string, number int) string {
	return fmt.Sprintf("%s%s%s-%d", bucketPath, s.folder, kind, number)
}

// do makes one attempt at a request. A scenario asks only for what must succeed,
// so any refusal but "overloaded" is a wrong answer.
func (s *session) do(request *wire.Request, consume func(io.Reader) error) (wire.Response, error) {
	request.Token = cmp.Or(request.Token, s.Cluster.Token)
	response, err := s.gateway.Do(request, consume)
	if refused(err) && response.Status != http.StatusTooManyRequests {
		err = fmt.Errorf("%w: %w", ledger.ErrWrong, err)
	} else if errors.Is(err, ledger.ErrWrong) {
		err = fmt.Errorf("%s: %w", request, err)
	}
	return response, err
}

// retry repeats a request that is safe to repeat until it gets a real answer.
func (s *session) retry(ctx context.Context, request *wire.Request, consume func(io.Reader) error) (wire.Response, error) {
	return persist(ctx, func() (wire.Response, error) { return s.do(request, consume) })
}

func persist(ctx context.Context, attempt func() (wire.Response, error)) (wire.Response, error) {
	for giveUp := time.Now().Add(retryTimeout); ; {
		response, err := attempt()
		if err == nil || errors.Is(err, ledger.ErrWrong) || time.Now().After(giveUp) || sleep(ctx, retryPause) != nil {
			return response, err
		}
	}
}

// refused tells whether the cluster promised that a request changed nothing.
func refused(err error) bool {
	answer, ok := errors.AsType[*wire.StatusError](err)
	return ok && answer.Status/100 == 4
}

func overloaded(err error) bool {
	answer, ok := errors.AsType[*wire.StatusError](err)
	return ok && answer.Status == http.StatusTooManyRequests
}

func (s *session) remove(ctx context.Context, path string) error {
	response, err := s.retry(ctx, &wire.Request{Method: http.MethodDelete, Path: path}, nil)
	if response.Status == http.StatusNotFound { // it expired, or an earlier attempt took it
		return nil
	}
	return err
}

// removeAll goes by the cluster's listing, so that no scenario has to remember
// what it made, however it ended.
func (s *session) removeAll(ctx context.Context) error {
	if s.Keep {
		return nil
	}
	for after := ""; ; {
		var page struct {
			Files []struct{ Key string }
			Next  string
		}
		query := "?list&limit=1000&" + strings.ReplaceAll(url.Values{"prefix": {s.folder}, "after": {after}}.Encode(), "+", "%20")
		if _, err := s.retry(ctx, &wire.Request{Method: http.MethodGet, Path: bucketPath, Query: query}, decodeInto(&page)); err != nil {
			return err
		}
		err := each(ctx, len(page.Files), setupWorkers, func(ctx context.Context, i int) error {
			return s.remove(ctx, bucketPath+page.Files[i].Key)
		})
		if after = page.Next; err != nil || after == "" {
			return err
		}
	}
}

func decodeInto(value any) func(io.Reader) error {
	return func(body io.Reader) error { return json.NewDecoder(body).Decode(value) }
}
