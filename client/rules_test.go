package client_test

import (
	"errors"
	"slices"
	"testing"

	"fernhill.example/quarry/client"
)

func TestAnUpdateOfRulesKeepsOneThatOvertakesIt(t *testing.T) {
	ctx, c := t.Context(), connect(t, sharedCluster(t), client.Options{})
	bucket := freshBucket(t, c)
	mine, theirs := client.Rule{Prefix: "mine/", ColdAfterSeconds: 1}, client.Rule{Prefix: "theirs/", ColdAfterSeconds: 2}
	var overtaking error
	err := c.UpdateBucketRules(ctx, bucket, func(rules []client.Rule) []client.Rule {
		if len(rules) == 0 {
			overtaking = c.SetBucketRules(ctx, bucket, []client.Rule{theirs})
		}
		return append(rules, mine)
	})
	if got := must(c.BucketRules(ctx, bucket)); errors.Join(err, overtaking) != nil || !slices.Equal(got, []client.Rule{theirs, mine}) {
		t.Errorf("the rules are %+v, after %v and %v", got, err, overtaking)
	}
}
