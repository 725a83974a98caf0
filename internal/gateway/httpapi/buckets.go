package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/httpheader"
	"fernhill.example/quarry/internal/gateway/httpserver"
)

// maxBucketBytes has room for the most rules, with the longest prefixes.
const maxBucketBytes = 4 << 20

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
	case first != json.Delim('['):
		return errors.New("the rules must be a list")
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
