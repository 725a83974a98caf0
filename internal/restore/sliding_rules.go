package restore

import (
	"encoding/json"
	"maps"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// SlideRules does to the documents of a source's buckets what the upgrade to protocol.SlidingRules would have done, if the
// target has had that and the source has not. It returns the bucket and prefix of each rule that now counts from the last write.
func SlideRules(documents map[string]json.RawMessage, sourceVersion, targetVersion uint32) (prefixes []string) {
	if sourceVersion >= protocol.SlidingRules || targetVersion < protocol.SlidingRules {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(documents)) {
		var document struct{ Rules []map[string]any }
		if json.Unmarshal(documents[name], &document) != nil { // The target refuses it.
			continue
		}
		before := len(prefixes)
		for _, rule := range document.Rules {
			if prefix, _ := rule["prefix"].(string); rule["ttl_anchor"] == "created" {
				rule["ttl_anchor"], prefixes = "modified", append(prefixes, name+"/"+prefix)
			}
		}
		if len(prefixes) > before {
			documents[name] = withSetting(documents[name], "rules", document.Rules)
		}
	}
	return prefixes
}

// InForce returns those of the prefixes from [SlideRules] whose buckets have the source's rules.
func (b Buckets) InForce(prefixes []string) []string {
	return slices.DeleteFunc(slices.Clone(prefixes), func(prefix string) bool {
		made := b[entry.BucketOf(prefix)]
		return made == nil || made.Result != Restored && made.Result != Present
	})
}
