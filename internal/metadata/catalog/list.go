package catalog

import (
	"strings"

	"fernhill.example/quarry/internal/base/entry"
)

// MaxListPage bounds the names that one query looks at. Each may take a read from the disk.
const MaxListPage = 1024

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
		return PastGroup(group)
	}
	return name
}

// PastGroup returns a place behind all names of a group, and before all that follow them.
func PastGroup(group string) string { return group + pastAll }

// Visits is how many names the query looks at, at most. That is more than its limit,
// because it passes over names that have expired or only remember their previous shards.
func (q *List) Visits() int { return min(2*max(int(q.GetLimit()), 8), MaxListPage) }

// Query wraps a list.
func (q *List) Query() *Query { return &Query{Kind: &Query_List{q}} }

// list seeks past a group at its first name, so that a folder of a million files
// costs no more than one of a single file.
func (v *View) list(q *List) *Answer {
	a, visited, reached := &Answer{}, 0, ""
	end := PastGroup(q.GetPrefix())
	if len(q.GetThrough()) > 0 {
		end = min(end, string(q.Through)+"\x00")
	}
	v.r.SkipScan(bindingKey(max(q.GetPrefix(), string(q.GetAfter())+"\x00")), bindingKey(end), func(key, value []byte) ([]byte, bool) {
		if a.More = len(a.Listed)+len(a.Groups)+len(a.LiveGroups) >= int(q.GetLimit()) || visited == q.Visits() || v.rules.followedEnough(); a.More {
			return nil, false
		}
		visited++
		reached = string(key[1:])
		switch binding, group := decode[Binding](key, value), q.Group(reached); {
		case binding.Pointer == nil && binding.LockedBy == 0:
		case group != "":
			if q.ConfirmGroups && v.describeName(reached, binding).GetInfo() != nil {
				a.LiveGroups = append(a.LiveGroups, group)
			} else {
				a.Groups = append(a.Groups, group)
			}
			reached = PastGroup(group)
			return bindingKey(reached), true
		default:
			if listed := v.describeName(reached, binding); listed != nil {
				a.Listed = append(a.Listed, listed)
			}
		}
		return nil, true
	})
	a.LastName = []byte(reached)
	return a
}

func otherNames(e *entry.Entry) uint32 { return uint32(max(len(e.Links)-1, 0)) }

// describeName returns nil for a name that is free.
func (v *View) describeName(name string, binding *Binding) *Listed {
	v.names.records.remember(name, decoded[*Binding]{record: binding})
	switch e, link, redirect := v.locate(&Target{Name: name}); {
	case redirect != nil || e != nil && e.MayExpireAt() <= v.latest:
		return &Listed{Name: name}
	case e != nil:
		info := v.describeAs(e, link)
		info.Attributes, info.OtherNames = e.Attributes.Listed(), otherNames(e)
		return &Listed{Name: name, Info: info}
	default:
		return nil
	}
}
