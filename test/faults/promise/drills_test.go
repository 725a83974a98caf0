package promise

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/test/faults/history"
)

// tellOfDrills is a history in which the cluster passes every drill.
func tellOfDrills() *story {
	s := &story{op: map[string]*history.Op{}, now: time.Hour}
	put, record := history.Request{Kind: history.Put, Length: cell}, history.Request{Kind: history.Append, Length: cell}
	layout := func(label string, stores ...string) {
		s.do(label, history.Request{Kind: history.Layout}).Answer.Storage.Places = []history.Place{{Redundancy: history.Copies, Stores: stores}}
	}

	s.begin("stock")
	s.do("stock", put).Stock = true
	layout("first layout", "store-1", "store-2", "store-3")
	fault := history.Fault{Kind: "all at once", Start: s.now + 75*time.Millisecond, Ailing: "store-1", Noticed: true, Probed: true}
	layout("last layout", "store-4", "store-2", "store-3")
	s.do("probe", record).Probe = true
	version, content := s.version, s.content

	s.begin("late")
	abandoned := s.refuse("abandoned", put, 0, "")
	abandoned.Doubts, abandoned.Abandoned = 1, abandoned.End
	s.do("repeat", put)
	s.do("older read", history.Request{Kind: history.Get})
	fault.End = s.do("newer put", put).End + 1
	s.Faults = append(s.Faults, fault)
	s.readBack("a")
	s.family, s.version, s.content = "stock", version, content
	s.readBack("a")

	s.begin("recopy")
	s.do("first record", record)
	s.do("read of one record", history.Request{Kind: history.Get})
	s.do("second record", record)
	s.refuse("recopy", history.Request{Kind: history.Recopy}, http.StatusConflict, "")
	s.readBack("a")

	s.begin("leave")
	unheard := s.do("unheard", put)
	unheard.Unheard, unheard.Doubts, unheard.Answer = true, 1, history.Answer{}
	s.readBack("a")

	for _, call := range []history.Call{{Verb: history.Command, State: "on"}, {Verb: history.Command, State: "off"}, {Verb: history.Look, State: "off"}} {
		s.now += time.Second
		call.Subject, call.Status, call.Call, call.Return = "switch", http.StatusOK, s.now, s.now+1
		s.Calls = append(s.Calls, call)
	}
	s.Audits = append(s.Audits, history.Audit{At: s.now, Healthy: true})
	return s
}

func checkEveryDrill(h *history.History) Report {
	var names []string
	for _, promise := range drillPromises {
		names = append(names, promise.name)
	}
	return CheckDrill(h, names...)
}

func TestATrueHistoryOfDrillsPasses(t *testing.T) {
	if report := checkEveryDrill(&tellOfDrills().History); !report.Passed() {
		t.Fatal(report)
	}
}

func TestADrillThatProvesNothingFails(t *testing.T) {
	for _, promise := range drillPromises {
		if CheckDrill(&tell().History, promise.name).Passed() {
			t.Errorf("%q held in a history without its drill", promise.name)
		}
	}
}

func TestEachCheckerOfADrillRejectsAForgery(t *testing.T) {
	forgeries := []forgery{
		{"a late put that landed", answersLike("last read of late/a", "older read"), []string{"late attempts"}},
		{"a late delete that landed", notFound("last read of late/a"), []string{"late attempts"}},
		{"a command that was undone", func(s *story) { s.Calls[2].State = "on" }, []string{"commands hold"}},
		{"a copy left on a dead disk", answersLike("last layout", "first layout"), []string{"repaired around"}},
		{"a dead disk that looks healthy", func(s *story) { s.Faults[0].Noticed = false }, []string{"repaired around"}},
		{"a shard that waited for the mending", func(s *story) { s.op["probe"].End = s.Faults[0].End + 1 }, []string{"goes on"}},
		{"a log without its last record", answersLike("last read of recopy/a", "read of one record"), []string{"logs stay whole"}},
		{"a put that left with its sender", notFound("last read of leave/a"), []string{"unheard writes"}},
	}
	for _, forgery := range forgeries {
		s := tellOfDrills()
		forgery.doctor(s)
		caught := func(v *Verdict) bool { return v.Promise == forgery.catches[0] && v.Violations > 0 }
		if !slices.ContainsFunc(checkEveryDrill(&s.History).Verdicts, caught) {
			t.Errorf("%q let %s pass", forgery.catches[0], forgery.name)
		}
	}
	for _, promise := range drillPromises {
		if !slices.ContainsFunc(forgeries, func(f forgery) bool { return f.catches[0] == promise.name }) {
			t.Errorf("nothing shows that %q can fail", promise.name)
		}
	}
}
