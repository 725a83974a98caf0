package timeline

// In nearly every round a store takes just what it is told. Saying so takes a byte for each group,
// where repeating the point, the tail and the seal took a hundred, and two MACs that the leader had to check.

// IsAsTold reports whether a store with this stretch and seal may leave an update's group out of its answer.
func (s Stretch) IsAsTold(u *Update, seal *Seal) bool {
	return seal.GetTerm() <= u.Latest.GetTerm() && s.Equal(u.Stretch())
}

// Expand puts back what a brief answer has left out, but for the seals. It reports false if the answer does not fit the updates.
func (p *Points) Expand(told []*Update) bool {
	if len(p.AsTold) > len(told) {
		return false
	}
	for _, at := range p.AsTold {
		if uint64(at) >= uint64(len(told)) {
			return false
		}
		p.SetGroup(told[at].Latest.Group, told[at].Latest, told[at].Stretch().Tail(), nil)
	}
	p.AsTold = nil
	return true
}

// end returns the last entry that a store has of a group, and the point before it.
func (p *Points) end(group uint32) (point *Point, index, stamp uint64) {
	point = p.Of(group)
	if tail := p.TailOf(group); tail != nil {
		return point, tail.LastIndex, tail.LastStamp
	}
	return point, point.GetIndex(), point.GetStamp()
}

// LastIndex returns that of the last entry that a store has of a group, or zero.
func (p *Points) LastIndex(group uint32) uint64 {
	_, index, _ := p.end(group)
	return index
}

// Keeps reports whether a store has answered with just what an update says.
func (p *Points) Keeps(u *Update) bool {
	point, index, stamp := p.end(u.Latest.Group)
	return point.IsEntryOf(u.Latest) && index == u.Stretch().LastIndex() && u.Stretch().Has(index, stamp)
}

// IsContinuedBy reports whether an update names the last entry that a store has. The store then takes it without a check of its point.
func (p *Points) IsContinuedBy(u *Update) bool {
	point, index, stamp := p.end(u.Latest.Group)
	return point.SharesTerm(u.Latest) && u.Passes(index, stamp)
}
