package node

import (
	"testing"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
)

func TestTheCollectorKeepsEveryRoleWithinItsCgroup(t *testing.T) {
	for _, role := range []config.Role{config.Gateway, config.Meta, config.Store, config.Repacker} {
		for _, used := range []int64{0, 700 << 20, 8 << 30} {
			if limit := leastAllowance.collectorLimit(role, func() int64 { return used })(used); limit >= int64(leastAllowance) {
				t.Errorf("a %s that uses %d bytes collects at %d", role, used, limit)
			}
			if limit := noLimit.collectorLimit(role, func() int64 { return used })(used); limit <= used {
				t.Errorf("without a limit, a %s that uses %d bytes collects at %d", role, used, limit)
			}
		}
	}
}

func TestOnlyLimitsOnMemoryShrinkInASmallCgroup(t *testing.T) {
	for _, test := range []struct {
		allowance
		name string
		want int64
	}{{noLimit, "read_memory", 800}, {5 << 29, "read_memory", 400}, {64 << 20, "read_memory", 100}, {1 << 30, "follows", 800}} {
		limit := flow.NewLimit(task.System(), flow.Config{Capacity: 800})
		test.fit(test.name, limit)
		if got := limit.Usage().Capacity; got != test.want {
			t.Errorf("%+v: got %d", test, got)
		}
	}
}
