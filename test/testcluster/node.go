package testcluster

import (
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// A Node is one process of a cluster, as cluster.json describes it.
type Node struct {
	Name     string   `json:"name"`
	Role     string   `json:"role"`
	FirstPID int      `json:"pid"`
	Dir      string   `json:"dir"`
	HTTP     string   `json:"http"`
	Argv     []string `json:"argv"`

	logPath string
	process atomic.Pointer[process]
}

func (n *Node) current() *process { return n.process.Load() }

// PID is that of the node's latest process.
func (n *Node) PID() int { return n.current().handle.Pid }

// Running reports whether the node's process exists, paused or not.
func (n *Node) Running() bool { return !n.current().ended() }

// Kill is kill -9. It returns once the process is gone.
func (n *Node) Kill(t testing.TB) {
	t.Helper()
	n.check(t, errors.Join(n.current().signal(syscall.SIGKILL), n.current().awaitEnd()))
}

// Stop asks the node to shut down, and returns once it has.
func (n *Node) Stop(t testing.TB) {
	t.Helper()
	n.check(t, errors.Join(n.current().signal(syscall.SIGTERM), n.current().awaitEnd()))
}

// Pause freezes the node, with its connections left open. It returns once the node stands still.
func (n *Node) Pause(t testing.TB) {
	t.Helper()
	PauseTogether(t, n)
}

// PauseTogether is Pause for several nodes in the same instant.
func PauseTogether(t testing.TB, nodes ...*Node) {
	t.Helper()
	for _, n := range nodes {
		n.current().paused.Store(true)
		n.check(t, n.current().signal(syscall.SIGSTOP))
	}
	for _, n := range nodes {
		n.check(t, n.current().awaitStandstill())
	}
}

// Resume wakes a paused node.
func (n *Node) Resume(t testing.TB) {
	t.Helper()
	n.check(t, n.current().signal(syscall.SIGCONT))
	n.current().paused.Store(false)
}

// Restart runs the node's argv, after killing the node if it still runs. It
// does not wait for the node to serve: see Cluster.WaitHealthy.
func (n *Node) Restart(t testing.TB) {
	t.Helper()
	n.Kill(t)
	p, err := startProcess(n.Argv, n.logPath)
	n.check(t, err)
	n.process.Store(p)
}

// RestartWithoutMarks is Restart for a meta node whose identity has lost its marks, so that nothing vouches for its folder.
func (n *Node) RestartWithoutMarks(t testing.TB) {
	t.Helper()
	n.Kill(t)
	for _, name := range []string{"marks.0", "marks.1"} {
		n.check(t, os.Remove(filepath.Join(n.Argv[slices.Index(n.Argv, "--identity")+1], name)))
	}
	n.Restart(t)
}

// Install stops the node, and starts it with another program.
func (n *Node) Install(t testing.TB, program string) {
	t.Helper()
	n.InstallAfter(t, program, 0)
}

// InstallAfter is Install with the node stopped for that long.
func (n *Node) InstallAfter(t testing.TB, program string, outage time.Duration) {
	t.Helper()
	n.Stop(t)
	time.Sleep(outage)
	n.Argv[0] = program
	n.Restart(t)
}

// WantRefusedBy holds that a program ends with this complaint, and leaves the folder of a node that is not running as it is.
func (n *Node) WantRefusedBy(t testing.TB, program, complaint string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	before := n.digests(t)
	output, err := exec.CommandContext(ctx, program, n.Argv[1:]...).CombinedOutput()
	if err == nil || ctx.Err() != nil || !strings.Contains(string(output), complaint) {
		t.Fatalf("%s did not end with %q: %v\n%s", n.Name, complaint, err, output)
	}
	if !maps.Equal(n.digests(t), before) {
		t.Fatalf("the program has changed the folder of %s", n.Name)
	}
}

func (n *Node) digests(t testing.TB) map[string][sha256.Size]byte {
	digests := map[string][sha256.Size]byte{}
	for path := range n.Files() {
		content, err := os.ReadFile(path)
		n.check(t, err)
		digests[path] = sha256.Sum256(content)
	}
	return digests
}

// Endpoint is where the node serves /metrics and /healthz.
func (n *Node) Endpoint() Endpoint { return Endpoint{URL: n.HTTP} }

func (n *Node) check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%s: %v", n.Name, err)
	}
}
