package store

import (
	"testing"
	"time"
)

func TestARepairGivesWayToReadsByTheirShareOfAHardDisk(t *testing.T) {
	t.Parallel()
	idle := RepairCost(1, 1<<20, 0)
	for pause, want := range map[time.Duration]struct{ least, most float64 }{
		time.Second:           {1.01, 1.03},
		60 * time.Millisecond: {1.3, 1.4},
		20 * time.Millisecond: {1.99, 2.01},
	} {
		var disk traffic
		now := time.Duration(0)
		for ; now < time.Minute; now += pause {
			disk.users.add(now, ArmTime(1, 4096))
		}
		if got := float64(RepairCost(1, 1<<20, disk.usersShare(now))) / float64(idle); got < want.least || got > want.most {
			t.Errorf("with a read every %v, a repair takes %.3f times as long, and not %v", pause, got, want)
		}
	}
}
