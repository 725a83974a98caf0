package leaders

import (
	"cmp"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/health"
)

const (
	firstRest = time.Minute
	// A leader that is well looks at the load, and moves groups, once in each period. By then the last moves have ended.
	period = time.Second
)

// Reason says why a group moves.
type Reason string

// The reasons of a sick leader come first.
const (
	Stutters Reason = "its machine stands still more than its peers'"
	SlowDisk Reason = "its disk is slower than its peers'"
	SlowLink Reason = "its link is slower than its peers'"
	Blamed   Reason = "its clients find it later than other leaders"
	Stuck    Reason = "its disk does not answer"
	CutOff   Reason = "it cannot reach the stores, and a peer can"
	Damaged  Reason = "its replica is damaged"

	Gather    Reason = "a busy cell has one leader"
	Spread    Reason = "one leader is too few for this load"
	Preferred Reason = "the preferred leader is ready"
)

// Move hands a group to another node.
type Move struct {
	Group  uint32
	To     uint64
	Reason Reason
}

// Verdict is what a node should do and say.
type Verdict struct {
	Moves []Move
	Stance
	// Sickness is empty if the node is well. If it lies in a measure, that has reached Measured, and Bound was allowed.
	Sickness        Reason
	Measured, Bound time.Duration
	// StandsOut is set from the first sign of a sickness.
	StandsOut bool
	// Unwell are the peers that would be slow leaders.
	Unwell []uint64
}

// Judge holds what one node remembers between its decisions.
type Judge struct {
	histories map[uint64]*history
	// strain is how much longer than its peers the node has lately waited for threads.
	strain, decidedAt time.Duration
	// standsOut counts the decisions since the node last did not.
	standsOut int
	rest      health.Cooldown
	// stuckUntil ends the rest that follows a hung disk.
	stuckUntil time.Duration
	load       load
	complaints complaints
	placedAt   time.Duration
}

// NewJudge returns a Judge that remembers nothing.
func NewJudge() *Judge {
	return &Judge{histories: map[uint64]*history{}, rest: health.Cooldown{First: firstRest}}
}

// Decide should be called ten times a second while the node has work or stands out, and once a second otherwise.
func (j *Judge) Decide(m Measurements) (v Verdict) {
	j.remember(m)
	j.examine(m, &v)
	due := m.Now-j.placedAt >= period
	if due {
		j.placedAt = m.Now
		j.load.check(m, !v.StandsOut)
		j.complaints.check(m, !j.load.stance(m.Now).Busy && !isBusy(m.Peers) && !j.allStall(m.Peers))
	}
	v.Stance = j.load.stance(m.Now)
	self := m.Self
	self.Stance = v.Stance
	gathering := gathers(append(slices.Clip(m.Peers), self))
	p := placing{Measurements: m, fitness: j.fitnessOfPeers(m, v.Sickness), gathering: gathering, crowded: isCrowded(m.Peers) || v.Crowded}
	for _, peer := range m.Peers {
		if p.fitness[peer.ID] == unwell {
			v.Unwell = append(v.Unwell, peer.ID)
		}
	}
	v.Moves = p.moves(v.Sickness, due)
	if m.Stuck {
		j.stuckUntil = m.Now + firstRest
	} else if (v.Measured > 0 && m.Loaded || v.Sickness == Blamed || v.Sickness == CutOff) && len(v.Moves) > 0 {
		j.rest.Begin(m.Now)
	}
	v.Rests = m.Now < j.stuckUntil || j.rest.Lasts(m.Now)
	return v
}

// placing is one choice of leaders.
type placing struct {
	Measurements
	fitness            map[uint64]fitness
	gathering, crowded bool
	// leads counts each node's shards.
	leads map[uint64]int
}

func (p *placing) moves(sickness Reason, due bool) (moves []Move) {
	p.leads = map[uint64]int{}
	for _, g := range p.Groups {
		if g.Gathers {
			p.leads[g.Leader]++
		}
	}
	for _, g := range p.Groups {
		move := Move{Group: g.ID, Reason: sickness}
		if g.Damaged {
			move.Reason = Damaged
		}
		switch {
		case g.Leader != p.Self.ID:
		case move.Reason != "":
			move.To = p.successor(g)
		case due:
			move.To, move.Reason = p.better(g)
		}
		if move.To != 0 && move.To != p.Self.ID {
			moves = append(moves, move)
		}
	}
	return moves
}

// successor returns the fittest voter to relieve a sick leader, or zero.
func (p *placing) successor(g Group) uint64 {
	for _, wanted := range [...]fitness{sound, recovering} {
		switch candidates := p.withFitness(g.Able, wanted); {
		case len(candidates) == 0:
		case g.Gathers && p.gathering:
			return p.leadsMost(candidates)
		case len(g.Planned) > 0 && slices.Contains(candidates, g.Planned[0]):
			return g.Planned[0]
		default: // A node's groups have ids that lie a cell's size apart, and go to different peers.
			return candidates[int(g.ID)/(len(p.Peers)+1)%len(candidates)]
		}
	}
	return 0
}

// better returns the node to which a leader that is well should hand a group, or zero.
func (p *placing) better(g Group) (uint64, Reason) {
	candidates := slices.DeleteFunc(p.withFitness(g.Able, sound), func(id uint64) bool { return !slices.Contains(g.Planned, id) })
	switch {
	case len(candidates) == 0:
		return 0, ""
	case g.Gathers && p.gathering:
		return p.leadsMost(append(candidates, p.Self.ID)), Gather
	case !slices.Contains(candidates, g.Planned[0]):
		return 0, ""
	case g.Gathers && p.crowded:
		return g.Planned[0], Spread
	default:
		return g.Planned[0], Preferred
	}
}

func (p *placing) withFitness(nodes []uint64, wanted fitness) []uint64 {
	return slices.DeleteFunc(slices.Clone(nodes), func(id uint64) bool { return p.fitness[id] != wanted })
}

func (p *placing) leadsMost(nodes []uint64) uint64 {
	return slices.MinFunc(nodes, func(a, b uint64) int { return cmp.Or(cmp.Compare(p.leads[b], p.leads[a]), cmp.Compare(a, b)) })
}
