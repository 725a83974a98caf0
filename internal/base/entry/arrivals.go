package entry

// With sums up the requests of both. Either may be nil.
func (a *Arrivals) With(b *Arrivals) *Arrivals {
	if a.GetLatest() < b.GetLatest() {
		a, b = b, a
	}
	switch {
	case b.GetLatest() <= 0:
		return a
	case a.Process == b.Process:
		return &Arrivals{Latest: a.Latest, Process: a.Process, Moment: max(a.Moment, b.Moment), Others: max(a.Others, b.Others)}
	default:
		return &Arrivals{Latest: a.Latest, Process: a.Process, Moment: a.Moment, Others: max(a.Others, b.Latest)}
	}
}
