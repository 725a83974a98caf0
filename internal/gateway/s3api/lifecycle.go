package s3api

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/buckets"
)

const day = int64(24 * time.Hour)

// atOnce is the shortest time that a rule can have. It stands for a transition after zero days.
const atOnce = int64(time.Second)

// In S3 this header spares small objects a transition, which would cost more than it saves. Here it costs nothing, so
// either value will do. Terraform always sends one, and waits until it reads that back.
const smallestColdHeader, smallestColdDefault = "x-amz-transition-default-minimum-object-size", "all_storage_classes_128K"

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
	Prefix *string
	Filter *outerFilter

	Expiration, Transition, AbortIncompleteMultipartUpload []action
	// A bucket has no versions, so these have nothing to act on.
	NoncurrentVersionExpiration, NoncurrentVersionTransition []noncurrentAction
	Unknown                                                  unknown `xml:",any"`
}

type outerFilter struct {
	Prefix                *string
	Tag                   []unread
	ObjectSizeGreaterThan *int64
	And                   *lifecycleFilter
	Unknown               unknown `xml:",any"`
}

type lifecycleFilter struct {
	Prefix                *string
	Tag                   []unread
	ObjectSizeGreaterThan *int64
	Unknown               unknown `xml:",any"`
}

type noncurrentAction struct {
	NoncurrentDays, NewerNoncurrentVersions *int64
	StorageClass                            string `xml:",omitempty"`
}

func orZero[T any](value *T) T { return *cmp.Or(value, new(T)) }

// unread is an element whose content is not looked at.
type unread struct {
	Content unknown `xml:",any"`
}

// prefix returns that of a rule's filter, if the filter selects by nothing else.
func (l lifecycleRule) prefix() (string, error) {
	prefix, outer := orZero(l.Prefix), orZero(l.Filter)
	for _, filter := range []*lifecycleFilter{{outer.Prefix, outer.Tag, outer.ObjectSizeGreaterThan, outer.Unknown}, cmp.Or(outer.And, &lifecycleFilter{})} {
		switch size := filter.ObjectSizeGreaterThan; {
		case len(filter.Unknown) > 0:
			return "", filter.Unknown.refuse()
		case slices.ContainsFunc(filter.Tag, func(tag unread) bool { return len(tag.Content) > 0 }):
			return "", notImplemented("a filter by tags")
		case orZero(size) != 0:
			return "", notImplemented("a filter by size")
		case size != nil && len(l.Expiration) > 0:
			return "", notImplemented("a filter by size, and even one of 0 would keep empty objects from expiring. " +
				"Terraform and OpenTofu add that to an and block: put the prefix directly in the filter")
		case prefix != "" && orZero(filter.Prefix) != "":
			return "", malformedXML("a rule has at most one Prefix")
		}
		prefix += orZero(filter.Prefix)
	}
	return prefix, nil
}

type action struct {
	Days, DaysAfterInitiation *int64
	StorageClass              string `xml:",omitempty"`
	ExpiredObjectDeleteMarker *bool
	Unknown                   unknown `xml:",any"`
}

// spanOf returns after how long a rule takes an action, or zero if it does not.
func spanOf(actions []action) (int64, error) {
	if len(actions) == 0 {
		return 0, nil
	}
	days := cmp.Or(orZero(actions[0].Days), orZero(actions[0].DaysAfterInitiation))
	switch err := actions[0].Unknown.refuse(); {
	case err != nil:
		return 0, err
	case len(actions) > 1:
		return 0, notImplemented("two actions of one kind in a rule")
	case days == 0 && actions[0].StorageClass != "": // Only a transition has a class.
		return atOnce, nil
	case days < 1 || days > int64(entry.MaxTTL)/day:
		return 0, invalidArgument("an action needs a number of days, from one to a hundred years")
	}
	return days * day, nil
}

func daysOf(span int64) int64 { return (span + day - 1) / day }

// translate returns nil for a rule that concerns only versions.
func (l lifecycleRule) translate() (*entry.Rule, error) {
	concernsVersions := len(l.NoncurrentVersionExpiration)+len(l.NoncurrentVersionTransition) > 0
	if e := l.Expiration; len(e) == 1 && e[0].ExpiredObjectDeleteMarker != nil && orZero(e[0].Days) == 0 &&
		reflect.DeepEqual(e[0], action{Days: e[0].Days, ExpiredObjectDeleteMarker: e[0].ExpiredObjectDeleteMarker}) {
		l.Expiration, concernsVersions = nil, true
	}
	prefix, prefixErr := l.prefix()
	ttl, ttlErr := spanOf(l.Expiration)
	coldAfter, coldErr := spanOf(l.Transition)
	abortAfter, abortErr := spanOf(l.AbortIncompleteMultipartUpload)
	switch err := cmp.Or(l.Unknown.refuse(), prefixErr, ttlErr, coldErr, abortErr); {
	case err != nil:
		return nil, err
	case slices.ContainsFunc(l.Expiration, func(a action) bool { return orZero(a.DaysAfterInitiation) != 0 || a.StorageClass != "" }),
		slices.ContainsFunc(l.Transition, func(a action) bool { return orZero(a.DaysAfterInitiation) != 0 }),
		slices.ContainsFunc(l.AbortIncompleteMultipartUpload, func(a action) bool { return orZero(a.Days) != 0 || a.StorageClass != "" }):
		return nil, malformedXML("Expiration takes Days, Transition also a StorageClass, and AbortIncompleteMultipartUpload takes DaysAfterInitiation")
	case l.Status != "Enabled" && l.Status != "Disabled":
		return nil, malformedXML("a rule's Status is Enabled or Disabled")
	case coldAfter != 0 && l.Transition[0].StorageClass != storageClasses[entry.Tier_TIER_COLD]:
		return nil, notImplemented("a transition to any class but %s", storageClasses[entry.Tier_TIER_COLD])
	}
	rule := &entry.Rule{Name: l.ID, Prefix: prefix, ColdAfter: coldAfter, AbortAfter: abortAfter, Disabled: l.Status == "Disabled"}
	if ttl != 0 {
		// S3 counts from an object's last change, and an append is one.
		rule.Expiry = &entry.Expiry{Ttl: ttl, Anchor: entry.Anchor_ANCHOR_MODIFIED}
	}
	if restoreExactSettings(rule); concernsVersions && rule.Expiry == nil && rule.ColdAfter == 0 && abortAfter == 0 {
		return nil, nil
	}
	return rule, nil
}

// overrules reports whether Quarry, where the longest prefix decides, would act later
// than S3, where the shortest time does.
func overrules(narrow, wide *entry.Rule) bool {
	later := func(these, those int64) bool { return those != 0 && these > those && these != entry.Never }
	return !narrow.Disabled && !wide.Disabled && narrow.Prefix != wide.Prefix && strings.HasPrefix(narrow.Prefix, wide.Prefix) &&
		(later(narrow.Expiry.GetTtl(), wide.Expiry.GetTtl()) || later(narrow.ColdAfter, wide.ColdAfter) || later(narrow.AbortAfter, wide.AbortAfter))
}

// checkOverlaps refuses rules that would not do what they do in S3. A prefix that has such a rule already
// got it through the other API, and a lifecycle that was read must be fit to be put back.
func (x *exchange) checkOverlaps(rules []*entry.Rule) error {
	wanted := overruling(rules)
	if len(wanted) == 0 {
		return nil
	}
	present, err := x.Buckets.Rules(x.ctx, x.bucket)
	if err != nil {
		return err
	}
	had := overruling(present)
	for prefix := range wanted {
		if !had[prefix] {
			return notImplemented("a rule that waits longer than another whose prefix includes its own")
		}
	}
	return nil
}

// overruling returns the prefixes of the rules that overrule another.
func overruling(rules []*entry.Rule) map[string]bool {
	prefixes := map[string]bool{}
	for _, narrow := range rules {
		if slices.ContainsFunc(rules, func(wide *entry.Rule) bool { return overrules(narrow, wide) }) {
			prefixes[narrow.Prefix] = true
		}
	}
	return prefixes
}

func (x *exchange) putLifecycle() error {
	smallestCold := cmp.Or(x.r.Header.Get(smallestColdHeader), smallestColdDefault)
	if smallestCold != smallestColdDefault && smallestCold != "varies_by_storage_class" {
		return invalidArgument("%s is %s or varies_by_storage_class", smallestColdHeader, smallestColdDefault)
	}
	x.w.Header().Set(smallestColdHeader, smallestCold)
	var document lifecycle
	if err := x.readDocument(&document); err != nil {
		return err
	}
	if len(document.Rule) == 0 || len(document.Unknown) > 0 {
		return malformedXML("a lifecycle is 1 to %d rules", entry.MaxRules)
	}
	var rules []*entry.Rule
	for i, given := range document.Rule {
		rule, err := given.translate()
		if err != nil {
			return err
		}
		if rule != nil {
			rules = append(rules, rule)
		}
		if rule != nil && hasExactSettings(given.ID) { // One whose days were changed must not count again when they are changed back.
			document.Rule[i].ID = idOf(rule)
		}
	}
	if err := x.checkOverlaps(rules); err != nil {
		return err
	}
	x.audit.Describe(map[string]any{"lifecycle": documentChange(buckets.LifecycleDocument, document).Value})
	var wording any
	if !reflect.DeepEqual(document, lifecycleOf(rules, lifecycle{})) {
		wording = document
	}
	return x.setRules(rules, wording, smallestCold)
}

// setRules also keeps what the rules alone would not bring back: the lifecycle's wording, which may be nil, and its header.
func (x *exchange) setRules(rules []*entry.Rule, wording any, smallestCold string) error {
	if smallestCold == smallestColdDefault {
		smallestCold = ""
	}
	call := x.call()
	call.Settings = &entry.BucketSettings{S3Documents: []*entry.Field{
		documentChange(buckets.LifecycleDocument, wording), {Name: buckets.SmallestColdDocument, Value: smallestCold},
	}}
	call.KeepsNever = true // A lifecycle has no way to say that.
	x.audit.DescribeRules(x.bucket, rules, nil)
	return x.Buckets.SetRules(x.ctx, call, rules)
}

func (x *exchange) deleteLifecycle() error {
	if err := x.setRules(nil, nil, smallestColdDefault); err != nil {
		return err
	}
	x.answer(http.StatusNoContent)
	return nil
}
