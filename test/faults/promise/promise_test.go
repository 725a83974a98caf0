package promise

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/test/faults/history"
)

func TestATrueHistoryPasses(t *testing.T) {
	if report := Check(&tell().History); !report.Passed() {
		t.Fatal(report)
	}
}

func TestAPromiseThatWasNeverExercisedFails(t *testing.T) {
	for _, verdict := range CheckWide(new(history.History)).Verdicts {
		if verdict.Held() {
			t.Errorf("%q held in an empty history", verdict.Promise)
		}
	}
}

func answersLike(label, other string) func(*story) {
	return func(s *story) { s.op[label].Answer = s.op[other].Answer }
}

func notFound(label string) func(*story) {
	return func(s *story) { s.op[label].Answer = history.Answer{Status: http.StatusNotFound, Code: "not_found"} }
}

type forgery struct {
	name    string
	doctor  func(*story)
	catches []string
}

var forgeries = []forgery{
	{"a stale read", answersLike("last read of log/a", "read beside a write"), []string{"saved", "linearizable"}},
	{"a lost file", notFound("last read of log/a"), []string{"linearizable"}},
	{"a file that cannot be read", func(s *story) { s.op["last read of log/a"].Answer = history.Answer{} }, []string{"saved"}},
	{"mixed bytes", func(s *story) { s.op["read beside a write"].Answer.Body = s.op["last read of log/a"].Answer.Body },
		[]string{"one version", "linearizable"}},
	{"a short success", func(s *story) { s.op["slow read"].Answer.Body = history.Body{} }, []string{"slow reader", "linearizable"}},
	{"a read that broke for nothing", func(s *story) { s.op["slow read"].Answer.Body = history.Body{Broken: true} }, []string{"slow reader"}},
	{"a lifetime rounded down", func(s *story) { s.op["layout"].Answer.ChunksExpire -= 2 * time.Second }, []string{"chunks outlive"}},
	{"a mortal chunk in a permanent file", func(s *story) { s.op["permanent layout"].Answer.ChunksExpire = s.now }, []string{"chunks outlive"}},
	{"a rescued file that expired", notFound("last read of rescue/a"), []string{"made permanent", "not early", "linearizable"}},
	{"a repack that changed the ETag", func(s *story) { s.op["repack"].Answer.Version.ETag = "new" }, []string{"repack unseen"}},
	{"a repack that changed the time", func(s *story) { s.op["repack"].Answer.Version.Modified = "new" }, []string{"repack unseen"}},
	{"a swap that undid an overwrite", func(s *story) { s.op["last read of log/a"].Answer.Body = s.op["read beside a write"].Answer.Body },
		[]string{"repack refused", "one version", "linearizable"}},
	{"a write refused for a repack", answersLike("failed condition", "refused repack"), []string{"writes pass repacks", "linearizable"}},
	{"writes that wait for the repacker", func(s *story) { s.Faults[1].Kind = "pause the repacker" }, []string{"writes pass repacks"}},
	{"an orphan that stays", func(s *story) { s.Audits[1].Orphans = 1 }, []string{"no orphans"}},
	{"a sweep that is late", func(s *story) { s.Audits[1].At += HealingLimit }, []string{"no orphans", "heals"}},
	{"a copy that is not repaired", func(s *story) { s.Audits[1].UnderReplicated = 1 }, []string{"heals"}},
	{"two appends at one offset", func(s *story) { s.op["third append"].Answer.Offset -= 2 * cell }, []string{"appends", "linearizable"}},
	{"a repeat applied again", answersLike("repeat", "third append"), []string{"at most once"}},
	{"a key with two bodies", answersLike("repeat with another body", "first append"), []string{"at most once"}},
	{"an ignored condition", func(s *story) { s.op["overwrite"].Condition.ETag = "other" }, []string{"conditions", "linearizable"}},
	{"a 412 that was not due", func(s *story) { s.op["failed condition"].Condition.Size = 6 * cell }, []string{"linearizable"}},
	{"an early expiry", notFound("read before the expiry"), []string{"not early", "linearizable"}},
	{"a TTL that counts from the past", func(s *story) { s.op["put with a TTL"].Answer.Version.Expires -= earliness }, []string{"whole life"}},
	{"a file back from the dead", answersLike("last read of lapse/a", "read before the expiry"), []string{"stays expired", "linearizable"}},
	{"an id used twice", func(s *story) { s.op["mortal put"].Answer.Version.FileID = "id of rescue" }, []string{"identity"}},
	{"a rename that left its source", answersLike("last read of names/b", "last read of names/c"), []string{"linearizable"}},
	{"a follower that missed a record", func(s *story) { s.op["follow"].Answer.Body.Bytes -= cell }, []string{"follow"}},
	{"a follower sent away", func(s *story) { s.op["follow"].Answer.Body.FollowEnd = "deleted" }, []string{"follow"}},
	{"a listing out of order", func(s *story) { slices.Reverse(s.op["list"].Answer.Listed) }, []string{"listing"}},
	{"a name missing from a listing", func(s *story) { s.op["list"].Answer.Listed = s.op["list"].Answer.Listed[:1] }, []string{"linearizable"}},
	{"lines that were lost", func(s *story) { s.ShippedFiles[0].Runs = s.ShippedFiles[0].Runs[1:] }, []string{"lines kept"}},
	{"half of a request's lines", func(s *story) { s.ShippedFiles[0].Runs[0].Lines-- }, []string{"lines kept"}},
	{"a period without its append", func(s *story) { s.PeriodReads[0].From = 9 }, []string{"by time"}},
	{"a period with half an append", func(s *story) { s.PeriodReads[0].To-- }, []string{"by time"}},
	{"a period with a much older append", func(s *story) { s.PeriodReads[0].From = 0 }, []string{"by time"}},
	{"a torn line", func(s *story) { s.ShippedFiles[0].Torn = "{" }, []string{"lines kept"}},
	{"a record dropped in silence", func(s *story) { s.Shipments[0].Rejected = 0 }, []string{"lines kept"}},
	{"a retry that was stored again", func(s *story) { s.Shipments[1].Once = true }, []string{"lines once"}},
	{"one attempt that was stored twice", func(s *story) { s.Shipments[1].Attempts = 1 }, []string{"lines once"}},
	{"an unknown code", func(s *story) { s.op["failed condition"].Answer.Code = "oops" }, []string{"errors"}},
	{"a refused write that happened", answersLike("overwrite", "failed condition"), []string{"linearizable"}},
	{"an attempt that landed after its repeat's 412", func(s *story) {
		late := s.op["overwrite"]
		late.Answer, late.Doubts, late.Condition = s.op["failed condition"].Answer, 1, history.Condition{Size: 6 * cell}
		late.Call, late.LastCall, late.Return = s.op["first append"].Return+1, s.op["first append"].Return+1, s.op["first append"].Return+2
	}, []string{"linearizable"}},
}

func TestEachCheckerRejectsAForgery(t *testing.T) { requireRejection(t, tell, forgeries, promises) }

func requireRejection(t *testing.T, tell func() *story, forgeries []forgery, promises []promise) {
	proven := map[string]bool{}
	for _, forgery := range forgeries {
		s := tell()
		forgery.doctor(s)
		for _, verdict := range CheckWide(&s.History).Verdicts {
			if slices.Contains(forgery.catches, verdict.Promise) {
				proven[verdict.Promise] = true
				if verdict.Violations == 0 {
					t.Errorf("%q let %s pass", verdict.Promise, forgery.name)
				}
			}
		}
	}
	for _, promise := range promises {
		if !proven[promise.name] {
			t.Errorf("nothing shows that %q can fail", promise.name)
		}
	}
}

func TestAWriteInDoubtMayHappenOrNot(t *testing.T) {
	for _, label := range []string{"overwrite", "failed condition"} {
		s := tell()
		s.op[label].Answer, s.op[label].Doubts = history.Answer{}, 1
		for _, verdict := range Check(&s.History).Verdicts {
			if verdict.Violations > 0 {
				t.Errorf("without an answer to the %s: %v", label, verdict.Evidence)
			}
		}
	}
}

func TestAPauseIsBlamedOnItsFault(t *testing.T) {
	s := tell()
	stalled := s.op["second append"]
	s.Faults = []history.Fault{{Kind: "kill a store", Start: stalled.Call, End: stalled.Return}}
	stalled.Return = s.op["third append"].Return + 3*time.Second
	want := Pause{Kind: "kill a store", Faults: 1, Slowest: stalled.Return - stalled.Call, Silence: 3 * time.Second}
	if got := pauses(&s.History); !slices.Equal(got, []Pause{want}) {
		t.Fatalf("got %+v, want %+v", got, want)
	}
}
