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
	"fernhill.example/quarry/internal/base/config"
)

// Folder is a cluster's directory, open for a change of members.
type Folder struct {
	*config.Authority
	// Learned names the members that the cluster knew and the authority did not.
	Learned []string
	// Unchecked is why the authority could not be compared with the running cluster, or nil.
	Unchecked error
	// Added are the members that the change gave an identity.
	Added []config.Member

	dir         string
	description client.Cluster
	revived     string
}

// ChangeFolder lets change alter the members of the cluster in dir, while no other
// process does, and then writes the new identities, the authority and the descriptions.
// The files may be old copies, so it first brings them up to date if the cluster answers.
// If the cluster is one of Up, it also starts the new nodes and stops the removed ones.
func ChangeFolder(ctx context.Context, dir string, change func(*Folder) error) (*Folder, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(config.IdentityDir(dir, ""), 0o700); err != nil {
		return nil, err
	}
	lock, err := lockFiles(ctx, dir)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	f := &Folder{dir: dir}
	if f.Authority, err = config.LoadAuthority(dir); err != nil {
		return nil, err
	}
	if f.description, err = loadDescription(dir, f.Authority); err != nil {
		return nil, err
	}
	if f.catchUp(ctx); errors.Is(f.Unchecked, errDisputed) {
		return nil, f.Unchecked
	}
	known := len(f.Members)
	if err := change(f); err != nil {
		return nil, err
	}
	for i, member := range f.Members {
		if i >= known && member.Role == config.Gateway {
			f.Members[i].HTTPSCertificate = true
		}
		if f.Local() && (i >= known || member.Name == f.revived) {
			err = errors.Join(err, f.process(member).checkPorts(ctx))
		}
	}
	if err != nil {
		return nil, err
	}
	if f.Added, err = f.Save(dir); err != nil {
		return nil, err
	}
	return f, f.describe(ctx)
}

func (f *Folder) catchUp(ctx context.Context) {
	asked := f.description
	asked.Gateways = askable(f.Authority, f.description)
	var answers []config.Records
	answers, f.Unchecked = askRecords(ctx, f.Authority, asked)
	for _, records := range answers {
		f.Learned = append(f.Learned, f.Learn(records.Nodes)...)
	}
	if anyCurrent(answers) {
		f.description.RemovedGateways = nil // The authority has them all now.
	} else if f.Unchecked == nil {
		f.Unchecked = errors.New("the root group does not answer")
	}
	renewTokens(&f.description, filepath.Join(f.dir, ClusterFile), answers)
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

// CheckUnused refuses to found a cluster in a folder that describes another, whose authority is kept elsewhere.
func CheckUnused(dir string) error {
	for _, name := range []string{ClusterFile, ClientsFile} {
		if _, err := os.Lstat(filepath.Join(dir, name)); err == nil {
			return fmt.Errorf("%s has the %s of a cluster, but not its %s: put that file back, or choose another folder for a new cluster",
				dir, name, config.AuthorityFile)
		}
	}
	return nil
}

// Local reports whether the cluster is one of Up, whose nodes run from this folder.
func (f *Folder) Local() bool {
	return len(f.description.Nodes) > 0 && len(f.description.Nodes[0].Argv) > 0
}

// HasCA reports whether clients check the gateways against a CA in the description.
func (f *Folder) HasCA() bool { return f.description.CA != "" }

// HasEditedGateways reports whether the operator has changed a gateway's URL in cluster.json.
func (f *Folder) HasEditedGateways() bool { return isEdited(f.description, generatedURLs(f.Authority)) }

// IdentityDir is where a member's identity was written.
func (f *Folder) IdentityDir(name string) string { return config.IdentityDir(f.dir, name) }

func (f *Folder) process(member config.Member) *process {
	return newProcess(f.description.Nodes[0].Argv[0], f.dir, member)
}

func (f *Folder) describe(ctx context.Context) (err error) {
	next := describeWithout(f.Authority, f.description.RemovedGateways)
	copyTokens(&next, f.description)
	for i := range next.Nodes {
		node := &next.Nodes[i]
		if at := slices.IndexFunc(f.description.Nodes, func(n client.Node) bool { return n.Name == node.Name }); at >= 0 && node.Name != f.revived {
			*node = f.description.Nodes[at]
		} else if f.Local() && config.IsIdentity(f.IdentityDir(node.Name)) {
			p := f.process(*f.Member(node.Name))
			p.detached, node.Dir, node.Argv = true, p.dir, p.argv
			if node.PID, err = p.start(); err != nil {
				return err
			}
		}
	}
	if err := rewriteDescription(filepath.Join(f.dir, ClusterFile), f.Authority, next); err != nil || !f.Local() {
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
