package cli

import (
	"slices"
	"testing"

	"fernhill.example/quarry/client"
)

func TestARuleKeepsTheSettingsThatHaveNoFlag(t *testing.T) {
	rules := []client.Rule{{Prefix: "a/", Name: "label", TTLSeconds: 1, AbortAfterSeconds: 5}, {Prefix: "b/", AbortAfterSeconds: 1}, {Prefix: "a/", AbortAfterSeconds: 9}}
	want := []client.Rule{rules[1], {Prefix: "a/", Name: "label", TTLSeconds: 2, AbortAfterSeconds: 5}}
	if got := withRule(rules, client.Rule{Prefix: "a/", TTLSeconds: 2}); !slices.Equal(got, want) {
		t.Errorf("the rules are %+v", got)
	}
}
