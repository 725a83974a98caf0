package simulation

import (
	"testing"
	"time"
)

func TestTheModelFollowsTheOriginOfEachSpan(t *testing.T) {
	const narrowName, wideName = 0, 2
	sliding, fixed := life{13 * time.Second, 13 * time.Second}, life{fromCreation: 86 * time.Second}
	first := &ruling{wide: sliding}
	mixed := &ruling{previous: first, wide: sliding, narrow: fixed}
	lifted := &ruling{previous: mixed, wide: forEver(), narrow: fixed}
	renamed := &file{ruled: ruled{life: sliding}.named(wideName, narrowName, first)}
	for _, rules := range []*ruling{mixed, lifted} {
		renamed = rules.applied(family{files: [familyNames]*file{narrowName: renamed}}, renamed)
	}
	if renamed.ruled.life != forEver() {
		t.Errorf("the life is %v", renamed.ruled.life)
	}
}
