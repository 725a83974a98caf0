package s3api

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/gateway/problem"
)

const day = int64(24 * time.Hour)

type lifecycle struct {
	Rule    lifecycleRules
	Unknown unknown `xml:",any"`
}

type lifecycleRules []lifecycleRule

// UnmarshalXML adds a rule. It counts them as they come, since an empty one takes more memory than its tag is charged.
func (l *lifecycleRules) UnmarshalXML(decoder *xml.Decoder, start xml.StartElement) error {
	if len(*l) == entry.MaxRules {
		return fmt.Errorf("a lifecycle has at most %d rules", entry.MaxRules)
	}
	*l = append(*l, lifecycleRule{})
	return decoder.DecodeElement(&(*l)[len(*l)-1], &start)
}

type lifecycleRule struct {
	ID     string `xml:",omitempty"`
	Status string
	// Prefix is the older way to write the filter.
	Prefix string `xml:",omitempty"`
	Filter struct {
		Prefix  string
		Unknown unknown `xml:",any"`
	}
	Expiration, Transition, AbortIncompleteMultipartUpload []action
	Unknown                                                unknown `xml:",any"`
}

type action struct {
	Days, DaysAfterInitiation int64   `xml:",omitempty"`
	StorageClass              string  `xml:",omitempty"`
	Unknown                   unknown `xml:",any"`
}

// spanOf returns after how long a rule takes an action, or zero if it does not.
func spanOf(actions []action) (int64, error) {
	if len(actions) == 0 {
		return 0, nil
	}
	days := cmp.Or(actions[0].Days, actions[0].DaysAfterInitiation)
	switch err := actions[0].Unknown.refuse(); {
	case err != nil:
		return 0, err
	case len(actions) > 1:
		return 0, notImplemented("two actions of one kind in a rule")
	case days < 1 || days > int64(entry.MaxTTL)/day:
		return 0, invalidArgument("an action needs a number of days, from one to a hundred years")
	}
	return days * day, nil
}

// actionAfter is the reverse of spanOf. A rule that came through the HTTP API is rounded up.
func actionAfter(span int64, describe func(days int64) action) []action {
	if span == 0 {
		return nil
	}
	return []action{describe(daysOf(span))}
}

func daysOf(span int64) int64 { return (span + day - 1) / day }

func (l lifecycleRule) translate() (*entry.Rule, error) {
	ttl, ttlErr := spanOf(l.Expiration)
	coldAfter, coldErr := spanOf(l.Transition)
	abortAfter, abortErr := spanOf(l.AbortIncompleteMultipartUpload)
	switch err := cmp.Or(l.Unknown.refuse(), l.Filter.Unknown.refuse(), ttlErr, coldErr, abortErr); {
	case err != nil:
		return nil, err
	case slices.ContainsFunc(l.Expiration, func(a action) bool { return a.DaysAfterInitiation != 0 || a.StorageClass != "" }),
		slices.ContainsFunc(l.Transition, func(a action) bool { return a.DaysAfterInitiation != 0 }),
		slices.ContainsFunc(l.AbortIncompleteMultipartUpload, func(a action) bool { return a.Days != 0 || a.StorageClass != "" }):
		return nil, malformedXML("Expiration takes Days, Transition also a StorageClass, and AbortIncompleteMultipartUpload takes DaysAfterInitiation")
	case l.Status == "Disabled":
		return nil, notImplemented("rules that are disabled")
	case l.Status != "Enabled" || l.Prefix != "" && l.Filter.Prefix != "":
		return nil, malformedXML("a rule has a Status, and at most one Prefix")
	case coldAfter != 0 && l.Transition[0].StorageClass != storageClasses[entry.Tier_TIER_COLD]:
		return nil, notImplemented("a transition to any class but %s", storageClasses[entry.Tier_TIER_COLD])
	}
	rule := &entry.Rule{Name: l.ID, Prefix: l.Prefix + l.Filter.Prefix, ColdAfter: coldAfter, AbortAfter: abortAfter}
	if ttl != 0 {
		// S3 counts from an object's last change, and an append is one.
		rule.Expiry = &entry.Expiry{Ttl: ttl, Anchor: entry.Anchor_ANCHOR_MODIFIED}
	}
	restoreExactSettings(rule)
	return rule, nil
}

// overrules reports whether Quarry, where the longest prefix decides, would act later
// than S3, where the shortest time does.
func overrules(narrow, wide *entry.Rule) bool {
	later := func(these, those int64) bool { return those != 0 && these > those }
	return narrow.Prefix != wide.Prefix && strings.HasPrefix(narrow.Prefix, wide.Prefix) &&
		(later(narrow.Expiry.GetTtl(), wide.Expiry.GetTtl()) || later(narrow.ColdAfter, wide.ColdAfter) || later(narrow.AbortAfter, wide.AbortAfter))
}

func (x *exchange) putLifecycle() error {
	var document lifecycle
	if err := x.readDocument(&document); err != nil {
		return err
	}
	if len(document.Rule) == 0 || len(document.Unknown) > 0 {
		return malformedXML("a lifecycle is 1 to %d rules", entry.MaxRules)
	}
	var rules []*entry.Rule
	for _, given := range document.Rule {
		rule, err := given.translate()
		if err != nil {
			return err
		}
		for _, other := range rules {
			if overrules(rule, other) || overrules(other, rule) {
				return notImplemented("a rule that waits longer than another whose prefix includes its own")
			}
		}
		rules = append(rules, rule)
	}
	return x.setRules(rules)
}

func (x *exchange) setRules(rules []*entry.Rule) error {
	return x.Buckets.SetRules(x.ctx, x.call(), rules)
}

func (x *exchange) getLifecycle() error {
	rules, err := x.Buckets.Rules(x.ctx, x.bucket)
	if err != nil || len(rules) == 0 {
		return cmp.Or(err, problem.New(http.StatusNotFound, "NoSuchLifecycleConfiguration", "the bucket has no rules"))
	}
	if err := httpserver.Reserve(x.r, buckets.RulesBytes(rules)); err != nil {
		return err
	}
	var document lifecycle
	for _, rule := range rules {
		l := lifecycleRule{ID: idOf(rule), Status: "Enabled"}
		l.Filter.Prefix = rule.Prefix
		l.Expiration = actionAfter(rule.Expiry.GetTtl(), func(days int64) action { return action{Days: days} })
		l.Transition = actionAfter(rule.ColdAfter, func(days int64) action {
			return action{Days: days, StorageClass: storageClasses[entry.Tier_TIER_COLD]}
		})
		l.AbortIncompleteMultipartUpload = actionAfter(rule.AbortAfter, func(days int64) action { return action{DaysAfterInitiation: days} })
		document.Rule = append(document.Rule, l)
	}
	return x.answerDocument("LifecycleConfiguration", document)
}

func (x *exchange) deleteLifecycle() error {
	if err := x.setRules(nil); err != nil {
		return err
	}
	x.answer(http.StatusNoContent)
	return nil
}
