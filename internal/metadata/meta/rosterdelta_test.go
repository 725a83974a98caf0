package meta

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/metadata/roster"
)

// Whatever version a node has, and wherever the leader's batches ended, the node
// gets the newest roster or knows that it must ask for the whole.
func TestNewsBringAnyVersionUpToDate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		history, removedAt := []*roster.Roster{{}}, uint64(0)
		var latest *rosterDeltas
		for range rapid.IntRange(1, 30).Draw(t, "changes") {
			last, id := history[len(history)-1], rapid.Uint64Range(1, 6).Draw(t, "node")
			node := &roster.Node{Id: id, Name: fmt.Sprint("store-", id), Incarnation: rapid.Uint64Range(1, 2).Draw(t, "boot")}
			next := last.Apply(&roster.Command{Kind: &roster.Command_Node{Node: node}})
			if rapid.IntRange(0, 9).Draw(t, "removal") == 0 {
				next.Nodes, removedAt = slices.DeleteFunc(slices.Clone(next.Nodes), func(n *roster.Node) bool { return n.Id == id }), next.Version
			}
			if history = append(history, next); rapid.Bool().Draw(t, "ends a batch") {
				latest = latest.follow(next)
			}
		}
		latest = latest.follow(history[len(history)-1])
		for _, known := range history {
			// A relay asks for all its nodes at once, with the oldest of their versions.
			asked := rapid.Uint64Range(min(1, known.Version), known.Version).Draw(t, "asked")
			response := latest.since(asked).CloneVT()
			if complete := response.completeRoster(known); complete && !response.Roster.EqualVT(latest.Roster) {
				t.Fatalf("from %v a node came to %v, not %v", known, response.Roster, latest.Roster)
			} else if !complete && known.Version >= removedAt {
				t.Fatalf("version %d needed the whole roster, though no node was removed since", known.Version)
			}
		}
	})
}

func TestNewsLeaveOutUnchangedNodes(t *testing.T) {
	current, latest := &roster.Roster{}, (*rosterDeltas)(nil)
	for id := uint64(1); id <= 100; id++ {
		current = current.Apply(&roster.Command{Kind: &roster.Command_Node{Node: &roster.Node{Id: id, Name: fmt.Sprint("store-", id)}}})
		latest = latest.follow(current)
	}
	if sent := len(latest.since(98).Roster.Nodes); sent != 2 {
		t.Errorf("%d nodes were sent for two changes", sent)
	}
}
