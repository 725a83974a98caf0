// Package bench measures a running cluster through its public HTTP interface,
// as any client would see it. Every scenario verifies all that it reads, and
// removes all that it wrote. Each run has files of its own, so many drivers can
// load one cluster, and Merge adds their reports up.
//
// Reports call an extent a "piece", and so does this package.
package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"fernhill.example/quarry/client"
)

// cleanupTimeout bounds the cleaning up, which goes on after an interrupt.
const cleanupTimeout = 5 * time.Minute

// Scenario is one shape of traffic with its settings.
type Scenario interface {
	run(ctx context.Context, s *session) error
}

// Bench runs scenarios against one cluster.
type Bench struct {
	Cluster client.Cluster
	// Keep leaves the files in the cluster.
	Keep bool
	// ProbeDir is a folder on the cluster's disk, in which fsyncs are timed beside every run.
	// If it is empty, that is the folder of a cluster on this machine, or none.
	ProbeDir string
	// Progress is told, a line at a time, what a long run is doing.
	Progress func(format string, arguments ...any)
}

// Run carries out a scenario. An error means that it could not be completed, and
// comes with what had been measured until then. Wrong answers are no error: they
// stand in the report.
func (b Bench) Run(ctx context.Context, scenario Scenario) (*Report, error) {
	// The connections outlive an interrupt: a write that is cut off could land
	// after the cleaning up, and stay for good.
	connections, disconnect := context.WithCancel(context.WithoutCancel(ctx))
	defer disconnect()
	s := &session{Bench: b, folder: fmt.Sprintf("bench/%016x/", rand.Uint64()), report: &Report{Started: time.Now()}}
	if err := s.connect(connections); err != nil {
		return s.report, err
	}
	before, err := s.status()
	if err != nil {
		return s.report, fmt.Errorf("ask the cluster for its status: %w", err)
	}
	if !before.Healthy {
		s.report.note("the cluster was not healthy at the start")
	}
	s.foundPaused = before.Repack.Paused

	stopProbe, err := s.probeDisk(ctx)
	if err != nil {
		return s.report, fmt.Errorf("start the fsync probe: %w", err)
	}
	err = scenario.run(ctx, s)
	stopProbe()
	if ctx.Err() != nil {
		err = ctx.Err()
	}
	s.conclude(err)

	afterwards, cancel := context.WithTimeout(connections, cleanupTimeout)
	defer cancel()
	if failure := errors.Join(s.restoreRepacking(), s.removeAll(afterwards)); failure != nil {
		err = errors.Join(err, fmt.Errorf("clean up %s%s: %w", bucketPath, s.folder, failure))
	}
	return s.report, err
}
