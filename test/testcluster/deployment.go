package testcluster

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// A Deployment is a cluster that is set up as docs/deploy.md says: by "quarry init", with each identity
// moved to its host and each node started by hand. The tagged fields are those of the first cluster.json.
type Deployment struct {
	Gateways []string `json:"gateways"`
	Token    string   `json:"token"`
	CA       string   `json:"ca"`
	// Dir is the folder that "quarry init" writes.
	Dir string `json:"-"`

	root  string
	ports portRange
	nodes map[string]*Node
}

// Deploy runs a cluster until the test ends, and returns once it is healthy.
// Each host is an entry of the plan, such as "{host: 127.0.0.1, roles: [meta, store, store, store, gateway]}".
func Deploy(t testing.TB, hosts ...string) *Deployment {
	t.Helper()
	slots <- struct{}{}
	t.Cleanup(func() { <-slots })
	ports, err := reservePorts()
	if err != nil {
		t.Fatal(err)
	}
	root := t.TempDir()
	d := &Deployment{Dir: filepath.Join(root, "out"), root: root, ports: ports, nodes: map[string]*Node{}}
	t.Cleanup(func() {
		for _, node := range d.nodes {
			node.Kill(t)
		}
		logs := &Cluster{root: root}
		if t.Failed() {
			t.Log(logs.Logs())
		}
		if err := errors.Join(logs.crashes(), ports.release()); err != nil {
			t.Error(err)
		}
	})
	d.Init(t, hosts...).Must(t)
	description, err := os.ReadFile(filepath.Join(d.Dir, "cluster.json"))
	if err == nil {
		err = json.Unmarshal(description, d)
	}
	if err != nil {
		t.Fatal(err)
	}
	d.StartNew(t)
	Eventually(t, Timeout, func() error {
		if status := d.Invoke(t, "status"); !status.Succeeds() {
			return errors.New(status.Output())
		}
		return nil
	})
	return d
}

// Init starts "quarry init" on the deployment's folder, with a plan of these hosts.
func (d *Deployment) Init(t testing.TB, hosts ...string) *Invocation {
	t.Helper()
	path := filepath.Join(d.root, "plan.yaml")
	plan := fmt.Sprintf("shards: 4\nport: %d\nhosts: [%s]\n", d.ports.first, strings.Join(hosts, ", "))
	if err := os.WriteFile(path, []byte(plan), 0o600); err != nil {
		t.Fatal(err)
	}
	return Invoke(t, "init", path, "--out", d.Dir)
}

// Invoke starts a command for this cluster.
func (d *Deployment) Invoke(t testing.TB, arguments ...string) *Invocation {
	t.Helper()
	return Invoke(t, append([]string{"--cluster", d.Dir}, arguments...)...)
}

// StartNew moves each identity that has been issued to an empty machine, and starts its node there.
func (d *Deployment) StartNew(t testing.TB) {
	t.Helper()
	issued, err := os.ReadDir(filepath.Join(d.Dir, "identity"))
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range issued {
		machine, err := os.MkdirTemp(d.root, entry.Name()+"-")
		if err != nil {
			t.Fatal(err)
		}
		role, _, _ := strings.Cut(entry.Name(), "-")
		identity := filepath.Join(machine, "identity")
		node := &Node{Name: entry.Name(), Role: role, Dir: filepath.Join(machine, "data"), logPath: filepath.Join(machine, "node.log")}
		node.Argv = []string{Binary(t), role, "--identity", identity, "--dir", node.Dir}
		node.check(t, os.Rename(filepath.Join(d.Dir, "identity", node.Name), identity))
		if former := d.nodes[node.Name]; former != nil {
			former.Kill(t)
		}
		p, err := startProcess(node.Argv, node.logPath)
		node.check(t, err)
		node.process.Store(p)
		d.nodes[node.Name] = node
	}
}

// Node returns the node that was last started under that name.
func (d *Deployment) Node(name string) *Node { return d.nodes[name] }

// TLS is what a client needs for gateways that serve HTTPS.
func (d *Deployment) TLS() *tls.Config {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(d.CA))
	return &tls.Config{RootCAs: roots, ServerName: "127.0.0.1"}
}
