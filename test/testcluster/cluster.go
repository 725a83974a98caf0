package testcluster

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"
	"testing"
	"time"
)

// Options are the flags of "quarry up". A zero field leaves its default.
type Options struct {
	Meta, Stores, Gateways, Repackers, Shards int
	ExpiryGranularity                         time.Duration
	// Flags are passed on as they stand.
	Flags []string
	// Program runs instead of the program under test, until Cluster.UseProgram. See Release.
	Program string
}

func (o Options) arguments() []string {
	var arguments []string
	for flag, count := range map[string]int{
		"--meta": o.Meta, "--store": o.Stores, "--gateways": o.Gateways, "--repackers": o.Repackers, "--shards": o.Shards,
	} {
		if count != 0 {
			arguments = append(arguments, flag, strconv.Itoa(count))
		}
	}
	if o.ExpiryGranularity != 0 {
		arguments = append(arguments, "--expiry-granularity", o.ExpiryGranularity.String())
	}
	return append(arguments, o.Flags...)
}

// A Cluster is a running "quarry up" and its nodes. The tagged fields are
// those of cluster.json.
type Cluster struct {
	Gateways   []string `json:"gateways"`
	Token      string   `json:"token"`
	AdminToken string   `json:"admin_token"`
	S3         struct {
		Endpoint  string `json:"endpoint"`
		AccessKey string `json:"access_key"`
		SecretKey string `json:"secret_key"`
	} `json:"s3"`
	Nodes []*Node `json:"nodes"`

	// Dir is the folder given to "quarry up"; cluster.json is in it.
	Dir string `json:"-"`

	root    string // holds Dir and the logs of the processes started here
	options Options
	ports   portRange
	up      *process
}

// Start runs a cluster until the test ends, and shows its logs if the test
// fails. It waits while too many others are running, so a test starts only one.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	slots <- struct{}{}
	t.Cleanup(func() { <-slots })
	return startUntilCleanup(t, options)
}

// Beside runs a second cluster for a test that has started this one. It waits for no others, as they might be waiting too.
func (c *Cluster) Beside(t testing.TB, options Options) *Cluster {
	t.Helper()
	return startUntilCleanup(t, options)
}

func startUntilCleanup(t testing.TB, options Options) *Cluster {
	t.Helper()
	cluster, err := Launch(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(cluster.Logs())
		}
		if err := cluster.Close(); err != nil {
			t.Error(err)
		}
	})
	return cluster
}

// Launch runs a cluster that the caller must close. Tests use Start or Shared.
func Launch(options Options) (*Cluster, error) {
	ports, err := reservePorts()
	if err != nil {
		return nil, err
	}
	root, err := os.MkdirTemp("", "quarry-cluster-")
	if err != nil {
		return nil, errors.Join(err, ports.release())
	}
	cluster := &Cluster{Dir: root + "/cluster", root: root, options: options, ports: ports}
	if err := cluster.startUp(); err != nil {
		return nil, errors.Join(fmt.Errorf("quarry up: %w\n%s", err, cluster.Logs()), cluster.Close())
	}
	return cluster, nil
}

// Close ends every process and removes the cluster's files. Its error tells of
// any race report or panic in a node.
func (c *Cluster) Close() error {
	return errors.Join(c.killAll(), c.crashes(), os.RemoveAll(c.root), c.ports.release())
}

// Node returns the node of that name, such as "store-1".
func (c *Cluster) Node(name string) *Node {
	for _, node := range c.Nodes {
		if node.Name == name {
			return node
		}
	}
	panic("the cluster has no node named " + name)
}

// Role returns the nodes that are a "meta", "store", "gateway" or "repacker".
func (c *Cluster) Role(role string) []*Node {
	var nodes []*Node
	for _, node := range c.Nodes {
		if node.Role == role {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// Shared is a cluster for many tests. It starts when first asked for, and Main,
// which must be given it, stops it.
type Shared struct {
	Options Options

	once    sync.Once
	cluster *Cluster
	err     error
}

// Get returns the running cluster.
func (s *Shared) Get(t testing.TB) *Cluster {
	t.Helper()
	s.once.Do(func() { s.cluster, s.err = Launch(s.Options) })
	if s.err != nil {
		t.Fatal(s.err)
	}
	return s.cluster
}
