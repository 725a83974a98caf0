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
	Name              string `json:"name,omitempty"`
	Prefix            string `json:"prefix"`
	TTLSeconds        uint32 `json:"ttl_seconds,omitempty"`
	TTLAnchor         string `json:"ttl_anchor,omitempty"`
	ColdAfterSeconds  uint32 `json:"cold_after_seconds,omitempty"`
	AbortAfterSeconds uint32 `json:"abort_after_seconds,omitempty"`
}

// UnmarshalJSON refuses a prefix that is null and a repeated setting, which encoding/json passes over. A
// rule that has lost its prefix in that way would cover the whole bucket.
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
	// So the text is sound, and each of its names is followed by one token.
	decoder = json.NewDecoder(bytes.NewReader(text))
	_, _ = decoder.Token()
	for seen := []string(nil); decoder.More(); {
		token, _ := decoder.Token()
		name := fmt.Sprint(token)
		value, _ := decoder.Token()
		if slices.ContainsFunc(seen, func(other string) bool { return strings.EqualFold(other, name) }) {
			return fmt.Errorf("a rule has %s twice", name)
		}
		if seen = append(seen, name); value == nil && strings.EqualFold(name, "prefix") {
			return errors.New(`a rule's prefix is null: for the whole bucket, write ""`)
		}
	}
	return nil
}

func (x *exchange) putBucket() error {
	var settings bucketJSON
	if err := x.readJSON(&settings, maxBucketBytes); err != nil {
		return err
	}
	rules := make([]*entry.Rule, len(settings.Rules))
	for i, r := range settings.Rules {
		rules[i] = &entry.Rule{Name: r.Name, Prefix: r.Prefix, ColdAfter: int64(r.ColdAfterSeconds) * int64(time.Second)}
		rules[i].AbortAfter = int64(r.AbortAfterSeconds) * int64(time.Second)
		anchor := slices.Index(anchorNames, r.TTLAnchor)
		if r.TTLAnchor != "" && (anchor < 0 || r.TTLSeconds == 0) {
			return invalid("rule %d: ttl_anchor is created or modified, and goes with ttl_seconds", i+1)
		}
		if r.TTLSeconds != 0 {
			rules[i].Expiry = &entry.Expiry{Ttl: int64(r.TTLSeconds) * int64(time.Second), Anchor: entry.Anchor(max(anchor, 0))}
		}
	}
	if settings.Rules == nil {
		rules = nil
	}
	if err := httpserver.Reserve(x.r, buckets.RulesBytes(rules)); err != nil {
		return err
	}
	key, _ := x.header(keyHeader)
	return x.Buckets.Put(x.ctx, buckets.Call{Bucket: x.name, IdempotencyKey: key, Match: httpheader.ParseTags(x.fields["If-Match"])}, rules)
}

func (x *exchange) getBucket() error {
	rules, err := x.Buckets.Rules(x.ctx, x.name)
	if err != nil {
		return err
	}
	if err := httpserver.Reserve(x.r, buckets.RulesBytes(rules)); err != nil {
		return err
	}
	settings := bucketJSON{Rules: make([]ruleJSON, len(rules))}
	for i, r := range rules {
		settings.Rules[i] = ruleJSON{Name: r.Name, Prefix: r.Prefix, ColdAfterSeconds: uint32(r.ColdAfter / int64(time.Second))}
		settings.Rules[i].AbortAfterSeconds = uint32(r.AbortAfter / int64(time.Second))
		if r.Expiry != nil {
			settings.Rules[i].TTLSeconds, settings.Rules[i].TTLAnchor = uint32(r.Expiry.Ttl/int64(time.Second)), anchorNames[r.Expiry.Anchor]
		}
	}
	x.w.Header().Set("Etag", entry.ETagOfRules(rules))
	return x.answerJSON(http.StatusOK, settings)
}

func (x *exchange) headBucket() error { return x.Buckets.FindCached(x.ctx, x.name) }
