package timeline

import "slices"

// A leader's rounds overlap, so most of a tail has been in its last call to the store, which is not answered yet. From
// protocol.EntriesOnce on, it sends only the stamps of those entries. That is a guess, on which nothing depends: a store
// puts its own entry in the place of each stamp, and takes nothing if it lacks one. So no store has an entry without its bytes.

func (e *TailEntry) lacksBytes() bool { return len(e.GetEncrypted()) == 0 }

// WithoutBytesUpTo returns the update with only the stamps of its entries up to an index.
func (u *Update) WithoutBytesUpTo(index uint64) *Update {
	if index <= u.Latest.Index || len(u.Entries) == 0 {
		return u
	}
	short, stamps := u.WithEntries(slices.Clone(u.Entries)), make([]TailEntry, min(index-u.Latest.Index, uint64(len(u.Entries))))
	for i := range stamps {
		stamps[i].Stamp, short.Entries[i] = u.Entries[i].Stamp, &stamps[i]
	}
	return short
}

// WithEntries returns a copy that shares all else with the update.
func (u *Update) WithEntries(entries []*TailEntry) *Update {
	return &Update{
		Latest: u.Latest, Checked: u.Checked, LacksChecked: u.LacksChecked, Refill: u.Refill, Entries: entries,
		CheckedTail: u.CheckedTail, HasCheckedEntry: u.HasCheckedEntry, EarlierStamps: u.EarlierStamps,
	}
}

// Passes reports whether the update shows that the leader's log has an entry of its term.
func (u *Update) Passes(index, stamp uint64) bool {
	if index >= u.Latest.GetIndex() {
		return u.Stretch().Has(index, stamp)
	}
	back, count := u.Latest.Index-index, uint64(len(u.EarlierStamps))
	return back <= count && stamp != 0 && u.EarlierStamps[count-back] == stamp
}

// filledFrom returns the stretch with all its bytes, and reports whether a store's own has those that it lacks.
func (s Stretch) filledFrom(own Stretch) (filled Stretch, whole bool) {
	if !slices.ContainsFunc(s.Entries, (*TailEntry).lacksBytes) {
		return s, true
	}
	filled = Stretch{s.Point, slices.Clone(s.Entries)}
	for i, entry := range s.Entries {
		switch index := s.Point.Index + 1 + uint64(i); {
		case !entry.lacksBytes():
		case own.Point.SharesTerm(s.Point) && index > own.Point.Index && own.Has(index, entry.GetStamp()):
			filled.Entries[i] = own.Entries[index-own.Point.Index-1].CloneVT() // Or a long tail would keep the buffer of each call.
		default:
			return Stretch{}, false
		}
	}
	return filled, true
}

// Awaits reports whether an update has overtaken another: it counts on bytes of the stretch's term that lie beyond its end.
func (s Stretch) Awaits(u *Update) bool {
	if !s.Point.SharesTerm(u.Latest) {
		return false
	}
	next := max(s.LastIndex(), u.Latest.Index) - u.Latest.Index
	return next < uint64(len(u.Entries)) && u.Entries[next].lacksBytes()
}
