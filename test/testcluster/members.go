package testcluster

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"fernhill.example/quarry/client"
)

// Members lists the nodes as the cluster knows them.
func (c *Cluster) Members(t testing.TB) (members client.Membership) {
	t.Helper()
	if err := json.Unmarshal(c.ChangeNodes(t, "list", "--json"), &members); err != nil {
		t.Fatal(err)
	}
	return members
}

// ChangeNodes runs "quarry node" with arguments that must succeed, and returns its output.
func (c *Cluster) ChangeNodes(t testing.TB, arguments ...string) []byte {
	t.Helper()
	stdout, stderr, code := c.TryChangeNodes(t, arguments...)
	if code != 0 {
		t.Fatalf("quarry node %v: exit code %d\n%s", arguments, code, stderr)
	}
	return stdout
}

// TryChangeNodes runs "quarry node", and then brings Nodes up to date.
func (c *Cluster) TryChangeNodes(t testing.TB, arguments ...string) (stdout, stderr []byte, code int) {
	t.Helper()
	stdout, stderr, code = c.Run(t, append([]string{"node"}, arguments...)...)
	described := c.describe(t)
	for i, node := range described.Nodes {
		if at := slices.IndexFunc(c.Nodes, func(n *Node) bool { return n.Name == node.Name && n.FirstPID == node.FirstPID }); at >= 0 {
			described.Nodes[i] = c.Nodes[at]
		} else {
			c.adopt(node)
		}
	}
	c.Nodes = described.Nodes
	return stdout, stderr, code
}

// run runs a command of the cluster's own program.
// Run runs a command of the program on this cluster, whatever its exit code.
func (c *Cluster) Run(t testing.TB, arguments ...string) (stdout, stderr []byte, code int) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), ReclaimDeadline)
	defer cancel()
	var out, complaints bytes.Buffer
	binary, err := c.program()
	if err != nil {
		t.Fatal(err)
	}
	command := exec.CommandContext(ctx, binary, append([]string{"--cluster", c.Dir}, arguments...)...)
	command.Stdout, command.Stderr = &out, &complaints
	_ = command.Run() // The exit code tells.
	return out.Bytes(), complaints.Bytes(), command.ProcessState.ExitCode()
}

// describe returns what cluster.json says now.
func (c *Cluster) describe(t testing.TB) *Cluster {
	t.Helper()
	var described Cluster
	description, err := os.ReadFile(filepath.Join(c.Dir, "cluster.json"))
	if err == nil {
		err = json.Unmarshal(description, &described)
	}
	if err != nil {
		t.Fatal(err)
	}
	return &described
}
