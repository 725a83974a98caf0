package entry

import "slices"

// A change of rules concerns the names that a file had when the root group stored it. So a file loses a name only
// once its shard has all changes of rules that were stored before the request began. If the root group cannot
// be asked, the request goes on, and the file remembers its names for the changes that may yet arrive.

// maxFormerNameBytes bounds what a file remembers, as each write to it rewrites that.
const maxFormerNameBytes = 32 << 10

// UnknownName stands for a name that no record has. It lies in no bucket, and under no rule.
const UnknownName = "?"

// RememberNames goes before the loss of some links. The shard is known to have all changes that were stored until confirmedAt.
func (e *Entry) RememberNames(lost []*Link, confirmedAt, now int64) {
	e.ForgetNames(confirmedAt)
	names := slices.Concat(e.FormerNames.GetNames(), (&Entry{Links: lost, Trashed: e.Trashed}).ownNames())
	if len(e.ownNames()) == 0 { // No rule has covered it.
		names = append(names, UnknownName)
	}
	slices.Sort(names)
	e.FormerNames = &FormerNames{Names: slices.Compact(names), Until: now}
}

// ForgetNames drops the former names once no change that they count for can arrive.
func (e *Entry) ForgetNames(confirmedAt int64) {
	if e.FormerNames.GetUntil() <= confirmedAt {
		e.FormerNames = nil
	}
}

// CanRememberNames is false of a file that must keep its names until the root group is back.
func (e *Entry) CanRememberNames(confirmedAt int64) bool {
	return e.FormerNames.GetUntil() <= confirmedAt || e.FormerNames.SizeVT() < maxFormerNameBytes
}

// countedAt returns the indexes of the names that count for a change which was stored at a time.
func (e *Entry) countedAt(names RuledNames, moment int64) (counted []int) {
	for i, name := range names.All {
		if i < names.own || moment < e.FormerNames.GetUntil() && slices.Contains(e.FormerNames.Names, name) {
			counted = append(counted, i)
		}
	}
	return counted
}
