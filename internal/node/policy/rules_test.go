package policy_test

import (
	"slices"
	"testing"

	"fernhill.example/quarry/internal/node/policy"
	"fernhill.example/quarry/test/rig"
)

func TestEveryCallCommandAndQueryHasARule(t *testing.T) {
	const advice = "has no rule, so every node refuses it. Say who may use it in internal/node/policy/rules.go"
	for _, name := range policy.UnruledKinds() {
		t.Errorf("%s %s", name, advice)
	}
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		served, ruled := c.Routes(), policy.RuledRoutes()
		for _, name := range served {
			if !slices.Contains(ruled, name) {
				t.Errorf("the call %s %s", name, advice)
			}
		}
		for _, name := range ruled {
			if !slices.Contains(served, name) {
				t.Errorf("the call %s has a rule, but no node serves it", name)
			}
		}
	})
}
