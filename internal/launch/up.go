// Package launch runs a whole cluster on one machine, one process a node.
package launch

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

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
		authority, err = found(dir, options)
	} else if err == nil {
		err = authority.LearnFromIdentities(dir) // It may be an old copy, and no node runs yet that could be asked.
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
		last, err := client.LoadCluster(c.Path)
		if err == nil {
			copyTokens(&c.Description, last)
		}
		answers, _ := askRecords(ctx, c.authority, client.Cluster{Gateways: c.Description.Gateways, RemovedGateways: last.RemovedGateways})
		renewTokens(&c.Description, c.Path, answers)
		if err := c.forgetRemoved(dir, answers, last.RemovedGateways); err != nil {
			return err
		}
	}
	return rewriteDescription(c.Path, c.authority, c.Description)
}

// forgetRemoved takes the nodes out of the authority and the description that were removed without either learning of it.
func (c *Cluster) forgetRemoved(dir string, answers []config.Records, removed []string) error {
	authority, err := config.LoadAuthority(dir) // Another command may have changed it since the start.
	if err != nil {
		return err
	}
	for _, records := range answers {
		for _, record := range records.Nodes {
			if member := authority.Member(record.Name); record.Removed && member != nil && member.ID == record.ID {
				member.Removed = true
			}
		}
	}
	present := describeWithout(authority, removed)
	c.Description.Gateways, c.Description.S3.Endpoint, c.Description.RemovedGateways = present.Gateways, present.S3.Endpoint, present.RemovedGateways
	c.Description.Nodes = slices.DeleteFunc(c.Description.Nodes, func(n client.Node) bool {
		return !slices.ContainsFunc(present.Nodes, func(p client.Node) bool { return p.Name == n.Name })
	})
	_, err = authority.Save(dir)
	return err
}

func found(dir string, options Options) (*config.Authority, error) {
	if err := CheckUnused(dir); err != nil {
		return nil, err
	}
	plan, err := options.plan()
	if err != nil {
		return nil, err
	}
	return config.NewAuthority(plan)
}
