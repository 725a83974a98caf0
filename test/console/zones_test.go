//go:build tools

package console_test

import (
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func TestItShowsAZoneThatIsAway(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Stores: 6, Shards: 2, Flags: []string{"--zones", "3"}})
	p := signedIn(t, cluster)
	p.awaitText("#zones", "can do without any one")
	for _, node := range cluster.Members(t).Nodes {
		if node.Zone == "zone-3" && node.Role == "store" {
			cluster.Node(node.Name).Kill(t)
		}
	}
	p.awaitText("#zones", "zone-3 is away")
	p.awaitText("#problems", "quarry zone lost zone-3")
	p.photograph("zones")
}
