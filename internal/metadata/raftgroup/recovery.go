package raftgroup

// RecoveryState says how far a replica's disk can be trusted to hold all that the
// replica ever acknowledged. Within one boot it only rises.
type RecoveryState uint32

const (
	// Empty has never been confirmed on this disk, which may have replaced one
	// that made promises.
	Empty RecoveryState = iota
	// Unconfirmed has restarted, and cannot tell whether its disk is an old copy.
	Unconfirmed
	// Confirmed has applied an entry that carries this boot's nonce, and so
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

// isUnknownIncarnation reports whether a message to a candidate or leader is from a boot
// that is not confirmed, and that it had not heard of when it campaigned. That
// must count for nothing in the term.
//
// A quorum bears one stale disk, but answers can be collected over any length
// of time, in which one disk after another may be stale. All that are no
// strangers were running at one moment, before any of them answered. So those
// that answered from a stale disk had it then, and there is only one.
func (e *election) isUnknownIncarnation(from uint64, m *Message) bool {
	known, ok := e.knownIncarnations[from]
	return RecoveryState(m.RecoveryState) != Confirmed && (!ok || known.incarnation != m.Incarnation)
}
