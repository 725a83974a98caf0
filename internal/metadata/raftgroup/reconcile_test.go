package raftgroup

import (
	"testing"
)

// A write that one set of voters committed must be known to every quorum of a set
// that differs by one member, whichever one disk has forgotten it since.
func TestQuorumsOfNeighbouringMembershipsShareAReplicaThatRemembers(t *testing.T) {
	for size := 3; size <= 6; size++ {
		larger := []uint64{0, 1, 2, 3, 4, 5, 6}[:size+1]
		for _, pair := range [][2][]uint64{{larger[:size], larger}, {larger, larger[:size]}} {
			for _, stale := range larger {
				for _, recoveryState := range []RecoveryState{Empty, Unconfirmed} {
					for wrote := range 1 << len(larger) {
						if !isQuorum(pair[0], func(node uint64) (RecoveryState, bool) { return Confirmed, wrote>>node&1 == 1 }) {
							continue
						}
						if isQuorum(pair[1], func(node uint64) (RecoveryState, bool) {
							if node == stale {
								return recoveryState, true
							}
							return Confirmed, wrote>>node&1 == 0
						}) {
							t.Fatalf("%b of %v wrote, %d is %v, and %v go on without the write", wrote, pair[0], stale, recoveryState, pair[1])
						}
					}
				}
			}
		}
	}
}

func TestNextChange(t *testing.T) {
	ids := func(nodes ...uint64) []uint64 { return nodes }
	for _, test := range []struct {
		name    string
		members members
		target  TargetConfig
		sound   []uint64
		want    Change
	}{
		{"adds first", members{ids(1, 2, 3), nil}, TargetConfig{Members: ids(1, 2, 4)}, ids(1, 2, 3), Change{AddLearner, 4}},
		{"waits for a learner", members{ids(1, 2, 3), ids(4)}, TargetConfig{Members: ids(1, 2, 4)}, ids(1, 2, 3), Change{}},
		{"waits for the roster", members{ids(1, 2, 3), ids(4)}, TargetConfig{Members: ids(1, 2, 4), Unadmitted: ids(4)}, ids(1, 2, 3, 4), Change{}},
		{"promotes", members{ids(1, 2, 3), ids(4)}, TargetConfig{Members: ids(1, 2, 4)}, ids(1, 2, 4), Change{Promote, 4}},
		{"calls off", members{ids(1, 2, 3), ids(4)}, TargetConfig{Members: ids(1, 2, 3)}, ids(1, 2), Change{Remove, 4}},
		{"removes the dead first", members{ids(1, 2, 3, 4, 5), nil}, TargetConfig{Members: ids(1, 2, 3)}, ids(1, 2, 3, 4), Change{Remove, 5}},
		{"removes the leader last", members{ids(1, 2, 3, 4, 5), nil}, TargetConfig{Members: ids(2, 3, 4)}, ids(1, 2, 3, 4, 5), Change{Remove, 5}},
		{"keeps a needed voter", members{ids(1, 2, 3, 4), nil}, TargetConfig{Members: ids(1, 2, 3)}, ids(1, 4), Change{}},
	} {
		if got, _ := test.members.nextChange(test.target, test.sound, 1); got != test.want {
			t.Errorf("%s: %+v, want %+v", test.name, got, test.want)
		}
	}
}
