package testcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"
)

// Status waits for a status whose totals lack no shard.
func (c *Cluster) Status(t testing.TB) Status {
	t.Helper()
	return c.WaitStatus(t, "an answer from every shard", func(s Status) bool { return s.SilentShards == 0 })
}

// WaitStatus waits for a status that satisfies the condition.
func (c *Cluster) WaitStatus(t testing.TB, what string, condition func(Status) bool) Status {
	t.Helper()
	return awaitReport(t, c, "GET", "/v1/status", Timeout, what, condition)
}

// WaitHealthy waits until every node serves and the cluster calls itself healthy.
func (c *Cluster) WaitHealthy(t testing.TB) Status {
	t.Helper()
	for _, node := range c.Nodes {
		answer, err := node.Endpoint().Persist(t.Context(), "GET", "/healthz", nil)
		node.check(t, err)
		answer.Want(t, http.StatusOK)
	}
	return c.WaitStatus(t, "a healthy cluster", func(s Status) bool { return s.Healthy })
}

// Fsck runs a check of the whole cluster.
func (c *Cluster) Fsck(t testing.TB) Fsck {
	t.Helper()
	return c.WaitFsck(t, "any report", func(Fsck) bool { return true })
}

// WaitFsck waits, for as long as reclaiming may take, for a report that
// satisfies the condition.
func (c *Cluster) WaitFsck(t testing.TB, what string, condition func(Fsck) bool) Fsck {
	t.Helper()
	return awaitReport(t, c, "POST", "/v1/fsck", ReclaimDeadline, what, condition)
}

// PauseRepack stops background repacking.
func (c *Cluster) PauseRepack(t testing.TB) {
	t.Helper()
	c.command(t, "/v1/repack/pause")
}

// ResumeRepack starts background repacking.
func (c *Cluster) ResumeRepack(t testing.TB) {
	t.Helper()
	c.command(t, "/v1/repack/resume")
}

// RotateKeys changes the three keys of cluster.json, and takes up the new ones.
func (c *Cluster) RotateKeys(t testing.TB) {
	t.Helper()
	if _, stderr, code := c.Run(t, "key", "rotate", "token", "admin_token", "s3"); code != 0 {
		t.Fatalf("quarry key rotate: exit code %d\n%s", code, stderr)
	}
	described := c.describe(t)
	c.Token, c.AdminToken, c.S3 = described.Token, described.AdminToken, described.S3
}

// Layout returns the layout of the file at that target.
func (e Endpoint) Layout(t testing.TB, file string) (layout Layout) {
	t.Helper()
	e.Do(t, "GET", file+"?layout", nil).Want(t, http.StatusOK).Decode(t, &layout)
	return layout
}

func (c *Cluster) command(t testing.TB, target string) {
	t.Helper()
	Eventually(t, Timeout, func() error {
		_, err := c.askAnyGateway(t.Context(), "POST", target)
		return err
	})
}

func awaitReport[Report any](t testing.TB, c *Cluster, method, target string, limit time.Duration, what string, condition func(Report) bool) (last Report) {
	t.Helper()
	Eventually(t, limit, func() error {
		body, err := c.askAnyGateway(t.Context(), method, target)
		if err != nil {
			return fmt.Errorf("waiting for %s: %w", what, err)
		}
		var report Report
		if err := json.Unmarshal(body, &report); err != nil {
			t.Fatalf("%s: %v in %s", target, err, body)
		}
		if last = report; !condition(report) {
			return fmt.Errorf("waiting for %s: %s", what, body)
		}
		return nil
	})
	return last
}

// askAnyGateway passes over gateways that are dead, or that the test has paused.
func (c *Cluster) askAnyGateway(ctx context.Context, method, target string) ([]byte, error) {
	failures := errors.New("no gateway answers")
	for index, node := range c.Role("gateway") {
		if node.current().paused.Load() {
			continue
		}
		answer, err := c.Admin(index).Try(ctx, method, target, nil)
		if err == nil && answer.Status == http.StatusOK {
			return answer.Body, nil
		}
		if err == nil {
			err = errors.New(answer.String())
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}
