package bench

import (
	"context"
	"fmt"
	"strings"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/bench/ledger"
)

const (
	// The appends begin expiryRunUp before the first expiry. Its second half, when their
	// own repacking has begun, is what the rest is compared with.
	expiryRunUp = 2 * repackTurn
	// They go on for expiryAftermath once the files are gone, while their slabs are deleted.
	expiryAftermath = 20 * time.Second
	expiryTimeout   = 10 * time.Minute
	// toleratedSlowdown is the bound on p99 that the repacker has too.
	toleratedSlowdown = 1.2
)

// Expiry has many files expire within a short time, beside a steady load of appends.
type Expiry struct {
	Files        int
	Bytes        int64 // of each
	Lead, Window time.Duration
	Rate         float64 // appends a second
}

func (b Expiry) run(ctx context.Context, s *session) error {
	s.report.Title = fmt.Sprintf("%d files of %d B expire within %v, beside %.0f appends a second", b.Files, b.Bytes, b.Window, b.Rate)
	empty, err := s.status()
	if err != nil {
		return err
	}
	first := time.Now().Add(b.Lead)
	if err := b.preload(ctx, s, first); err != nil {
		return err
	}
	logs := newArchive(s, Appends{Files: 1000, Skew: 1.1, Size: ledger.Mixed, Rotation: time.Hour})
	s.prepareFor(b.Rate)
	stopMonitor := s.monitor(ctx)
	defer stopMonitor()
	appends := newMeter(s.observe)
	var filesGone time.Duration
	load, stopLoad := context.WithCancel(ctx)
	watched := make(chan error, 1)
	go func() {
		defer stopLoad()
		_, err := s.awaitStatus(ctx, expiryTimeout, "the files to go", func(now client.Status) bool { return now.Files <= empty.Files+logs.created.Load() })
		if filesGone = time.Since(first); err == nil {
			err = sleep(ctx, expiryAftermath)
		}
		watched <- err
	}()
	stopNarrating := s.narrate(ctx, appends)
	appends.offer(load, b.Rate, 2*expiryTimeout, func() (time.Time, error) { return logs.append(ctx) })
	stopNarrating()
	if err := <-watched; err != nil {
		return err
	}
	used, r := stopMonitor(), s.report
	total := appends.publish(r, "append")
	used.publish(r, "append", total.Requests-total.Failed)
	began, calm := int(first.Sub(appends.start).Seconds()), int(repackTurn.Seconds())
	before, during := appends.interval(max(began-calm, 0), calm), appends.interval(began, len(appends.seconds)-began)
	r.figure("append_p99_before_ms", before.P99)
	r.figure("append_p99_during_ms", during.P99)
	r.figure("files_gone_after_s", filesGone.Seconds())
	r.require("no append fails", total.Failed == 0, "%d of %d", total.Failed, total.Requests)
	r.require("append p99 rises by a fifth at most", during.P99 <= toleratedSlowdown*before.P99, "%.1f ms, then %.1f ms", before.P99, during.P99)

	if err := (&logVerifier{archive: logs}).finish(ctx); err != nil {
		return err
	}
	const copies, leftShare = 3, 100
	_, err = s.awaitStatus(ctx, expiryTimeout, "their space", func(now client.Status) bool {
		return now.StoredBytes-empty.StoredBytes <= copies*b.Bytes*int64(b.Files)/leftShare
	})
	if err == nil {
		r.figure("space_returned_after_s", time.Since(first).Seconds())
	}
	return err
}

// preload writes the files, and returns when the appends are to begin.
func (b Expiry) preload(ctx context.Context, s *session, first time.Time) error {
	const writers, batchBytes = 16, 1 << 20
	perBatch := int(min(max(batchBytes/(b.Bytes+1), 1), 256))
	s.Progress("writing %d files", b.Files)
	start := time.Now()
	err := each(ctx, (b.Files+perBatch-1)/perBatch, writers, func(ctx context.Context, batch int) error {
		var body []byte
		content, source := make([]byte, b.Bytes), newNoise()
		for i := batch * perBatch; i < min((batch+1)*perBatch, b.Files); i++ {
			expiry := first.Add(b.Window / time.Duration(b.Files) * time.Duration(i))
			source.fill(content)
			body = fmt.Appendf(body, "%s %d\nIdempotency-Key: %s\nQuarry-Expires-At: %s\n\n%s",
				strings.TrimPrefix(s.path("doomed", i), "/v1/files/"), len(content), idempotencyKey(), expiry.Format(time.RFC3339Nano), content)
		}
		if time.Until(first) < expiryRunUp {
			return fmt.Errorf("the files were not written in time: give a longer --lead, whose last %v go to the appends", expiryRunUp)
		}
		return s.mustBatch(ctx, body)
	})
	if err != nil {
		return err
	}
	s.report.figure("preload_files_per_second", float64(b.Files)/time.Since(start).Seconds())
	emptied, err := s.awaitBacklog(ctx, time.Until(first.Add(-expiryRunUp)).Round(time.Second))
	if err != nil {
		return err
	}
	if emptied {
		s.report.figure("repacked_after_s", time.Since(start).Seconds())
	} else {
		s.report.note("the files were still being repacked when the appends began: give a longer --lead")
	}
	return sleep(ctx, time.Until(first.Add(-expiryRunUp)))
}
