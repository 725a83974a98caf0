package node

import (
	"testing"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/config"
)

func TestTheCollectorKeepsEveryRoleWithinItsCgroup(t *testing.T) {
	for _, role := range []config.Role{config.Gateway, config.Meta, config.Store, config.Repacker} {
		for _, used := range []int64{0, 700 << 20, 8 << 30} {
			if limit := collectorLimit(budget.LeastBytes, 64<<20, role, func() int64 { return used })(used); limit >= budget.LeastBytes {
				t.Errorf("a %s that uses %d bytes collects at %d", role, used, limit)
			}
			if limit := collectorLimit(budget.NoLimit, 64<<20, role, func() int64 { return used })(used); limit <= used {
				t.Errorf("without a limit, a %s that uses %d bytes collects at %d", role, used, limit)
			}
		}
	}
}
