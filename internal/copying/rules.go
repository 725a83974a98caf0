package copying

import (
	"encoding/json"
	"fmt"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
)

// RulesOf returns the lifetimes and the trashes that some buckets' documents set.
func RulesOf[Document ~[]byte](documents map[string]Document) (*entry.RuleSet, error) {
	rules := &entry.RuleSet{}
	for bucket, document := range documents {
		var content struct {
			Rules        []client.Rule `json:"rules"`
			TrashSeconds uint32        `json:"trash_seconds"`
		}
		if err := json.Unmarshal(document, &content); err != nil {
			return nil, fmt.Errorf("the rules of %s: %w", bucket, err)
		}
		if rules = rules.With(bucket, lifetimesOf(bucket, content.Rules)); content.TrashSeconds > 0 {
			rules.Settings = rules.SettingsWith(bucket, &entry.BucketSettings{Bucket: bucket, TrashSeconds: &content.TrashSeconds})
		}
	}
	return rules, nil
}

func lifetimesOf(bucket string, rules []client.Rule) (lifetimes []*entry.Rule) {
	for _, rule := range rules {
		expiry := &entry.Expiry{Ttl: rule.TTLSeconds * int64(time.Second)}
		if rule.TTLAnchor == "modified" {
			expiry.Anchor = entry.Anchor_ANCHOR_MODIFIED
		} else if rule.NeverExpires {
			expiry = entry.Permanent()
		}
		if !rule.Disabled {
			lifetimes = append(lifetimes, &entry.Rule{Bucket: bucket, Prefix: rule.Prefix, Expiry: expiry})
		}
	}
	return lifetimes
}
