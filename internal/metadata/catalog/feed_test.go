package catalog

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

func (h *harness) cursor() uint64 { return h.apply(FeedCursorCommand())[0].FeedCursor }

// feedReader is a backup of what a census shows.
type feedReader struct {
	cursor uint64
	files  map[uint64]*Counted
}

func (h *harness) census() map[uint64]*Counted {
	files := map[uint64]*Counted{}
	for page := (&Answer{More: true}); page.More; {
		page = h.view().Ask(CensusQuery(page.LastId))
		for _, c := range page.Counted {
			files[c.File] = c
		}
	}
	return files
}

// catchUp returns how many notes it has read, or -1 if it needed a census.
func (r *feedReader) catchUp(h *harness) (notes int) {
	query := &Changes{From: r.cursor, To: h.cursor()}
	for r.cursor = query.To; ; {
		a := h.view().Ask(query.Query())
		if a.StaleCursor {
			r.files = h.census()
			return -1
		}
		for _, c := range a.Counted {
			r.files[c.File] = c
		}
		for _, file := range a.Deleted {
			delete(r.files, file)
		}
		if notes, query.From = notes+len(a.Counted)+len(a.Deleted), a.LastId+1; !a.More {
			return notes
		}
	}
}

func TestReadersOfTheFeedAgreeWithACensus(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newHarness(time.Minute).withLimits(drawLimits(t))
		h.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0))}})
		slab := h.do(&Command_CreateSlab{&Slab{Writer: 1}}).Slab
		names, spans := rapid.SampledFrom([]string{"b/1", "b/2", "c/3"}), rapid.Int64Range(1, int64(time.Hour))
		var readers [2]feedReader
		mayScan := [2]bool{true, true}
		change := func(t *rapid.T) {
			c := &Change{
				Verb: Verb(rapid.Int32Range(0, int32(len(Verb_name)-1)).Draw(t, "verb")), Writer: 1, FollowsRules: true,
				Target: &Target{Name: names.Draw(t, "name")}, Destination: names.Draw(t, "to"), Offset: rapid.Int64Range(0, 30).Draw(t, "offset"),
				Expiry: rapid.SampledFrom([]*entry.Expiry{nil, {Ttl: spans.Draw(t, "ttl")}}).Draw(t, "expiry"), Tier: entry.Tier(rapid.Int32Range(0, 1).Draw(t, "tier")),
			}
			for range rapid.IntRange(0, 5).Draw(t, "chunks") {
				if c.Verb <= Verb_VERB_OVERWRITE {
					c.Chunks = append(c.Chunks, h.chunk(slab, 7))
				}
			}
			h.commit(c)
		}
		read := func(t *rapid.T) {
			i := rapid.IntRange(0, 1).Draw(t, "reader")
			if readers[i].catchUp(h) < 0 && !mayScan[i] {
				t.Fatal("the cursor is stale without a reason")
			}
			files, v := maps.Clone(readers[i].files), h.view()
			if v.Limits.Budget < MaxListPage || v.summary.RuleWalk != nil { // An expired file may then be noted only by its sweep.
				maps.DeleteFunc(files, func(file uint64, _ *Counted) bool { return v.entries.get(file) != v.entries.live(file) })
			}
			if mayScan[i] = false; !maps.EqualFunc(files, h.census(), (*Counted).EqualVT) {
				t.Fatalf("the feed adds up to %v, and the census has %v", files, h.census())
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"change": change, "change more": change, "change yet more": change, "read": read, "read more": read,
			"rules": func(t *rapid.T) {
				rule := &entry.Rule{Bucket: "b", Expiry: &entry.Expiry{Ttl: 4 * spans.Draw(t, "ttl")}, ColdAfter: spans.Draw(t, "cold")}
				h.do(&Command_AdoptRules{&entry.RuleSet{Revision: h.index, Rules: []*entry.Rule{rule}, Followed: true}})
				mayScan = [2]bool{true, true}
			},
			"wait":    func(t *rapid.T) { h.now = h.now.Add(time.Duration(spans.Draw(t, "pause"))) },
			"sweep":   func(*rapid.T) { h.apply(SweepCommand()) },
			"restart": func(*rapid.T) { h.restart() },
		})
	})
}

func TestTheFeedHasOneNoteForManyAppendsAndNoneForARepack(t *testing.T) {
	h, reader := newHarness(time.Minute), feedReader{}
	h.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0))}})
	slab := h.do(&Command_CreateSlab{&Slab{Writer: 1}}).Slab
	h.makeEmptyFiles(10)
	reader.catchUp(h)
	for range 5 {
		h.change(&Change{Target: &Target{Name: "log"}, Writer: 1, Chunks: []*NewChunk{h.chunk(slab, 5)}})
	}
	if notes := reader.catchUp(h); notes != 1 {
		t.Errorf("%d notes for the appends to one file", notes)
	}
	e, extents := h.file("log")
	swapped := h.do(&Command_Swap{h.prepare(e, extents, slab)})
	h.do(&Command_RepackReport{&RepackReport{File: e.Id, Round: e.Progress.Round}})
	if notes := reader.catchUp(h); notes != 0 || swapped.Outcome != Outcome_OUTCOME_DONE {
		t.Errorf("%d notes for a repack that ended with %v", notes, swapped)
	}
}

func TestTheFeedNamesWhatARenameTookOver(t *testing.T) {
	h := newHarness(time.Minute)
	cursor := h.cursor()
	for _, name := range []string{"old", "new", "deleted"} {
		h.change(&Change{Verb: Verb_VERB_PUT, Target: &Target{Name: name}})
	}
	h.change(&Change{Verb: Verb_VERB_DELETE, Target: &Target{Name: "deleted"}})
	h.change(&Change{Verb: Verb_VERB_RENAME, Target: &Target{Name: "new"}, Destination: "old"})
	if a := h.ask(&Query_Changes{&Changes{From: cursor, Takeovers: true}}); !slices.EqualFunc(a.Listed, []*Listed{{Name: "old"}}, (*Listed).EqualVT) {
		t.Errorf("got %v", a)
	}
}

func TestTheFeedIsBounded(t *testing.T) {
	const filesAtOnce = 2048
	h, prompt, late := newHarness(time.Minute), feedReader{}, feedReader{}
	churn := func() (stored int) {
		var commands []*Command
		for i := range 2 * filesAtOnce {
			c := &Change{Verb: []Verb{Verb_VERB_PUT, Verb_VERB_DELETE}[i%2], Target: &Target{Name: fmt.Sprint(i / 2)}, Key: h.key("")}
			commands = append(commands, &Command{Kind: &Command_Change{c}})
		}
		h.apply(commands...)
		h.store.Scan(changedFileSpace.key(), changedFileSpace.end(), func(_, _ []byte) bool {
			stored++
			return true
		})
		return stored
	}
	if stored := churn(); stored != 0 {
		t.Fatalf("%d notes without a reader", stored)
	}
	prompt.catchUp(h)
	late.catchUp(h)
	for range fewestKeptNotes*5/4/filesAtOnce + 1 {
		if stored, read := churn(), prompt.catchUp(h); stored > fewestKeptNotes*5/4 || read != filesAtOnce {
			t.Fatalf("%d notes are stored, and %d were read", stored, read)
		}
	}
	if read := late.catchUp(h); read >= 0 {
		t.Errorf("a reader whose notes were dropped got %d", read)
	}
	for range fewestKeptNotes / filesAtOnce {
		churn()
	}
	if stored, read := churn(), prompt.catchUp(h); stored != 0 || read >= 0 {
		t.Errorf("long after the last reader, %d notes are stored, and it can read %d", stored, read)
	}
}

func TestNoCursorOutlivesItsTimeline(t *testing.T) {
	h, reader := newHarness(time.Minute), feedReader{}
	reader.catchUp(h)
	lost := feedReader{cursor: reader.cursor + 5} // A part of the log that is gone has given this one.
	batch := h.store.NewBatch()
	h.shard.Resume(batch, 1000)
	h.shard.Flush(batch)
	batch.Commit()
	h.cursor()
	h.makeEmptyFiles(10)
	if reader.catchUp(h) >= 0 || lost.catchUp(h) >= 0 {
		t.Error("a cursor of the old timeline is still good")
	}
}

func TestAReaderOfTheFeedLosesAFileThatAShortenedRuleHasEnded(t *testing.T) {
	h := newHarness(time.Minute)
	h.do(&Command_AdoptVersion{protocol.Safeguards})
	h.commit(&Change{Verb: Verb_VERB_PUT, FollowsRules: true, Target: &Target{Name: "b/1"}})
	rules := []*entry.Rule{{Bucket: "b", Expiry: &entry.Expiry{Ttl: int64(time.Hour)}}}
	h.do(&Command_AdoptRules{&entry.RuleSet{
		Revision: 1, Rules: rules, Followed: true, Unannounced: []*entry.RuleChange{{Revision: 1, Bucket: "b", Rules: rules, Existing: []string{""}}},
	}})
	var reader feedReader
	for _, want := range []int{1, 0} {
		if reader.catchUp(h); len(reader.files) != want {
			t.Errorf("it has %d files, not %d", len(reader.files), want)
		}
		h.now = h.now.Add(2 * time.Hour)
		h.do(&Command_ConfirmRules{&ConfirmRules{Revision: 1, AsOf: h.now.UnixNano()}})
	}
}
