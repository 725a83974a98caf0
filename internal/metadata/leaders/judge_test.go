package leaders_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/leaders"
)

// gathered returns a cell that has just chosen its one leader.
func gathered(t *testing.T, size int) *cell {
	t.Helper()
	c := newCell(size)
	if c.run(10 * time.Second); c.soleLeader() == nil {
		t.Fatalf("a busy cell has the leaders %v", c.leaders)
	}
	c.moves = nil
	return c
}

// want runs a cell for a while, and checks the reasons of its moves. It returns whether there is one leader then.
func want(t *testing.T, c *cell, lasts time.Duration, reasons ...leaders.Reason) bool {
	t.Helper()
	c.moves = nil
	c.run(lasts)
	var got []leaders.Reason
	for _, m := range c.moves {
		got = append(got, m.reason)
	}
	if got = slices.Compact(got); !slices.Equal(got, reasons) {
		t.Fatalf("by %v the moves were %v, want %q", c.now, c.moves, reasons)
	}
	return c.soleLeader() != nil
}

func TestASickLeaderHasOneSuccessorAndSaysWhy(t *testing.T) {
	t.Parallel()
	for reason, infect := range sicknesses() {
		c := gathered(t, 5)
		sick := c.soleLeader()
		if infect(sick); !want(t, c, time.Second, reason) || c.soleLeader() == sick {
			t.Errorf("%s: the leaders are %v", reason, c.leaders)
		}
		sick.cure()
		want(t, c, 5*time.Minute)
	}
}

func TestNobodyMovesIfMostAreSick(t *testing.T) {
	t.Parallel()
	for reason, infect := range sicknesses() {
		c, count := gathered(t, 5), 3
		if reason == leaders.Stuck || reason == leaders.CutOff { // Any node that works is better than none.
			count = 5
		}
		for _, n := range c.nodes[:count] {
			infect(n)
		}
		want(t, c, time.Minute)
	}
}

func TestASickLeaderPrefersASuccessorThatDoesNotRest(t *testing.T) {
	t.Parallel()
	c := gathered(t, 3)
	for _, next := range []uint64{2, 3, 1} { // At last all rest.
		sick := c.soleLeader()
		sick.own.LogTime = 35 * ms
		if c.run(time.Second); c.leads(next) != len(c.leaders) {
			t.Fatalf("the leaders are %v, want %d", c.leaders, next)
		}
		sick.cure()
		c.run(5 * time.Second)
	}
}

func TestAnIdleCellGivesEachGroupBackToItsFirstReplica(t *testing.T) {
	t.Parallel()
	c := gathered(t, 3)
	c.load = 0
	want(t, c, 9*time.Minute)
	if want(t, c, 2*time.Minute, leaders.Preferred); !slices.Equal(c.leaders, newCell(3).leaders) {
		t.Errorf("the leaders are %v", c.leaders)
	}
}

func TestALeaderThatIsBusierThanItsFollowersIsNotSick(t *testing.T) {
	t.Parallel()
	c := gathered(t, 5)
	n := c.soleLeader()
	n.own.WakeDelay, n.own.LogTime, n.own.Stalled = 5*ms, 30*ms, 100*ms
	want(t, c, time.Minute)
}

func TestClientsAreHeededOnlyIfTheirComplaintsLastInACalmCell(t *testing.T) {
	t.Parallel()
	c := newCell(3)
	c.load, c.nodes[0].lateCommits = 0, 5
	want(t, c, 2*time.Second)
	c.nodes[0].lateCommits = 0
	want(t, c, 10*time.Second)
	c.nodes[0].lateCommits = 5
	want(t, c, 5*time.Second, leaders.Blamed)
	c.nodes[0].lateCommits = 0
	want(t, c, 55*time.Second)
	want(t, c, 10*time.Second, leaders.Preferred)

	for _, n := range c.nodes {
		n.own.Stalled = time.Second
	}
	want(t, c, 5*time.Second)
	c.nodes[0].lateCommits = 5
	want(t, c, time.Minute)

	c = gathered(t, 3)
	c.soleLeader().lateCommits = 5
	want(t, c, time.Minute)
}

func TestShardsSpreadOnlyIfCommitsAreLateForWantOfCPU(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]struct {
		callTime, followersLog time.Duration
		longWaits              float64
		spreads                bool
	}{
		"a busy host":       {30 * ms, 2 * ms, 0.2, false},
		"a full one":        {30 * ms, 2 * ms, 0.8, true},
		"a very late one":   {150 * ms, 2 * ms, 0.2, true},
		"a slow witness":    {300 * ms, 2 * ms, 0.05, false},
		"slow followers":    {60 * ms, 25 * ms, 0.8, false},
		"one that keeps up": {15 * ms, 2 * ms, 0.8, false},
	} {
		c := gathered(t, 5)
		for _, n := range c.nodes {
			n.own.LogTime = s.followersLog
		}
		c.soleLeader().callTime, c.soleLeader().own.LongWaits = s.callTime, s.longWaits
		if c.run(10 * time.Second); (c.soleLeader() == nil) != s.spreads {
			t.Errorf("%s: the leaders are %v", name, c.leaders)
		}
	}
}

func TestShardsStayGatheredWhereAllAreStarvedAlike(t *testing.T) {
	t.Parallel()
	c := gathered(t, 5)
	for _, n := range c.nodes {
		n.own.LongWaits = 0.5
	}
	c.soleLeader().callTime, c.soleLeader().own.LongWaits = 300*ms, 0.6
	want(t, c, time.Minute)
}

func TestACellRemembersTheLoadThatWasTooMuchForOneLeader(t *testing.T) {
	t.Parallel()
	c := gathered(t, 5)
	c.load = 1.2 * fullLoad
	want(t, c, 5*time.Second, leaders.Spread)
	for _, n := range c.nodes { // Each restarts in turn.
		n.judge = leaders.NewJudge()
		want(t, c, 10*time.Second)
	}
	want(t, c, 13*time.Minute)

	c.load = fullLoad / 2
	want(t, c, 25*time.Second)
	if !want(t, c, 10*time.Second, leaders.Gather) {
		t.Errorf("after the load has fallen, the leaders are %v", c.leaders)
	}
}

func TestTheLimitIsForgottenOnceNobodyLacksCPU(t *testing.T) {
	t.Parallel()
	c := gathered(t, 3)
	c.load = 1.2 * fullLoad
	want(t, c, 5*time.Second, leaders.Spread)
	c.load = 0.9 * fullLoad
	want(t, c, 14*time.Minute)
	want(t, c, 2*time.Minute, leaders.Gather)
	want(t, c, 5*time.Minute)
}

// Each host withholds between 20 and 60 % of its time, and draws that anew every few seconds. Its disk and link vary with it.
func TestLeadersStayOnHostsThatAreEquallyBusy(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := gathered(t, 3+2*random.IntN(2))
		for second := 0; second < 180; second++ {
			for _, n := range c.nodes {
				if share := 0.2 + 0.4*random.Float64(); second == 0 || random.IntN(4) == 0 {
					n.own.Stalled, n.own.LogTime = time.Duration(share*float64(leaders.StallWindow)), time.Duration(share*float64(40*ms))
					n.own.Trip = 3*ms + time.Duration(random.Int64N(int64(17*ms)))
				}
			}
			c.run(time.Second)
		}
		if len(c.moves) > 0 {
			t.Errorf("seed %d: the moves were %v", seed, c.moves)
		}
	}
}

// The model: with one node sick at a time, it leads nothing after three seconds, and no other node gives up a shard.
// If all its peers have had the same symptom in the last ten seconds, they are equally jittery, and it may stay for that long.
func TestASickLeaderGoesWhateverHappenedBefore(t *testing.T) {
	t.Parallel()
	kinds := slices.Sorted(maps.Keys(sicknesses()))
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := gathered(t, 3+2*random.IntN(2))
		curedAt := map[leaders.Reason]map[*node]time.Duration{}
		for _, reason := range kinds {
			curedAt[reason] = map[*node]time.Duration{}
		}
		for range 12 {
			leader, reason := c.soleLeader(), kinds[random.IntN(len(kinds))]
			sick := leader
			if random.IntN(3) == 0 {
				sick = c.nodes[random.IntN(len(c.nodes))]
			}
			sicknesses()[reason](sick)
			within := time.Hour
			for _, peer := range c.nodes {
				if peer != sick {
					within = min(within, max(3*time.Second, curedAt[reason][peer]+11*time.Second-c.now))
				}
			}
			if c.run(within); c.leads(sick.own.ID) > 0 || c.soleLeader() == nil || sick != leader && c.soleLeader() != leader {
				t.Fatalf("seed %d, at %v: node %d is sick, as %s. The leaders are %v", seed, c.now, sick.own.ID, reason, c.leaders)
			}
			want(t, c, time.Duration(random.IntN(30))*time.Second)
			sick.cure()
			curedAt[reason][sick] = c.now
			want(t, c, time.Duration(random.IntN(10))*time.Second)
		}
	}
}
