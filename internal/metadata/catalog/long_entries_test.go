package catalog

import (
	"fmt"
	"strings"
	"testing"

	"fernhill.example/quarry/test/knownbug"
)

// An append rewrites its file's entry, which has all of the file's names.
func TestAppendsToFilesWithManyNamesShareTheBudget(t *testing.T) {
	knownbug.Open(t, "many-names-outgrow-the-budget")
	const files, mostBytes = 32, 4 << 20
	m := newMetered()
	var appends []*Command
	for i := range files {
		name := fmt.Sprint("b/", i)
		m.grow(name, 1)
		for link := range 255 {
			m.commit(m.move(Verb_VERB_LINK, name, fmt.Sprint(name, "-", link, strings.Repeat("x", 1000))))
		}
		appends = append(appends, &Command{Kind: &Command_Change{m.request(Verb_VERB_APPEND, name, 0, m.pieces(1, 1)...)}})
	}
	rewritten := 0
	for i, result := range m.apply(appends...) {
		if e, _ := m.file(fmt.Sprint("b/", i)); result.Outcome == Outcome_OUTCOME_DONE {
			rewritten += e.SizeVT()
		}
	}
	if rewritten > mostBytes {
		t.Errorf("one log entry rewrote %d bytes of entries", rewritten)
	}
}
