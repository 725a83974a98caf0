//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
)

// node has what the relay needs of a node.json.
type node struct {
	Name    string `json:"name"`
	Role    string `json:"role"`
	Address string `json:"address"`
	Listen  string `json:"listen"`
	file    string
}

func readNodes(dir string) ([]node, error) {
	files, _ := filepath.Glob(filepath.Join(dir, "identity", "*", "node.json"))
	if len(files) == 0 {
		return nil, fmt.Errorf("%q is not the folder of a cluster", dir)
	}
	nodes := make([]node, len(files))
	for i, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		if err := json.Unmarshal(text, &nodes[i]); err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
		nodes[i].file = file
	}
	return nodes, nil
}

func moveListeners(nodes []node) error {
	for _, n := range nodes {
		text, err := os.ReadFile(n.file)
		if err != nil {
			return err
		}
		from := []byte(`"listen": "127.0.0.1:`)
		if !bytes.Contains(text, from) {
			return fmt.Errorf("%s does not listen on 127.0.0.1", n.Name)
		}
		if err := os.WriteFile(n.file, bytes.Replace(text, from, []byte(`"listen": "127.0.0.2:`), 1), 0o600); err != nil {
			return err
		}
	}
	return nil
}

// dialer finds the node whose process has opened a connection that was accepted.
func dialer(nodes []node, accepted net.Conn) (node, bool) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return node{}, false
	}
	var socket string
	sockets, _ := proc.NetTCP() //nolint:staticcheck // It is slow, but is read only once for each connection.
	for _, s := range sockets {
		if fmt.Sprint(s.LocalAddr, ":", s.LocalPort) == accepted.RemoteAddr().String() && fmt.Sprint(s.RemAddr, ":", s.RemPort) == accepted.LocalAddr().String() {
			socket = fmt.Sprintf("socket:[%d]", s.Inode)
		}
	}
	processes, _ := proc.AllProcs()
	for _, p := range processes {
		arguments, _ := p.CmdLine()
		at := slices.IndexFunc(nodes, func(n node) bool {
			return slices.ContainsFunc(arguments, func(a string) bool { return strings.HasSuffix(a, filepath.Dir(n.file)) })
		})
		if at < 0 {
			continue
		}
		if open, _ := p.FileDescriptorTargets(); socket != "" && slices.Contains(open, socket) {
			return nodes[at], true
		}
	}
	return node{}, false
}
