package lifecycle_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/test/testcluster"
)

func TestRecoverLinksTheFilesThatHaveLostTheirNames(t *testing.T) {
	const count = 40
	cluster := startPaused(t, testcluster.Options{Meta: 3, Shards: 2, Flags: []string{"--replicas", "1"}})
	for i := range count {
		cluster.File(t, fmt.Sprint("old/", i)).Put(fmt.Append(nil, "new/", i))
	}
	cluster.Stop(t, syscall.SIGTERM)
	backup := cluster.Node("meta-3").CopyDir(t)
	cluster.Up(t)
	for i := range count {
		cluster.File(t, fmt.Sprint("old/", i)).Post(fmt.Sprint("?rename=default/new/", i))
	}
	cluster.Stop(t, syscall.SIGTERM)
	cluster.Node("meta-3").Restore(t, backup)
	for _, node := range cluster.Nodes {
		node.Restart(t)
	}
	cluster.WaitStatus(t, "one outdated shard", func(s testcluster.Status) bool { return s.OutdatedGroups > 0 })

	output, err := quarryRecover(t, cluster, "--accept-loss", "--json")
	var said struct {
		LostNames client.LostAndFound `json:"lost_names"`
	}
	if err != nil || json.NewDecoder(strings.NewReader(output)).Decode(&said) != nil || said.LostNames.Linked == 0 || !strings.Contains(output, "the audit trail is off") {
		t.Fatalf("quarry recover: %v: %s", err, output)
	}
	if output, err := quarryRecover(t, cluster, "--accept-loss"); err != nil || strings.Contains(output, "lost+found") {
		t.Errorf("a second run: %v: %s", err, output)
	}
	for _, lost := range said.LostNames.Names {
		testcluster.Invoke(t, "--cluster", cluster.Dir, "mv", lost.LinkedAs, lost.Name).Must(t)
	}
	for i := range count {
		file := cluster.File(t, fmt.Sprint("new/", i))
		if old := fmt.Sprint("old/", i); entry.ShardOfName("default/"+old, 2) == 2 { // Its own shard has forgotten the rename.
			file.WantMissing()
			file = cluster.File(t, old)
		}
		file.WantContent(fmt.Append(nil, "new/", i))
	}
}
