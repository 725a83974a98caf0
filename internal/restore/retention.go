package restore

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"fernhill.example/quarry/client"
)

// A retention covers the files that exist, and nobody can take it back. So a run that replaces
// a bucket's rules sets a new or longer one last. Until then each import brings its file's own.

// rulesOf returns none for a document that cannot be read. The cluster refuses that.
func rulesOf(document json.RawMessage) []client.Rule {
	var fields struct{ Rules []client.Rule }
	_ = json.Unmarshal(document, &fields)
	return fields.Rules
}

func retentionOf(rules []client.Rule, prefix string) (seconds int64) {
	for _, rule := range rules {
		if !rule.Disabled && strings.HasPrefix(prefix, rule.Prefix) {
			seconds = max(seconds, rule.RetainSeconds)
		}
	}
	return seconds
}

// withoutNewRetentions leaves each prefix whose retention would grow with what it has now, and returns those prefixes.
func withoutNewRetentions(document, current json.RawMessage) (_ json.RawMessage, later prefixes) {
	rules, present := rulesOf(document), rulesOf(current)
	for i, rule := range rules {
		if has := retentionOf(present, rule.Prefix); !rule.Disabled && rule.RetainSeconds > has {
			rules[i].RetainSeconds, later = has, append(later, rule.Prefix)
		}
	}
	if later == nil {
		return document, nil
	}
	rules = slices.DeleteFunc(rules, func(r client.Rule) bool { return r == client.Rule{Name: r.Name, Prefix: r.Prefix} })
	for _, rule := range present {
		if later.cover(rule.Prefix) && !rule.Disabled && rule.RetainSeconds > retentionOf(rules, rule.Prefix) {
			rules = append(rules, client.Rule{Prefix: rule.Prefix, RetainSeconds: rule.RetainSeconds})
		}
	}
	return withSetting(document, "rules", append([]client.Rule{}, rules...)), later
}

// NoteStale must hear of each name that a run leaves with a file which the next may have to replace or delete.
func (b Buckets) NoteStale(name string) {
	bucket, key, _ := strings.Cut(name, "/")
	if made := b[bucket]; made != nil && made.retainedLater.cover(key) {
		made.stale = name
	}
}

// retain returns a refusal if the retentions must wait for another run.
func (b *bucket) retain(ctx context.Context, c *client.Client) (refusal, _ error) {
	switch {
	case b.retainedLater == nil:
		return nil, nil
	case b.stale != "":
		return fmt.Errorf(`the retention of %q was not set, as it would lock %q, which is not as in the source. Mend or delete such files and run this again, `+
			`or set it with "quarry bucket rule --retain"`, b.retainedLater, b.stale), nil
	}
	return nil, c.SetBucketRules(ctx, b.Name, rulesOf(b.document))
}
