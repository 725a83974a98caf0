package lifecycle_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// A forgery changes one file, and a command must then refuse to go on.
type forgery struct {
	path, old, replacement string
	command                []string
	complaint              string
}

func (f forgery) try(t *testing.T) {
	t.Helper()
	original, err := os.ReadFile(f.path)
	if err != nil || !strings.Contains(string(original), f.old) {
		t.Fatalf("%s does not hold %q: %v", f.path, f.old, err)
	}
	if f.old == "" {
		err = os.Remove(f.path)
	} else {
		err = os.WriteFile(f.path, []byte(strings.Replace(string(original), f.old, f.replacement, 1)), 0o600)
	}
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	output, refusal := exec.CommandContext(ctx, f.command[0], f.command[1:]...).CombinedOutput()
	if refusal == nil || ctx.Err() != nil || !strings.Contains(string(output), f.complaint) {
		t.Errorf("%s with %q: %v, and no word of %q in\n%s", f.path, f.replacement, refusal, f.complaint, output)
	}
	if err := errors.Join(err, os.WriteFile(f.path, original, 0o600)); err != nil {
		t.Fatal(err)
	}
}

func TestNewerOlderAndForeignFilesAreRefusedAndLeftAlone(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Stores: 3, Shards: 2})
	file := cluster.File(t, "kept")
	file.Put([]byte("content"))
	store, meta := cluster.Node("store-1"), cluster.Node("meta-1")
	store.Kill(t)
	meta.Kill(t)

	var forgeries []forgery
	for node, parts := range map[*testcluster.Node][]string{store: {"", "slabs"}, meta: {"", "log", "state"}} {
		for _, part := range parts {
			mark := filepath.Join(node.Dir, part, "FORMAT")
			forgeries = append(forgeries,
				forgery{mark, `"version":`, `"version":9`, node.Argv, "written by a newer Quarry"},
				forgery{mark, `"version":`, `"version":1,"was":`, node.Argv, "written by an older Quarry"},
				forgery{mark, `"cluster":"`, `"cluster":"other`, node.Argv, "not this node's"})
			if part != "" {
				forgeries = append(forgeries, forgery{mark, "", "", node.Argv, "says whose that is"})
			}
		}
	}
	segments, _ := filepath.Glob(filepath.Join(meta.Dir, "log", "*.log")) // The pattern is valid.
	identity := filepath.Join(store.Argv[slices.Index(store.Argv, "--identity")+1], "node.json")
	description, program := filepath.Join(cluster.Dir, "cluster.json"), testcluster.Binary(t)
	status := []string{program, "status", "--cluster", description}
	for _, f := range append(forgeries,
		forgery{slices.Max(segments), "QUARRYRL\x01", "QUARRYRL\x09", meta.Argv, "has format 9"},
		forgery{identity, `"version": `, `"version": 9`, store.Argv, "has format 93"},
		forgery{identity, `"Quarry node"`, `"other"`, store.Argv, "not marked as a Quarry node"},
		forgery{description, `"format": `, `"format": 9`, status, "has format 91"},
		forgery{description, `"gateways"`, `"servers"`, status, "names no gateway"},
	) {
		f.try(t)
	}

	store.Restart(t)
	meta.Restart(t)
	cluster.WaitHealthy(t)
	file.WantContent([]byte("content"))
}
