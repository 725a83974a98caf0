package catalog

import (
	"fmt"
	"strings"
	"testing"
)

// An append rewrites its file's entry, which has all of the file's names.
func TestAppendsToFilesWithManyNamesShareTheBudget(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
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

func TestAFileWithManyNamesIsTurnedAwayUnreadAndHoldsUpNoOther(t *testing.T) {
	const files = 8
	m := newMetered()
	appendTo := func(name string) *Command {
		return &Command{Kind: &Command_Change{m.request(Verb_VERB_APPEND, name, 0, m.pieces(1, 1)...)}}
	}
	var commands []*Command
	var ids []uint64
	for i := range files {
		name := fmt.Sprint("b/", i)
		m.grow(name, 1)
		for link := range 255 {
			m.commit(m.move(Verb_VERB_LINK, name, fmt.Sprint(name, "-", link, strings.Repeat("x", 1000))))
		}
		e, _ := m.file(name)
		commands, ids = append(commands, appendTo(name)), append(ids, e.Id)
	}
	m.grow("b/plain", 1)
	last := ids[files-1]
	commands = append(commands, appendTo("b/plain"), appendTo("b/0"), &Command{Kind: &Command_RepackReport{&RepackReport{File: last}}})
	m.restart()
	const done, busy = Outcome_OUTCOME_DONE, Outcome_OUTCOME_BUSY
	want := []Outcome{done, done, done, done, busy, busy, busy, busy, done, done, busy}
	for i, result := range m.apply(commands...) {
		if result.Outcome != want[i] {
			t.Errorf("command %d ended with %v", i, result.Outcome)
		}
	}
	if _, read := m.shard.entries.records.decoded[last]; read {
		t.Error("a file was decoded only to be turned away")
	}
	if result := m.apply(commands[files-1])[0]; result.Outcome != done {
		t.Errorf("the repeat ended with %v", result.Outcome)
	}
}
