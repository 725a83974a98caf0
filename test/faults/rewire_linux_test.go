package faults

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fernhill.example/quarry/test/faults/switchboard"
	"fernhill.example/quarry/test/testcluster"
)

// rewire restarts every node behind a switchboard. A node keeps its address,
// where the switchboard now answers, and listens on that port of 127.0.0.2.
func rewire(t *testing.T, cluster *testcluster.Cluster) *switchboard.Switchboard {
	board := switchboard.New(t.Context())
	t.Cleanup(board.Wait)
	for _, node := range cluster.Nodes {
		plugIn(t, board, node)
	}
	for _, node := range cluster.Nodes {
		node.Restart(t)
	}
	cluster.WaitHealthy(t)
	return board
}

// plugIn kills a node, and has it come back behind the switchboard.
func plugIn(t *testing.T, board *switchboard.Switchboard, node *node) {
	node.Kill(t)
	path := filepath.Join(identityOf(node), "node.json")
	identity := readFields(t, path)
	var address string
	must(t, json.Unmarshal(identity["address"], &address))

	listen := strings.Replace(address, "127.0.0.1", "127.0.0.2", 1)
	identity["listen"] = json.RawMessage(`"` + listen + `"`)
	writeFields(t, path, identity)
	must(t, board.Add(node.Name, address, listen, node.PID))
}

func identityOf(node *node) (folder string) {
	return node.Argv[slices.Index(node.Argv, "--identity")+1]
}

func readFields(t *testing.T, path string) (fields map[string]json.RawMessage) {
	text, err := os.ReadFile(path)
	must(t, err)
	must(t, json.Unmarshal(text, &fields))
	return fields
}

func writeFields(t *testing.T, path string, fields map[string]json.RawMessage) {
	text, err := json.Marshal(fields)
	must(t, err)
	must(t, os.WriteFile(path, text, 0o600))
}
