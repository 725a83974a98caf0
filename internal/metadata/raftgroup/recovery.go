package raftgroup

// RecoveryState says how far a replica's disk can be trusted to hold all that the
// replica ever acknowledged. Within one incarnation, which is one start of the
// replica, it only rises.
type RecoveryState uint32

const (
	// Empty has never been confirmed on this disk, which may have replaced one
	// that made promises.
	Empty RecoveryState = iota
	// Unconfirmed has restarted, and cannot tell whether its disk is an old copy.
	Unconfirmed
	// Confirmed has applied an entry that carries its present incarnation, and so
	// holds everything that was committed before it started.
	Confirmed
)

func (s RecoveryState) String() string {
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
	return g.recoveryState != Confirmed && !g.host.config.MayVote(g.id)
}

// isUnknownIncarnation reports whether a message to a candidate or leader is from an
// incarnation that is not confirmed, and that it had not heard of when it campaigned.
// Such a message must count for nothing in the term.
//
// A quorum tolerates one stale disk at a time. But answers can be collected over a long
// time, in which first one disk and then another is stale. The known incarnations were
// all running at one moment, before any of them answered. A disk becomes stale only with
// a restart, so any stale disk among them was stale at that moment, and there is only one.
func (e *election) isUnknownIncarnation(from uint64, m *Message) bool {
	known, ok := e.knownIncarnations[from]
	return RecoveryState(m.RecoveryState) != Confirmed && (!ok || known.incarnation != m.Incarnation)
}
