package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/httpheader"
	"fernhill.example/quarry/internal/gateway/httpserver"
)

// maxBucketBytes has room for the most rules, with the longest prefixes.
const maxBucketBytes = 4 << 20

// maxRuleBytes has room for the longest prefix and name, with every byte escaped.
const maxRuleBytes = 16 << 10

type bucketJSON struct {
	// Rules are left as they are if a request has none, and removed by an empty list.
	Rules ruleList `json:"rules"`
	settingsJSON
	// Usage is ignored in a request, so that an answer can be sent back.
	Usage *usageJSON `json:"usage,omitempty"`
}

type ruleList []ruleJSON

// UnmarshalJSON counts the rules as it decodes them, since three bytes of a body make one.
func (l *ruleList) UnmarshalJSON(text []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	switch first, err := decoder.Token(); {
	case err != nil || first == nil:
		return err
	case first != json.Delim('[') || *l != nil:
		return errors.New("the rules must be one list")
	}
	for *l = (ruleList{}); decoder.More(); {
		if len(*l) == entry.MaxRules {
			return fmt.Errorf("all buckets together have at most %d rules", entry.MaxRules)
		}
		var rule ruleJSON
		if err := decoder.Decode(&rule); err != nil {
			return err
		}
		*l = append(*l, rule)
	}
	return nil
}

type ruleJSON struct {
	Name              string  `json:"name,omitempty"`
	Prefix            string  `json:"prefix"`
	TTLSeconds        *uint32 `json:"ttl_seconds,omitempty"`
	TTLAnchor         string  `json:"ttl_anchor,omitempty"`
	NeverExpires      bool    `json:"never_expires,omitempty"`
	ColdAfterSeconds  uint32  `json:"cold_after_seconds,omitempty"`
	NeverCold         bool    `json:"never_cold,omitempty"`
	AbortAfterSeconds uint32  `json:"abort_after_seconds,omitempty"`
	Index             *bool   `json:"index,omitempty"`
	RetainSeconds     uint32  `json:"retain_seconds,omitempty"`
	Disabled          bool    `json:"disabled,omitempty"`
	// Existing is an order, and is not stored.
	Existing bool `json:"existing,omitempty"`
}

// flaw says why a rule, which is one of all, has no one meaning.
func (r ruleJSON) flaw(all ruleList) string {
	expiresMore := func(other ruleJSON) bool {
		return other.ttl() != 0 && !other.Disabled && other.Prefix != r.Prefix && strings.HasPrefix(r.Prefix, other.Prefix)
	}
	outranks := func(other ruleJSON) bool { // Of equal times, one that counts from the creation may end sooner.
		return other.Prefix == r.Prefix && other.ttl() != 0 && !other.Disabled && !other.Existing &&
			(other.ttl() < r.ttl() || other.ttl() == r.ttl() && !other.rule().Expiry.EqualVT(r.rule().Expiry))
	}
	switch {
	case r.TTLAnchor != "" && (r.ttl() == 0 || !slices.Contains(anchorNames, r.TTLAnchor)):
		return "ttl_anchor is created or modified, and goes with ttl_seconds"
	case r.NeverExpires && r.ttl() != 0, r.NeverCold && r.ColdAfterSeconds != 0:
		return "give never_expires or ttl_seconds, and never_cold or cold_after_seconds, not both"
	case r.Existing && (r.ttl() == 0 || r.Disabled):
		return "existing goes with ttl_seconds, in a rule that is not disabled"
	case r.Existing && slices.ContainsFunc(all, outranks):
		return "it has existing, but another rule gives the same prefix a TTL that is no longer: remove one of the two"
	case r.TTLSeconds != nil && r.ttl() == 0 && !r.NeverExpires && slices.ContainsFunc(all, expiresMore):
		return `ttl_seconds is 0 or null: write "never_expires": true to keep the files, or leave it out for the wider rule's TTL`
	}
	return ""
}

func (r ruleJSON) ttl() int64 {
	if r.TTLSeconds == nil {
		return 0
	}
	return int64(*r.TTLSeconds) * int64(time.Second)
}

func (r ruleJSON) rule() *entry.Rule {
	rule := &entry.Rule{
		Name: r.Name, Prefix: r.Prefix, Disabled: r.Disabled, Index: r.Index, Retention: int64(r.RetainSeconds) * int64(time.Second),
		ColdAfter: int64(r.ColdAfterSeconds) * int64(time.Second), AbortAfter: int64(r.AbortAfterSeconds) * int64(time.Second),
	}
	if r.NeverExpires {
		rule.Expiry = entry.Permanent()
	} else if r.ttl() != 0 {
		rule.Expiry = &entry.Expiry{Ttl: r.ttl(), Anchor: entry.Anchor_ANCHOR_MODIFIED} // Or a log would take its newest lines with it.
		if r.TTLAnchor == anchorNames[entry.Anchor_ANCHOR_CREATED] {
			rule.Expiry.Anchor = entry.Anchor_ANCHOR_CREATED
		}
	}
	if r.NeverCold {
		rule.ColdAfter = entry.Never
	}
	return rule
}

func describeRule(rule *entry.Rule) ruleJSON {
	seconds := func(span int64) uint32 { return uint32(span / int64(time.Second)) }
	r := ruleJSON{
		Name: rule.Name, Prefix: rule.Prefix, Disabled: rule.Disabled, AbortAfterSeconds: seconds(rule.AbortAfter),
		NeverExpires: rule.TTL() == entry.Never, NeverCold: rule.ColdAfter == entry.Never, Index: rule.Index, RetainSeconds: seconds(rule.Retention),
	}
	if ttl := rule.Expiry.GetTtl(); ttl != 0 {
		r.TTLSeconds, r.TTLAnchor = new(seconds(ttl)), anchorNames[rule.Expiry.Anchor]
	}
	if !r.NeverCold {
		r.ColdAfterSeconds = seconds(rule.ColdAfter)
	}
	return r
}

// UnmarshalJSON takes a TTL of null for one of 0, as both look like never.
func (r *ruleJSON) UnmarshalJSON(text []byte) error {
	if len(text) > maxRuleBytes {
		return fmt.Errorf("a rule has at most %d bytes", maxRuleBytes)
	}
	type settings ruleJSON // It lacks this method.
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode((*settings)(r)); err != nil {
		return err
	}
	var given struct {
		TTL json.RawMessage `json:"ttl_seconds"`
	}
	err := json.Unmarshal(text, &given)
	if string(given.TTL) == "null" {
		r.TTLSeconds = new(uint32)
	}
	return err
}

func (x *exchange) putBucket() error {
	var settings bucketJSON
	text, err := x.readJSONText(&settings, maxBucketBytes)
	if err != nil {
		return err
	}
	x.audit.Describe(settings)
	key, _ := x.header(keyHeader)
	call := buckets.Call{Bucket: x.name, IdempotencyKey: key, Match: httpheader.ParseTags(x.fields["If-Match"])}
	call.Sent = fmt.Appendf(canonicalJSON(text), "%q", call.Match)
	if err := x.checkQuotaRight(&settings.settingsJSON); err != nil {
		return err
	}
	if call.Settings, err = settings.changes(); err != nil {
		return err
	}
	rules := make([]*entry.Rule, len(settings.Rules))
	for i, r := range settings.Rules {
		if flaw := r.flaw(settings.Rules); flaw != "" {
			return invalid("rule %d: %s", i+1, flaw)
		}
		if rules[i] = r.rule(); r.Existing {
			call.Existing = append(call.Existing, r.Prefix)
		}
	}
	if settings.Rules == nil {
		rules = nil
	}
	if err := x.checkRulesAreSeen(rules); err != nil {
		return err
	}
	if err := httpserver.Reserve(x.r, buckets.RulesBytes(rules)); err != nil {
		return err
	}
	x.audit.DescribeRules(x.name, rules, call.Settings)
	return x.Buckets.Put(x.ctx, call, rules)
}

func (x *exchange) getBucket() error {
	rules, others, err := x.Buckets.Describe(x.ctx, x.name)
	if err != nil {
		return err
	}
	if err := httpserver.Reserve(x.r, buckets.RulesBytes(rules)+buckets.SettingsBytes(others)); err != nil {
		return err
	}
	settings := bucketJSON{Rules: make([]ruleJSON, len(rules)), settingsJSON: describeSettings(others)}
	for i, r := range rules {
		settings.Rules[i] = describeRule(r)
	}
	if settings.Usage, err = x.describeUsage(); err != nil {
		return err
	}
	if since := others.GetPublicSince(); len(since) > 0 {
		list, _ := json.Marshal(since) // It cannot fail.
		x.w.Header().Set("Quarry-Public-Since", string(list))
	}
	x.w.Header().Set("Etag", entry.ETagOfRules(rules))
	return x.answerJSON(http.StatusOK, settings)
}

func (x *exchange) headBucket() error { return x.Buckets.FindCached(x.ctx, x.name) }

func (x *exchange) listBuckets() error {
	names, err := x.Buckets.List(x.ctx)
	if err != nil {
		return err
	}
	return x.answerReport(map[string][]string{"buckets": names})
}
