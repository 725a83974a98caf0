package raftgroup

// isQuorum reports whether the voters that are present may decide for all.
//
// Any two quorums must share a replica that has forgotten nothing, given that
// at most one disk is stale. So they are a quorum if the confirmed ones are a
// majority; or if those that are not empty are a majority even without any one
// of them; or if nobody is missing.
func isQuorum(voters []uint64, present func(node uint64) (RecoveryState, bool)) bool {
	var count [Confirmed + 1]int
	for _, node := range voters {
		if recoveryState, ok := present(node); ok {
			count[recoveryState]++
		}
	}
	majority := len(voters)/2 + 1
	notEmpty := count[Confirmed] + count[Unconfirmed]
	return count[Confirmed] >= majority || notEmpty > majority || (len(voters) > 0 && notEmpty+count[Empty] == len(voters))
}

// isConfirmedMajority reports whether the voters that are present are a quorum without
// any disk that may be old.
func isConfirmedMajority(voters []uint64, present func(node uint64) (RecoveryState, bool)) bool {
	confirmed := 0
	for _, node := range voters {
		if recoveryState, ok := present(node); ok && recoveryState == Confirmed {
			confirmed++
		}
	}
	return confirmed > len(voters)/2
}

// quorumValue returns the highest value that a quorum has reached, or zero.
func quorumValue(voters []uint64, reached func(node uint64) (uint64, RecoveryState)) uint64 {
	var highest uint64
	for _, candidate := range voters {
		value, _ := reached(candidate)
		if value > highest && isQuorum(voters, func(node uint64) (RecoveryState, bool) {
			theirs, recoveryState := reached(node)
			return recoveryState, theirs >= value
		}) {
			highest = value
		}
	}
	return highest
}
