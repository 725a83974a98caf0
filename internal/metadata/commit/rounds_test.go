package commit

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/base/task"
)

const (
	testGrid                  = 2500 * time.Microsecond
	storeTime, checkTime      = 1500 * time.Microsecond, 300 * time.Microsecond
	roundTime                 = 2 * time.Millisecond
	testGateways, testBeats   = 4, 400
	testGroups                = 3
	longestWaitForARound      = 2*longestRound + companyWait
	spreadOfGatewaysOnTheGrid = 400 * time.Microsecond
)

// request is what the model knows of a proposal.
type request struct {
	// checksBefore had been asked when the leader first heard of it.
	checksBefore uint64
	cameAt       time.Duration
	proposed     bool
}

// stage plays the gateways and the host around some Rounds. With the chance of mishap, a message is lost or a round is stuck.
type stage struct {
	t      *testing.T
	world  *sim.World
	rt     task.Runtime
	rounds *Rounds[*request]
	mishap float64
	// trip and jitter lengthen each way there and back, and so each check and round.
	trip, jitter time.Duration

	checks                           [][]uint32
	answered                         uint64
	leftAt                           map[int]time.Duration
	roundCount, flushes, unchecked   int
	requests, proposed, reads, begun int
	notices                          uint64
	longestWait                      time.Duration
}

func play(t *testing.T, seed uint64, mishap float64, script func(*stage)) *stage {
	t.Helper()
	s := &stage{t: t, world: sim.NewWorld(seed), mishap: mishap, leftAt: map[int]time.Duration{}}
	if err := s.world.Run(func(rt *sim.Process) {
		s.rt = rt
		s.rounds = NewRounds(RoundsConfig[*request]{Runtime: rt, CheckTime: s.checkTime, Flush: func() { s.flushes++ }, Propose: s.propose})
		s.sleep(time.Second)
		script(s)
		s.sleep(time.Second)
	}); err != nil {
		t.Fatal(err)
	}
	if s.proposed != s.requests || s.begun != s.reads || s.longestWait > longestWaitForARound {
		t.Errorf("seed %d: %d of %d were proposed, %d of %d reads began, and one waited for %v", seed, s.proposed, s.requests, s.begun, s.reads, s.longestWait)
	}
	return s
}

func (s *stage) sleep(d time.Duration) { task.Sleep(context.Background(), s.rt, d) }

func (s *stage) delay() time.Duration {
	if s.trip == 0 {
		return 0
	}
	return s.world.Between(s.trip, s.trip+s.jitter)
}

func (s *stage) checkTime(groups []uint32, answered func()) uint64 {
	s.checks = append(s.checks, slices.Clone(groups))
	number := uint64(len(s.checks))
	if !s.world.Chance(s.mishap) {
		s.rt.AfterFunc(checkTime+s.delay(), func() {
			s.answered = max(s.answered, number)
			answered()
		})
	}
	return number
}

func (s *stage) propose(round []Proposal[*request], end func()) {
	now, number := s.rt.Elapsed(), s.roundCount
	s.roundCount, s.flushes, s.leftAt[number] = number+1, s.flushes+1, now
	underWay := 0
	for _, leftAt := range s.leftAt {
		if now-leftAt < longestRound {
			underWay++
		}
	}
	if underWay > roundsAtOnce+int((s.trip+s.jitter)/companyWait) {
		s.t.Errorf("%d rounds are under way", underWay)
	}
	for _, p := range round {
		r := p.Request
		if r.proposed || p.Checked != 0 && (p.Checked <= r.checksBefore || !slices.Contains(s.checks[p.Checked-1], p.Group)) {
			s.t.Errorf("%+v of group %d is proposed with check %d", r, p.Group, p.Checked)
		}
		if r.proposed = true; p.Checked == 0 || p.Checked > s.answered {
			s.unchecked++
		}
		s.proposed, s.longestWait = s.proposed+1, max(s.longestWait, now-r.cameAt)
	}
	if !s.world.Chance(s.mishap) {
		s.rt.AfterFunc(roundTime+s.delay(), func() {
			delete(s.leftAt, number)
			end()
		})
	}
}

// batch is one gateway's, from its notice to its commit.
func (s *stage) batch(grid time.Duration) {
	s.notices++
	notice, group, r := s.notices, uint32(s.world.Rand().IntN(testGroups)), &request{checksBefore: uint64(len(s.checks))}
	announced := !s.world.Chance(s.mishap)
	if announced {
		s.rounds.Announce(notice, []uint32{group}, grid)
	}
	if s.sleep(storeTime + s.delay() + s.world.Between(0, spreadOfGatewaysOnTheGrid)); s.world.Chance(s.mishap) {
		return
	}
	if r.cameAt = s.rt.Elapsed(); !announced {
		r.checksBefore = uint64(len(s.checks))
	}
	s.requests++
	s.rounds.Add([]Proposal[*request]{{Request: r, Group: group, Dated: true, Notice: notice}})
}

func (s *stage) read() {
	cameAt := s.rt.Elapsed()
	s.reads++
	s.rounds.Turn(func() { s.begun, s.longestWait = s.begun+1, max(s.longestWait, s.rt.Elapsed()-cameAt) })
}

// beat has each gateway start a batch on each beat, and some reads come in between.
func (s *stage) beat(reads int) {
	for range testBeats {
		for range testGateways {
			s.rt.AfterFunc(s.world.Between(0, spreadOfGatewaysOnTheGrid), func() { s.batch(testGrid) })
		}
		for range reads {
			s.rt.AfterFunc(s.world.Between(0, testGrid), s.read)
		}
		s.sleep(testGrid)
	}
}

func TestTheBatchesOfOneBeatShareARoundAndACheckWithManyReads(t *testing.T) {
	s := play(t, 1, 0, func(s *stage) { s.beat(10) })
	if s.roundCount != testBeats || len(s.checks) > testBeats+testGateways || s.unchecked > 0 || s.flushes > testBeats+testBeats/4 {
		t.Errorf("%d beats took %d rounds, %d checks and %d flushes, and %d left unchecked", testBeats, s.roundCount, len(s.checks), s.flushes, s.unchecked)
	}
}

func TestOffTheGridNothingWaitsUnlessTwoRoundsAreUnderWay(t *testing.T) {
	s := play(t, 1, 0, func(s *stage) {
		for range testBeats {
			s.rt.Go(func() { s.batch(0) })
			s.read()
			s.sleep(roundTime)
		}
	})
	if s.longestWait > 0 || s.unchecked > 0 {
		t.Errorf("one waited for %v, and %d left unchecked", s.longestWait, s.unchecked)
	}
}

func TestOnASlowNetworkNoProposalLeavesUncheckedOrWaitsForARoundsWay(t *testing.T) {
	for seed := range uint64(12) {
		s := play(t, seed, 0, func(s *stage) {
			s.trip, s.jitter = time.Duration(1+seed%4)*2*time.Millisecond, time.Duration(seed%3)*2*time.Millisecond
			s.beat(1)
			s.unchecked, s.longestWait = 0, 0 // By now it knows the round trip.
			s.beat(1)
		})
		if s.unchecked > 0 || s.longestWait > testGrid+companyWait+s.jitter || len(s.checks) > 2*testBeats*5/4 {
			t.Errorf("seed %d: %d left unchecked, one waited for %v, and there were %d checks", seed, s.unchecked, s.longestWait, len(s.checks))
		}
	}
}

func TestManyReadsShareRoundsEvenIfEachRoundHasFew(t *testing.T) {
	s := play(t, 1, 0, func(s *stage) {
		s.trip, s.jitter = 3*time.Millisecond, 4*time.Millisecond
		s.beat(4)
	})
	if alone := s.flushes - s.roundCount; alone > testBeats/4 {
		t.Errorf("%d of %d reads did not leave with a round", alone, s.reads)
	}
}

func TestAfterASilenceALostCheckIsStillGivenUpSoon(t *testing.T) {
	play(t, 1, 0, func(s *stage) {
		s.trip, s.jitter = 10*time.Second, time.Second
		for range testBeats { // All their answers come late, and together.
			s.rounds.Announce(0, []uint32{0}, 0)
		}
		s.sleep(2 * s.trip)
		s.trip, s.mishap, s.requests = 0, 1, 1
		s.rounds.Add([]Proposal[*request]{{Request: &request{cameAt: s.rt.Elapsed()}, Dated: true}})
		if s.sleep(2 * noticeLife); s.proposed == 0 {
			t.Error("it still waits for its check")
		}
		s.longestWait = 0 // It may be longer than usual.
	})
}

func TestWhateverIsLostEachProposalLeavesOnceSoonAndWithALaterCheck(t *testing.T) {
	for seed := range uint64(20) {
		play(t, seed, 0.02*float64(seed+1), func(s *stage) {
			task.All(s.rt, func() { s.beat(int(seed % 4)) }, func() {
				for range testBeats {
					s.rt.Go(func() { s.batch(time.Duration(s.world.Rand().IntN(3)) * testGrid) })
					s.sleep(s.world.Between(0, 4*testGrid))
				}
			})
		})
	}
}
