package promise

import (
	"testing"

	"fernhill.example/quarry/test/faults/history"
)

func TestEachForgedUpgradeIsCaught(t *testing.T) {
	for name, doctor := range map[string]func(*history.TrashRound, *history.Op){
		"":                  func(*history.TrashRound, *history.Op) {},
		"not listed":        func(r *history.TrashRound, _ *history.Op) { r.Listed = nil },
		"listed twice":      func(r *history.TrashRound, _ *history.Op) { r.Listed = []int{3, 3} },
		"a refused delete":  func(r *history.TrashRound, _ *history.Op) { r.Statuses[1] = 404 },
		"a refused restore": func(r *history.TrashRound, _ *history.Op) { r.Taken = 404 },
		"other bytes":       func(r *history.TrashRound, _ *history.Op) { r.Restored = "new" },
		"still listed":      func(r *history.TrashRound, _ *history.Op) { r.Left = []int{3} },
		"no answer":         func(_ *history.TrashRound, op *history.Op) { op.Answer.Status = 0 },
	} {
		round := history.TrashRound{Content: "old", Statuses: []int{200, 204}, Listed: []int{3}, Taken: 200, Restored: "old", Lost: 1, LeftTrashAt: 4}
		write := &history.Op{Request: history.Request{Kind: history.Append}, Doubts: 1, Answer: history.Answer{Status: 200}}
		doctor(&round, write)
		h := &history.History{Ops: []*history.Op{write}, Faults: []history.Fault{{Start: 2, End: 3}}, TrashRounds: []history.TrashRound{round}}
		if report := check(h, upgradePromises); report.Passed() != (name == "") {
			t.Errorf("%q: %v", name, report)
		}
	}
}
