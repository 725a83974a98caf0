package raftgroup

// Standing says how far a replica's disk can be trusted to hold all that the
// replica ever acknowledged. Within one boot it only rises.
type Standing uint32

const (
	// Blank has never been confirmed on this disk, which may have replaced one
	// that made promises.
	Blank Standing = iota
	// Unconfirmed has restarted, and cannot tell whether its disk is an old copy.
	Unconfirmed
	// Confirmed has applied an entry that carries this boot's nonce, and so
	// holds everything that was committed before it started.
	Confirmed
)

func (s Standing) String() string {
	switch s {
	case Confirmed:
		return "confirmed"
	case Unconfirmed:
		return "unconfirmed"
	default:
		return "blank"
	}
}

// voteless reports whether the replica must count for nothing, whoever takes it
// for a voter. Former members with old or empty disks would otherwise be a quorum
// with one that has not heard of their removal, and revive the group as it was then.
func (g *group) voteless() bool {
	return g.standing != Confirmed && !g.host.config.MayVote(g.id)
}

// isQuorum reports whether the voters that are present may decide for all.
//
// Any two quorums must share a replica that has forgotten nothing, given that
// at most one disk is stale. So they are a quorum if the confirmed ones are a
// majority; or if those that are not blank are a majority even without any one
// of them; or if nobody is missing.
func isQuorum(voters []uint64, present func(node uint64) (Standing, bool)) bool {
	var count [Confirmed + 1]int
	for _, node := range voters {
		if standing, ok := present(node); ok {
			count[standing]++
		}
	}
	majority := len(voters)/2 + 1
	notBlank := count[Confirmed] + count[Unconfirmed]
	return count[Confirmed] >= majority || notBlank > majority || (len(voters) > 0 && notBlank+count[Blank] == len(voters))
}

// quorumValue returns the highest value that a quorum has reached, or zero.
func quorumValue(voters []uint64, reached func(node uint64) (uint64, Standing)) uint64 {
	var highest uint64
	for _, candidate := range voters {
		value, _ := reached(candidate)
		if value > highest && isQuorum(voters, func(node uint64) (Standing, bool) {
			theirs, standing := reached(node)
			return standing, theirs >= value
		}) {
			highest = value
		}
	}
	return highest
}
