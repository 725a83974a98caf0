package upgrade

import (
	"context"
	"fmt"
	"iter"
	"os/exec"
	"path/filepath"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

func TestLogsAreFollowedAndSearchedThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	old := testcluster.LastRelease(t)
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 2, Program: old})
	c, err := client.New(client.Cluster{Gateways: cluster.Gateways, Token: cluster.Token}, client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*testcluster.Timeout)
	defer cancel()
	next, stop := iter.Pull2(c.FollowPrefix(ctx, client.DefaultBucket, "logs/", func(client.File, client.Info) (int64, error) { return 0, nil }))
	defer stop()

	log, rotations := cluster.File(t, "logs/a"), 0
	check := func(stage string) {
		log.Append([]byte(stage + "\n"))
		rotations++
		log.Post("?rename=" + log.Beside(fmt.Sprint(".", rotations)).Argument())
		if line, err, _ := next(); line.Text != stage {
			t.Fatalf("%s: followed %+v and %v", stage, line, err)
		}
		for _, program := range []string{old, testcluster.Binary(t)} {
			grep := exec.CommandContext(ctx, program, "--cluster", filepath.Join(cluster.Dir, "cluster.json"), "grep", "-h", stage, "default/logs/")
			if found, err := grep.CombinedOutput(); string(found) != stage+"\n" || err != nil {
				t.Errorf("%s: %s finds %q and %v", stage, program, found, err)
			}
		}
	}
	check("old nodes")
	for _, node := range cluster.Nodes {
		node.Install(t, testcluster.Binary(t))
		cluster.WaitHealthy(t)
	}
	cluster.UseProgram(testcluster.Binary(t))
	check("new nodes")
	wantOutput(t, cluster, 0, "which is the newest", "upgrade", "finish")
	check("new version")

	log.Append([]byte("moved away\n"))
	log.Post("?rename=default/elsewhere")
	if line, err, _ := next(); line.Text != "moved away" {
		t.Fatalf("followed %+v and %v", line, err)
	}
}
