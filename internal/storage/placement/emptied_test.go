package placement

import (
	"testing"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/roster"
)

func TestAReplacedCopyIsNeededUntilEnoughTrustedStoresShowTheirs(t *testing.T) {
	play(t, []int{7}, func(_ *Picker, nodes *roster.Roster) {
		listed := []string{"0-0", "0-1", "0-2", "0-3", "0-4", "0-5"}
		needs := func(seen []string) bool { return NeedsReplaced(nodes, entry.Code_CODE_4_2, listed, seen, "0-6") }
		if needs(listed[:3]) {
			t.Error("it is needed though no store is emptied")
		}
		nodes.Node("0-0").Emptied, nodes.Node("0-1").Emptied = true, true
		if needs(listed) || !needs(listed[:5]) {
			t.Errorf("with four trusted fragments: %v; with three: %v", needs(listed), needs(listed[:5]))
		}
	})
}
