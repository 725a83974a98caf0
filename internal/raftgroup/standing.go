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
