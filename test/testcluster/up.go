package testcluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
)

var readyLine = regexp.MustCompile(`(?m)^ready`)

// Up runs "quarry up" again on the cluster's folder, after Stop or KillAll.
// Nodes that were looked up before must be looked up again.
func (c *Cluster) Up(t testing.TB) {
	t.Helper()
	if err := c.startUp(); err != nil {
		t.Fatalf("quarry up: %v", err)
	}
}

// Stop sends the signal to "quarry up", and fails the test unless that ends
// with success and takes every node with it.
func (c *Cluster) Stop(t testing.TB, signal syscall.Signal) {
	t.Helper()
	if err := c.up.signal(signal); err != nil {
		t.Fatal(err)
	}
	if err := c.up.awaitEnd(); err != nil {
		t.Fatalf("quarry up after %v: %v", signal, err)
	}
	if c.up.exit != nil {
		t.Errorf("quarry up after %v: %v", signal, c.up.exit)
	}
	for _, node := range c.Nodes {
		if err := node.current().awaitEnd(); err != nil {
			t.Fatalf("%s outlived quarry up: %v", node.Name, err)
		}
	}
}

// KillAll kills "quarry up" and every node in the same instant.
func (c *Cluster) KillAll(t testing.TB) {
	t.Helper()
	if err := c.killAll(); err != nil {
		t.Fatal(err)
	}
}

func (c *Cluster) killAll() error {
	if c.up == nil {
		return nil
	}
	var err error
	if c.Nodes == nil { // only "quarry up" knows whom it has started
		err = errors.Join(c.up.signal(syscall.SIGTERM), c.up.awaitEnd())
	}
	var processes []*process
	for _, node := range c.Nodes {
		processes = append(processes, node.current())
	}
	processes = append(processes, c.up)
	for _, p := range processes {
		err = errors.Join(err, p.signal(syscall.SIGKILL))
	}
	for _, p := range processes {
		err = errors.Join(err, p.awaitEnd())
	}
	return err
}

func (c *Cluster) startUp() error {
	binary, err := c.program()
	if err != nil {
		return err
	}
	logPath := filepath.Join(c.root, "up.log")
	earlier, _ := os.ReadFile(logPath) // absent on the first start
	argv := []string{binary, "up", "--dir", c.Dir, "--listen", fmt.Sprintf("127.0.0.1:%d", c.ports.first)}
	c.Nodes = nil
	if c.up, err = startProcess(append(argv, c.options.arguments()...), logPath); err != nil {
		return err
	}
	err = poll(Timeout, func() error {
		output, err := os.ReadFile(logPath)
		if err != nil || readyLine.Match(bytes.TrimPrefix(output, earlier)) || c.up.ended() {
			return err
		}
		return errors.New("no line begins with ready")
	})
	if err != nil {
		return err
	}
	if c.up.ended() {
		return errors.Join(errors.New("it ended before it was ready"), c.up.exit)
	}
	return c.readDescription()
}

func (c *Cluster) readDescription() error {
	description, err := os.ReadFile(filepath.Join(c.Dir, "cluster.json"))
	if err != nil {
		return err
	}
	if err := json.Unmarshal(description, c); err != nil {
		c.Nodes = nil
		return fmt.Errorf("cluster.json: %w", err)
	}
	for _, node := range c.Nodes {
		c.adopt(node)
	}
	return nil
}

func (c *Cluster) adopt(node *Node) {
	node.logPath = filepath.Join(c.root, node.Name+"-restarted.log")
	node.process.Store(adoptProcess(node.FirstPID))
}
