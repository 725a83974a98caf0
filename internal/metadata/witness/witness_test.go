package witness

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"fernhill.example/quarry/internal/base/domain"
)

func inRacks(counts ...int) (candidates []Candidate) {
	for rack, count := range counts {
		for i := range count {
			candidates = append(candidates, Candidate{Name: fmt.Sprintf("%c%d", 'a'+rack, i), Path: domain.Path{"", fmt.Sprint(rack)}})
		}
	}
	return candidates
}

func TestThePanelOfAClusterOfEachShape(t *testing.T) {
	for want, racks := range map[string][]int{
		"[a0 a1 a2]":                   {4},
		"[a0 b0 c0]":                   {8, 1, 1},
		"[a0 a1 a2 b0 b1]":             {3, 3},
		"[a0 a1 b0 b1 c0]":             {2, 2, 2},
		"[a0 a1 a2 b0 b1 c0 c1]":       {6, 2, 2},
		"[a0 a1 a2 b0 b1 b2 c0 c1 c2]": {9, 9, 9},
	} {
		if got := fmt.Sprint(Choose(nil, inRacks(racks...))); got != want {
			t.Errorf("racks of %v get %s, not %s", racks, got, want)
		}
	}
}

func TestAnUnfitMemberStaysOnlyWhereNobodyIsBetter(t *testing.T) {
	current := []string{"a0", "b0", "c0"}
	for _, of := range []struct {
		racks   []int
		fitness Fitness
		want    string
	}{
		{[]int{2, 1, 1}, Fit, "[a0 b0 c0]"},
		{[]int{2, 1, 1}, Slow, "[a1 b0 c0]"},
		{[]int{1, 2, 1}, Slow, "[a0 b0 c0]"},
		{[]int{1, 2, 1}, Leaving, "[b0 b1 c0]"},
		{[]int{1, 2, 1}, Gone, "[b0 b1 c0]"},
		{[]int{1, 1, 1}, Gone, "[a0 b0 c0]"},
	} {
		candidates := inRacks(of.racks...)
		candidates[0].Fitness = of.fitness
		if got := fmt.Sprint(Choose(current, candidates)); got != of.want {
			t.Errorf("%+v: got %s", of, got)
		}
	}
}

func TestEveryPanelIsOddAndSettledAndOutlivesARack(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		var candidates []Candidate
		var current []string
		racks := 1 + random.IntN(6)
		for i := range 3 + random.IntN(20) {
			candidates = append(candidates, Candidate{
				Name: fmt.Sprint(i), Path: domain.Path{"", fmt.Sprint(random.IntN(1 + random.IntN(racks)))}, Fitness: Fitness(max(random.IntN(8)-4, 0)), OtherSeats: i % racks,
			})
			if random.IntN(2) == 0 {
				current = append(current, fmt.Sprint(i))
			}
		}
		members := Choose(current, candidates)
		if len(members)%2 == 0 || len(members) < 3 || len(members) > LargestPanel || !slices.Equal(Choose(members, candidates), members) || !IsSound(members, candidates) {
			t.Fatalf("%v get %v", candidates, members)
		}
		usable := map[string]int{}
		for _, c := range candidates {
			if c.Fitness <= Slow {
				usable[c.Path[domain.Rack]]++
			}
		}
		for rack := range usable {
			if len(usable) >= 3 && !(Quorum{members}).MetBy(func(store string) bool {
				return slices.ContainsFunc(candidates, func(c Candidate) bool { return c.Name == store && c.Path[domain.Rack] != rack && c.Fitness <= Slow })
			}) {
				t.Fatalf("%v get %v, which needs rack %s", candidates, members, rack)
			}
		}
	}
}

// Swapping one member in one step would not do: a and b are a majority of abc, and c and d one of bcd.
func TestTheQuorumsOfSuccessivePanelsOverlap(t *testing.T) {
	stores := []string{"a", "b", "c", "d", "e", "f"}
	first := First(0, stores[:3], stores)
	joint := Enter(Leave(first), 0, stores[1:4])
	steps := []Quorum{{stores}, QuorumOf(first), QuorumOf(Leave(first)), QuorumOf(joint), QuorumOf(Leave(joint))}
	for i, after := range steps[1:] {
		for told := range 1 << len(stores) {
			wasTold := func(store string) bool { return told>>slices.Index(stores, store)&1 == 1 }
			if after.MetBy(wasTold) && steps[i].MetBy(func(store string) bool { return !wasTold(store) }) {
				t.Errorf("%v can be met without any of the stores %06b, which meet %v", steps[i], told, after)
			}
		}
	}
	if !Replaces(Recovered(0, 1, stores[5:]), Leave(joint)) || Replaces(Enter(Leave(first), 0, stores[3:]), joint) {
		t.Error("a recovery must replace any panel, and a rival change none")
	}
}

func TestATallyCountsEachStoreOnceAndEndsAtAnObjection(t *testing.T) {
	quorum := Quorum{{"a", "b", "c"}}
	for _, last := range []Verdict{Abstains, Agrees, Objects} {
		var tally Tally
		tally.Count(quorum, "a", Agrees)
		tally.Count(quorum, "a", Agrees)
		tally.Count(quorum, "stranger", Agrees)
		if tally.Count(quorum, "b", last); tally.Outcome() != last {
			t.Errorf("after %v, the outcome is %v", last, tally.Outcome())
		}
	}
	if Quorum(nil).IsAmong([]string{"a"}) {
		t.Error("a group without a panel has a quorum")
	}
}
