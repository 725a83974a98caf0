package raftgroup

import "testing"

func TestADroppedReplicaCountsOnlyInTheRecoveryThatItMissed(t *testing.T) {
	t.Parallel()
	missed := &Recovery{Count: 2, Timeline: 7}
	for name, test := range map[string]struct {
		unconfirmedIn, named *Recovery
		own, want            RecoveryState
	}{
		"that recovery":        {missed, missed, Empty, Unconfirmed},
		"confirmed since":      {missed, missed, Confirmed, Confirmed},
		"no recovery":          {missed, nil, Empty, Empty},
		"an earlier one":       {missed, &Recovery{Count: 1, Timeline: 5}, Empty, Empty},
		"another of its count": {missed, &Recovery{Count: 2, Timeline: 9}, Empty, Empty},
		"a later one":          {missed, &Recovery{Count: 3, Timeline: 11}, Empty, Empty},
		"a new disk":           {nil, nil, Empty, Empty},
	} {
		g := &group{unconfirmedIn: test.unconfirmedIn, recoveryState: test.own}
		if got := g.stateTowards(test.named); got != test.want {
			t.Errorf("%s: it counts as %v, want %v", name, got, test.want)
		}
	}
}
