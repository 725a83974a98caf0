package meta

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/metadata/roster"
)

func TestWhoShouldLead(t *testing.T) {
	for name, c := range map[string]struct {
		slow, caughtUp []uint64
		leader, want   uint64
	}{
		"the first":                   {nil, []uint64{1, 2, 3}, 2, 1},
		"not while it is behind":      {nil, []uint64{2, 3}, 3, 3},
		"not while it is slow":        {[]uint64{1}, []uint64{1, 2, 3}, 3, 3},
		"a slow leader hands over":    {[]uint64{1, 2}, []uint64{1, 2, 3}, 1, 3},
		"but to nobody who is behind": {[]uint64{1}, []uint64{1}, 1, 1},
		"nor when many are slow":      {[]uint64{1, 7, 8}, []uint64{1, 2, 3}, 1, 1},
	} {
		current := &roster.Roster{Groups: []*roster.Group{{Replicas: []uint64{1, 2, 3}}}}
		for id := uint64(1); id <= 8; id++ {
			current.Nodes = append(current.Nodes, &roster.Node{Id: id, Name: fmt.Sprint(id), Role: string(config.Meta), Slow: slices.Contains(c.slow, id)})
		}
		if got := nextLeader(current, 0, c.leader, c.caughtUp, nil); got != c.want {
			t.Errorf("%s: node %d, want %d", name, got, c.want)
		}
	}
}

func TestOnlyLastingSlownessMakesANodeCoolDown(t *testing.T) {
	s := &Server{}
	spend := func(checks int, late int) bool {
		for range checks {
			for range enoughCommits {
				s.slowLeader.note(late)
			}
			s.slowLeader.check()
		}
		return s.slowLeader.coolsDown()
	}
	const fast, slow = 0, 1
	got := []bool{spend(badChecks-1, slow), spend(1, fast), spend(badChecks-1, slow), spend(1, slow), spend(cooldownChecks-1, fast), spend(1, fast)}
	if want := []bool{false, false, false, true, true, false}; !slices.Equal(got, want) {
		t.Errorf("resting: %v, want %v", got, want)
	}
}

func TestOneOfThreeIsExcusedButNotTwo(t *testing.T) {
	for slow, want := range []uint64{1, 2, 1} {
		current := &roster.Roster{Groups: []*roster.Group{{Replicas: []uint64{1, 2, 3}}}}
		for i, id := range current.Groups[0].Replicas {
			current.Nodes = append(current.Nodes, &roster.Node{Id: id, Name: fmt.Sprint(id), Role: string(config.Meta), Slow: i < slow})
		}
		if got := nextLeader(current, 0, 1, []uint64{1, 2, 3}, nil); got != want {
			t.Errorf("with %d slow: node %d, want %d", slow, got, want)
		}
	}
}

// Taking its groups back makes a few commits late, which must not send a node to rest again.
func TestANodeBeginsAfreshAfterItsCooldown(t *testing.T) {
	s := &Server{}
	for check := range badChecks + cooldownChecks + 1 {
		if check < badChecks || check == badChecks+cooldownChecks {
			for range enoughCommits {
				s.slowLeader.note(1)
			}
		}
		s.slowLeader.check()
	}
	if s.slowLeader.coolsDown() {
		t.Error("one bad check began a second rest")
	}
}

func TestAPeakShieldsOnlyOneOfThreeAndOnlyWhileItLasts(t *testing.T) {
	const light, heavy = lightLoad, lightLoad + 1
	for name, c := range map[string]struct {
		metas int
		loads []int64 // by check
		rests bool
	}{
		"one of three, under a light load":  {3, []int64{light, light, light}, true},
		"one of three, at a peak":           {3, []int64{heavy, heavy, heavy}, false},
		"one of three, with a peak between": {3, []int64{light, light, heavy, light, light}, false},
		"one of three, after a peak":        {3, []int64{heavy, light, light, light}, true},
		"one of four, at a peak":            {4, []int64{heavy, heavy, heavy}, true},
	} {
		s := &Server{client: &Client{}, logger: slog.New(slog.DiscardHandler)}
		s.client.roster.Store(&roster.Roster{Nodes: slices.Repeat([]*roster.Node{{Role: string(config.Meta)}}, c.metas)})
		for _, load := range c.loads {
			for range enoughCommits {
				s.slowLeader.note(1)
			}
			s.load.Add(load)
			s.checkSlowLeader()
		}
		if s.slowLeader.coolsDown() != c.rests {
			t.Errorf("%s: rests is %v", name, s.slowLeader.coolsDown())
		}
	}
}
