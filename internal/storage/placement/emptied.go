package placement

import (
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/roster"
)

// Stores that start on empty folders may only lack their mounts, and those folders all go at once when the disks
// come back. So data that was safe elsewhere is not repacked or moved into depending on such stores alone,
// and new data is not written there alone while another store can take a copy.

// RestsOnEmptied reports whether a slab on these stores would be lost with the folders of the emptied ones.
// If all stores are emptied, there is none to wait for, and MustStay protects the old data instead.
func RestsOnEmptied(current *roster.Roster, code entry.Code, stores []string) bool {
	emptied := 0
	for _, name := range stores {
		if current.Node(name).GetEmptied() {
			emptied++
		}
	}
	return emptied > code.FailuresTolerated() && len(Emptied(current)) < current.Count(config.Store)
}

// AllEmptiedAt returns the version of the roster since which all stores are emptied, or zero if one is not.
func AllEmptiedAt(current *roster.Roster) (version uint64) {
	for _, n := range current.GetNodes() {
		if n.Role != string(config.Store) {
			continue
		}
		if !n.Emptied {
			return 0
		}
		version = max(version, n.EmptiedAt)
	}
	return version
}

// MustStay reports whether no repack may take bytes out of a chunk, given AllEmptiedAt. The real disks may hold
// an older chunk, and would not hold its successor. What was written since does move, or the stores would fill up.
func MustStay(chunk *entry.Chunk, allEmptiedAt uint64) bool {
	return chunk.AllEmptiedAt < allEmptiedAt
}

// RepackCode is ColdCode for a repack: the widest for which Anchor can find enough other stores.
func RepackCode(current *roster.Roster) entry.Code {
	code, emptied := ColdCode(current), Emptied(current)
	for code.Striped() && RestsOnEmptied(current, code, emptied) && !hasAnchors(current, code, TakesSlabs) {
		code--
	}
	return code
}

// HasLastingAnchors reports whether a slab of a code can do without the emptied stores when the drains are over,
// and all others up but for the lost ones.
func HasLastingAnchors(current *roster.Roster, code entry.Code, lost func(store string) bool) bool {
	return hasAnchors(current, code, func(n *roster.Node) bool { return n.InService() && !lost(n.Name) })
}

func hasAnchors(current *roster.Roster, code entry.Code, usable test) bool {
	return hasPlaces(code.Needed(), current.WithRole(config.Store), Caps(current, code), func(n *roster.Node) bool { return usable(n) && !n.Emptied })
}

// NeedsReplaced reports whether a slab on the listed stores must not give up a copy that it has replaced on another.
// A trusted store counts only if it is among those that were seen to have their copies, as it may just have got its real disk back.
func NeedsReplaced(current *roster.Roster, code entry.Code, listed, seen []string, replacedOn string) bool {
	emptied := func(name string) bool { return current.Node(name).GetEmptied() }
	return current.Node(replacedOn) != nil && !emptied(replacedOn) && slices.ContainsFunc(listed, emptied) &&
		len(slices.DeleteFunc(slices.Clone(seen), emptied)) < code.Needed()
}

// Anchor swaps emptied stores of a new slab for others, so that it does not rest on them. It
// returns nil if there are too few others.
func (p *Picker) Anchor(code entry.Code, stores []string) []string {
	current := p.roster()
	if !RestsOnEmptied(current, code, stores) {
		return stores
	}
	for _, able := range []func(*roster.Node) bool{p.responsive, (*roster.Node).Serving} {
		anchors := p.pick(code, code.Needed(), nil, func(n *roster.Node) bool { return able(n) && n.TakesCopies() && !n.Emptied })
		if anchors == nil {
			continue
		}
		if rest := p.pick(code, code.FailuresTolerated(), anchors, func(n *roster.Node) bool { return slices.Contains(stores, n.Name) }); rest != nil {
			return append(anchors, rest...)
		}
	}
	return nil
}

// Emptied returns the names of the stores that started on empty folders or old copies, for which the operator has not vouched.
func Emptied(current *roster.Roster) (names []string) {
	for _, n := range current.WithRole(config.Store) {
		if n.Emptied {
			names = append(names, n.Name)
		}
	}
	return names
}
