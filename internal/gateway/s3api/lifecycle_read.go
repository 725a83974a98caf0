package s3api

import (
	"cmp"
	"net/http"
	"reflect"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/gateway/problem"
)

func (x *exchange) getLifecycle() error {
	rules, settings, err := x.Buckets.Describe(x.ctx, x.bucket)
	if err != nil {
		return err
	}
	if err := httpserver.Reserve(x.r, buckets.RulesBytes(rules)+buckets.SettingsBytes(settings)); err != nil {
		return err
	}
	document := lifecycleOf(rules, kept[lifecycle](settings, buckets.LifecycleDocument))
	if len(document.Rule) == 0 {
		return problem.New(http.StatusNotFound, "NoSuchLifecycleConfiguration", "the bucket has no rules")
	}
	x.w.Header().Set(smallestColdHeader, cmp.Or(settings.S3Document(buckets.SmallestColdDocument), smallestColdDefault))
	return x.answerDocument("LifecycleConfiguration", document)
}

// lifecycleOf shows a bucket's rules. One rule can be worded in many ways, and tools compare what they read with what they have put.
// So it takes each rule from the lifecycle that was last put, unless that has since been changed through the other API.
func lifecycleOf(rules []*entry.Rule, put lifecycle) (shown lifecycle) {
	rest := make(lifecycleRules, len(rules))
	for i, rule := range rules {
		rest[i] = describeRule(rule)
	}
	for _, worded := range put.Rule {
		rule, err := worded.translate()
		if err != nil {
			continue
		}
		if rule != nil {
			plain := describeRule(rule)
			i := slices.IndexFunc(rest, func(l lifecycleRule) bool { return *l.Filter.Prefix == rule.Prefix && reflect.DeepEqual(l, plain) })
			if i < 0 {
				continue
			}
			rest = slices.Delete(rest, i, i+1)
		}
		shown.Rule = append(shown.Rule, worded)
	}
	for _, l := range rest {
		if len(l.Expiration)+len(l.Transition)+len(l.AbortIncompleteMultipartUpload) > 0 {
			shown.Rule = append(shown.Rule, l)
		}
	}
	return shown
}

// describeRule is the reverse of translate. It has no action for a rule that only says "never".
func describeRule(rule *entry.Rule) lifecycleRule {
	l := lifecycleRule{ID: idOf(rule), Status: "Enabled", Filter: &outerFilter{Prefix: &rule.Prefix}}
	if rule.Disabled {
		l.Status = "Disabled"
	}
	l.Expiration = actionAfter(rule.Expiry.GetTtl(), func(days int64) action { return action{Days: &days} })
	l.Transition = actionAfter(rule.ColdAfter, func(days int64) action {
		if rule.ColdAfter == atOnce {
			days = 0
		}
		return action{Days: &days, StorageClass: storageClasses[entry.Tier_TIER_COLD]}
	})
	l.AbortIncompleteMultipartUpload = actionAfter(rule.AbortAfter, func(days int64) action { return action{DaysAfterInitiation: &days} })
	return l
}

// actionAfter is the reverse of spanOf. A rule that came through the HTTP API is rounded up.
func actionAfter(span int64, describe func(days int64) action) []action {
	if span == 0 || span == entry.Never {
		return nil
	}
	return []action{describe(daysOf(span))}
}
