package launch

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
)

const (
	readyTimeout = 3 * time.Minute
	// usedHealthTimeout bounds the wait for health on a used folder, where
	// repairs may take long and the cluster is of use meanwhile.
	usedHealthTimeout = 15 * time.Second

	// probeKey is always the same, so a probe that was interrupted is replaced by the next.
	probeKey = entry.ReadyProbe
	probeTTL = 10 * time.Minute
)

// errDiskFull ends the wait at once, as the disk is shared and no wait would help.
var errDiskFull = errors.New("the disk is full: a store needs 4 GiB free, or an eighth of a small disk; make room, or choose another --dir")

// AwaitReady waits until the cluster is healthy and each gateway has taken a write, or
// until Outdated is set. Then it writes cluster.json.
func (c *Cluster) AwaitReady(ctx context.Context) error {
	var outdated outdatedError
	if err := c.awaitReady(ctx); errors.As(err, &outdated) {
		c.Outdated = &outdated.Problem
	} else if c.Outdated = nil; err != nil {
		return err
	}
	return c.describe(ctx)
}

// outdatedError says that the metadata is older than the stores. It too ends the wait at once.
type outdatedError struct{ client.Problem }

func (e outdatedError) Error() string { return e.What }

func (c *Cluster) awaitReady(ctx context.Context) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	for _, p := range c.processes {
		go func() {
			select {
			case <-p.exited:
				if !p.child.ProcessState.Success() { // A node that was removed ends by itself.
					abort(p.failure())
				}
			case <-ctx.Done():
			}
		}()
	}
	timed, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	err := c.probe(timed)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	} else if err != nil {
		return fmt.Errorf("the cluster is not ready (its logs are in %s): %w", filepath.Dir(c.processes[0].logPath), err)
	}
	return nil
}

// probe tries each gateway, except those that end meanwhile because they were removed.
func (c *Cluster) probe(ctx context.Context) error {
	probed := 0
	for _, p := range c.processes {
		if p.member.Role != config.Gateway {
			continue
		}
		if err := c.probeGateway(ctx, p, probed); err == nil {
			probed++
		} else if !p.childExited() {
			return err
		} else if !p.child.ProcessState.Success() {
			return p.failure()
		}
	}
	if probed == 0 {
		return errors.New("every gateway of this folder has been removed")
	}
	return nil
}

func (c *Cluster) probeGateway(ctx context.Context, p *process, probedBefore int) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-p.exited:
			cancel()
		case <-ctx.Done():
		}
	}()
	alone := client.Cluster{Gateways: []string{p.member.URL()}, CA: c.Description.CA, Token: c.authority.AuthorityTokenFor(p.member.Name)}
	prober, err := client.New(alone, client.Options{RetryFor: readyTimeout})
	if err != nil {
		return err
	}
	defer prober.Close()
	if probedBefore == 0 {
		if err := c.awaitHealth(ctx, prober); err != nil {
			return err
		}
	}
	return writeProbe(ctx, prober)
}

func (c *Cluster) awaitHealth(ctx context.Context, prober *client.Client) error {
	if c.Founded {
		return untilHealthy(ctx, prober)
	}
	ctx, cancel := context.WithTimeout(ctx, usedHealthTimeout)
	defer cancel()
	if err := untilHealthy(ctx, prober); errors.As(err, &outdatedError{}) {
		return err
	}
	return nil // The write that follows decides.
}

func untilHealthy(ctx context.Context, prober *client.Client) error {
	var why error
	var healthy bool
	poll(ctx, func() bool {
		status, err := prober.Status(ctx)
		if err == nil {
			why = errors.New("not healthy")
			for _, problem := range status.Problems {
				why = fmt.Errorf("%w\n  %s", why, problem.What)
			}
		} else if why == nil || ctx.Err() == nil {
			why = err
		}
		if slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return n.Disk == "full" }) {
			why = errDiskFull
			return true
		}
		if status.OutdatedGroups > 0 {
			why = outdatedError{status.Problems[0]}
			return true
		}
		healthy = status.Healthy
		return healthy
	})
	if healthy {
		return nil
	}
	return why
}

func writeProbe(ctx context.Context, prober *client.Client) error {
	file := prober.File(client.DefaultBucket, probeKey)
	_, err := file.Put(ctx, strings.NewReader("ready"), client.WithExpiry(client.AfterCreation(probeTTL)))
	if errors.Is(err, client.ErrNoSpace) || errors.Is(err, client.ErrQuotaExceeded) {
		return nil // A full cluster must come up, or nobody could delete from it or raise the quota.
	} else if err != nil {
		return err
	}
	defer purgeProbes(ctx, prober)
	return file.Delete(ctx)
}

// purgeProbes keeps them out of the user's trash. What it misses soon expires.
func purgeProbes(ctx context.Context, prober *client.Client) {
	for trashed, err := range prober.Trash(ctx, client.DefaultBucket, probeKey) {
		if err == nil && trashed.Key == probeKey {
			_ = prober.Purge(ctx, client.DefaultBucket, trashed.ID)
		}
	}
}
