package cli

import (
	"slices"
	"testing"

	"fernhill.example/quarry/client"
)

func TestARuleKeepsTheSettingsThatAreNotGiven(t *testing.T) {
	rules := []client.Rule{
		{Prefix: "a/", TTLSeconds: 7},
		{Prefix: "a/", Name: "label", TTLSeconds: 1, TTLAnchor: "modified", AbortAfterSeconds: 5},
		{Prefix: "b/", AbortAfterSeconds: 1},
		{Prefix: "a/", ColdAfterSeconds: 3, AbortAfterSeconds: 9},
		{Prefix: "a/", TTLSeconds: 4, Disabled: true},
	}
	want := slices.Clone(rules[1:]) // The first would have cut the new lifetime short.
	want[0].TTLSeconds = 20
	edit := ruleEdit{prefix: "a/", ttl: ruleTime{text: "20s", seconds: 20}}
	if got, err := edit.apply(rules); err != nil || !slices.Equal(got, want) {
		t.Errorf("the rules are %+v, and the error %v", got, err)
	}
}
