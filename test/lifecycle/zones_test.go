package lifecycle_test

import (
	"encoding/json"
	"maps"
	"strings"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

func TestARunningClusterTakesZonesAndLosesOneUnderLoad(t *testing.T) {
	cluster := start(t, testcluster.Options{Meta: 6, Stores: 6, Gateways: 1, Shards: 4, Flags: []string{"--racks", "6"}})
	files := writeSample(t, cluster, "before")
	load := startLoad(t, cluster, 300, logs...)
	zone := func(arguments ...string) (status client.ZonesStatus) {
		t.Helper()
		stdout, stderr, code := cluster.Run(t, append([]string{"--json", "zone"}, arguments...)...)
		if err := json.Unmarshal(stdout, &status); code != 0 || err != nil {
			t.Fatalf("zone %v: exit %d, %v: %s", arguments, code, err, stderr)
		}
		return status
	}
	awaitRedundancy := func() {
		cluster.WaitStatus(t, "the zones' redundancy", func(s testcluster.Status) bool { return s.Healthy && s.Zones.Redundant })
	}
	if _, stderr, code := cluster.Run(t, "zone", "set", "a=rack-1,rack-2"); code == 0 || !strings.Contains(string(stderr), "rack-3, rack-4") {
		t.Fatalf("some racks were left without a zone: exit %d, %s", code, stderr)
	}
	// Neighbouring racks share most groups.
	zone("set", "a=rack-1,rack-2", "b=rack-3,rack-4", "c=rack-5,rack-6")
	cluster.ChangeNodes(t, "add", "store", "--rack", "rack-7", "--zone", "b")
	awaitRedundancy()

	var lost []*testcluster.Node
	for _, node := range cluster.Members(t).Nodes {
		if node.Zone == "b" {
			lost = append(lost, cluster.Node(node.Name))
			cluster.Node(node.Name).Kill(t)
		}
	}
	load.awaitMore(300)
	files.want(t, cluster)
	maps.Copy(files, writeSample(t, cluster, "meanwhile"))
	cluster.WaitStatus(t, "the zone to be away", func(s testcluster.Status) bool { return s.Zones.Zones[1].State == client.ZoneAway })
	if status := zone("lost", "b"); len(lost) != 5 || status.Zones[1].State != client.ZoneLost || status.Redundant {
		t.Fatalf("with %d nodes down, the zones are %+v", len(lost), status)
	}
	for _, node := range lost {
		node.Wipe(t)
		node.Restart(t)
	}
	awaitRedundancy()
	load.finish(nil)
	files.want(t, cluster)
}
