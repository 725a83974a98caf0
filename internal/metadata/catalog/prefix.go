package catalog

import (
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
)

// isPublic judges a name, or a "bucket/prefix". A gateway may have older settings, but every shard has the new ones once their change is answered.
func (v *View) isPublic(name string) bool {
	bucket, prefix, _ := strings.Cut(name, "/")
	return v.rules.current().SettingsOf(bucket).IsPublic(prefix)
}

// hasLeftPrefix reports whether a follower's name has been renamed out of the prefix that it may read. For that follower it is deleted.
func hasLeftPrefix(e *entry.Entry, q *FileQuery) bool {
	origin := q.GetTarget().GetOrigin()
	return origin != 0 && strings.Contains(q.ConfinedTo, "/") &&
		!slices.ContainsFunc(e.Links, func(l *entry.Link) bool { return l.Origin == origin && entry.Covers(q.ConfinedTo, l.Name) })
}
