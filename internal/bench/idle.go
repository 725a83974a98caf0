package bench

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"
)

// Idle measures a cluster that has nothing to do. It asks for the status only at the
// start and at the end, because that is work too.
type Idle struct {
	// Wait lets the cluster come to rest first.
	Wait, Duration time.Duration
}

func (i Idle) run(ctx context.Context, s *session) error {
	s.report.Title = fmt.Sprintf("no requests for %v, after %v of rest", i.Duration, i.Wait)
	used, start := newUsage(), time.Now()
	for _, pause := range []time.Duration{i.Wait, i.Duration} {
		if err := sleep(ctx, pause); err != nil {
			return err
		}
		now, err := s.status()
		if err != nil {
			return err
		}
		used.add(time.Since(start), now)
	}
	r, first, last := s.report, used.samples[0], used.samples[1]
	r.Samples = used.samples
	r.figure("memory_mb", megabytes(last.MemoryBytes))
	for _, role := range slices.Sorted(maps.Keys(used.cpuByRole)) {
		r.figure(role+"_cores", used.cpuByRole[role]/(last.Second-first.Second))
	}
	r.figure("server_cores", used.cpuSeconds()/(last.Second-first.Second))
	written := used.last.WrittenBytes - used.first.WrittenBytes
	r.require("the cluster is healthy and idle", used.first.Healthy && used.last.Healthy && written == 0 && first.BacklogFiles == 0,
		"healthy: %t, then %t; %d bytes written, %d files to repack", used.first.Healthy, used.last.Healthy, written, first.BacklogFiles)
	return nil
}
