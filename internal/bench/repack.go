package bench

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/bench/ledger"
)

// Repack times the repacker alone, on a batch of files that are all due.
type Repack struct {
	Files, Pieces int
	Piece         ledger.Size
	Writers       int
}

func (b Repack) run(ctx context.Context, s *session) error {
	s.report.Title = fmt.Sprintf("repack of %d files of %d pieces of %s", b.Files, b.Pieces, describe(b.Piece))
	logs := s.newLogs(b.Files, b.Piece)
	if err := s.preload(ctx, logs, 1, b.Writers); err != nil {
		return err
	}
	allDue := time.Now().Add(repackTurn)
	if err := s.preload(ctx, logs, b.Pieces-1, b.Writers); err != nil {
		return err
	}
	s.Progress("waiting for every file's turn to come")
	if err := sleep(ctx, time.Until(allDue)); err != nil {
		return err
	}

	stopMonitor := s.monitor(ctx)
	defer stopMonitor()
	start := time.Now()
	if err := s.switchRepacking(resumeRepacking); err != nil {
		return err
	}
	emptied, err := s.awaitBacklog(ctx, CatchUpTimeout)
	if err != nil {
		return err
	}
	elapsed, used := time.Since(start), stopMonitor()

	s.Progress("verifying")
	var fragmented atomic.Int64
	err = each(ctx, len(logs), setupWorkers, func(ctx context.Context, i int) error {
		pieces, err := s.pieces(ctx, logs[i].path)
		if err != nil {
			return err
		}
		if _, size := logs[i].Length(); pieces > pieceBound(size) {
			fragmented.Add(1)
		}
		return logs[i].verify(ctx)
	})

	r := s.report
	if elapsed < 30*time.Second {
		r.note("the batch took less than 30 s: for a rate to quote, use more files")
	}
	used.publish(r, "file", int64(b.Files))
	r.figure("elapsed_s", elapsed.Seconds())
	r.figure("repacked_mb_per_second", megabytes(used.repackedBytes())/elapsed.Seconds())
	r.figure("files_per_minute", float64(b.Files)/elapsed.Minutes())
	r.require("every file is repacked", emptied && fragmented.Load() == 0, "%d have too many pieces", fragmented.Load())
	return err
}
