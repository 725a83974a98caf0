package catalog

import (
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/kv"
)

// changeCounter counts the records of changes of rules that are read.
type changeCounter struct {
	kv.Writer
	read int
}

func (c *changeCounter) SkipScan(from, to []byte, visit func(key, value []byte) ([]byte, bool)) {
	c.Writer.SkipScan(from, to, func(key, value []byte) ([]byte, bool) {
		if space(key[0]) == lifetimeChangeSpace {
			c.read++
		}
		return visit(key, value)
	})
}

const filesBehind, missedChanges = 100, 1000

// farBehind returns a shard whose files have all missed many changes of their rule, which has ended at an hour again.
func farBehind(firstSweep *Command) *harness {
	h := newHarness(time.Minute)
	h.apply(firstSweep)
	h.setTTL(time.Hour)
	h.makeEmptyFiles(filesBehind)
	for i := missedChanges - 1; i >= 0; i-- {
		h.setTTL(time.Hour - time.Duration(i)*time.Second)
	}
	return h
}

func (h *harness) appendsToAll(times int) (commands []*Command) {
	for i := range times * filesBehind {
		commands = append(commands, &Command{Kind: &Command_Change{&Change{Target: &Target{Name: fmt.Sprint("b/", i%filesBehind)}, Key: h.key("")}}})
	}
	return commands
}

func TestManyMissedChangesOfRulesHoldNoLogEntryOrQueryForLong(t *testing.T) {
	h, most := farBehind(SweepCommand()), 2*(defaultLimits.Budget+missedChanges)
	var freezes, sweeps []*Command
	for i := range filesBehind {
		freezes = append(freezes, &Command{Kind: &Command_Freeze{&Freeze{Transaction: 1, Pointer: h.view().names.get(fmt.Sprint("b/", i)).Pointer}}})
		sweeps = append(sweeps, SweepCommand())
	}
	check := func(what string, after time.Duration, commands []*Command) {
		keys := &changeCounter{Writer: h.store.NewBatch()}
		NewShard(h.settings, h.store).Apply(keys, h.index+1, h.now.Add(after), &Batch{Commands: commands})
		if keys.read == 0 || keys.read > most {
			t.Errorf("%s read %d changes", what, keys.read)
		}
	}
	check("appends", 0, h.appendsToAll(1))
	check("freezes", 0, freezes)
	check("walks", 0, sweeps)
	check("expiries", 2*time.Hour, sweeps)
	for _, query := range []isQuery_Kind{&Query_List{&List{Limit: filesBehind}}, &Query_Audit{&Audit{}}, &Query_RemoteLinks{&Page{}}, CensusQuery(0).Kind} {
		keys := &changeCounter{Writer: h.store.NewBatch()}
		if a := NewView(h.settings, keys, h.now, h.now).Ask(&Query{Kind: query}); !a.More || keys.read == 0 || keys.read > most {
			t.Errorf("%T read %d changes, and has more: %v", query, keys.read, a.More)
		}
	}
	h.sweepAll()
	checkInvariants(t, h.view(), nil)
}

func TestAppendsThatAreTurnedAwayForRulesKeepTheirOrderAndGetThrough(t *testing.T) {
	h := farBehind(SweepCommand())
	commands := h.appendsToAll(2)
	for len(commands) > 0 {
		// This loads the last file between its two appends, whatever the budget.
		half := len(commands) / 2
		last := h.view().names.get(commands[half-1].GetChange().Target.Name).Pointer
		between := &Command{Kind: &Command_Thaw{&Thaw{Transaction: 1, Pointer: last}}}
		results := h.apply(append(append(commands[:half:half], between), commands[half:]...)...)
		var firsts, seconds []*Command
		for i := range half {
			first, second := results[i].Outcome, results[half+1+i].Outcome
			if first != second || first != Outcome_OUTCOME_DONE && (first != Outcome_OUTCOME_BUSY || i == 0) {
				t.Fatalf("the appends to file %d of %d end with %v and %v", i, half, first, second)
			}
			if first == Outcome_OUTCOME_BUSY {
				firsts, seconds = append(firsts, commands[i]), append(seconds, commands[half+i])
			}
		}
		commands = append(firsts, seconds...)
	}
	if e, _ := h.file("b/99"); e.Version != 3 || !e.Expiry.EqualVT(&entry.Expiry{Ttl: int64(time.Hour)}) {
		t.Errorf("the last file is %v", e)
	}
}

// Other replicas have applied such a log with a program that turned nothing away.
func TestAnOldLogHasNoBudgetForRules(t *testing.T) {
	h := farBehind(&Command{Kind: &Command_Sweep{&Sweep{}}})
	for i, result := range h.apply(h.appendsToAll(1)...) {
		if result.Outcome != Outcome_OUTCOME_DONE {
			t.Fatalf("append %d ends with %v", i, result.Outcome)
		}
	}
}
