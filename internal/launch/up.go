// Package launch runs a whole cluster on one machine, one process a node.
package launch

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
)

// Cluster is a running local cluster. Its nodes outlive this process unless Stop is called.
type Cluster struct {
	// Description is the content of the cluster.json at Path.
	Description client.Cluster
	Path        string
	// Founded says that the cluster is new, and so has the shape that was asked for.
	Founded bool
	// Outdated says why the cluster runs but takes no requests, if its metadata is older than
	// its stores. The operator can then look at it, and decide.
	Outdated *client.Problem

	program   string
	authority *config.Authority
	lock      io.Closer
	processes []*process
}

// Up starts the cluster in options.Dir, founding it if there is none, and
// returns once it takes writes, or has found its metadata outdated. If it fails, no node is left running.
func Up(ctx context.Context, options Options) (*Cluster, error) {
	dir, err := filepath.Abs(options.Dir)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := Lock(ctx, dir)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{Path: filepath.Join(dir, ClusterFile), program: options.Program, lock: lock}
	if err := cluster.start(ctx, dir, options); err != nil {
		return nil, errors.Join(err, cluster.Stop(ctx))
	}
	return cluster, nil
}

func (c *Cluster) start(ctx context.Context, dir string, options Options) error {
	authority, err := config.LoadAuthority(dir)
	if c.Founded = errors.Is(err, fs.ErrNotExist); c.Founded {
		authority, err = found(options)
	}
	if err != nil {
		return err
	}
	for _, member := range authority.Present() {
		c.processes = append(c.processes, newProcess(options.Program, dir, member))
	}
	// Ports are checked before they are saved, so that the next try may choose others.
	for _, p := range c.processes {
		if err := p.checkPorts(ctx); err != nil {
			return err
		}
	}
	if _, err := authority.Save(dir); err != nil {
		return err
	}
	c.authority, c.Description = authority, Describe(authority)
	for index, p := range c.processes {
		node := &c.Description.Nodes[index]
		node.Dir, node.Argv = p.dir, p.argv
		if node.PID, err = p.start(); err != nil {
			return err
		}
	}
	return c.AwaitReady(ctx)
}

// describe writes cluster.json, with the keys as the last rotation left them.
func (c *Cluster) describe(ctx context.Context) error {
	dir := filepath.Dir(c.Path)
	lock, err := lockFiles(ctx, dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if !c.Founded {
		// If either fails, the keys are those of the other, or of the founding.
		if last, err := client.LoadCluster(c.Path); err == nil {
			copyTokens(&c.Description, last)
		}
		answers, _ := askRecords(ctx, c.authority, c.Description.Gateways)
		renewTokens(&c.Description, answers)
	}
	return WriteDescription(dir, c.Description)
}

func found(options Options) (*config.Authority, error) {
	plan, err := options.plan()
	if err != nil {
		return nil, err
	}
	return config.NewAuthority(plan)
}
