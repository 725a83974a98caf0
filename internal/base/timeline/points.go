package timeline

import (
	"cmp"
	"slices"
)

// ofGroup is an element of one of the lists in Points, which are sorted by group.
type ofGroup interface {
	comparable
	GetGroup() uint32
}

// find first tries the place that a group has in a list of all shards.
func find[T ofGroup](list []T, group uint32) (int, bool) {
	if len(list) > 0 {
		if at := group - list[0].GetGroup(); uint64(at) < uint64(len(list)) && list[at].GetGroup() == group {
			return int(at), true
		}
	}
	return slices.BinarySearchFunc(list, group, func(element T, group uint32) int { return cmp.Compare(element.GetGroup(), group) })
}

func get[T ofGroup](list []T, group uint32) (element T) {
	if at, found := find(list, group); found {
		return list[at]
	}
	return element
}

// set removes the group's element if it is given none.
func set[T ofGroup](list []T, group uint32, element T) []T {
	var none T
	switch at, found := find(list, group); {
	case element == none && found:
		return slices.Delete(list, at, at+1)
	case element == none:
		return list
	case found:
		list[at] = element
		return list
	default:
		return slices.Insert(list, at, element)
	}
}

// Of returns a group's point, or nil.
func (p *Points) Of(group uint32) *Point { return get(p.GetPoints(), group) }

// TailOf returns a group's tail, or nil.
func (p *Points) TailOf(group uint32) *Tail { return get(p.GetTails(), group) }

// SealOf returns a group's seal, or nil.
func (p *Points) SealOf(group uint32) *Seal { return get(p.GetSeals(), group) }

// Set adds a point, in place of any other of its group.
func (p *Points) Set(point *Point) { p.Points = set(p.Points, point.Group, point) }

// SetGroup replaces all that is known of a group. Each may be nil.
func (p *Points) SetGroup(group uint32, point *Point, tail *Tail, seal *Seal) {
	p.Points, p.Tails, p.Seals = set(p.Points, group, point), set(p.Tails, group, tail), set(p.Seals, group, seal)
}

// With returns a store's last answer, with what an earlier one says of the groups that were not asked about. The receiver may be nil.
func (p *Points) With(answer *Points, asked []uint32) *Points {
	merged := &Points{
		Points: slices.Clone(p.GetPoints()), Tails: slices.Clone(p.GetTails()), Seals: slices.Clone(p.GetSeals()),
		Partial: answer.Partial, Unsaved: p.GetUnsaved() || answer.Unsaved, TailsUnsaved: p.GetTailsUnsaved() || answer.TailsUnsaved,
	}
	for _, group := range asked {
		merged.SetGroup(group, answer.Of(group), answer.TailOf(group), answer.SealOf(group))
	}
	return merged
}

// IsAfter reports whether a point lies beyond another, which may be nil. A recovery outranks all that came before it.
func (p *Point) IsAfter(other *Point) bool {
	return cmp.Or(cmp.Compare(p.GetRecoveries(), other.GetRecoveries()), cmp.Compare(p.GetIndex(), other.GetIndex())) > 0
}

// SharesTerm reports whether two points are of one term and timeline. Either may be nil.
func (p *Point) SharesTerm(other *Point) bool {
	return p != nil && other != nil && p.Term == other.Term && p.Timeline == other.Timeline
}

// IsEntryOf reports whether two points are the same but for their seals. Either may be nil.
func (p *Point) IsEntryOf(other *Point) bool {
	return p.SharesTerm(other) && p.Index == other.Index && p.Stamp == other.Stamp && p.Group == other.Group &&
		p.Founding == other.Founding && p.Recoveries == other.Recoveries && p.Floor == other.Floor
}

// Groups returns those that the updates and the seals name, and those that are asked about.
func (u *Updates) Groups() []uint32 {
	groups := make([]uint32, 0, len(u.Updates)+len(u.Seals)+len(u.Asked))
	for _, update := range u.Updates {
		groups = append(groups, update.GetLatest().GetGroup())
	}
	for _, seal := range u.Seals {
		groups = append(groups, seal.GetGroup())
	}
	return append(groups, u.Asked...)
}
