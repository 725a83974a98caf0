package launch

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"fernhill.example/quarry/internal/base/config"
)

const (
	// stopGrace is how long a node has to stop by itself. Killing it loses nothing.
	stopGrace   = 4 * time.Second
	killTimeout = 30 * time.Second
)

// Stop ends every node, also one that is paused or was restarted by hand, even
// if ctx has ended. Gateways and repackers go first, while the others can still
// finish their requests and take back their leases.
func (c *Cluster) Stop(ctx context.Context) error {
	ctx = context.WithoutCancel(ctx)
	c.adoptAddedNodes()
	var stateless []*process
	for _, p := range c.processes {
		p.signal(syscall.SIGCONT)
		if role := p.member.Role; role == config.Gateway || role == config.Repacker {
			stateless = append(stateless, p)
		}
	}
	return errors.Join(stop(ctx, stateless), stop(ctx, c.processes), c.lock.Close())
}

// adoptAddedNodes finds the nodes that were added while the cluster ran.
func (c *Cluster) adoptAddedNodes() {
	dir := filepath.Dir(c.Path)
	authority, err := config.LoadAuthority(dir)
	if err != nil {
		return // Then none can have been added.
	}
	for _, member := range authority.Members {
		if !slices.ContainsFunc(c.processes, func(p *process) bool { return p.member.Name == member.Name }) {
			c.processes = append(c.processes, newProcess(c.program, dir, member))
		}
	}
}

func stop(ctx context.Context, processes []*process) error {
	for _, p := range processes {
		p.signal(syscall.SIGTERM)
	}
	stopped := func() bool { return !slices.ContainsFunc(processes, (*process).running) }
	grace, cancel := context.WithTimeout(ctx, stopGrace)
	defer cancel()
	poll(grace, stopped)

	ctx, cancel = context.WithTimeout(ctx, killTimeout)
	defer cancel()
	if poll(ctx, func() bool {
		for _, p := range processes {
			p.signal(syscall.SIGKILL)
		}
		return stopped()
	}) {
		return nil
	}
	return fmt.Errorf("a node is still running %s after it was killed", killTimeout)
}
