package raftgroup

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

// isConfirmedMajority reports whether the voters that are present are a quorum without
// any disk that may be old.
func isConfirmedMajority(voters []uint64, present func(node uint64) (Standing, bool)) bool {
	confirmed := 0
	for _, node := range voters {
		if standing, ok := present(node); ok && standing == Confirmed {
			confirmed++
		}
	}
	return confirmed > len(voters)/2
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
