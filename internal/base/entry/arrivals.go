package entry

// With sums up the requests of both. Either may be nil. The result shares no memory with them.
func (a *Arrivals) With(b *Arrivals) *Arrivals {
	if a == nil && b.GetLatest() <= 0 || b == nil && a.GetLatest() < 0 {
		return nil
	}
	sum := &Arrivals{}
	sum.setToBoth(a, b)
	return sum
}

// AddTo is With that changes b, if there is one, instead of taking new memory.
func (a *Arrivals) AddTo(b *Arrivals) *Arrivals {
	if b == nil {
		return a.With(b)
	}
	b.setToBoth(a, b)
	return b
}

func (a *Arrivals) setToBoth(later, earlier *Arrivals) {
	if later.GetLatest() < earlier.GetLatest() {
		later, earlier = earlier, later
	}
	moment, others := later.GetMoment(), later.GetOthers()
	switch {
	case earlier.GetLatest() <= 0:
	case later.Process == earlier.Process:
		moment, others = max(moment, earlier.Moment), max(others, earlier.Others)
	default:
		others = max(others, earlier.Latest)
	}
	a.Latest, a.Process, a.Moment, a.Others = later.GetLatest(), later.GetProcess(), moment, others
}
