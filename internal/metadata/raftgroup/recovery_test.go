package raftgroup

import (
	"math/bits"
	"testing"
)

// quorums lists the sets of voters, as bit masks, that are a quorum under any
// recovery states in which the voters of one mask are not confirmed and those of
// another are empty.
func quorums(count int, unconfirmed, empty uint) (sets []uint) {
	voters := make([]uint64, count)
	for i := range voters {
		voters[i] = uint64(i)
	}
	for set := range uint(1) << count {
		if isQuorum(voters, func(node uint64) (RecoveryState, bool) {
			switch bit := uint(1) << node; {
			case empty&bit != 0:
				return Empty, set&bit != 0
			case unconfirmed&bit != 0:
				return Unconfirmed, set&bit != 0
			default:
				return Confirmed, set&bit != 0
			}
		}) {
			sets = append(sets, set)
		}
	}
	return sets
}

// Whatever majority accepted something, every later quorum holds a member of it
// that is neither empty nor the one with the stale disk, unless it is everybody.
func TestEveryQuorumHoldsSomeoneWhoRemembers(t *testing.T) {
	for count := 1; count <= 5; count++ {
		all := uint(1)<<count - 1
		for recoveryStates := range uint(1) << (2 * count) {
			unconfirmed, empty := recoveryStates&all, recoveryStates>>count
			for _, later := range quorums(count, unconfirmed, empty) {
				for _, earlier := range quorums(count, 0, 0) {
					witnesses := earlier & later &^ empty
					if later != all && witnesses&^unconfirmed == 0 && bits.OnesCount(witnesses) < 2 {
						t.Fatalf("of %d voters, with %b unconfirmed and %b empty, %b may not know what %b decided",
							count, unconfirmed, empty, later, earlier)
					}
				}
			}
		}
	}
}

func TestQuorumValue(t *testing.T) {
	values := []uint64{30, 20, 10}
	for _, test := range []struct {
		recoveryStates []RecoveryState
		want           uint64
	}{
		{[]RecoveryState{Confirmed, Confirmed, Empty}, 20},
		{[]RecoveryState{Confirmed, Unconfirmed, Confirmed}, 10},
		{[]RecoveryState{Unconfirmed, Confirmed, Confirmed}, 10},
		{[]RecoveryState{Empty, Empty, Empty}, 10},
	} {
		got := quorumValue([]uint64{0, 1, 2}, func(node uint64) (uint64, RecoveryState) { return values[node], test.recoveryStates[node] })
		if got != test.want {
			t.Errorf("%v have reached %d, want %d", test.recoveryStates, got, test.want)
		}
	}
}
