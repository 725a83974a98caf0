package bench

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/bench/ledger"
)

// Entries makes very many small files, and then appends to and reads any of them,
// so that no cache helps. It remembers only the files that it touches again.
type Entries struct {
	Files int
	// Rate is that of the appends, and also that of the reads.
	Rate     float64
	Duration time.Duration
}

// fileSet is a set of logs that each began with one record.
type fileSet struct {
	session *session
	seed    uint64

	mu      sync.Mutex
	touched map[int]*logFile
}

func (s *fileSet) blank(number int) *logFile {
	return &logFile{Ledger: ledger.New(s.seed+uint64(number), ledger.MinSize), session: s.session, path: s.session.path("log", number)}
}

// recall returns a log whose first record has been acknowledged.
func (s *fileSet) recall(number int) *logFile {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.touched[number] == nil {
		log := s.blank(number)
		log.Acknowledge(log.Issue(), 0, int(ledger.MinSize))
		s.touched[number] = log
	}
	return s.touched[number]
}

func (e Entries) run(ctx context.Context, s *session) error {
	s.report.Title = fmt.Sprintf("%.0f appends and as many reads a second for %v, to any of %d files", e.Rate, e.Duration, e.Files)
	files := &fileSet{session: s, seed: rand.Uint64(), touched: map[int]*logFile{}}
	err := s.fill(ctx, e.Files, func(number int) *archivedLog { return &archivedLog{logFile: files.blank(number)} })
	if err != nil {
		return err
	}
	if emptied, err := s.awaitBacklog(ctx, CatchUpTimeout); err != nil {
		return err
	} else if !emptied {
		s.report.note("the new files were still being repacked")
	}

	s.prepareFor(2 * e.Rate)
	appends, reads := newMeter(s.observe), newMeter(s.observeRead)
	var reading sync.WaitGroup
	reading.Go(func() {
		reads.offer(ctx, e.Rate, e.Duration, func() (time.Time, error) {
			log := files.recall(rand.IntN(e.Files))
			return log.read(log.Scan())
		})
	})
	appends.offer(ctx, e.Rate, e.Duration, func() (time.Time, error) { return files.recall(rand.IntN(e.Files)).append(ctx) })
	reading.Wait()
	s.report.requireResponsive(appends.publish(s.report, "append"), reads.publishReads(s.report))

	s.Progress("verifying the %d files that were touched", len(files.touched))
	logs := slices.Collect(maps.Values(files.touched))
	return each(ctx, len(logs), setupWorkers, func(ctx context.Context, i int) error { return logs[i].verify(ctx) })
}
