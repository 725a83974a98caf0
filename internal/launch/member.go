package launch

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/config"
)

// Folder is a cluster's directory, open for a change of members.
type Folder struct {
	*config.Authority
	dir         string
	description client.Cluster
	revived     string
}

// ChangeFolder lets change alter the members of the cluster in dir, while no other
// process does, and then writes the new identities, the authority and cluster.json.
// If the cluster is one of Up, it also starts the new nodes and stops the removed ones.
func ChangeFolder(ctx context.Context, dir string, change func(*Folder) error) (*Folder, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	identities := config.IdentityDir(dir, "")
	if err := os.MkdirAll(identities, 0o700); err != nil {
		return nil, err
	}
	lock, err := Lock(ctx, identities)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	f := &Folder{dir: dir}
	if f.Authority, err = config.LoadAuthority(dir); err != nil {
		return nil, err
	}
	if f.description, err = client.LoadCluster(filepath.Join(dir, ClusterFile)); err != nil {
		return nil, err
	}
	known := len(f.Members)
	if err := change(f); err != nil {
		return nil, err
	}
	for i, member := range f.Members {
		if f.Local() && (i >= known || member.Name == f.revived) {
			err = errors.Join(err, f.process(member).checkPorts(ctx))
		}
	}
	if err != nil {
		return nil, err
	}
	if _, err := f.Save(dir); err != nil {
		return nil, err
	}
	return f, f.describe(ctx)
}

// Revive makes a lost meta node anew. It destroys no data: a node that has some should just be started.
func (f *Folder) Revive(ctx context.Context, name, host string) (config.Member, error) {
	switch member := f.Member(name); {
	case member == nil || member.Role != config.Meta:
	case f.Local():
		p := f.process(*member)
		if left, _ := os.ReadDir(p.dir); p.running() || len(left) > 0 {
			return config.Member{}, fmt.Errorf("%s is not lost: start it, or else stop it and move %s away", name, p.dir)
		}
	case listens(ctx, *member):
		return config.Member{}, fmt.Errorf("%s is not lost: it listens on %s, and must never run twice", name, member.Host)
	}
	f.revived = name
	return f.Authority.Revive(f.dir, name, host)
}

// listens catches a mistaken name. That a node does not listen is no proof that it is gone.
func listens(ctx context.Context, member config.Member) bool {
	dialer := net.Dialer{Timeout: 2 * time.Second}
	conn, err := dialer.DialContext(ctx, "tcp", member.PeerAddress())
	return err == nil && conn.Close() == nil
}

// HoldsAuthority reports whether dir has what it takes to admit a node.
func HoldsAuthority(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, config.AuthorityFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// Local reports whether the cluster is one of Up, whose nodes run from this folder.
func (f *Folder) Local() bool {
	return len(f.description.Nodes) > 0 && len(f.description.Nodes[0].Argv) > 0
}

// IdentityDir is where a member's identity was written.
func (f *Folder) IdentityDir(name string) string { return config.IdentityDir(f.dir, name) }

func (f *Folder) process(member config.Member) *process {
	return newProcess(f.description.Nodes[0].Argv[0], f.dir, member)
}

func (f *Folder) describe(ctx context.Context) (err error) {
	next := Describe(f.Authority)
	for i := range next.Nodes {
		node := &next.Nodes[i]
		if at := slices.IndexFunc(f.description.Nodes, func(n client.Node) bool { return n.Name == node.Name }); at >= 0 && node.Name != f.revived {
			*node = f.description.Nodes[at]
		} else if f.Local() {
			p := f.process(*f.Member(node.Name))
			p.detached, node.Dir, node.Argv = true, p.dir, p.argv
			if node.PID, err = p.start(); err != nil {
				return err
			}
		}
	}
	if err := config.WriteJSON(filepath.Join(f.dir, ClusterFile), next); err != nil || !f.Local() {
		return err
	}
	var removed []*process
	for _, member := range f.Members {
		if member.Removed {
			removed = append(removed, f.process(member))
		}
	}
	return stop(ctx, removed)
}
