package lifecycle_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func TestAFolderThatLostItsMarkIsLeftToItsOwner(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Stores: 3, Shards: 2})
	file := cluster.File(t, "kept")
	file.Put([]byte("content"))
	owners := []*testcluster.Node{cluster.Node("store-1"), cluster.Node("meta-1"), cluster.Role("gateway")[0]}
	nodes := append([]*testcluster.Node{cluster.Node("store-2"), cluster.Role("repacker")[0]}, owners...)
	for _, node := range nodes {
		node.Kill(t)
	}
	for _, owner := range owners {
		if err := os.Remove(filepath.Join(owner.Dir, "FORMAT")); err != nil {
			t.Fatal(err)
		}
		before, _ := filepath.Glob(filepath.Join(owner.Dir, "*")) // The pattern is valid.
		for _, node := range nodes {
			if node == owner {
				continue
			}
			command := slices.Clone(node.Argv)
			command[slices.Index(command, node.Dir)] = owner.Dir
			ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
			output, err := exec.CommandContext(ctx, command[0], command[1:]...).CombinedOutput()
			cancel()
			after, _ := filepath.Glob(filepath.Join(owner.Dir, "*"))
			if err == nil || !strings.Contains(string(output), "not this node's") || !slices.Equal(before, after) {
				t.Fatalf("%s on the folder of %s: %v, and %q became %q\n%s", node.Name, owner.Name, err, before, after, output)
			}
		}
	}
	for _, node := range nodes {
		node.Restart(t)
	}
	cluster.WaitHealthy(t)
	file.WantContent([]byte("content"))
}
