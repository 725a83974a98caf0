package s3api

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"fernhill.example/quarry/internal/base/entry"
)

func randomRule(random *rand.Rand, id int) lifecycleRule {
	prefix := fmt.Sprint(random.IntN(3), "/")
	l := lifecycleRule{ID: fmt.Sprint(id), Status: []string{"Enabled", "Disabled"}[random.IntN(2)]}
	switch random.IntN(4) {
	case 0:
		l.Prefix = &prefix
	case 1:
		l.Filter = &outerFilter{Prefix: &prefix}
	case 2:
		l.Filter = &outerFilter{And: &lifecycleFilter{Prefix: &prefix}}
	}
	actions := 1 + random.IntN(7)
	if actions&1 != 0 {
		l.Expiration = []action{{Days: new(1 + random.Int64N(2))}}
	}
	if actions&2 != 0 {
		l.Transition = []action{{Days: new(random.Int64N(2)), StorageClass: "STANDARD_IA"}}
	}
	if actions&4 != 0 {
		l.NoncurrentVersionExpiration = []noncurrentAction{{NoncurrentDays: new(int64(7))}}
	}
	return l
}

func TestALifecycleShowsTheWordingOfEachRuleThatStillStands(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var put, want lifecycle
		var rules, changed []*entry.Rule
		for id := range 1 + random.IntN(5) {
			worded := randomRule(random, id)
			put.Rule = append(put.Rule, worded)
			rule, err := worded.translate()
			switch fate := random.IntN(4); {
			case err != nil:
				t.Fatal(err)
			case rule == nil:
				want.Rule = append(want.Rule, worded)
			case fate == 0: // The other API removes it.
			case fate == 1:
				rule.AbortAfter = day
				rules, changed = append(rules, rule), append(changed, rule)
			default:
				rules, want.Rule = append(rules, rule), append(want.Rule, worded)
			}
		}
		want.Rule = slices.Concat(want.Rule, lifecycleOf(changed, lifecycle{}).Rule)
		stored := &entry.BucketSettings{S3Documents: []*entry.Field{documentChange("lifecycle", put)}}
		if got := lifecycleOf(rules, kept[lifecycle](stored, "lifecycle")); !reflect.DeepEqual(got, want) {
			t.Fatalf("got %s, want %s", documentChange("lifecycle", got).Value, documentChange("lifecycle", want).Value)
		}
	}
}
