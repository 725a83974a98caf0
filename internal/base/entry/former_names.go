package entry

import "slices"

// A change of rules concerns the names that a file had when the root group stored it. So a file loses a name only
// once its shard has all changes of rules that were stored before the request began. If the root group cannot
// be asked, the request goes on, and the file remembers its names for the changes that may yet arrive.

// maxFormerNames bounds what a file remembers. Beyond it, no change of that time shortens its life.
const maxFormerNames = 8

// UnknownName stands for a name that no record has. It lies in no bucket, and under no rule.
const UnknownName = "?"

// RememberNames goes before the loss of a name. The shard is known to have all changes that were stored until confirmedAt.
func (e *Entry) RememberNames(confirmedAt, now int64) {
	names := e.ownNames()
	if len(names) == 0 { // No rule has covered it.
		names = []string{UnknownName}
	}
	if e.FormerNames.GetUntil() > confirmedAt {
		names = append(names, e.FormerNames.Names...)
	}
	slices.Sort(names)
	if names = slices.Compact(names); len(names) > maxFormerNames || slices.Contains(names, UnknownName) {
		names = []string{UnknownName}
	}
	e.FormerNames = &FormerNames{Names: names, Until: now}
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
