package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/bench/wire"
)

const (
	pauseRepacking  = "/v1/repack/pause"
	resumeRepacking = "/v1/repack/resume"
	statusTimeout   = 10 * time.Second
)

// status asks the gateways in turn until one answers.
func (s *session) status() (now client.Status, err error) {
	request := wire.Request{Method: http.MethodGet, Path: "/v1/status", Token: s.Cluster.AdminToken, Timeout: statusTimeout}
	for range s.Cluster.Gateways {
		if _, err = s.gateway.Do(&request, decodeInto(&now)); err == nil {
			break
		}
	}
	return now, err
}

// switchRepacking takes pauseRepacking or resumeRepacking.
func (s *session) switchRepacking(path string) error {
	s.switchedRepacking = true
	_, err := s.retry(context.Background(), &wire.Request{Method: http.MethodPost, Path: path, Token: s.Cluster.AdminToken}, nil)
	return err
}

func (s *session) restoreRepacking() error {
	switch {
	case !s.switchedRepacking:
		return nil
	case s.foundPaused:
		return s.switchRepacking(pauseRepacking)
	}
	return s.switchRepacking(resumeRepacking)
}

// awaitBacklog waits until no file is queued for a repack, and tells whether
// that came within the given time.
func (s *session) awaitBacklog(ctx context.Context, timeout time.Duration) (bool, error) {
	s.Progress("waiting up to %v for the repack backlog to empty", timeout)
	_, err := s.awaitStatus(ctx, timeout, "the repack backlog", func(now client.Status) bool { return now.Repack.BacklogFiles == 0 })
	if err != nil && !errors.Is(err, errTimedOut) {
		return false, fmt.Errorf("wait for the repack backlog: %w", err)
	}
	return err == nil, nil
}

var errTimedOut = errors.New("out of patience")

// awaitStatus returns the first status that meets a condition.
func (s *session) awaitStatus(ctx context.Context, timeout time.Duration, what string, met func(client.Status) bool) (client.Status, error) {
	for giveUp := time.Now().Add(timeout); time.Now().Before(giveUp); {
		if now, err := s.status(); err == nil && met(now) {
			return now, nil
		}
		if err := sleep(ctx, 250*time.Millisecond); err != nil {
			return client.Status{}, err
		}
	}
	return client.Status{}, fmt.Errorf("%w: waited %v for %s", errTimedOut, timeout, what)
}

// awaitQuiet waits until no repack is due, and no space is on its way back.
func (s *session) awaitQuiet(ctx context.Context) (client.Status, error) {
	s.Progress("waiting for the cluster to settle")
	return s.awaitStatus(ctx, coldTimeout, "the cluster to settle", func(now client.Status) bool {
		var found client.FsckReport
		if now.Repack.BacklogFiles > 0 {
			return false
		}
		_, err := s.do(&wire.Request{Method: http.MethodPost, Path: "/v1/fsck", Token: s.Cluster.AdminToken}, decodeInto(&found))
		again, statusErr := s.status()
		return err == nil && statusErr == nil && found.OrphanBytes == 0 && again.StoredBytes == now.StoredBytes
	})
}
