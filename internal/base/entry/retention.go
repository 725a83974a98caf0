package entry

import (
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/protocol"
)

// A retention lets a file only grow, until some time after its last write, and keeps it from expiring until then.
// The file takes it from the rules and keeps it for itself, so no later rule can shorten it. Once it has run
// out, the next write takes the rules' anew. catalog/retention.go has the refusals.

// RetentionMark goes before the prefix of a LifetimeChange that brings a retention. No bucket's name has it.
const RetentionMark = "!"

// RetainedUntil is when the retention ends, or zero. If the time of the last write is in doubt, it goes by the latest.
func (e *Entry) RetainedUntil() int64 { return e.retainedFrom(e.ModifiedAt + e.ModifiedDoubt) }

func (e *Entry) retainedFrom(written int64) int64 {
	if e.Retention == 0 {
		return 0
	}
	return later(written, e.Retention)
}

// IsRetainedAt reports whether a file can only grow. It may be called on nil. A draft is free until it has its real name.
func (e *Entry) IsRetainedAt(now int64) bool {
	return e.GetRetention() != 0 && now < e.RetainedUntil() && slices.ContainsFunc(e.Links, func(l *Link) bool { return !IsScratch(l.Name) })
}

// RetentionOf returns the longest retention that a rule gives a name, or zero. So no narrower rule makes a hole in a wider one.
func (s *RuleSet) RetentionOf(name string) int64 {
	if IsScratch(name) {
		return 0
	}
	bucket, key, _ := strings.Cut(name, "/")
	return longestRetention(s.In(bucket), key)
}

func longestRetention(rules []*Rule, key string) (longest int64) {
	for _, rule := range rules {
		if rule.Retention > longest && !rule.Disabled && strings.HasPrefix(key, rule.Prefix) {
			longest = rule.Retention
		}
	}
	return longest
}

// RetentionFor returns the longest retention of the names that govern a file.
func (s *RuleSet) RetentionFor(e *Entry, version uint32) (longest int64) {
	for _, link := range e.Links {
		if e.Governs(link, version) {
			longest = max(longest, s.RetentionOf(link.Name))
		}
	}
	return longest
}

// IsFreeMarker reports whether a file only stands for a folder, and so is not retained.
// It comes under the rules once it gains a byte, or a name that is no folder's.
func (e *Entry) IsFreeMarker(version uint32) bool {
	return e.Size == 0 && version >= protocol.ListedRetention &&
		!slices.ContainsFunc(e.Links, func(l *Link) bool { return !strings.HasSuffix(l.Name, "/") })
}

// KeepsLifeWith reports whether a retained file would live at least as long with an expiry as with another, whenever it is written to.
func (e *Entry) KeepsLifeWith(expiry, before *Expiry) bool {
	created, modified := e.CreatedAt+e.CreatedDoubt, e.ModifiedAt+e.ModifiedDoubt
	slidesBy := func(x *Expiry) int64 {
		if x.Slides() {
			return max(x.Ttl, e.Retention)
		}
		return e.Retention
	}
	return expiry == nil || slidesBy(expiry) >= slidesBy(before) &&
		max(expiry.Deadline(created, modified), e.RetainedUntil()) >= before.Deadline(created, modified)
}

// RetentionChanges compares two lists of a bucket's rules, and returns a change for each prefix whose retention has grown.
func RetentionChanges(before []*Rule, change *RuleChange) (changes []*LifetimeChange) {
	for _, rule := range change.Rules {
		if rule.Retention == 0 || rule.Disabled || rule.Retention <= longestRetention(before, rule.Prefix) {
			continue
		}
		prefix := RetentionMark + change.Bucket + "/" + rule.Prefix
		if i := slices.IndexFunc(changes, func(c *LifetimeChange) bool { return c.Prefix == prefix }); i >= 0 {
			changes[i].Retention = max(changes[i].Retention, rule.Retention)
		} else {
			changes = append(changes, &LifetimeChange{Prefix: prefix, Retention: rule.Retention})
		}
	}
	return changes
}

// RetentionNames returns the names by which the changes of retentions find a file, one for each link. A file in the trash has none.
func (e *Entry) RetentionNames() (names []string) {
	for _, link := range e.Links {
		if e.Trashed == nil {
			names = append(names, RetentionMark+link.Name)
		}
	}
	return names
}

// EndsByRules reports whether a change of rules may keep the file, even one that its shard hears of only after the expiry.
func (e *Entry) EndsByRules() bool {
	return e.ExpirySource != ExpirySource_EXPIRY_SOURCE_REQUEST || e.Retention != 0
}

// FollowRetention applies a change for some of the file's links, given by their indexes, and reports whether
// that has lengthened its retention. It brings back no file that its shard may have called gone.
func (e *Entry) FollowRetention(c *LifetimeChange, links []int) bool {
	counts := func(i int) bool { return !IsScratch(e.Links[i].Name) && e.Governs(e.Links[i], c.Version) }
	if e.IsFreeMarker(c.Version) || !slices.ContainsFunc(links, counts) {
		return false
	}
	goneUntil := c.TakenAt
	if e.EndsByRules() {
		goneUntil = c.At
	}
	if c.Retention <= e.Retention || e.ExpiresAt() <= goneUntil {
		return false
	}
	e.Retention = c.Retention
	return true
}

// SaysTheSame reports whether two sets of attributes have the same fields, but for the named ones and those that an append drops.
func (a *Attributes) SaysTheSame(other *Attributes, but ...string) bool {
	lacksOneOf := func(these, those *Attributes) bool {
		return slices.ContainsFunc(those.GetFields(), func(f *Field) bool {
			return !f.DescribesContent() && !slices.Contains(but, f.Name) && these.Field(f.Name) != f.Value
		})
	}
	return !lacksOneOf(a, other) && !lacksOneOf(other, a)
}
