package bench

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/bench/ledger"
	"fernhill.example/quarry/internal/bench/wire"
)

// churnTTL outlasts the retries of a request, so that no file expires in use.
const churnTTL = retryTimeout + 10*time.Second

// Churn runs many short lives: a file is made by a few appends and read. Then
// every other one is deleted, and the rest are left to expire.
type Churn struct {
	Rate     float64 // files a second
	Duration time.Duration
	Appends  int // to each
}

func (b Churn) run(ctx context.Context, s *session) error {
	s.report.Title = fmt.Sprintf("%.0f short-lived files a second of %d appends each, for %v", b.Rate, b.Appends, b.Duration)
	s.prepareFor(b.Rate)
	stopMonitor := s.monitor(ctx)
	defer stopMonitor()
	lives := newMeter(s.observe)
	stopNarrating := s.narrate(ctx, lives)
	var born atomic.Int64
	var mu sync.Mutex
	var completed []int // the numbers of the files that must vanish
	lives.offer(ctx, b.Rate, b.Duration, func() (time.Time, error) {
		number := int(born.Add(1))
		if err := b.live(ctx, s, number); err != nil {
			return time.Time{}, err
		}
		mu.Lock()
		defer mu.Unlock()
		completed = append(completed, number)
		return time.Now(), nil
	})
	stopNarrating()

	s.Progress("waiting %v for the last files to expire", churnTTL)
	if err := sleep(ctx, churnTTL+time.Second); err != nil {
		return err
	}
	total := lives.publish(s.report, "life")
	stopMonitor().publish(s.report, "file", total.Requests-total.Failed)
	s.report.figure("files_per_second", float64(total.Requests-total.Failed)/b.Duration.Seconds())
	return each(ctx, len(completed), setupWorkers, func(ctx context.Context, i int) error {
		path := s.path("log", completed[i])
		response, err := s.retry(ctx, &wire.Request{Method: http.MethodHead, Path: path}, nil)
		if response.Status == http.StatusNotFound {
			return nil
		}
		if err == nil {
			s.observe(fmt.Errorf("%w: %s outlived its delete or expiry", ledger.ErrWrong, path))
		}
		return err
	})
}

func (b Churn) live(ctx context.Context, s *session, number int) error {
	log := s.newLog(number, ledger.Mixed)
	expires := number%2 == 0
	if expires {
		log.headers = []string{fmt.Sprintf("Quarry-TTL: %.0f", churnTTL.Seconds()), "Quarry-TTL-Anchor: modified"}
	}
	for range b.Appends {
		if _, err := log.append(ctx); err != nil {
			return err
		}
	}
	if err := log.verify(ctx); err != nil || expires {
		return err
	}
	return s.remove(ctx, log.path)
}
