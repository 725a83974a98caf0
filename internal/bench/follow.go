package bench

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/bench/ledger"
	"fernhill.example/quarry/internal/bench/wire"
)

// Follow times the way from an append's answer to its bytes at the followers of
// its file. Followers are dealt evenly to the files.
type Follow struct {
	Followers, Files int
	Rate             float64 // appends a second, to all files together
	Duration         time.Duration
}

// moments are the times at which a file's records reached someone, by sequence number.
type moments struct {
	mu    sync.Mutex
	times []time.Time
}

func (m *moments) set(sequence uint32, at time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for len(m.times) <= int(sequence) {
		m.times = append(m.times, time.Time{})
	}
	m.times[sequence] = at
}

type follower struct {
	log      *logFile
	answers  *moments // of the writers
	arrivals moments
	position atomic.Int64
	ended    atomic.Bool
	err      error
}

func (b Follow) run(ctx context.Context, s *session) error {
	s.report.Title = fmt.Sprintf("%d followers of %d files, which take %.0f appends a second for %v", b.Followers, b.Files, b.Rate, b.Duration)
	logs, answers := s.newLogs(b.Files, ledger.Mixed), make([]moments, b.Files)
	if err := each(ctx, b.Files, setupWorkers, func(ctx context.Context, i int) error { return logs[i].mustAppend(ctx) }); err != nil {
		return err
	}
	followers := make([]*follower, b.Followers)
	var following sync.WaitGroup
	for i := range followers {
		followers[i] = &follower{log: logs[i%b.Files], answers: &answers[i%b.Files]}
		following.Go(func() { followers[i].follow(b.Duration + 3*retryTimeout) })
	}
	if err := awaitFollowers(ctx, followers); err != nil {
		return err
	}

	s.prepareFor(b.Rate)
	stopMonitor := s.monitor(ctx)
	appends := newMeter(s.observe)
	stopNarrating := s.narrate(ctx, appends)
	appends.offer(ctx, b.Rate, b.Duration, func() (time.Time, error) {
		i := rand.IntN(b.Files)
		sequence := logs[i].Issue()
		answered, err := logs[i].send(ctx, sequence)
		answers[i].set(sequence, answered)
		return answered, err
	})
	stopNarrating()
	err := awaitFollowers(ctx, followers)
	used := stopMonitor()
	if err == nil {
		err = s.removeAll(ctx) // which ends the streams
	}
	if err != nil {
		return err
	}
	following.Wait()

	total := appends.publish(s.report, "append")
	used.publish(s.report, "append", total.Requests-total.Failed)
	s.publishDeliveries(followers)
	return nil
}

func (f *follower) follow(timeout time.Duration) {
	defer f.ended.Store(true)
	request := wire.Request{Method: http.MethodGet, Path: f.log.path, Query: "?follow&from=0", Timeout: timeout}
	_, f.err = f.log.session.do(&request, func(body io.Reader) error {
		return f.log.Follow(body, func(sequence uint32, end int64) {
			f.arrivals.set(sequence, time.Now())
			f.position.Store(end)
		})
	})
}

// awaitFollowers waits until each has all that was acknowledged, or has ended.
func awaitFollowers(ctx context.Context, followers []*follower) error {
	behind := func(f *follower) bool {
		_, size := f.log.Length()
		return f.position.Load() < size && !f.ended.Load()
	}
	for giveUp := time.Now().Add(retryTimeout); slices.ContainsFunc(followers, behind); {
		if time.Now().After(giveUp) {
			return fmt.Errorf("a follower still lacks acknowledged bytes after %v", retryTimeout)
		}
		if err := sleep(ctx, retryPause); err != nil {
			return err
		}
	}
	return nil
}

// publishDeliveries counts bytes that overtook their append's answer as on time.
func (s *session) publishDeliveries(followers []*follower) {
	delays, broken := newHistogram(), 0
	for _, f := range followers {
		if s.observe(f.err); f.err != nil {
			broken++
		}
		for sequence := range min(len(f.arrivals.times), len(f.answers.times)) {
			if answered, arrived := f.answers.times[sequence], f.arrivals.times[sequence]; !answered.IsZero() && !arrived.IsZero() {
				delays.add(arrived.Sub(answered))
			}
		}
	}
	s.report.figure("deliveries", float64(delays.micros.TotalCount()))
	s.report.figure("follow_p50_ms", delays.percentile(50))
	s.report.figure("follow_max_ms", delays.percentile(100))
	s.report.figure("follow_p99_ms", delays.percentile(99))
	s.report.require("every follower gets every append", broken == 0, "%d of %d did not", broken, len(followers))
}
