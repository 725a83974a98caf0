package catalog

import (
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/protocol"
)

func (h *harness) prefixFeed(q *PrefixFeed) (page *PrefixFeedPage, more bool) {
	view := h.view()
	view.ReadThrough(h.shard.Cache(), h.shard.index)
	q.Limit = MaxListPage
	answer := view.Ask(q.Query())
	return answer.PrefixFeed, answer.More
}

// changeMany makes each change to so many names, in one log entry.
func (h *harness) changeMany(prefix string, count int, verbs ...Verb) {
	var commands []*Command
	for i := range count {
		for _, verb := range verbs {
			commands = append(commands, &Command{Kind: &Command_Change{&Change{Verb: verb, Target: &Target{Name: fmt.Sprint(prefix, i)}, Key: h.key("")}}})
		}
	}
	h.apply(commands...)
}

func TestAShardHasNoPrefixFeedBeforeItsVersion(t *testing.T) {
	h := newHarness(time.Minute)
	h.shard.summary.ClusterVersion = protocol.PrefixFeeds - 1
	h.changeMany("b/", 1, Verb_VERB_PUT, Verb_VERB_DELETE)
	stored := firstKeys(h.store, departureSpace.key(), departureSpace.end(), 1)
	if page, _ := h.prefixFeed(&PrefixFeed{}); page != nil || stored != nil || h.shard.summary.NextDeparture != 0 {
		t.Errorf("it answers %v, and has stored %q", page, stored)
	}
}

func TestDeparturesAreBoundedAndALateReaderIsTold(t *testing.T) {
	const atOnce = 2048
	h := newHarness(time.Minute)
	h.do(&Command_AdoptVersion{protocol.PrefixFeeds})
	var next uint64
	for range 2 * keptDepartures / atOnce {
		h.changeMany("b/", atOnce, Verb_VERB_PUT, Verb_VERB_DELETE)
		departures := 0
		for more := true; more; {
			var page *PrefixFeedPage
			page, more = h.prefixFeed(&PrefixFeed{Prefix: "b/", FromDeparture: &next})
			next, departures = page.NextDeparture, departures+len(page.Departures)
		}
		if departures != atOnce {
			t.Fatalf("a prompt reader gets %d departures", departures)
		}
	}
	stored := len(firstKeys(h.store, departureSpace.key(), departureSpace.end(), 2*keptDepartures))
	if page, _ := h.prefixFeed(&PrefixFeed{FromDeparture: new(uint64(0))}); !page.DeparturesLost || page.NextDeparture != next || stored > keptDepartures*5/4 {
		t.Errorf("with %d stored, a late reader gets %v", stored, page)
	}
}

// Otherwise a reader with a long round trip could never catch up with a few busy logs.
func TestABusyFileTakesOnePlaceInAPageOfChanges(t *testing.T) {
	h := newHarness(time.Minute)
	h.do(&Command_AdoptVersion{protocol.PrefixFeeds})
	h.changeMany("b/", 2, Verb_VERB_PUT)
	first, _ := h.prefixFeed(&PrefixFeed{Prefix: "b/", AfterIndex: new(uint64)})
	for range MaxListPage {
		h.changeMany("b/", 2, Verb_VERB_PUT)
	}
	h.changeMany("b/new", 1, Verb_VERB_PUT)
	if page, more := h.prefixFeed(&PrefixFeed{Prefix: "b/", AfterIndex: &first.Index}); len(page.Present) != 3 || more || page.ChangesLost {
		t.Errorf("the page has %d files; more: %v; lost: %v", len(page.Present), more, page.ChangesLost)
	}
}

func TestRecentChangesAreKeptOnlyForSomeoneWhoAsks(t *testing.T) {
	const atOnce = 2048
	h := newHarness(time.Minute)
	h.do(&Command_AdoptVersion{protocol.PrefixFeeds})
	recent, index := &h.shard.Cache().recent, uint64(0)
	ask := func(after *uint64) (files int, lost bool) {
		for more := true; more; {
			var page *PrefixFeedPage
			page, more = h.prefixFeed(&PrefixFeed{Prefix: "b/", AfterIndex: after})
			*after, files, lost = page.Index, files+len(page.Present), lost || page.ChangesLost
		}
		return files, lost
	}
	h.changeMany("b/", 3, Verb_VERB_PUT)
	if _, lost := ask(&index); !lost || len(recent.changes) > 0 {
		t.Fatalf("before the first question it has kept %d changes", len(recent.changes))
	}
	late := index
	for range mostRecent/atOnce + 1 {
		h.changeMany("b/", atOnce-1, Verb_VERB_PUT)
		h.changeMany("c/", 1, Verb_VERB_PUT)
		if files, lost := ask(&index); files != atOnce-1 || lost {
			t.Fatalf("a prompt reader gets %d files; lost: %v", files, lost)
		}
	}
	if _, lost := ask(&late); !lost {
		t.Error("a late reader is not told")
	}
	for range mostRecent/atOnce + 1 {
		h.changeMany("b/", atOnce, Verb_VERB_PUT)
	}
	if kept := len(recent.changes); kept > 0 {
		t.Errorf("without a reader it keeps %d changes", kept)
	}
	if _, lost := ask(&index); !lost {
		t.Error("a reader that comes back is not told")
	}
	h.changeMany("b/", 1, Verb_VERB_PUT)
	h.restart()
	h.changeMany("c/", 1, Verb_VERB_PUT)
	if _, lost := ask(&index); !lost {
		t.Error("a reader is not told of a restart")
	}
}
