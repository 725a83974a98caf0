package catalog

import (
	"strings"

	"fernhill.example/quarry/internal/entry"
)

// pastAll follows every name that begins with what stands before it, as names are UTF-8.
const pastAll = "\xff"

// Group returns the start that a name shares with the rest of its group, or "" if it is in none.
func (q *List) Group(name string) string {
	name, _ = entry.CutUploadID(name)
	rest, inside := strings.CutPrefix(name, q.GetPrefix())
	if i := strings.Index(rest, q.GetDelimiter()); inside && q.GetDelimiter() != "" && i >= 0 {
		return name[:len(q.Prefix)+i+len(q.Delimiter)]
	}
	return ""
}

// Past returns the place to go on after, once a name or its whole group is dealt with.
func (q *List) Past(name string) string {
	if group := q.Group(name); group != "" {
		return group + pastAll
	}
	return name
}

// list seeks past a group as soon as it has a live name of it, so that a folder of
// a million files costs no more than one of a single file.
func (v *View) list(q *List) *Answer {
	// Names that have expired, or only remember their formers, are passed over. Each may
	// take a read from the disk, and the answer must come before its caller gives up.
	const mostVisited = MaxPage
	a, visited := &Answer{}, 0
	for after, seek := string(q.GetAfter()), true; seek; {
		seek = false
		v.r.Scan(bindingKey(max(q.GetPrefix(), after+"\x00")), bindingKey(q.GetPrefix()+pastAll), func(key, value []byte) bool {
			if a.More = len(a.Listed) >= min(int(q.GetLimit()), MaxPage) || visited == mostVisited; a.More {
				return false
			}
			visited++
			a.LastName = string(key[1:])
			v.bindings.remember(a.LastName, decode[Binding](key, value))
			switch e, _, detour := v.locate(&Target{Name: a.LastName}); {
			case detour != nil || e != nil && e.ExpiresAt() <= v.latest:
				a.Listed = append(a.Listed, &Listed{Name: a.LastName})
			case e != nil:
				info := describe(e)
				if sums := e.Label.GetSums(); sums != nil {
					info.Label = &entry.Label{Sums: sums}
				}
				a.Listed = append(a.Listed, &Listed{Name: a.LastName, Info: info})
				after = q.Past(a.LastName)
				seek = after != a.LastName
			}
			return !seek
		})
	}
	return a
}
