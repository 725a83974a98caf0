package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"fernhill.example/quarry/test/faults/history"
	"fernhill.example/quarry/test/faults/workload"
	"fernhill.example/quarry/test/testcluster"
)

// startPrograms runs two mounts and a backup beside the load. Once that has ended, finish records what the backup has kept.
func startPrograms(ctx context.Context, n *nemesis, load *workload.Workload) (finish func()) {
	place := filepath.Join(n.t.TempDir(), "backup")
	backup := testcluster.Invoke(n.t, "--cluster", n.cluster.Dir, "backup", place, "--follow", "--interval", "3s")
	var users sync.WaitGroup
	if mounts := []string{n.mount(), n.mount()}; mounts[0] != "" {
		users.Go(func() { load.UseMounts(ctx, mounts) })
	}
	n.t.Cleanup(users.Wait)
	return func() {
		users.Wait()
		points := n.awaitPoint(backup, place)
		backup.Kill(n.t)
		n.restore(place, points, load)
	}
}

// mount returns the folder, or nothing on a machine without FUSE.
func (n *nemesis) mount() string {
	folder := n.t.TempDir()
	mount := testcluster.Invoke(n.t, "--cluster", n.cluster.Dir, "mount", "default/mounted", folder)
	n.t.Cleanup(func() {
		mount.Terminate(n.t)
		n.t.Log("a mount has said:", mount.Output())
	})
	testcluster.Eventually(n.t, testcluster.Timeout, func() error {
		switch said := mount.Output(); {
		case strings.Contains(said, "needs /dev/fuse"):
			n.t.Log("the mounts are skipped:", said)
			folder = ""
		case !strings.Contains(said, "mounted at"):
			return fmt.Errorf("the mount has said: %s", said)
		}
		return nil
	})
	return folder
}

// awaitPoint holds that the backup has outlasted the faults, and returns its points.
func (n *nemesis) awaitPoint(backup *testcluster.Invocation, place string) (points []string) {
	since := time.Now().UTC().Format("2006-01-02T15:04:05.000Z")
	testcluster.Eventually(n.t, 2*testcluster.Timeout, func() error {
		// A round without a change adds no point.
		_, err := n.cluster.Gateway(0).Try(n.t.Context(), "PUT", testcluster.FilePath("last-change"), strings.NewReader(""))
		listed, _, _ := n.cluster.Run(n.t, "backup", "points", place)
		if points = strings.Fields(string(listed)); len(points) == 0 || points[len(points)-1] < since {
			return errors.Join(err, fmt.Errorf("the backup makes no point, and has said: %s", backup.Output()))
		}
		return nil
	})
	return points
}

// restore takes the last point, and a few from throughout the run.
func (n *nemesis) restore(place string, points []string, load *workload.Workload) {
	const samples = 5
	// The machine's clock, by which a round is dated, may have drifted from the record's.
	const slack = 250 * time.Millisecond
	for i := len(points) - 1; i >= len(points)/samples; i -= 1 + len(points)/samples {
		folder := n.t.TempDir()
		stdout, stderr, code := n.cluster.Run(n.t, "restore", place, "--at", points[i], "--prefix", load.ShippedPrefix(), "--to", folder, "--json")
		if code != 0 {
			n.t.Errorf("the point %s cannot be restored: %s", points[i], stderr)
			continue
		}
		var round struct{ Began, Point time.Time }
		lines := strings.Split(strings.TrimSpace(string(stdout)), "\n")
		must(n.t, json.Unmarshal([]byte(lines[len(lines)-1]), &round))
		must(n.t, load.ReadRestored(folder, history.Time(round.Began.UnixNano())-slack, history.Time(round.Point.UnixNano())+slack))
	}
}
