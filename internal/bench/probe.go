package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// probePause lets the probe see any stall of the disk that a p99 of 50 ms could come from,
// and adds only twenty fsyncs a second to the cluster's thousands.
const probePause = 50 * time.Millisecond

type timedFsync struct{ began, ended time.Time }

// probeDisk appends 4 KiB to a file of its own and syncs it, again and again, until the function
// that it returns adds the times to the report. A stall that the probe shares is the disk's.
func (s *session) probeDisk(ctx context.Context) (stop func(), err error) {
	dir := s.ProbeDir
	if dir == "" {
		if dir = s.localDir(); dir == "" {
			return func() {}, nil
		}
	}
	file, err := os.CreateTemp(dir, "quarry-bench-")
	if err == nil {
		err = os.Remove(file.Name()) // Even a driver that is killed leaves nothing behind.
	}
	if err != nil && s.ProbeDir == "" {
		s.report.note("no fsync probe: %v", err)
		return func() {}, nil
	} else if err != nil {
		return nil, err
	}
	var fsyncs []timedFsync
	var failure error
	stopProbing := inBackground(ctx, func(ctx context.Context) {
		var err error
		for block, random := make([]byte, 4<<10), newNoise(); err == nil && sleep(ctx, probePause) == nil; {
			random.fill(block)
			began := time.Now()
			if _, err = file.Write(block); err == nil {
				err = file.Sync()
			}
			fsyncs = append(fsyncs, timedFsync{began, time.Now()})
		}
		failure = errors.Join(err, file.Close())
	})
	return func() {
		if stopProbing(); failure != nil {
			s.report.note("the fsync probe ended early: %v", failure)
		}
		s.report.publishFsyncs(fsyncs)
	}, nil
}

// localDir returns the folder of a cluster that "quarry up" runs on this machine.
func (s *session) localDir() string {
	for _, node := range s.Cluster.Nodes {
		if _, err := os.Stat(node.Dir); err == nil {
			return filepath.Dir(node.Dir)
		}
	}
	return ""
}

// publishFsyncs keeps to the seconds of the report's timeline, if it has one.
func (r *Report) publishFsyncs(fsyncs []timedFsync) {
	probe := newMeter(func(error) {})
	probe.start = r.Started
	for _, f := range fsyncs {
		if since := f.began.Sub(r.Started); since >= 0 && (len(r.Timeline) == 0 || int(since/time.Second) < len(r.Timeline)) {
			probe.record(f.began, f.ended, 0, nil)
		}
	}
	if len(probe.seconds) == 0 {
		return
	}
	r.Fsyncs = probe.timeline()
	total, own := probe.total(), len(r.order)
	r.figure("probe_fsync_p50_ms", total.P50)
	r.figure("probe_fsync_p99_ms", total.P99)
	r.figure("probe_fsync_max_ms", total.Max)
	r.order = slices.Concat(r.order[own:], r.order[:own]) // The scenario's key figures stay last.
}

// slowestFsync returns the milliseconds of the probe's slowest fsync that began in a stretch.
func (r *Report) slowestFsync(from, seconds int) string {
	if from >= len(r.Fsyncs) {
		return "-"
	}
	slowest := 0.0
	for _, second := range r.Fsyncs[from:min(from+seconds, len(r.Fsyncs))] {
		slowest = max(slowest, second.Max)
	}
	return fmt.Sprintf("%.1f", slowest)
}
